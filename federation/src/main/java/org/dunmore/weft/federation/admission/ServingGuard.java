package org.dunmore.weft.federation.admission;

import org.dunmore.weft.federation.runtime.Scheduler;

/**
 * Limits what one peer can make this server send twice in one room. An honest peer needs each event about once, so each
 * subscription waits for the bytes that its heads show to have been sent in vain, at a rate that halves with each
 * repetition.
 */
public final class ServingGuard {
    /** The rate for all servers of a site together, in bytes a millisecond: 10 MB/s at first and 10 kB/s at least. */
    private static final int INITIAL_RATE = 10_240;

    private static final int MAX_REPETITION_COUNT = 10;
    /** After this time without a repetition, what was sent is forgotten. */
    private static final long MEMORY_MILLIS = 600_000;

    private long memoryEndMillis = Scheduler.DISTANT_PAST;
    private long sentEventCount;
    private long sentByteCount;
    private long wastedEventCount;
    /** How many events the peer holds if it has stored all that was sent. */
    private long expectedHeldCount;

    private int repetitionCount;
    private long resumeMillis = Scheduler.DISTANT_PAST;

    public void recordPack(int eventCount, int byteCount, long now) {
        expireMemory(now);
        sentEventCount += eventCount;
        sentByteCount += byteCount;
        expectedHeldCount += eventCount;
    }

    /**
     * Records a subscription whose heads cover {@code heldCount} events, and returns when it may be served. The first
     * repetition is free, because the peer may have lost its disk.
     *
     * @param serverCount how many servers share the link to the peer
     */
    public long recordSubscription(int heldCount, int serverCount, long now) {
        expireMemory(now);
        long wastedCount = Math.min(sentEventCount, expectedHeldCount - heldCount);
        expectedHeldCount = heldCount;
        if (wastedCount > 0) {
            long wastedBytes = wastedCount * sentByteCount / sentEventCount;
            long delayMillis = repetitionCount == 0 ? 0 : wastedBytes * serverCount / (INITIAL_RATE >> repetitionCount);
            resumeMillis = Math.max(resumeMillis, now) + Math.min(delayMillis, MEMORY_MILLIS);
            wastedEventCount += wastedCount;
            // A link that fails often loses what is in flight each time, but delivers more.
            if (2 * wastedEventCount > sentEventCount) {
                repetitionCount = Math.min(repetitionCount + 1, MAX_REPETITION_COUNT);
                memoryEndMillis = resumeMillis + MEMORY_MILLIS;
            }
        }
        return resumeMillis;
    }

    /** Returns how long a pack of {@code byteCount} takes at the least rate. */
    public static long getLongestDelayMillis(int byteCount) {
        return byteCount / (INITIAL_RATE >> MAX_REPETITION_COUNT);
    }

    private void expireMemory(long now) {
        if (now >= memoryEndMillis) {
            memoryEndMillis = now + MEMORY_MILLIS;
            sentEventCount = 0;
            sentByteCount = 0;
            wastedEventCount = 0;
            repetitionCount = 0;
        }
    }
}
