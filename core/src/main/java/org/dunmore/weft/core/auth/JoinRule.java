package org.dunmore.weft.core.auth;

import java.util.Locale;

/** Who may join a room. The ordinals are stored, so their order never changes. */
public enum JoinRule {
    INVITE,
    PUBLIC,
    KNOCK,
    RESTRICTED,
    KNOCK_RESTRICTED,
    /** Nobody may join. Stands for every unknown rule too. */
    PRIVATE;

    private final String jsonValue = name().toLowerCase(Locale.ROOT);

    static JoinRule parse(String jsonValue) {
        for (JoinRule rule : values()) {
            if (rule.jsonValue.equals(jsonValue)) {
                return rule;
            }
        }
        return PRIVATE;
    }

    public String getJsonValue() {
        return jsonValue;
    }
}
