package org.dunmore.weft.federation.catchup;

import org.dunmore.weft.federation.runtime.Scheduler;

/**
 * Decides whether a stream is slower than the other sources of its events. It needs no whole pack, which can take a thin
 * link for many seconds.
 */
public final class RateComparison {
    /** Two chunks of the largest size. */
    private static final int MIN_WINDOW_BYTES = 32 << 10;

    /** In slow start, each window is faster than this multiple of the last. */
    private static final double MIN_SPEEDUP = 1.5;

    private long windowStartMillis = Scheduler.NEVER;
    private long byteCount;
    private long peakRate;

    /**
     * Records a chunk, and returns whether the stream has stopped accelerating below {@code rivalRate}, in bytes a second.
     * A window lasts at least {@code windowMillis}.
     */
    public boolean recordChunk(int chunkBytes, long rivalRate, long windowMillis, long now) {
        windowStartMillis = Math.min(windowStartMillis, now);
        byteCount += chunkBytes;
        if (now - windowStartMillis < windowMillis || byteCount < MIN_WINDOW_BYTES) {
            return false;
        }
        long rate = byteCount * 1000 / (now - windowStartMillis);
        boolean accelerating = rate > MIN_SPEEDUP * peakRate;
        peakRate = Math.max(peakRate, rate);
        windowStartMillis = now;
        byteCount = 0;
        return !accelerating && peakRate < rivalRate;
    }
}
