package org.dunmore.weft.core.state;

import org.dunmore.weft.core.auth.StateChange;
import org.dunmore.weft.core.event.EventTypes;

/** The classes by which {@link RoomState#selectEvents} selects state events without decoding them. */
public enum StateCategory {
    JOIN,
    INVITE,
    KNOCK,
    /** A leave or a ban. */
    REMOVAL,
    SEAL,
    OTHER;

    static final int MEMBER_MASK = JOIN.getMask() | INVITE.getMask() | KNOCK.getMask() | REMOVAL.getMask();

    static StateCategory fromChange(StateChange change) {
        return switch (change.membership()) {
            case JOIN -> JOIN;
            case INVITE -> INVITE;
            case KNOCK -> KNOCK;
            case LEAVE, BAN -> REMOVAL;
            case NONE -> change.key().type().equals(EventTypes.SEAL) ? SEAL : OTHER;
        };
    }

    @SuppressWarnings("EnumOrdinal") // Masks are not stored.
    byte getMask() {
        return (byte) (1 << ordinal());
    }
}
