package org.dunmore.weft.federation.peer;

import org.dunmore.weft.federation.runtime.Scheduler;

/** The highest rate of bytes in a window of 4 s, which is kept for a minute. */
final class PeakRateMeter {
    private static final long WINDOW_MILLIS = 4000;
    private static final long LIFETIME_MILLIS = 60_000;

    private long windowStartMillis = Scheduler.DISTANT_PAST;
    private long windowBytes;
    private long peakMillis = Scheduler.DISTANT_PAST;
    private long peakBytes;

    void addBytes(int byteCount, long now) {
        if (now - windowStartMillis >= WINDOW_MILLIS) {
            windowStartMillis = now;
            windowBytes = 0;
        }
        windowBytes += byteCount;
        if (windowBytes > peakBytes || now - peakMillis >= LIFETIME_MILLIS) {
            peakBytes = windowBytes;
            peakMillis = now;
        }
    }

    long getBytesPerSecond(long now) {
        return now - peakMillis < LIFETIME_MILLIS ? peakBytes * 1000 / WINDOW_MILLIS : 0;
    }
}
