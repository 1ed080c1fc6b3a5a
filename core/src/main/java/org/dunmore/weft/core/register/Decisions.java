package org.dunmore.weft.core.register;

/** The statuses that a check reads. */
interface Decisions {
    /** Returns whether the frontier includes {@code event}. */
    boolean includesEvent(int event);

    OperationStatus getStatus(int operation);

    /** Returns 32 {@linkplain Operations#getBitIndex bits}. That of an operation is clear only if it is included, and undecided or canceled. */
    int getValidBits(int wordIndex);
}
