package org.dunmore.weft.federation.fetch;

/** Decides whether a stream has lost to another source of the same events. */
public final class DuplicateMeter {
    /** Fewer duplicates cost less than the subscription that follows a restart. */
    private static final int MIN_DUPLICATE_COUNT = 128;
    /** A stream is kept while its rate is this multiple of its rate in the last window, or of the room's growth. */
    private static final double MIN_SPEEDUP = 1.5;

    private long windowStartMillis;
    private int windowStartLength;
    private int eventCount;
    private int duplicateCount;
    private double previousRate;

    public DuplicateMeter(int roomLength, long now) {
        windowStartLength = roomLength;
        windowStartMillis = now;
    }

    public void recordPack(int packEventCount, int packDuplicateCount) {
        eventCount += packEventCount;
        duplicateCount += packDuplicateCount;
    }

    /**
     * Ends the window if it has lasted {@code windowMillis}, and returns whether over {@code maxDuplicateShare} of its
     * events were duplicates. With {@code windowMillis} above 0, a stream in slow start or gaining on the other source
     * has not lost.
     */
    public boolean hasLost(double maxDuplicateShare, long windowMillis, int roomLength, long now) {
        if (now - windowStartMillis < windowMillis || eventCount < MIN_DUPLICATE_COUNT) {
            return false;
        }
        double rate = (double) eventCount / Math.max(1, now - windowStartMillis);
        boolean gaining = rate > MIN_SPEEDUP * previousRate
                || (roomLength > windowStartLength && eventCount > MIN_SPEEDUP * (roomLength - windowStartLength));
        boolean lost = duplicateCount > maxDuplicateShare * eventCount && (windowMillis == 0 || !gaining);
        previousRate = rate;
        windowStartMillis = now;
        windowStartLength = roomLength;
        eventCount = 0;
        duplicateCount = 0;
        return lost;
    }
}
