package org.dunmore.weft.federation.admission;

import org.dunmore.weft.federation.runtime.Scheduler;

/** What one peer has cost in one room, and for how long this server takes no events from it there. */
public final class RoomBudget {
    /** A server forks its own chain once for each restore of its disk. */
    public static final int FREE_OWN_FORKS = 4;

    public static final int MAX_OWN_FORKS_PER_PACK = 32;

    /** A join fetches the forks of all past restores. */
    public static final int MAX_HISTORICAL_FORKS = 256;

    public static final int FORK_TIPS_PER_INTERVAL = 64;
    public static final long MERGE_INTERVAL_MILLIS = 10_000;

    /** Leaves half of P4's 60 s to the transfer. */
    private static final long MAX_UNPROVEN_DELAY_MILLIS = 30_000;

    // A fork that only the peer knows can make it send again what this server holds.
    private static final int MAX_REPLAYED_BYTES = 512 << 10;
    private static final int REPLAYED_BYTES_PER_SECOND = 1000;

    private final Backoff faults = new Backoff(1000, 300_000);
    private final Backoff unprovenFaults = new Backoff(1000, MAX_UNPROVEN_DELAY_MILLIS);
    private final TokenBucket replayedBytes = new TokenBucket(REPLAYED_BYTES_PER_SECOND, MAX_REPLAYED_BYTES);
    private final Runnable suspensionListener;
    private long suspendedUntil = Scheduler.DISTANT_PAST;
    private String evidence = "";
    private int historicalForkCount;
    private int forkTipCount;
    private long mergeIntervalEnd = Scheduler.DISTANT_PAST;

    public RoomBudget(Runnable suspensionListener) {
        this.suspensionListener = suspensionListener;
    }

    public long getSuspendedUntil() {
        return suspendedUntil;
    }

    /** Returns the cause of the latest suspension. */
    public String getEvidence() {
        return evidence;
    }

    /** Suspends the peer for {@code initialSeconds}, and twice as long after each further fault. */
    public void recordFault(long now, int initialSeconds, String cause) {
        faults.recordFailure(now, initialSeconds);
        suspendPeer(faults.getEndMillis(), cause);
    }

    /** Ends the suspension and resets its backoff, if its latest cause is {@code cause}. */
    public void liftSuspension(String cause) {
        if (evidence.equals(cause)) {
            suspendedUntil = Scheduler.DISTANT_PAST;
            unprovenFaults.reset();
        }
    }

    /** Suspends the peer for a {@code cause} that an honest peer can have too. */
    public void recordUnprovenFault(long now, String cause) {
        unprovenFaults.recordFailure(now);
        suspendPeer(unprovenFaults.getEndMillis(), cause);
    }

    /** Counts a pack of events that this server held before it subscribed, and returns whether those exceed the limit. */
    public boolean recordReplay(long byteCount, long now) {
        replayedBytes.spendTokens(now, (double) byteCount);
        return replayedBytes.getAvailableMillis(now) > now;
    }

    /** Takes forks of the peer's own chain in the history for a join, and returns how many exceed the limit for those. */
    public int excuseHistoricalForks(int count) {
        int excusedCount = Math.min(count, MAX_HISTORICAL_FORKS - historicalForkCount);
        historicalForkCount += excusedCount;
        return count - excusedCount;
    }

    /** Counts fork tips of any origin that the peer delivered and that this server had to cite. */
    public void recordForkTips(long now, int count) {
        if (now >= mergeIntervalEnd) {
            mergeIntervalEnd = now + MERGE_INTERVAL_MILLIS;
            forkTipCount = 0;
        }
        forkTipCount += count;
        if (forkTipCount >= FORK_TIPS_PER_INTERVAL) {
            suspendPeer(mergeIntervalEnd, "delivered " + forkTipCount + " uncited fork tips in one merge interval");
        }
    }

    void suspendPeer(long endMillis, String cause) {
        suspendedUntil = Math.max(suspendedUntil, endMillis);
        evidence = cause;
        suspensionListener.run();
    }
}
