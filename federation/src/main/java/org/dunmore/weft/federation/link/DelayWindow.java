package org.dunmore.weft.federation.link;

import java.util.ArrayDeque;
import org.dunmore.weft.federation.runtime.Scheduler;

/**
 * How many bulk bytes one server may have in flight in one direction of a link. Each sample scales the window to the
 * size at which the link's queue would have its target delay. All servers on a link see the same delay and scale by the
 * same factor, so their sum is right however many they are. See docs/internals/link-scheduler.md.
 */
final class DelayWindow {
    /** The bulk bytes that fit one packet with their chunk header, their report and TLS's overhead. */
    static final int PACKET_BYTES = 1380;

    /** Below one packet, pacing leaves round trips without a grant. */
    private static final int MIN_BYTES = PACKET_BYTES / 4;

    /** What all of a server's windows in one direction add in a round trip. It evens out shares, and lengthens the queue. */
    private static final int INCREMENT_BYTES = PACKET_BYTES / 2;

    /** TCP smooths its round trip over about 16 packets, which is then at most one grant. */
    private static final int MIN_CURRENT_ROUND_TRIP_BYTES = 64 * PACKET_BYTES;

    /** A longer wait shows that retransmissions are lost too, as in a full queue. */
    private static final int MAX_REPAIR_ROUND_TRIPS = 2;

    private static final double LATE_STARTUP_GAIN = 1.4;
    private static final double LOSSY_LINK_GAIN = 1.05;
    private static final int MAX_BYTES = 16 << 20;
    private static final int MAX_INITIAL_BYTES = 10 * PACKET_BYTES;
    private static final int BACKLOG_PER_INITIAL_BYTE = 32;
    private static final int MIN_GRANTS_PER_WINDOW = 4;
    private static final int MAX_GRANTS_PER_WINDOW = 6;
    private static final int SMALL_GRANT_PACKET_COUNT = 4;
    private static final int MIN_TARGET_MILLIS = 50;
    private static final int MIN_ESTIMATE_COUNT = 3;
    private static final double PACING_GAIN = 1.25;
    private static final double STARTUP_PACING_GAIN = 3;

    /** The least initial window takes about this long at 8 kbit/s. */
    private static final long INITIAL_GRANT_TIMEOUT_MILLIS = 4000;

    /** Limits the estimate from a short burst, which an error in the least round trip can make arbitrarily high. */
    private static final double MAX_BURST_GAIN_PER_PACKET = 3;

    /** After this many round trips above the target, the window is halved once to find the delay that it does not cause. */
    private static final int DRAIN_INTERVAL_ROUND_TRIPS = 8;

    /**
     * The measurement of one grant.
     *
     * @param inFlightBytes the part of the window that was in use once the grant was issued
     * @param deliveredBytes what all flows delivered in a round trip, on average since the grant was issued
     * @param burstBytes the bytes of this grant and of those that were issued with it
     * @param burstDelayMillis how much longer than the least round trip that burst took
     * @param roundTripMillis the round trip of its last byte, if possible without the time in sockets
     * @param queueMillis how much longer its last byte took than an empty link needs for a small packet
     * @param reverseQueueMillis the queue delay of the other direction, or 0 if it is unknown
     * @param shareCount how many windows of this server may share the link
     */
    record Sample(
            int inFlightBytes,
            long deliveredBytes,
            int burstBytes,
            long burstDelayMillis,
            long roundTripMillis,
            long minRoundTripMillis,
            long queueMillis,
            long reverseQueueMillis,
            int shareCount) {}

    private record Estimate(long millis, long windowBytes, long roundTripMillis, long queueMillis) {}

    private final ArrayDeque<Estimate> estimates = new ArrayDeque<>();
    private int windowBytes;
    private long linkRoundTripMillis;
    private long targetMillis;

    /** An upper bound on the time that the link needs for one packet. */
    private double packetMillis = Double.POSITIVE_INFINITY;

    private boolean starting = true;
    private int lateSampleCount;
    private long lastQueuedMillis = Scheduler.DISTANT_PAST;
    private long lastOnTargetMillis;
    private long lastLossMillis = Scheduler.DISTANT_PAST;

    /** The delay that other traffic or a longer route causes. Yielding to it would stop the transfer. */
    private long baselineMillis;

