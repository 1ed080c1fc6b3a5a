package org.dunmore.weft.federation.admission;

/** Measures the mean rate of a growing count over the last one to two windows. */
public final class RateMeter {
    private long previousStartMillis;
    private long previousCount;
    private long currentStartMillis;
    private long currentCount;

    public RateMeter(long now) {
        previousStartMillis = now;
        currentStartMillis = now;
    }

    /** Adds {@code count}, which accumulated since the last call, and ends a window of at least {@code windowMillis}. */
    public void addCount(long count, long windowMillis, long now) {
        currentCount += count;
        if (now - currentStartMillis >= windowMillis) {
            previousStartMillis = currentStartMillis;
            previousCount = currentCount;
            currentStartMillis = now;
            currentCount = 0;
        }
    }

    public long getRatePerSecond(long now) {
        return (previousCount + currentCount) * 1000 / Math.max(1, now - previousStartMillis);
    }
}
