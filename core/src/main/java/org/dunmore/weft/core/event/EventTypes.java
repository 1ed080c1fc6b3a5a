package org.dunmore.weft.core.event;

/** Event types that the server interprets. */
public final class EventTypes {
    public static final String CREATE = "m.room.create";
    public static final String MEMBER = "m.room.member";
    public static final String POWER_LEVELS = "m.room.power_levels";
    public static final String JOIN_RULES = "m.room.join_rules";
    public static final String THIRD_PARTY_INVITE = "m.room.third_party_invite";
    public static final String HISTORY_VISIBILITY = "m.room.history_visibility";
    public static final String ENCRYPTED = "m.room.encrypted";
    public static final String ENCRYPTION = "m.room.encryption";
    public static final String REDACTION = "m.room.redaction";
    public static final String MESSAGE = "m.room.message";
    public static final String ERASURE = "org.dunmore.weft.erasure";
    public static final String SEAL = "org.dunmore.weft.seal";

    private EventTypes() {}
}
