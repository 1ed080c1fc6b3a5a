package org.dunmore.weft.federation.admission;

import org.dunmore.weft.federation.runtime.Scheduler;

/** What one peer has cost in one room, and for how long this server takes no events from it there. */
public final class RoomBudget {
    /** A server forks its own chain once for each restore of its disk. */
    public static final int FREE_OWN_FORKS = 4;

    public static final int MAX_OWN_FORKS_PER_PACK = 32;
    public static final int FORK_TIPS_PER_INTERVAL = 64;
    public static final long MERGE_INTERVAL_MILLIS = 10_000;

    private static final long OWN_FORK_EXPIRY_MILLIS = 3_600_000;
    private static final long MAX_FORK_DELAY_MILLIS = 3_600_000;
    private static final long SERVING_INTERVAL_MILLIS = 600_000;

    /** More than a usual pack of 4,096 events, whose worth shows only when it is complete. */
    public static final int PROGRESS_CREDIT_BYTES = 256 * 1024;

    /** More than a pack of 4,096 events with long, incompressible bodies. */
    private static final int EARNED_CREDIT_BYTES = 1 << 20;

    private static final int MIN_GAP_PACK_EVENTS = 32;

    private final Backoff faults = new Backoff(1000, 300_000);
    private long suspendedUntil = Scheduler.DISTANT_PAST;
    private String evidence = "";
    private long ownForkCount;
    private long lastOwnForkMillis;
    private int forkTipCount;
    private long mergeIntervalEnd = Scheduler.DISTANT_PAST;
    private int progressCreditBytes = PROGRESS_CREDIT_BYTES;
    private boolean lastPackUseful = true;
    private boolean lastGapPackUseful = true;
    private long servedCount;
    private long servingIntervalEnd = Scheduler.DISTANT_PAST;

    public long getSuspendedUntil() {
        return suspendedUntil;
    }

    /** Returns the cause of the latest suspension. */
    public String getEvidence() {
        return evidence;
    }

    /** Suspends the peer for a time that doubles with each fault. */
    public void recordFault(long now, String cause) {
        faults.recordFailure(now);
        progressCreditBytes = 0;
        suspendPeer(faults.getEndMillis(), cause);
    }

    /** Counts forks that the peer delivered in its own chain. Beyond the free ones, each doubles the delay. */
    public void recordOwnForks(long now, int count) {
        ownForkCount = Math.max(0, ownForkCount - (now - lastOwnForkMillis) / OWN_FORK_EXPIRY_MILLIS) + count;
        lastOwnForkMillis = now;
        if (ownForkCount > FREE_OWN_FORKS) {
            long delay = Math.min(MAX_FORK_DELAY_MILLIS, 500L << Math.min(ownForkCount - FREE_OWN_FORKS, 20));
            suspendPeer(now + delay, "delivered " + ownForkCount + " forks of its own chain");
        }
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

    /** Returns whether the peer's bytes count as progress. They do for a limited amount after each useful pack. */
    public boolean hasProgressCredit() {
        return progressCreditBytes > 0;
    }

    public void spendProgressCredit(int bytes) {
        progressCreditBytes = Math.max(0, progressCreditBytes - bytes);
    }

    /** Records an imported pack, which is useful if at least half of its events were new. */
    public void recordPack(int eventCount, int newCount) {
        lastPackUseful = 2 * newCount >= eventCount;
        if (eventCount >= MIN_GAP_PACK_EVENTS) {
            lastGapPackUseful = lastPackUseful;
        }
        if (!lastGapPackUseful) {
            // Live events between replayed packs would otherwise renew the credit.
            progressCreditBytes = 0;
        } else if (lastPackUseful) {
            progressCreditBytes = EARNED_CREDIT_BYTES;
        }
    }

    public boolean wasLastPackUseful() {
        return lastPackUseful;
    }

    /** Counts events sent to the peer, and returns whether it has lately asked for the whole room more than twice. */
    public boolean recordServed(long now, int count, int roomLength) {
        if (now >= servingIntervalEnd) {
            servingIntervalEnd = now + SERVING_INTERVAL_MILLIS;
            servedCount = 0;
        }
        servedCount += count;
        return servedCount > 2L * roomLength;
    }

    private void suspendPeer(long endMillis, String cause) {
        suspendedUntil = Math.max(suspendedUntil, endMillis);
        evidence = cause;
    }
}
