package org.dunmore.weft.server.transport;

import java.util.concurrent.TimeUnit;

/**
 * The least time between two polls of the event loop's sockets. The scarcer CPU time is, the longer the interval, and the
 * larger the batches of reads, writes and commits. See journal/batching.md. Use it on the event loop only.
 */
public final class PollInterval {
    /** The interval of a saturated loop. A message waits for up to one at each hop, and must arrive within 50 ms. */
    private static final long SATURATED_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

    /** Below this utilization, an interval short enough for that limit would seldom join two inputs. */
    private static final double MIN_UTILIZATION = 0.6;

    /** The interval of a saturated loop while a gap arrives. A confirmation, which also waits for slices, has 100 ms. */
    private static final long CATCH_UP_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** What is added for a loop that only waits for a core. Other processes then delay messages in any case. */
    private static final long STARVED_NANOS = TimeUnit.MILLISECONDS.toNanos(60);

    /** The server's own threads can keep the loop waiting for this share of the time. */
    private static final double MIN_WAIT_SHARE = 0.35;

    /** The weight of a sample in the mean wait share, so that one compaction does not count as starvation. */
    private static final double SAMPLE_WEIGHT = 0.25;

    private double meanWaitShare;
    private long nanos;

    public long getNanos() {
        return nanos;
    }

    /** Takes the shares of the last period in which the loop's thread ran, and in which it waited for a core. */
    void recordSample(double runShare, double waitShare, boolean catchingUp) {
        double utilization = Math.min(1, runShare + waitShare);
        meanWaitShare += SAMPLE_WEIGHT * (waitShare - meanWaitShare);
        double loadNanos =
                catchingUp ? CATCH_UP_NANOS * utilization : SATURATED_NANOS * scaleExcess(utilization, MIN_UTILIZATION);
        nanos = (long) (loadNanos + STARVED_NANOS * scaleExcess(meanWaitShare, MIN_WAIT_SHARE));
    }

    /** Maps the range from {@code threshold} to 1 onto that from 0 to 1. */
    private static double scaleExcess(double share, double threshold) {
        return Math.clamp((share - threshold) / (1 - threshold), 0, 1);
    }
}
