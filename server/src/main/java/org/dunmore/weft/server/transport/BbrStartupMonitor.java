package org.dunmore.weft.server.transport;

/**
 * Repeats BBR's start-up when it ended below the link's rate (journal/slow-links.md).
 *
 * <p>Start-up ends after three round trips without growth. A random loss, or acknowledgements that queue behind the other
 * direction's gap, can cause that at a fraction of the rate. BBR then gains only a quarter every eight round trips.
 */
final class BbrStartupMonitor {
    /** Linux reports this threshold until start-up ends, and then the estimated bandwidth-delay product in packets. */
    private static final long STARTUP_THRESHOLD = Integer.MAX_VALUE;

    private static final long MIN_ROUND_TRIP_MICROS = 100_000;
    private static final int MAX_RESTART_COUNT = 3;
    /** A start-up that reaches the link's rate overflows a queue of usual size, and loses more than this share. */
    private static final double MIN_OVERFLOW_LOSS = 0.1;
    /** If the queue is too long to overflow, a start-up that gains less than this has reached the rate. */
    private static final double MIN_GAIN = 1.25;

    private int restartCount;
    private long formerThreshold;
    private long formerRetransmissionCount;
    private boolean finished;

    /** Takes a sample of a connection that is sending a gap, and returns whether to restart its congestion control. */
    boolean shouldRestart(long slowStartThreshold, long retransmissionCount, long roundTripMicros) {
        if (finished || slowStartThreshold >= STARTUP_THRESHOLD) {
            return false;
        }
        finished = roundTripMicros < MIN_ROUND_TRIP_MICROS
                || restartCount++ == MAX_RESTART_COUNT
                || retransmissionCount - formerRetransmissionCount > MIN_OVERFLOW_LOSS * slowStartThreshold
                || slowStartThreshold < MIN_GAIN * formerThreshold;
        formerThreshold = slowStartThreshold;
        formerRetransmissionCount = retransmissionCount;
        return !finished;
    }
}
