package org.dunmore.weft.federation.reconcile;

import org.dunmore.weft.federation.runtime.Scheduler;

/** When a room's tree is recomputed (docs/internals/live.md#when-a-tree-is-recomputed). */
final class TreeSchedule {
    private static final long MIN_RECHECK_MILLIS = 1500;
    private static final int MAX_RECHECK_FACTOR = 8;

    /** Fewer events can neither form a large gap nor fill a link. */
    private static final int MIN_STABLE_GROWTH_COUNT = 16;

    /** An update takes about 2 µs for each member, so a series of changes takes about a thousandth of a core. */
    private static final long PAUSE_MILLIS_PER_MEMBER = 2;

    private static final long MAX_PAUSE_MILLIS = 500;

    /** A change of a member with which this server has no lazy or eager link waits this many pauses. */
    private static final int MINOR_CHANGE_PAUSE_COUNT = 4;

    private long dueMillis = Scheduler.DISTANT_PAST;
    private long lastChangeMillis;
    private long pauseStartMillis;
    private long pauseMillis;
    private int dueLength;

    void recordChange(long now) {
        recordChange(1, now);
    }

    void recordMinorChange(long now) {
        recordChange(MINOR_CHANGE_PAUSE_COUNT, now);
    }

    private void recordChange(int pauseCount, long now) {
        lastChangeMillis = now;
        dueMillis = Math.min(dueMillis, Math.max(now, pauseStartMillis + pauseCount * pauseMillis));
    }

    /** Makes the next changes share one update, after a time that grows with {@code memberCount}. */
    void startPause(int memberCount, long now) {
        pauseStartMillis = now;
        pauseMillis = memberCount < Dissemination.LARGE_ROOM_SIZE
                ? 0
                : Math.min(PAUSE_MILLIS_PER_MEMBER * memberCount, MAX_PAUSE_MILLIS);
    }

    void endPause() {
        pauseMillis = 0;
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