    private long drainEndMillis = Scheduler.DISTANT_PAST;
    private long drainSamplesEndMillis = Scheduler.DISTANT_PAST;

    DelayWindow(int backlogBytes, long now) {
        windowBytes = getInitialBytes(backlogBytes);
        lastOnTargetMillis = now;
    }

    /** Returns what may be sent before any measurement. Many servers have small gaps at once, and few have large ones. */
    static int getInitialBytes(int backlogBytes) {
        return Math.clamp(backlogBytes / BACKLOG_PER_INITIAL_BYTE, 2 * PACKET_BYTES, MAX_INITIAL_BYTES);
    }

    int getBytes(long now) {
        return now < drainEndMillis ? windowBytes / 2 : windowBytes;
    }

    /**
     * Returns the size of a grant, in whole packets. Each grant costs a small packet in the other direction.
     *
     * @param serverCount how many servers can have a window on the link
     */
    int getGrantBytes(int serverCount) {
        // A grant whose own bytes take longer than the target would shrink the window on an empty link.
        double grantCount = Math.clamp(
                PACING_GAIN * linkRoundTripMillis / Math.max(1, targetMillis),
                MIN_GRANTS_PER_WINDOW,
                MAX_GRANTS_PER_WINDOW);
        // A small share of a link needs no small grants, unless the link itself is slow.
        // One sample can make a slow link look fast, but the windows of a few servers cannot all be small shares.
        double linkPacketCount = Math.min(
                targetMillis / (2 * packetMillis), (double) serverCount * windowBytes / grantCount / PACKET_BYTES);
        int minPacketCount = Math.clamp((long) linkPacketCount, 1, SMALL_GRANT_PACKET_COUNT);
        return (int) Math.max(minPacketCount, Math.round(windowBytes / grantCount / PACKET_BYTES)) * PACKET_BYTES;
    }

    /** Returns this server's share of the link, or infinity until the window has filled the link. */
    double getBytesPerSecond() {
        return starting ? Double.POSITIVE_INFINITY : 1000.0 * windowBytes / linkRoundTripMillis;
    }

    /** Returns whether the latest samples show a queue, which keeps the link busy while some grants are late. */
    boolean hasStandingQueue(long now) {
        return lateSampleCount >= MIN_ESTIMATE_COUNT
                && now - lastOnTargetMillis > linkRoundTripMillis
                && now - estimates.getLast().millis < getGrantTimeoutMillis();
    }

    boolean exceedsTarget(long queueMillis) {
        return queueMillis > targetMillis;
    }

    /** Returns the age at which a grant probably waits for a retransmission. */
    long getGrantTimeoutMillis() {
        return estimates.isEmpty() ? INITIAL_GRANT_TIMEOUT_MILLIS : 5 * linkRoundTripMillis / 4 + targetMillis;
    }

    /** Returns the time from a grant of {@code byteCount} to the next. The initial window is one burst. */
    double getPacingMillis(int byteCount) {
        return (double) byteCount * linkRoundTripMillis / windowBytes / (starting ? STARTUP_PACING_GAIN : PACING_GAIN);
    }

    void recordSample(Sample sample, long now) {
        long roundTripMillis = sample.roundTripMillis;
        targetMillis = MIN_TARGET_MILLIS + sample.minRoundTripMillis / 3;
        if (sample.burstBytes >= PACKET_BYTES) {
            packetMillis = Math.min(packetMillis, (1.0 + sample.burstDelayMillis) * PACKET_BYTES / sample.burstBytes);
        }
        long delayMillis = removeLossDelay(sample);
        baselineMillis = Math.min(baselineMillis, delayMillis);
        if (now < drainSamplesEndMillis) {
            return;
        }
        if (delayMillis > linkRoundTripMillis) {
            lastLossMillis = now;
        }
        long queueMillis = delayMillis - baselineMillis;
        if (queueMillis > targetMillis / 2) {
            lastQueuedMillis = now;
        }
        if (queueMillis <= targetMillis) {
            lastOnTargetMillis = now;
        }
        lateSampleCount = queueMillis >= targetMillis ? lateSampleCount + 1 : 0;
        starting &= lateSampleCount < MIN_ESTIMATE_COUNT;
        long estimateBytes = estimateWindowBytes(sample, queueMillis, now);
        // A lost packet delays some grants of a round trip, and a queue delays all, so the largest estimate counts.
        estimates.add(new Estimate(now, estimateBytes, roundTripMillis, delayMillis));
        while (estimates.size() > MIN_ESTIMATE_COUNT && now - estimates.element().millis > roundTripMillis) {
            estimates.remove();
        }
        windowBytes = Math.clamp(
                estimates.stream().mapToLong(Estimate::windowBytes).max().orElseThrow(), MIN_BYTES, MAX_BYTES);
        linkRoundTripMillis =
                estimates.stream().mapToLong(Estimate::roundTripMillis).min().orElseThrow();
        // After losses, retransmissions would keep the queue from draining.
        if (now - Math.max(lastOnTargetMillis, lastLossMillis) > DRAIN_INTERVAL_ROUND_TRIPS * roundTripMillis) {
            baselineMillis = delayMillis;
            drainEndMillis = now + roundTripMillis;
            drainSamplesEndMillis = drainEndMillis + roundTripMillis;
            lastOnTargetMillis = drainSamplesEndMillis;
        }
    }

