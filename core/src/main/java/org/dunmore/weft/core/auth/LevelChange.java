package org.dunmore.weft.core.auth;

/**
 * A level that differs between a power levels event and the levels that it replaced, with defaults applied.
 *
 * @param name a user ID or the empty string for {@code users_default}, an event type, or the name of a property
 */
public record LevelChange(Scope scope, String name, long oldLevel, long newLevel) {
    public static final String BAN = "ban";
    public static final String KICK = "kick";
    public static final String INVITE = "invite";
    public static final String STATE_DEFAULT = "state_default";

    public enum Scope {
        USER,
        /** The required level of a state event. */
        EVENT_TYPE,
        PROPERTY
    }
}
