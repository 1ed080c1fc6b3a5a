package org.dunmore.weft.federation.catchup;

/** Decides whether a stream has lost to another source of the same events. */
public final class DuplicateMeter {
    /** Fewer bytes cost less than the subscription that follows a restart. */
    private static final int MIN_WINDOW_BYTES = 8000;
    /** A stream is kept while its rate is this multiple of its rate in the last window, or of the other sources'. */
    private static final double MIN_SPEEDUP = 1.5;

    private long windowStartMillis;
    private int windowStartLength;
    private long byteCount;
    private int eventCount;
    private int duplicateCount;
    private double previousRate;

    public DuplicateMeter(int roomLength, long now) {
        windowStartLength = roomLength;
        windowStartMillis = now;
    }

    public void recordPack(int packBytes, int packEventCount, int packDuplicateCount) {
        byteCount += packBytes;
        eventCount += packEventCount;
        duplicateCount += packDuplicateCount;
    }

    /**
     * Ends the window if it has lasted {@code windowMillis}, and returns whether over {@code maxDuplicateShare} of its
     * events were duplicates. With {@code windowMillis} above 0, a stream in slow start or gaining on the other sources
     * has not lost.
     */
    public boolean hasLost(double maxDuplicateShare, long windowMillis, int roomLength, long now) {
        if (now - windowStartMillis < windowMillis || byteCount < MIN_WINDOW_BYTES) {
            return false;
        }
        double rate = (double) byteCount / Math.max(1, now - windowStartMillis);
        int otherSourceCount = roomLength - windowStartLength - (eventCount - duplicateCount);
        boolean gaining = rate > MIN_SPEEDUP * previousRate
                || (roomLength > windowStartLength && eventCount > MIN_SPEEDUP * otherSourceCount);
        boolean lost = duplicateCount > maxDuplicateShare * eventCount && (windowMillis == 0 || !gaining);
        previousRate = rate;
        windowStartMillis = now;
        windowStartLength = roomLength;
        byteCount = 0;
        eventCount = 0;
        duplicateCount = 0;
        return lost;
    }
}
