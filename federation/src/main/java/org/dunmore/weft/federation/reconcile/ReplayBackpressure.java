package org.dunmore.weft.federation.reconcile;

import org.dunmore.weft.federation.runtime.Scheduler;

/**
 * Delays a room's local state events while its imports are busy with long replays. In a released room version, a state event
 * that is written during a heal makes every member replay the whole split. Members then fall behind, their events become more
 * concurrent, and the heal never ends. Once all have caught up, replays are short again. See journal/released-resolvers.md.
 */
final class ReplayBackpressure {
    /** The longest delay, which a hostile member can also cause. */
    static final long MAX_DELAY_MILLIS = 5000;

    /** The room is busy while long replays take more than the inverse of this of the time. */
    private static final int TIME_PER_WORK = 5;

    private static final long MAX_IDLE_MILLIS = 250;

    private long busyEndMillis = Scheduler.DISTANT_PAST;

    void recordReplay(long workMicroseconds, long now) {
        busyEndMillis =
                Math.min(Math.max(busyEndMillis, now) + TIME_PER_WORK * workMicroseconds / 1000, now + MAX_IDLE_MILLIS);
    }

    /** Returns when a send that has waited since {@code startMillis} may proceed, unless more replays follow. */
    long getReleaseMillis(long startMillis) {
        return Math.min(busyEndMillis, startMillis + MAX_DELAY_MILLIS);
    }
}
