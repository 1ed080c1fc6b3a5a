package org.dunmore.weft.server.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/** The Linux socket options of federation connections. */
public final class TcpOptions {
    /** Ten seconds after its start, BBR sends almost nothing for two round trips in order to measure the delay again. */
    static final long BBR_RESTART_NANOS = TimeUnit.SECONDS.toNanos(9);

    /** Below this round trip, that pause is under 4% of a transfer. */
    private static final int MIN_RESTART_ROUND_TRIP_MILLIS = 200;

    private static final String BBR = "bbr";
    private static final int IPPROTO_TCP = 6;
    private static final int TCP_CONGESTION = 13;
    private static final int TCP_CA_NAME_MAX = 16;
    private static final RawUnixChannelOption CONGESTION_CONTROL =
            new RawUnixChannelOption("TCP_CONGESTION", IPPROTO_TCP, TCP_CONGESTION, TCP_CA_NAME_MAX);

    /** What the kernel queues ahead of a live event: enough to keep the link full while the event loop imports a pack. */
    private static final double UNSENT_SECONDS = 0.2;

    private static final long MIN_UNSENT_BYTES = 8 << 10;
    private static final long MAX_UNSENT_BYTES = 1 << 20;

    private TcpOptions() {}

    /** Returns whether the kernel lets this process select BBR. */
    public static boolean isBbrAvailable() {
        Epoll.ensureAvailability();
        Channel probe = new EpollSocketChannel();
        try {
            return selectCongestionControl(probe, BBR);
        } finally {
            probe.unsafe().closeForcibly();
        }
    }

    /** Applies the options. A close then sends a reset, so neither end keeps unsent bytes or a TIME_WAIT entry. */
    static void configureSocket(Channel channel) {
        channel.config().setOption(ChannelOption.TCP_NODELAY, true);
        channel.config().setOption(ChannelOption.SO_LINGER, 0);
        limitUnsentBytes(channel, 0);
        selectCongestionControl(channel, BBR);
    }

    static void limitUnsentBytes(Channel channel, double bytesPerSecond) {
        long limit = Math.clamp((long) (bytesPerSecond * UNSENT_SECONDS), MIN_UNSENT_BYTES, MAX_UNSENT_BYTES);
        channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, limit);
    }

    /** Returns the kernel's smoothed round-trip time, rounded up. */
    static int getRoundTripMillis(Channel channel) {
        return (int) Math.ceilDiv(((EpollSocketChannel) channel).tcpInfo().rtt(), 1000);
    }

    /**
     * Starts BBR afresh with the present window if the round trip is long (journal/reconnection.md). Selecting the
     * algorithm in use would not reset it. The kernel permits Reno and its default algorithm to every process, unless
     * {@code tcp_allowed_congestion_control} is set later.
     */
    static void restartBbr(Channel channel, int roundTripMillis) {
        if (roundTripMillis >= MIN_RESTART_ROUND_TRIP_MILLIS && selectCongestionControl(channel, BBR)) {
            selectCongestionControl(channel, "reno");
            selectCongestionControl(channel, BBR);
        }
    }

    private static boolean selectCongestionControl(Channel channel, String algorithm) {
        byte[] name = Arrays.copyOf(algorithm.getBytes(UTF_8), TCP_CA_NAME_MAX);
        try {
            return channel.config().setOption(CONGESTION_CONTROL, ByteBuffer.wrap(name));
        } catch (ChannelException e) {
            // The kernel keeps its default algorithm. The doctor command reports this.
            return false;
        }
    }
}
