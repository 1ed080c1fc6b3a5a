package org.dunmore.weft.server.client.room;

/** The number of writes whose rights one task may still check. A verdict can depend on every write in a chain of upgrades. */
final class CheckBudget {
    private long remainingCount;

    /** Interrupts a step. The verdicts so far are kept, so its repetition continues with the rest. */
    static final class ExhaustedException extends RuntimeException {
        private static final long serialVersionUID = 1;

        ExhaustedException() {
            super("the task's budget of checks is exhausted", null, false, false);
        }
    }

    void resetBudget(long checkCount) {
        remainingCount = checkCount;
    }

    void chargeChecks(int checkCount) {
        remainingCount -= checkCount;
    }

    void requireBudget() {
        if (remainingCount <= 0) {
            throw new ExhaustedException();
        }
    }
}
