package org.dunmore.weft.core.register;

/** The operation or message for which registers are read. */
interface Reader {
    /** Returns the winner of {@code register} in the state before the reader, or NONE. */
    int getCitedWrite(int register);

    /** Returns whether the reader is a demotion of its own sender, which no other such demotion can cancel. */
    default boolean writesOwnLevel() {
        return false;
    }

    boolean followsWrite(int write);

    /** Returns whether {@code write}, which the reader does not follow, is concurrent with it. */
    boolean isConcurrentWith(int write);
}
