package org.dunmore.weft.federation.link;

import java.util.ArrayDeque;

/**
 * The delays that all connections of one link have measured, in either direction's grants. A full uplink drops large packets
 * and passes small ones, so the grants for the downlink still measure its queue while its own grants do not return.
 */
final class LinkDelays {
    private static final int MIN_SAMPLE_COUNT = 3;
    private static final int LIFETIME_ROUND_TRIPS = 2;

    private record Sample(long millis, long outboundQueueMillis) {}

    private final ArrayDeque<Sample> samples = new ArrayDeque<>();
    private int minRoundTripMillis = Integer.MAX_VALUE;
    private long outboundQueueMillis;
    private long expiryMillis;

    /** Records one connection's least round trip, and returns the link's. One that opens into a queue never measures that. */
    int recordMinRoundTrip(int millis) {
        minRoundTripMillis = Math.min(minRoundTripMillis, millis);
        return minRoundTripMillis;
    }

    void recordOutboundQueue(long queueMillis, long roundTripMillis, long now) {
        samples.add(new Sample(now, queueMillis));
        while (samples.size() > MIN_SAMPLE_COUNT && now - samples.element().millis > roundTripMillis) {
            samples.remove();
        }
        if (samples.size() >= MIN_SAMPLE_COUNT) {
            // A lost packet delays some samples, and a queue delays all.
            outboundQueueMillis = samples.stream()
                    .mapToLong(Sample::outboundQueueMillis)
                    .min()
                    .orElseThrow();
            expiryMillis =
                    now + LIFETIME_ROUND_TRIPS * Math.min(roundTripMillis, minRoundTripMillis + outboundQueueMillis);
        }
    }

    /** Returns the least delay of about the last round trip, or 0 without recent samples. */
    long getOutboundQueueMillis(long now) {
        return now > expiryMillis ? 0 : outboundQueueMillis;
    }
}
