package org.dunmore.weft.core.register;

/** The operation or message for which registers are read. */
interface Reader {
    /** Returns the winner of {@code register} in the state before the reader, or NONE. */
    int getCitedWrite(int register);

    boolean followsWrite(int write);

    /** Returns whether {@code write}, which the reader does not follow, is concurrent with it. */
    boolean isConcurrentWith(int write);
}
