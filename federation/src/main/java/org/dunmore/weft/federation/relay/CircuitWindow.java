package org.dunmore.weft.federation.relay;

/** How much credit the receiver grants on one direction of a {@link Circuit}: a multiple of what it has consumed in a period. */
enum CircuitWindow {
    /** A live message waits behind the least window for 1 s at 256 kbit/s. */
    ORDINARY(32 << 10, 50, 1, 3),

    /** Lost packets delay most bytes and credits of a trunk by a further round trip. */
    TRUNK(32 << 10, 50, 2, 3),

    /** A response waits behind this at the circuit's share of a full trunk, which can be 2 kB/s. */
    TO_GATEWAY(3 << 10, 500, 0, 0.5);

    /** Permits 14 Mbit/s over a round trip of 600 ms. */
    static final int MAX_BYTES = 1 << 20;

    /** Also the initial credit. */
    final int minBytes;

    private final long minPeriodMillis;
    private final int periodRoundTrips;
    private final double factor;

    CircuitWindow(int minBytes, long minPeriodMillis, int periodRoundTrips, double factor) {
        this.minBytes = minBytes;
        this.minPeriodMillis = minPeriodMillis;
        this.periodRoundTrips = periodRoundTrips;
        this.factor = factor;
    }

    long getPeriodMillis(long roundTripMillis) {
        return minPeriodMillis + periodRoundTrips * roundTripMillis;
    }

    int computeBytes(long periodBytes) {
        return Math.clamp((long) (factor * (double) periodBytes), minBytes, MAX_BYTES);
    }
}
