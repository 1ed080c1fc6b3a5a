package org.dunmore.weft.federation.link;

/**
 * Divides the queue delay of one connection's round trips between its two directions, so that a full uplink does not
 * throttle the downlink. As in NTP, each exchange bounds the offset of the peer's monotonic clock, and the bounds
 * are intersected. A false clock only moves delay from one direction to the other.
 */
final class QueueDelayMeter {
    /**
     * The measurement of one exchange. The round trip is the sum of the other values.
     *
     * @param unattributedMillis the delay that every exchange has had in one direction or the other
     */
    record Delays(
            long roundTripMillis,
            long minRoundTripMillis,
            long outboundMillis,
            long inboundMillis,
            long unattributedMillis) {
        /**
         * Estimates the delay of one direction. An unattributed delay of up to a round trip may be a transfer in the other
         * direction, so it shrinks no window. A longer one shows a thin link, which is an uplink more often than not.
         */
        long estimateQueueMillis(boolean inbound) {
            long maxShareMillis =
                    minRoundTripMillis / 8 + (inbound ? 0 : Math.max(0, unattributedMillis - minRoundTripMillis));
            return (inbound ? inboundMillis : outboundMillis) + Math.min(unattributedMillis / 2, maxShareMillis);
        }

        /** Returns the outbound delay if the other direction has been empty once, as a camp's downlink usually has. */
        long getMaxOutboundMillis() {
            return outboundMillis + unattributedMillis;
        }

        /**
         * Estimates the delay that a burst has caused. That is all of it, unless the other direction is evidently full, or an
         * earlier grant of the burst had that delay too. The latter proves nothing if both may have waited for a lost packet.
         */
        long estimateBurstMillis(boolean inbound, boolean followsGrant) {
            if (followsGrant && roundTripMillis < 2 * minRoundTripMillis) {
                long addedMillis = inbound ? inboundMillis : outboundMillis;
                return addedMillis + Math.min(unattributedMillis, addedMillis + unattributedMillis / 16);
            }
            boolean isReverseFull = (inbound ? outboundMillis : inboundMillis) > minRoundTripMillis / 2;
            return isReverseFull ? estimateQueueMillis(inbound) : roundTripMillis - minRoundTripMillis;
        }
    }

    // Bounds on the peer's clock at an arrival minus this clock at the departure, if there is no queue.
    private long minOffsetMillis = Long.MIN_VALUE;
    private long maxOffsetMillis = Long.MAX_VALUE;
    private long minSampleMillis = Long.MAX_VALUE;

    /** The least difference between this clock at an arrival and the peer's at the departure, since the last exchange. */
    private int minTransitMillis = Integer.MAX_VALUE;

    /** Records a message that left the peer at {@code peerClockMillis}. A later one that takes longer has waited inbound. */
    void recordArrival(int peerClockMillis, long now) {
        minTransitMillis = Math.min(minTransitMillis, (int) (now - peerClockMillis));
    }

    /** Measures a message that left at {@code sentMillis}, and was answered at {@code peerClockMillis}. */
    Delays measureExchange(long sentMillis, int peerClockMillis, long now, int pathRoundTripMillis) {
        boolean isFirstExchange = maxOffsetMillis == Long.MAX_VALUE;
        long roundTripMillis = Math.max(1, now - sentMillis);
        minSampleMillis = Math.min(minSampleMillis, roundTripMillis);
        long minRoundTripMillis = Math.clamp(pathRoundTripMillis, 0, minSampleMillis);
        long queueMillis = roundTripMillis - minRoundTripMillis;
        long offsetMillis = (int) (peerClockMillis - sentMillis);
        // Clamping intersects the intervals, and follows the newer one if drift has separated them.
        minOffsetMillis = Math.clamp(minOffsetMillis, offsetMillis - queueMillis, offsetMillis);
        maxOffsetMillis = Math.clamp(maxOffsetMillis, offsetMillis - queueMillis, offsetMillis);
        if (isFirstExchange
                && maxOffsetMillis - minOffsetMillis > minRoundTripMillis
                && minTransitMillis != Integer.MAX_VALUE) {
            // So long a delay would count against the outbound direction, although the peer's own transfer may cause
            // it.
            minOffsetMillis = Math.clamp(minRoundTripMillis - minTransitMillis, minOffsetMillis, maxOffsetMillis);
        }
        minTransitMillis = Integer.MAX_VALUE;
        return new Delays(
                roundTripMillis,
                minRoundTripMillis,
                offsetMillis - maxOffsetMillis,
                minOffsetMillis - offsetMillis + queueMillis,
                maxOffsetMillis - minOffsetMillis);
    }
}