    /**
     * Returns the queue delay without the wait behind a lost packet, which TCP's round trip excludes. That includes the other
     * direction's queue, and lags by several windows if they are small. In those cases it proves no delay under the target.
     */
    private long removeLossDelay(Sample sample) {
        if (sample.queueMillis > MAX_REPAIR_ROUND_TRIPS * sample.roundTripMillis) {
            return sample.queueMillis;
        }
        long totalMillis = sample.roundTripMillis - sample.minRoundTripMillis;
        long boundMillis = Math.max(totalMillis - sample.reverseQueueMillis, baselineMillis + targetMillis);
        boolean isCurrent = sample.inFlightBytes >= MIN_CURRENT_ROUND_TRIP_BYTES;
        return Math.min(sample.queueMillis, isCurrent ? Math.min(boundMillis, totalMillis) : boundMillis);
    }

    private long estimateWindowBytes(Sample sample, long queueMillis, long now) {
        int incrementBytes = INCREMENT_BYTES / sample.shareCount;
        double deviation = (double) (targetMillis - queueMillis) / sample.roundTripMillis;
        if (deviation > 0) {
            boolean isLinkEmpty = starting
                    ? queueMillis <= 2 * targetMillis / 3
                            && estimates.stream().allMatch(estimate -> estimate.queueMillis < targetMillis)
                    : now - lastQueuedMillis > sample.roundTripMillis;
            double gain = isLinkEmpty ? 2 : starting ? LATE_STARTUP_GAIN : Math.min(2, 1 + 2 * deviation);
            // The grants of a silent peer count as in flight, but have left the link.
            double usedBytes = Math.min(sample.inFlightBytes, sample.deliveredBytes + MIN_CURRENT_ROUND_TRIP_BYTES);
            if (exceedsTarget(sample.reverseQueueMillis)) {
                // Each packet behind a lost one is acknowledged by itself, so an overshoot also costs the other
                // direction.
                usedBytes = Math.min(usedBytes, (double) sample.deliveredBytes);
                gain = Math.min(gain, LATE_STARTUP_GAIN);
            }
            long estimateBytes = (long) (usedBytes * gain) + incrementBytes;
            return Math.max(windowBytes, Math.max(estimateBytes, estimateFromBurst(sample)));
        }
        // A full queue and a lossy link look alike in such a sample, but only on the latter do deliveries keep up.
        boolean followsLoss = sample.queueMillis > baselineMillis + queueMillis;
        double usedBytes = followsLoss
                ? LOSSY_LINK_GAIN * Math.min(sample.inFlightBytes, sample.deliveredBytes)
                : sample.inFlightBytes;
        return (long) (usedBytes * Math.max(0.5, 1 + deviation)) + incrementBytes;
    }

    /** The delay of a burst gives a lower bound on the link's rate. Returns half of the window for that rate. */
    private long estimateFromBurst(Sample sample) {
        double gain = sample.minRoundTripMillis / 2.0 / (1 + sample.burstDelayMillis);
        double maxGain = MAX_BURST_GAIN_PER_PACKET * sample.burstBytes / PACKET_BYTES;
        return starting ? (long) (sample.burstBytes * Math.min(gain, maxGain)) : 0;
    }
}
