package org.dunmore.weft.server.transport;

import java.util.concurrent.TimeUnit;
import org.dunmore.weft.federation.runtime.AppendRate;
import org.dunmore.weft.federation.runtime.Scheduler;

/**
 * The least time between two polls of the event loop's sockets. The scarcer CPU time is, the longer the interval, and the
 * larger the batches of reads, writes and commits. See journal/batching.md. Use it on the event loop only.
 */
public final class PollInterval {
    /** The interval of a saturated loop. A message waits for up to one at each hop, and must arrive within 50 ms. */
    private static final long SATURATED_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

    /** Below this utilization, an interval short enough for that limit would seldom join two inputs. */
    private static final double MIN_UTILIZATION = 0.6;

    /** The interval of a saturated loop while a gap arrives. It applies only to peers. */
    private static final long CATCH_UP_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** The interval for peers while the server {@linkplain AppendRate batches live events}. Each hop adds half of it on average. */
    private static final long BATCHING_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** What is added for a loop that only waits for a core. Other processes then delay messages in any case. */
    private static final long STARVED_NANOS = TimeUnit.MILLISECONDS.toNanos(60);

    /** The server's own threads can keep the loop waiting for this share of the time. */
    private static final double MIN_WAIT_SHARE = 0.35;

    /** The weight of a sample in the mean wait share, so that one compaction does not count as starvation. */
    private static final double SAMPLE_WEIGHT = 0.25;

    /** The hops of a large room use the rest of those 50 ms. */
    private static final long MIN_RESPONSE_MILLIS = 10;

    private static final int POLLS_PER_RESPONSE = 3;

    // What a catch-up and starvation add to the response and send intervals. A message then has 2 s.
    private static final long CATCH_UP_SLACK_MILLIS = 100;
    private static final long STARVED_SLACK_MILLIS = 512;

    /** The wait share of a saturated loop that has half a core. */
    private static final double STARVED_WAIT_SHARE = 0.55;

    /** Outside a catch-up, a loop below this utilization keeps up, so slack would only delay messages. */
    private static final double MIN_OVERLOAD_UTILIZATION = 0.8;

    /** Above this run share, slack applies in any case, because it frees time that another process is waiting for. */
    private static final double MIN_OVERLOAD_RUN_SHARE = 0.2;

    /** The longest send interval, for each process that the loop shares its core with. */
    private static final long SEND_MILLIS_PER_COMPETITOR = 40;

    /** Stays below the time within which a peer expects an acknowledgement. */
    private static final long MAX_SEND_MILLIS = 500;

    /** For this many samples after its own catch-up, about 20 s, a starved loop leaves the CPU to the heal of its machine's other servers. */
    private static final int HEAL_SAMPLE_COUNT = 80;

    private double meanWaitShare;
    private double meanRunShare;
    private int remainingHealSampleCount;
    private long slackMillis;
    private boolean isBatching;
    private long nanos;
    private long clientNanos;

    /** The interval that the load alone causes. That of the batches is paid at each hop, and must not delay a response too. */
    private long unbatchedNanos;

    private Runnable activityListener = () -> {};
    private int remainingPollCount;

    /** Runs {@code listener} once, after {@code pollCount} further iterations of the event loop. */
    void runAfterPolls(int pollCount, Runnable listener) {
        remainingPollCount = pollCount;
        activityListener = listener;
    }

    void recordPoll() {
        if (remainingPollCount > 0 && --remainingPollCount == 0) {
            activityListener.run();
        }
    }

    public long getNanos() {
        return nanos;
    }

    /** Returns what batching adds to a round trip on average, if the peer is as busy as this server. */
    public long getPeerDelayMillis() {
        return isBatching ? TimeUnit.NANOSECONDS.toMillis(BATCHING_NANOS) : 0;
    }

    /** Returns the interval for the sockets of clients, which is at most {@link #getNanos}. */
    long getClientNanos() {
        return clientNanos;
    }

    /** Returns the least time between two batches of responses to long polls. */
    public long getMinResponseIntervalMillis() {
        return MIN_RESPONSE_MILLIS + TimeUnit.NANOSECONDS.toMillis(POLLS_PER_RESPONSE * unbatchedNanos) + slackMillis;
    }

    /** Returns how long the next batch of responses may wait if all its events are recent. */
    public long getMaxResponseIntervalMillis() {
        return Math.max(getMinResponseIntervalMillis(), isBatching ? AppendRate.BATCH_MILLIS : 0);
    }

    public void setBatching(boolean value) {
        isBatching = value;
    }

    /** Returns the least time between two batches of live events to one peer. */
    public long getSendIntervalMillis() {
        long sharedCoreMillis = (long) (SEND_MILLIS_PER_COMPETITOR * meanWaitShare / meanRunShare);
        return Math.min(slackMillis, Math.clamp(sharedCoreMillis, Scheduler.MAX_ORDINARY_SEND_MILLIS, MAX_SEND_MILLIS));
    }

    /** Returns whether other processes keep the loop waiting, so that the machine has no idle core. */
    public boolean isStarved() {
        return meanWaitShare > MIN_WAIT_SHARE;
    }

    /** Takes the shares of the last period in which the loop's thread ran, and in which it waited for a core. */
    public void recordSample(double runShare, double waitShare, boolean catchingUp) {
        double utilization = Math.min(1, runShare + waitShare);
        meanWaitShare += SAMPLE_WEIGHT * (waitShare - meanWaitShare);
        meanRunShare += SAMPLE_WEIGHT * (runShare - meanRunShare);
        double loadNanos =
                catchingUp ? CATCH_UP_NANOS * utilization : SATURATED_NANOS * scaleExcess(utilization, MIN_UTILIZATION);
        double starvedNanos = STARVED_NANOS * scaleExcess(meanWaitShare, MIN_WAIT_SHARE);
        nanos = (long) (Math.max(loadNanos, isBatching ? BATCHING_NANOS : 0.0) + starvedNanos);
        unbatchedNanos = (long) (loadNanos + starvedNanos);
        clientNanos = (long) (Math.min(loadNanos, (double) SATURATED_NANOS) + starvedNanos);
        double starvation = scaleExcess(meanWaitShare / STARVED_WAIT_SHARE, MIN_WAIT_SHARE / STARVED_WAIT_SHARE);
        remainingHealSampleCount = catchingUp ? HEAL_SAMPLE_COUNT : Math.max(0, remainingHealSampleCount - 1);
        double overload = remainingHealSampleCount > 0
                ? 1
                : Math.max(
                        scaleExcess(meanRunShare + meanWaitShare, MIN_OVERLOAD_UTILIZATION),
                        scaleExcess(meanRunShare / (2 * MIN_OVERLOAD_RUN_SHARE), 0.5));
        slackMillis = (long)
                (catchingUp
                        ? CATCH_UP_SLACK_MILLIS * utilization + STARVED_SLACK_MILLIS * starvation
                        : STARVED_SLACK_MILLIS * starvation * overload);
    }

    /** Maps the range from {@code threshold} to 1 onto that from 0 to 1. */
    private static double scaleExcess(double share, double threshold) {
        return Math.clamp((share - threshold) / (1 - threshold), 0, 1);
    }
}
