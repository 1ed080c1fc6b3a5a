package org.dunmore.weft.core.register;

/** The statuses of docs/spec/registers.md. The ordinals are stored, so their order never changes. */
enum OperationStatus {
    VALID,
    CANCELED,
    OVERRIDDEN,
    UNDECIDED;

    /** Returns whether the check of a concurrent operation can read a write with this status. */
    boolean canBeRival() {
        return this == VALID || this == OVERRIDDEN;
    }
}
