package org.dunmore.weft.core.register;

/** Counts work deterministically. A step is a few reads of paged arrays. */
final class StepCounter {
    private static final int STEPS_PER_MICROSECOND = 10;

    private long stepCount;

    void addSteps(int count) {
        stepCount += count;
    }

    long getMicroseconds() {
        return stepCount / STEPS_PER_MICROSECOND;
    }
}
