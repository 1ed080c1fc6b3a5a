package org.dunmore.weft.server.transport;

import static org.dunmore.weft.server.transport.Sockets.getNowMicros;

import io.netty.channel.Channel;
import java.util.ArrayDeque;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Times the writes to one secured federation socket, and keeps its pacing rate and unsent limit suited to the link. */
final class Pacer {
    private static final Logger LOG = LoggerFactory.getLogger(Pacer.class);

    /** A peer with a shorter round trip is on the local network, to which the stated rates do not apply. */
    private static final int MIN_DISTANT_ROUND_TRIP_MICROS = 20_000;

    private static final int MIN_FULL_PACKET_BYTES = 1200;
    private static final int CHECKS_PER_ROUND_TRIP = 40;
    private static final int MIN_CHECK_MICROS = 1000;

    /** Small frames are released together, so that they share packets. */
    private static final int MIN_RELEASE_BYTES = 2500;

    private static final long RATE_UPDATE_MICROS = 100_000;

    // The least bytes and time over which the write rate is measured.
    private static final int RATE_SAMPLE_BYTES = 64 << 10;
    private static final long RATE_SAMPLE_MICROS = 250_000;

    /** Takes the frames that the pacer admits. */
    interface FrameSink {
        void queueFrame(byte[] frame);

        /** Encrypts the queued frames and writes them to the socket. */
        void flushFrames();
    }

    private final Channel channel;
    private final FrameSink sink;
    private final ArrayDeque<byte[]> heldWrites = new ArrayDeque<>(0);
    private final PacingPolicy policy;
    private final int roundTripMicros;
    private final double uplinkRate;
    private final BbrRestarter restarter;
    private double restartRate = PacingPolicy.UNLIMITED;
    private double appliedRate = PacingPolicy.UNLIMITED;
    private boolean updateScheduled;
    private boolean releaseScheduled;
    private long sampleBytes;
    private long sampleStartMicros = getNowMicros();

    Pacer(Channel channel, FrameSink sink, double uplinkRate) {
        this.sink = sink;
        this.channel = channel;
        this.uplinkRate = uplinkRate;
        TcpInfo info = TcpInfo.read(channel);
        policy = new PacingPolicy(info);
        roundTripMicros = info.minRoundTripMicros();
        // BBR started before the TLS handshake.
        restarter = new BbrRestarter(channel, sampleStartMicros - roundTripMicros, rate -> {
            restartRate = rate;
            applyRate();
        });
        setPeerDownlinkRate(PacingPolicy.UNLIMITED);
    }

    void setPeerDownlinkRate(double rate) {
        if (roundTripMicros >= MIN_DISTANT_ROUND_TRIP_MICROS) {
            policy.setStatedRates(uplinkRate, rate);
            applyRate();
            if (Math.max(uplinkRate, rate) < PacingPolicy.UNLIMITED) {
                startSample(policy.getRate());
            }
        }
    }

    /** Passes {@code frame} to the sink as soon as the policy admits it. */
    void scheduleWrite(byte[] frame) {
        if (policy.limitsWrites() || !heldWrites.isEmpty()) {
            heldWrites.add(frame);
            scheduleRelease(0);
            return;
        }
        sink.queueFrame(frame);
        if (policy.recordFrame(frame.length, getNowMicros()) && channel.isOpen()) {
            policy.startProbe(TcpInfo.read(channel), getNowMicros());
            sink.flushFrames();
            scheduleRelease(0);
        }
    }

    /** Has a burst from a distant peer acknowledged in pairs, which spares a thin uplink. */
    void recordRead(int byteCount) {
        boolean isSinglePacket = byteCount >= MIN_FULL_PACKET_BYTES && byteCount < 2 * MIN_FULL_PACKET_BYTES;
        if (isSinglePacket && roundTripMicros >= MIN_DISTANT_ROUND_TRIP_MICROS && channel.isOpen()) {
            TcpOptions.delayAcknowledgements(channel);
        }
    }

    void recordGrant(int byteCount) {
        policy.recordGrant(byteCount);
    }

    void recordWritten(int frameBytes) {
        sampleBytes += frameBytes;
        scheduleRateUpdate();
        long elapsedMicros = sampleBytes < RATE_SAMPLE_BYTES ? 0 : getNowMicros() - sampleStartMicros;
        if (elapsedMicros >= RATE_SAMPLE_MICROS && channel.isOpen()) {
            startSample(sampleBytes * 1e6 / elapsedMicros);
            restarter.scheduleRestart();
        }
    }

    private void scheduleRelease(long delayMicros) {
        if (!releaseScheduled) {
            releaseScheduled = true;
            Sockets.scheduleWhileOpen(channel, delayMicros, this::releaseWrites);
        }
    }

    private void releaseWrites() {
        releaseScheduled = false;
        if (policy.isProbing()) {
            checkProbe();
        }
        while (!heldWrites.isEmpty() && channel.isOpen() && policy.admitsWrite(TcpInfo.read(channel))) {
            for (int byteCount = 0; byteCount < MIN_RELEASE_BYTES && !heldWrites.isEmpty(); ) {
                byte[] frame = heldWrites.remove();
                byteCount += frame.length;
                sink.queueFrame(frame);
            }
            sink.flushFrames();
        }
        if (policy.isProbing() || !heldWrites.isEmpty()) {
            scheduleRelease(Math.max(MIN_CHECK_MICROS, roundTripMicros / CHECKS_PER_ROUND_TRIP));
        }
    }

    private void checkProbe() {
        updateRate();
        if (!policy.isProbing()) {
            LOG.debug("pacing {} at {} bytes a second", channel.remoteAddress(), policy.getRate());
            startSample(policy.getRate());
        }
    }

    /** A slow socket takes seconds of data at once, so its writes are too rare to time the updates. */
    private void scheduleRateUpdate() {
        if (updateScheduled || !policy.followsDeliveries()) {
            return;
        }
        updateScheduled = true;
        Sockets.scheduleWhileOpen(channel, RATE_UPDATE_MICROS, () -> {
            updateScheduled = false;
            if (updateRate().unsentBytes() > 0) {
                scheduleRateUpdate();
            }
        });
    }

    private TcpInfo updateRate() {
        TcpInfo info = TcpInfo.read(channel);
        policy.recordInfo(info, getNowMicros());
        applyRate();
        return info;
    }

    private void applyRate() {
        double rate = Math.min(policy.getRate(), restartRate);
        if (rate != appliedRate) {
            appliedRate = rate;
            TcpOptions.limitPacingRate(channel, appliedRate);
        }
    }

    private void startSample(double expectedRate) {
        TcpOptions.limitUnsentBytes(channel, expectedRate);
        sampleStartMicros = getNowMicros();
        sampleBytes = 0;
    }
}
