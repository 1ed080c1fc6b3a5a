package org.dunmore.weft.core.auth;

import java.util.Locale;

/** A user's relation to a room. The ordinals are stored, so their order never changes. */
public enum Membership {
    /** The state has no member event for the user. */
    NONE,
    JOIN,
    INVITE,
    LEAVE,
    BAN,
    KNOCK;

    private final String jsonValue = name().toLowerCase(Locale.ROOT);

    /** Returns the constant for the {@code membership} property {@code jsonValue}, or NONE if it is unknown. */
    public static Membership parse(String jsonValue) {
        for (Membership membership : values()) {
            if (membership.jsonValue.equals(jsonValue)) {
                return membership;
            }
        }
        return NONE;
    }

    public String getJsonValue() {
        return jsonValue;
    }
}
