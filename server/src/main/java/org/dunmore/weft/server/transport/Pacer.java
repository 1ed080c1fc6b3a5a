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

    private static final int PROBE_CHECKS_PER_ROUND_TRIP = 40;
    private static final int MIN_PROBE_CHECK_MICROS = 1000;

    private static final long RATE_UPDATE_MICROS = 100_000;

    // The least bytes and time over which the write rate is measured.
    private static final int RATE_SAMPLE_BYTES = 64 << 10;
    private static final long RATE_SAMPLE_MICROS = 250_000;

    private final Channel channel;
    private final ArrayDeque<Runnable> heldWrites = new ArrayDeque<>(0);
    private final PacingPolicy policy;
    private final int roundTripMicros;
    private final double uplinkRate;
    private final BbrRestarter restarter;
    private double restartRate = PacingPolicy.UNLIMITED;
    private double appliedRate = PacingPolicy.UNLIMITED;
    private boolean updateScheduled;
    private long sampleBytes;
    private long sampleStartMicros = getNowMicros();

    Pacer(Channel channel, double uplinkRate) {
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

    /** Runs {@code write}, which queues a frame on the channel, now or after the running probe. */
    void scheduleWrite(int frameBytes, Runnable write) {
        if (policy.isProbing()) {
            heldWrites.add(write);
            return;
        }
        write.run();
        if (policy.recordFrame(frameBytes, getNowMicros()) && channel.isOpen()) {
            policy.startProbe(TcpInfo.read(channel), getNowMicros());
            channel.flush();
            scheduleProbeCheck();
        }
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

    private void scheduleProbeCheck() {
        Sockets.scheduleWhileOpen(
                channel,
                Math.max(MIN_PROBE_CHECK_MICROS, roundTripMicros / PROBE_CHECKS_PER_ROUND_TRIP),
                this::checkProbe);
    }

    private void checkProbe() {
        updateRate();
        if (policy.isProbing()) {
            scheduleProbeCheck();
            return;
        }
        LOG.debug("pacing {} at {} bytes a second", channel.remoteAddress(), policy.getRate());
        startSample(policy.getRate());
        while (!heldWrites.isEmpty()) {
            heldWrites.remove().run();
        }
        channel.flush();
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
