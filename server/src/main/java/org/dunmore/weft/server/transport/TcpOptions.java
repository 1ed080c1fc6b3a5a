package org.dunmore.weft.server.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** The Linux socket options of federation connections. */
public final class TcpOptions {
    /** Below this round trip, BBR's pause to measure the delay is under 4% of a transfer. */
    private static final int MIN_RESTART_ROUND_TRIP_MILLIS = 200;

    private static final String BBR = "bbr";
    static final int IPPROTO_TCP = 6;
    private static final int TCP_CONGESTION = 13;
    private static final int TCP_CA_NAME_MAX = 16;
    private static final RawUnixChannelOption CONGESTION_CONTROL =
            new RawUnixChannelOption("TCP_CONGESTION", IPPROTO_TCP, TCP_CONGESTION, TCP_CA_NAME_MAX);

    private static final int SOL_SOCKET = 1;
    private static final IntegerUnixChannelOption MAX_PACING_RATE =
            new IntegerUnixChannelOption("SO_MAX_PACING_RATE", SOL_SOCKET, 47);
    private static final IntegerUnixChannelOption RECEIVE_LOW_WATERMARK =
            new IntegerUnixChannelOption("SO_RCVLOWAT", SOL_SOCKET, 18);
    private static final IntegerUnixChannelOption WINDOW_CLAMP =
            new IntegerUnixChannelOption("TCP_WINDOW_CLAMP", IPPROTO_TCP, 10);

    private static final IntegerUnixChannelOption MAX_SEGMENT =
            new IntegerUnixChannelOption("TCP_MAXSEG", IPPROTO_TCP, 2);

    /** Holds the initial window of packaging/initial-window.sh, and what follows it until a loss is repaired. */
    static final int INITIAL_RECEIVE_WINDOW_BYTES = 2 << 20;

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

    /**
     * Enlarges the receive window of a socket that is not yet connected or listening. {@code SO_RCVBUF} would end its
     * automatic growth. A low watermark enlarges the buffer without that, but sets a clamp, which is reset too.
     */
    static <C extends Channel> C openReceiveWindow(C channel) {
        channel.config().setOption(RECEIVE_LOW_WATERMARK, INITIAL_RECEIVE_WINDOW_BYTES);
        channel.config().setOption(RECEIVE_LOW_WATERMARK, 1);
        channel.config().setOption(WINDOW_CLAMP, 0);
        return channel;
    }

    /** Sets the segment size that a socket uses and announces. It has no effect once the socket is connected. */
    static void limitSegmentSize(Channel channel, int limitBytes) {
        if (limitBytes != SegmentLimits.UNLIMITED) {
            channel.config().setOption(MAX_SEGMENT, limitBytes);
        }
    }

    /** The kernel raises the buffer to its minimum, and drops what the advertised window admitted beyond that. */
    static void closeReceiveWindow(Channel channel) {
        channel.config().setAutoRead(false);
        channel.config().setOption(ChannelOption.SO_RCVBUF, 1);
    }

    /** After a pause, Linux would acknowledge each of the next 16 packets. The setting lasts until the next pause. */
    static void delayAcknowledgements(Channel channel) {
        channel.config().setOption(EpollChannelOption.TCP_QUICKACK, false);
    }

    static void limitPacingRate(Channel channel, double bytesPerSecond) {
        channel.config()
                .setOption(MAX_PACING_RATE, bytesPerSecond < Integer.MAX_VALUE ? (int) Math.ceil(bytesPerSecond) : -1);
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
     * {@code tcp_allowed_congestion_control} is set later. Returns whether it did.
     */
    static boolean restartBbr(Channel channel, int roundTripMillis) {
        if (roundTripMillis >= MIN_RESTART_ROUND_TRIP_MILLIS && selectCongestionControl(channel, BBR)) {
            selectCongestionControl(channel, "reno");
            selectCongestionControl(channel, BBR);
            return true;
        }
        return false;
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
