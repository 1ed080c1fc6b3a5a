package org.dunmore.weft.core.state;

import org.jspecify.annotations.Nullable;

/** Estimates CPU time from operation counts, so that the estimate is deterministic. */
final class WorkCounter {
    /** The part of the work that {@link ResolutionSlicer} spent on long replays. */
    long longReplayMicroseconds;

    private long nanoseconds;
    private long limitNanoseconds = Long.MAX_VALUE;
    private @Nullable Runnable limitAction;

    void addOperations(long operationCount, int nanosecondsEach) {
        nanoseconds += operationCount * nanosecondsEach;
    }

    /**
     * Like {@link #addOperations}, at a point where a {@link PausableResolution} may pause or end. The graph can grow, and
     * other frontiers can be resolved, before this returns.
     */
    void finishStep(long operationCount, int nanosecondsEach) {
        addOperations(operationCount, nanosecondsEach);
        if (nanoseconds >= limitNanoseconds && limitAction != null) {
            limitAction.run();
        }
    }

    /** Makes each step run {@code action} once another {@code microseconds} of work are done. */
    void setLimit(long microseconds, Runnable action) {
        limitNanoseconds = nanoseconds + 1000 * Math.min(microseconds, (Long.MAX_VALUE - nanoseconds) / 1000);
        limitAction = action;
    }

    void clearLimit() {
        limitNanoseconds = Long.MAX_VALUE;
        limitAction = null;
    }

    long getMicroseconds() {
        return nanoseconds / 1000;
    }
}
