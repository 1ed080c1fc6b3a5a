package org.dunmore.weft.federation.catchup;

import org.dunmore.weft.federation.admission.RateMeter;

/** The events that a room's streams claim to be on their way. It estimates the gap for a peer that has stated no target. */
final class ReportedGap implements GapEstimate {
    private final RateMeter goodput;
    private int roomLength;
    private int pendingCount;

    ReportedGap(int roomLength, long now) {
        this.roomLength = roomLength;
        goodput = new RateMeter(now);
    }

    void recordProgress(int newRoomLength, int newPendingCount, long now) {
        if (newRoomLength > roomLength) {
            goodput.addCount(newRoomLength - roomLength, FetchPolicy.SLOW_LINK_TURN_MILLIS / 2, now);
        }
        roomLength = newRoomLength;
        pendingCount = newPendingCount;
    }

    @Override
    public long getMissingCount() {
        return pendingCount;
    }

    @Override
    public long estimateRemainingMillis(long now) {
        return estimateMillis(pendingCount, now);
    }

    /** Returns the time for {@code eventCount} events at the rate at which this gap is stored. */
    long estimateMillis(long eventCount, long now) {
        return 1000 * eventCount / Math.max(1, goodput.getRatePerSecond(now));
    }
}
