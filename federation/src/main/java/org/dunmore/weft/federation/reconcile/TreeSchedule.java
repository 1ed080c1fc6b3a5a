package org.dunmore.weft.federation.reconcile;

import org.dunmore.weft.federation.runtime.Scheduler;

/** When a room's tree is recomputed (docs/internals/live.md#when-a-tree-is-recomputed). */
final class TreeSchedule {
    private static final long MIN_RECHECK_MILLIS = 1500;
    private static final int MAX_RECHECK_FACTOR = 8;

    /** Fewer events can neither form a large gap nor fill a link. */
    private static final int MIN_STABLE_GROWTH_COUNT = 16;

    private long dueMillis = Scheduler.DISTANT_PAST;
    private long lastChangeMillis;
    private int dueLength;

    void recordChange(long now) {
        lastChangeMillis = now;
        dueMillis = now;
    }

    boolean isDue(int roomLength, long now) {
        return now >= dueMillis || roomLength >= dueLength;
    }

    long getDueMillis() {
        return dueMillis;
    }

    /** Records an update after which the tree's earliest timeout is {@code deadlineMillis}. */
    void recordUpdate(long deadlineMillis, boolean isStable, int roomLength, long now) {
        long recheckMillis =
                Math.clamp((now - lastChangeMillis) / 4, MIN_RECHECK_MILLIS, MAX_RECHECK_FACTOR * MIN_RECHECK_MILLIS);
        dueMillis =
                isStable ? deadlineMillis : Math.min(deadlineMillis, Scheduler.roundDownToTick(now + recheckMillis));
        dueLength = roomLength + (isStable ? MIN_STABLE_GROWTH_COUNT : 1);
    }
}
