package org.dunmore.weft.federation.peer;

/** The delay of the path to one peer, from the round trips of TCP handshakes and of pings. */
final class PathEstimator {
    /** A peer with a shorter round trip is on this server's local network, unless site labels say otherwise. */
    static final int LOCAL_ROUND_TRIP_MILLIS = 20;

    private static final long LOCAL_PERIOD_MILLIS = 500;
    private static final long SHARED_PERIOD_MILLIS = 1000;
    /** A request, its response, and two retransmissions. */
    private static final int PERIOD_ROUND_TRIPS = 3;

    /** A server that is not overloaded delays a ping by less than this. */
    private static final int MIN_QUEUE_DELAY_MILLIS = 20;

    private static final int MAX_QUEUE_DELAY_MILLIS = 8000;
    private static final long QUEUE_MEMORY_MILLIS = 40_000;

    private int roundTripMillis = -1;
    private int minRoundTripMillis = -1;
    private long queueDelayMillis;
    private long lastPingMillis;

    /** {@code afterOutage} says that the route may have changed since the last sample. */
    void recordRoundTrip(int millis, boolean afterOutage) {
        boolean leftLocalNetwork = minRoundTripMillis < LOCAL_ROUND_TRIP_MILLIS
                && millis >= LOCAL_ROUND_TRIP_MILLIS
                && (afterOutage || millis >= 4 * LOCAL_ROUND_TRIP_MILLIS);
        roundTripMillis = millis;
        minRoundTripMillis = minRoundTripMillis < 0 || leftLocalNetwork ? millis : Math.min(minRoundTripMillis, millis);
    }

    /** A queue comes and goes as TCP probes for bandwidth, so the estimate rises at once and falls slowly. */
    void recordPing(long millis, long now) {
        queueDelayMillis =
                Math.clamp(millis - minRoundTripMillis, getQueueDelayMillis(now) / 2, MAX_QUEUE_DELAY_MILLIS);
        lastPingMillis = now;
    }

    private long getQueueDelayMillis(long now) {
        return now - lastPingMillis < QUEUE_MEMORY_MILLIS ? queueDelayMillis : 0;
    }

    /** Returns whether recent pings waited in a queue for a quarter of the round trip, which shows a full link. */
    boolean isSaturated(long now) {
        return getQueueDelayMillis(now) > MIN_QUEUE_DELAY_MILLIS + minRoundTripMillis / 4;
    }

    /** Returns the latest round trip, or -1 before the first sample. */
    int getRoundTripMillis() {
        return roundTripMillis;
    }

    /** Returns the least round trip of the present route, or -1 before the first sample. */
    int getMinRoundTripMillis() {
        return minRoundTripMillis;
    }

    /** Returns 0 for a local round trip, one more for each fourfold of it, and -1 before the first sample. */
    int getDelayClass() {
        int delayClass = minRoundTripMillis < 0 ? -1 : 0;
        for (long limit = LOCAL_ROUND_TRIP_MILLIS; limit <= minRoundTripMillis; limit *= 4) {
            delayClass++;
        }
        return delayClass;
    }

    long getPeriodMillis(boolean shared, long now) {
        return (shared ? SHARED_PERIOD_MILLIS : LOCAL_PERIOD_MILLIS)
                + PERIOD_ROUND_TRIPS * (Math.max(0, minRoundTripMillis) + getQueueDelayMillis(now));
    }
}
