package org.dunmore.weft.core.state;

/** Estimates CPU time from operation counts, so that the estimate is deterministic. */
final class WorkCounter {
    private long nanoseconds;

    void addOperations(long operationCount, int nanosecondsEach) {
        nanoseconds += operationCount * nanosecondsEach;
    }

    long getMicroseconds() {
        return nanoseconds / 1000;
    }
}
