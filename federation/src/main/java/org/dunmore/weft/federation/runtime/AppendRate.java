package org.dunmore.weft.federation.runtime;

/**
 * Decides whether a server appends so often that it batches the delivery of live events. Unlike CPU time, this rate does
 * not fall when the server starts to batch. See journal/live-batches.md.
 */
public final class AppendRate {
    /** The interval of a busy server's batches. */
    public static final long BATCH_MILLIS = 100;

    /** At longer intervals, a batch would hold fewer than five appends. */
    private static final long BUSY_APPEND_INTERVAL_MILLIS = BATCH_MILLIS / 5;

    /** A burst of 50 appends starts the batches, and they end at most this long after the last append. */
    private static final long BURST_MILLIS = 1000;

    /** When a leaky bucket that takes one interval for each append becomes empty. */
    private long emptyMillis = Scheduler.DISTANT_PAST;

    public void recordAppend(long now) {
        emptyMillis = Math.min(Math.max(emptyMillis, now) + BUSY_APPEND_INTERVAL_MILLIS, now + 2 * BURST_MILLIS);
    }

    public boolean isBusy(long now) {
        return emptyMillis - now > BURST_MILLIS;
    }
}
