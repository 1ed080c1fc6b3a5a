package org.dunmore.weft.server.transport;

import io.netty.channel.Channel;
import java.util.function.DoubleConsumer;

/**
 * Restarts BBR in a long transfer. Ten seconds after its start, it would otherwise send almost nothing for two round trips
 * in order to measure the delay again, even when it is paced. See journal/slow-links.md.
 */
final class BbrRestarter {
    private static final long PERIOD_MICROS = 9_000_000;
    private static final long SAMPLE_MICROS = 3_000_000;

    /** A transfer that delivers less in the sample has ended. */
    private static final int MIN_SAMPLE_BYTES = 16 << 10;

    /** The start-up after a restart would send at three to five times the link's rate. */
    private static final double STARTUP_RATE_GAIN = 1.1;

    /** A socket that has sent all its bytes has measured its writer's rate, which may rise, and not the link's. */
    private static final double IDLE_STARTUP_RATE_GAIN = 2;

    private static final long STARTUP_MICROS = 4_500_000;

    private final Channel channel;
    private final DoubleConsumer rateLimiter;
    private long startMicros;
    private boolean scheduled;

    BbrRestarter(Channel channel, long startMicros, DoubleConsumer rateLimiter) {
        this.channel = channel;
        this.startMicros = startMicros;
        this.rateLimiter = rateLimiter;
    }

    /** Schedules the next restart. Call it while a transfer runs. */
    void scheduleRestart() {
        if (!scheduled) {
            scheduled = true;
            long delayMicros = startMicros + PERIOD_MICROS - SAMPLE_MICROS - Sockets.getNowMicros();
            Sockets.scheduleWhileOpen(channel, delayMicros, this::startSample);
        }
    }

    private void startSample() {
        TcpInfo first = TcpInfo.read(channel);
        Sockets.scheduleWhileOpen(channel, SAMPLE_MICROS, () -> restartBbr(first));
    }

    private void restartBbr(TcpInfo first) {
        scheduled = false;
        TcpInfo last = TcpInfo.read(channel);
        long deliveredBytes = last.deliveredBytes() - first.deliveredBytes();
        if (deliveredBytes >= MIN_SAMPLE_BYTES
                && TcpOptions.restartBbr(channel, last.smoothedRoundTripMicros() / 1000)) {
            startMicros = Sockets.getNowMicros();
            double rate = Math.max(deliveredBytes * 1e6 / SAMPLE_MICROS, (double) last.deliveryRate());
            rateLimiter.accept((last.unsentBytes() == 0 ? IDLE_STARTUP_RATE_GAIN : STARTUP_RATE_GAIN) * rate);
            Sockets.scheduleWhileOpen(channel, STARTUP_MICROS, () -> rateLimiter.accept(PacingPolicy.UNLIMITED));
        }
    }
}
