package org.dunmore.weft.core.register;

/** The operations of docs/spec/registers.md. The ordinals are stored, so their order never changes. */
enum OperationKind {
    BAN(ListKind.REMOVALS),
    KICK(ListKind.REMOVALS),
    UNBAN(ListKind.ADMISSIONS),
    LEAVE(ListKind.LEAVES),
    INVITE(ListKind.ADMISSIONS),
    KNOCK(ListKind.ADMISSIONS),
    JOIN(ListKind.JOINS),
    PROFILE(ListKind.PROFILES),
    LEVEL(ListKind.VALUES),
    THRESHOLD(ListKind.VALUES),
    JOIN_RULE(ListKind.VALUES),
    USER_SEAL(ListKind.VALUES),
    SERVER_SEAL(ListKind.VALUES),
    SETTING(ListKind.VALUES);

    static final int NOT_WRITTEN = -1;

    final ListKind list;

    OperationKind(ListKind list) {
        this.list = list;
    }

    /** Returns the value that this kind writes to {@code field}, or {@link #NOT_WRITTEN}. For VALUE, each operation has its own. */
    int getWrittenValue(RegisterField field) {
        return switch (field) {
            case VALUE -> list == ListKind.VALUES ? 0 : NOT_WRITTEN;
            case PROFILE -> this == PROFILE ? 0 : NOT_WRITTEN;
            case PRESENCE ->
                switch (this) {
                    case BAN, KICK, LEAVE -> 0;
                    case JOIN -> 1;
                    default -> NOT_WRITTEN;
                };
            case INVITATION ->
                switch (this) {
                    case BAN, KICK -> 0;
                    case INVITE -> 1;
                    case KNOCK -> 2;
                    case UNBAN, LEAVE -> 3;
                    default -> NOT_WRITTEN;
                };
            case BAN ->
                switch (this) {
                    case BAN -> 0;
                    case UNBAN -> 1;
                    case JOIN -> 2;
                    default -> NOT_WRITTEN;
                };
        };
    }

    boolean writesField(RegisterField field) {
        return getWrittenValue(field) != NOT_WRITTEN;
    }

    /** Returns whether it writes an entry of the power levels. */
    boolean writesEntry() {
        return this == LEVEL || this == THRESHOLD;
    }

    /** Returns whether it can cancel a concurrent operation. */
    boolean canRevoke() {
        return writesEntry() || list == ListKind.REMOVALS || this == JOIN_RULE;
    }

    /** Returns whether the check of a later operation can include the check of this one. */
    boolean canAdmit() {
        return this == JOIN || this == INVITE || this == UNBAN || this == JOIN_RULE;
    }

    boolean readsTargetLevel() {
        return list == ListKind.REMOVALS || this == UNBAN || this == LEVEL || this == USER_SEAL || this == SERVER_SEAL;
    }

    boolean needsJoinedSender() {
        return this != JOIN && this != KNOCK && this != LEAVE;
    }
}
