package org.dunmore.weft.federation.admission;

import org.dunmore.weft.federation.runtime.Scheduler;

/**
 * Limits what one peer can make this server send twice in one room. An honest peer needs each event about once, so each
 * subscription waits for the bytes that its heads show to have been sent in vain, at a rate that halves with each
 * repetition. What may have been in flight when a stream was cut, by a broken connection or by its subscriber, is counted apart,
 * and its delay is short.
 */
public final class ServingGuard {
    /** The rate for all servers of a site together, in bytes a millisecond: 10 MB/s at first and 10 kB/s at least. */
    private static final int INITIAL_RATE = 10_240;

    private static final int MAX_REPETITION_COUNT = 10;
    /** After this time without a repetition, what was sent is forgotten. */
    private static final long MEMORY_MILLIS = 600_000;

    /** A cut destroys up to this much, and in slow start twice what the stream had delivered. */
    private static final long IN_FLIGHT_BYTES = 256 << 10;

    /** The longest time from one transfer's start to the next, after a cut. It leaves half of P4's 60 s to the transfer. */
    private static final long MAX_CUT_INTERVAL_MILLIS = 30_000;

    /**
     * The same after a stream that lost at most {@link #MAX_LOSS_RATIO} times what it delivered. The room's size bounds
     * those. With a higher ratio the interval grows in proportion.
     */
    private static final long MAX_PROGRESSING_CUT_INTERVAL_MILLIS = 8000;

    private static final int MAX_LOSS_RATIO = 8;

    private long memoryEndMillis = Scheduler.DISTANT_PAST;
    private long sentEventCount;
    private long sentByteCount;
    private long wastedEventCount;
    /** How many events the peer holds if it has stored all that was sent. */
    private long expectedHeldCount;

    private int repetitionCount;
    private long resumeMillis = Scheduler.DISTANT_PAST;

    /** The bytes sent since the last subscription. */
    private long streamByteCount;

    private long startMillis = Scheduler.DISTANT_PAST;
    private int maxHeldCount;

    /** How many streams have lately lost more than they delivered, and the loss of the last. */
    private int cutCount;

    private long cutByteCount;
    private int resumedByteCount;

    public void recordPack(int eventCount, int byteCount, long now) {
        expireMemory(now);
        sentEventCount += eventCount;
        sentByteCount += byteCount;
        expectedHeldCount += eventCount;
        streamByteCount += byteCount;
    }

    /** Records that the stream has closed before {@code byteCount} of its last pack. */
    public void recordUnsentBytes(int byteCount) {
        streamByteCount -= byteCount;
    }

    /** Records that the peer has proven the first {@code byteCount} of a pack. Their growth is progress, which heads do not show. */
    public void recordResumption(int byteCount) {
        if (cutByteCount > 0 && 2L * (byteCount - resumedByteCount) >= cutByteCount) {
            cutCount = Math.max(0, cutCount - 1);
        }
        resumedByteCount = byteCount;
    }

    /**
     * Records a subscription whose heads cover {@code heldCount} events, and returns when it may be served. The first
     * repetition is free, because the peer may have lost its disk.
     *
     * @param serverCount how many servers share the link to the peer
     * @param followsCut whether the last stream has ended, by an unsubscription or with its connection
     */
    public long recordSubscription(int heldCount, int serverCount, boolean followsCut, long now) {
        expireMemory(now);
        long wastedCount = Math.min(sentEventCount, expectedHeldCount - heldCount);
        expectedHeldCount = heldCount;
        cutByteCount = 0;
        if (wastedCount > 0 && followsCut && heldCount >= maxHeldCount) {
            wastedCount = chargeCut(wastedCount, heldCount - maxHeldCount, serverCount, now);
        }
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
        maxHeldCount = Math.max(maxHeldCount, heldCount);
        streamByteCount = 0;
        startMillis = Math.max(resumeMillis, now);
        return resumeMillis;
    }

    /** Charges what was in flight at the end of a stream, and returns the rest of {@code wastedCount}. */
    private long chargeCut(long wastedCount, long storedCount, int serverCount, long now) {
        long storedBytes = Math.min(streamByteCount, storedCount * sentByteCount / sentEventCount);
        long lostBytes = Math.min(streamByteCount, wastedCount * sentByteCount / sentEventCount);
        long inFlightBytes = Math.min(lostBytes, IN_FLIGHT_BYTES + 2 * storedBytes);
        long intervalMillis = inFlightBytes * serverCount / (INITIAL_RATE >> cutCount);
        long maxIntervalMillis = Math.clamp(
                MAX_PROGRESSING_CUT_INTERVAL_MILLIS * inFlightBytes / Math.max(1, MAX_LOSS_RATIO * storedBytes),
                MAX_PROGRESSING_CUT_INTERVAL_MILLIS,
                MAX_CUT_INTERVAL_MILLIS);
        resumeMillis = Math.max(resumeMillis, startMillis + Math.min(intervalMillis, maxIntervalMillis));
        if (inFlightBytes > storedBytes) {
            cutByteCount = inFlightBytes;
            cutCount = Math.min(cutCount + 1, MAX_REPETITION_COUNT);
            memoryEndMillis = Math.max(memoryEndMillis, now + MEMORY_MILLIS);
        }
        return (lostBytes - inFlightBytes) * sentEventCount / sentByteCount;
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
            cutCount = 0;
            maxHeldCount = 0;
        }
    }
}
