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

    /** A change of a member without a lazy or eager link waits this many pauses, if it is not routine. */
    private static final int MINOR_CHANGE_PAUSE_COUNT = 4;

    /** On a server whose rooms have fewer members together, routine updates cost too little to be delayed. */
    private static final int MIN_DELAYING_MEMBER_COUNT = 500;

    private static final long MAX_ROUTINE_DELAY_MILLIS = 5000;

    private long dueMillis = Scheduler.DISTANT_PAST;
    private long lastChangeMillis;
    private long pauseStartMillis;
    private long pauseMillis;

    /** The earliest time of an update for growth, a recheck or a routine change. */
    private long routineMillis = Scheduler.DISTANT_PAST;

    private int updatedLength;
    private int dueLength;

    void recordChange(long now) {
        recordChange(1, now);
    }

    void recordMinorChange(long now) {
        recordChange(MINOR_CHANGE_PAUSE_COUNT, now);
    }

    /** Records a change that the tree probably does not depend on. Unlike any other, it does not shorten the time between rechecks. */
    void recordRoutineChange(long now) {
        if (pauseMillis == 0 || routineMillis == Scheduler.DISTANT_PAST) {
            recordMinorChange(now);
        } else {
            dueMillis = Math.min(dueMillis, Math.max(now, routineMillis));
        }
    }

    /** Makes a routine update due if the room has grown enough, or an immediate one if that growth has an urgent message. */
    void recordLength(int roomLength, int urgentPosition, long now) {
        if (roomLength >= dueLength) {
            dueMillis = Math.min(dueMillis, urgentPosition >= updatedLength ? now : Math.max(now, routineMillis));
        }
    }

    private void recordChange(int pauseCount, long now) {
        lastChangeMillis = now;
        dueMillis = Math.min(dueMillis, Math.max(now, pauseStartMillis + pauseCount * pauseMillis));
    }

    void endPause() {
        pauseMillis = 0;
    }

    long getDueMillis() {
        return dueMillis;
    }

    /** Makes the next changes share one update. {@code totalMemberCount} is the sum over all rooms of this server. */
    void startPause(int memberCount, int totalMemberCount, long now) {
        pauseStartMillis = now;
        pauseMillis = memberCount < Dissemination.LARGE_ROOM_SIZE
                ? 0
                : Math.min(PAUSE_MILLIS_PER_MEMBER * memberCount, MAX_PAUSE_MILLIS);
        routineMillis = totalMemberCount < MIN_DELAYING_MEMBER_COUNT
                ? Scheduler.DISTANT_PAST
                : Scheduler.roundDownToTick(
                        now + Math.min(PAUSE_MILLIS_PER_MEMBER * totalMemberCount, MAX_ROUTINE_DELAY_MILLIS));
    }

    /** Records an update after which the tree's earliest timeout is {@code deadlineMillis}. Call it after {@link #startPause}. */
    void recordUpdate(long deadlineMillis, boolean isStable, int roomLength, long now) {
        long recheckMillis =
                Math.clamp((now - lastChangeMillis) / 4, MIN_RECHECK_MILLIS, MAX_RECHECK_FACTOR * MIN_RECHECK_MILLIS);
        dueMillis = isStable
                ? deadlineMillis
                : Math.min(deadlineMillis, Math.max(routineMillis, Scheduler.roundDownToTick(now + recheckMillis)));
        updatedLength = roomLength;
        dueLength = roomLength + (isStable ? MIN_STABLE_GROWTH_COUNT : 1);
    }
}
