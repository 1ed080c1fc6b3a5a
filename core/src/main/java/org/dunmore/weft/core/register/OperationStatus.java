package org.dunmore.weft.core.register;

/** The statuses of docs/registers.md. The ordinals are stored, so their order never changes. */
enum OperationStatus {
    VALID,
    CANCELED,
    OVERRIDDEN,
    UNDECIDED
}
