package org.dunmore.weft.server.transport;

/**
 * Decides the pacing rate of one connection. A large initial window would flood a slow link, so the first burst is sent
 * alone, as a probe, and its queueing delay gives the rate at which slow start continues. See journal/slow-links.md.
 */
final class PacingPolicy {
    static final double UNLIMITED = Double.POSITIVE_INFINITY;

    /** Linux starts with 10 packets, and the TLS handshake adds a few. */
    private static final int MIN_LARGE_WINDOW_PACKETS = 32;

    private static final int PACKET_BYTES = 1448;
    private static final int ORDINARY_WINDOW_BYTES = 10 * PACKET_BYTES;
    private static final int MIN_BURST_BYTES = 7500;
    private static final long MAX_BURST_MICROS = 20_000;

    /** The limit follows this multiple of the highest delivery rate, so it never holds a connection down. */
    private static final int DELIVERY_RATE_GAIN = 2;

    /** 100 Mbit/s. A probe cannot measure a faster link, which carries a whole initial window in 60 ms. */
    private static final double MAX_MEASURED_RATE = 12_500_000;

    /** Below this rate, a few connections that are only paced overload a link, and their large windows never stop them. */
    private static final double MAX_THIN_RATE = 100_000;

    private enum Phase {
        AWAITING_BURST,
        PROBING,
        OPEN
    }

    private Phase phase;
    private double statedRate = UNLIMITED;
    private double measuredRate = UNLIMITED;

    /** The rate of an ordinary initial window at the present round trip. A crowded link gives a lower measurement. */
    private double ordinaryRate;

    private long burstStartMicros;
    private long bulkStartMicros;
    private int burstBytes;
    private int grantedBytes;
    private long probeStartMicros;
    private long probeStartOffset;

    PacingPolicy(TcpInfo info) {
        phase = info.windowPacketCount() >= MIN_LARGE_WINDOW_PACKETS ? Phase.AWAITING_BURST : Phase.OPEN;
    }

    /** Sets the payload rates of both ends' links. If neither is {@link #UNLIMITED}, no probe is needed. */
    void setStatedRates(double uplinkRate, double peerDownlinkRate) {
        statedRate = Math.min(uplinkRate, peerDownlinkRate);
        if (Math.max(uplinkRate, peerDownlinkRate) < UNLIMITED) {
            phase = Phase.OPEN;
        }
    }

    /** Returns the limit in bytes a second. */
    double getRate() {
        return Math.min(statedRate, Math.max(measuredRate, ordinaryRate));
    }

    /** Returns whether each write needs {@link #admitsWrite}. */
    boolean limitsWrites() {
        return isProbing() || measuredRate < MAX_THIN_RATE;
    }

    /** Admits nothing during the probe, and on a thin link as much as an ordinary congestion window would. */
    boolean admitsWrite(TcpInfo info) {
        long outstandingBytes = (long) info.unacknowledgedPacketCount() * PACKET_BYTES + info.unsentBytes();
        double windowBytes = ORDINARY_WINDOW_BYTES / 2.0 + measuredRate * info.minRoundTripMicros() / 1e6;
        return !limitsWrites() || (!isProbing() && outstandingBytes < Math.max(windowBytes, ORDINARY_WINDOW_BYTES));
    }

    boolean isProbing() {
        return phase == Phase.PROBING;
    }

    /** Returns whether a probe has set a limit that {@link #recordInfo} can raise. */
    boolean followsDeliveries() {
        return measuredRate < statedRate;
    }

    /** The frames that start within the next {@code byteCount} bytes start no probe: the link's scheduler has sized them. */
    void recordGrant(int byteCount) {
        grantedBytes = byteCount;
    }

    /** Returns whether the frame completes the first burst. The caller then calls {@link #startProbe}. */
    boolean recordFrame(int frameBytes, long nowMicros) {
        if (phase != Phase.AWAITING_BURST) {
            return false;
        }
        if (grantedBytes > 0) {
            grantedBytes -= frameBytes;
            return false;
        }
        if (burstBytes == 0 || nowMicros - burstStartMicros > MAX_BURST_MICROS) {
            burstStartMicros = nowMicros;
            burstBytes = 0;
        }
        if (burstBytes < MIN_BURST_BYTES / 4) {
            // Small frames before the bulk of the burst do not count in its duration.
            bulkStartMicros = nowMicros;
        }
        burstBytes += frameBytes;
        return burstBytes >= MIN_BURST_BYTES;
    }

    void startProbe(TcpInfo info, long nowMicros) {
        phase = Phase.PROBING;
        probeStartMicros = nowMicros;
        probeStartOffset = info.acknowledgedBytes();
    }

    void recordInfo(TcpInfo info, long nowMicros) {
        if (!isProbing()) {
            setMeasuredRate(measuredRate, info);
            return;
        }
        long acknowledgedBytes = info.acknowledgedBytes() - probeStartOffset;
        long lateMicros = nowMicros - probeStartMicros - info.minRoundTripMicros();
        // The receiver may delay its acknowledgement of the last packet.
        if (acknowledgedBytes > 0 && info.unacknowledgedPacketCount() <= 1 && info.unsentBytes() == 0) {
            // The mean packet of a burst waits for half of it.
            long queueMicros = Math.max(1, info.smoothedRoundTripMicros() - info.minRoundTripMicros());
            setMeasuredRate(burstBytes * 1e6 / (2 * queueMicros + probeStartMicros - bulkStartMicros), info);
        } else if (acknowledgedBytes > 0 && lateMicros > info.minRoundTripMicros() / 4) {
            setMeasuredRate(acknowledgedBytes * 1e6 / lateMicros, info);
        }
    }

    private void setMeasuredRate(double rate, TcpInfo info) {
        phase = Phase.OPEN;
        ordinaryRate = ORDINARY_WINDOW_BYTES * 1e6 / info.smoothedRoundTripMicros();
        double limit = Math.max(rate, DELIVERY_RATE_GAIN * (double) info.deliveryRate());
        measuredRate = limit > MAX_MEASURED_RATE ? UNLIMITED : limit;
    }
}
