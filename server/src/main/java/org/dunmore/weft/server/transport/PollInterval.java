package org.dunmore.weft.server.transport;

import java.util.concurrent.TimeUnit;

/**
 * The least time between two polls of the event loop's sockets. It grows with the loop's utilization: the busier
 * the server, the larger its batches of reads, writes and commits. See journal/batching.md. Use it on the event loop only.
 */
public final class PollInterval {
    /** A message waits for up to one interval at each hop, and must arrive within 50 ms. */
    static final long MAX_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

    /** Below this utilization, an interval short enough for that limit would seldom join two inputs. */
    private static final double MIN_UTILIZATION = 0.5;

    /** In a heal, a message may take 2 s and its confirmation 100 ms. */
    static final long MAX_CATCH_UP_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

    /** The time constant of the moving average, which is long against one collection or one large request. */
    private static final double AVERAGING_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private double utilization;
    private boolean catchingUp;

    public long getNanos() {
        return (long)
                (catchingUp
                        ? MAX_CATCH_UP_NANOS * utilization
                        : MAX_NANOS * Math.max(0, utilization - MIN_UTILIZATION) / (1 - MIN_UTILIZATION));
    }

    /** Sets whether a large gap is arriving, whose import gets the CPU time that a longer interval saves. */
    public void setCatchingUp(boolean catchingUp) {
        this.catchingUp = catchingUp;
    }

    /** Records that the loop waited for input during {@code idleNanos} of the last {@code elapsedNanos}. */
    void recordPeriod(long elapsedNanos, long idleNanos) {
        utilization = (utilization * AVERAGING_NANOS + elapsedNanos - idleNanos) / (AVERAGING_NANOS + elapsedNanos);
    }
}
