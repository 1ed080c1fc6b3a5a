package org.dunmore.weft.server.transport;

import io.netty.channel.Channel;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Fields of Linux's {@code struct tcp_info}. Netty's {@code EpollTcpInfo} ends before most of them.
 *
 * @param deliveryRate the bytes a second that the peer acknowledged in about the last round trip
 * @param timeoutCount the retransmission timeouts since new data was last acknowledged
 * @param deliveredBytes {@code acknowledgedBytes} and the packets that are acknowledged selectively
 */
record TcpInfo(
        int windowPacketCount,
        int unacknowledgedPacketCount,
        int unsentBytes,
        long acknowledgedBytes,
        int smoothedRoundTripMicros,
        int minRoundTripMicros,
        long deliveryRate,
        long deliveredBytes,
        int outOfOrderPacketCount,
        int segmentBytes,
        int timeoutCount) {
    private static final RawUnixChannelOption OPTION =
            new RawUnixChannelOption("RAW_TCP_INFO", TcpOptions.IPPROTO_TCP, 11, 232);

    /** Returns the sum of the bytes that the other end has sent and acknowledged. */
    static long countTransferredBytes(Channel channel) {
        ByteBuffer info = readStruct(channel);
        return info.getLong(120) + info.getLong(128);
    }

    private static ByteBuffer readStruct(Channel channel) {
        return channel.config().getOption(OPTION).clear().order(ByteOrder.nativeOrder());
    }

    static TcpInfo read(Channel channel) {
        ByteBuffer info = readStruct(channel);
        return new TcpInfo(
                info.getInt(80),
                info.getInt(24),
                info.getInt(144),
                info.getLong(120),
                info.getInt(68),
                info.getInt(148),
                info.getLong(160),
                info.getLong(120) + (long) info.getInt(28) * info.getInt(16),
                info.getInt(224),
                info.getInt(16),
                Byte.toUnsignedInt(info.get(2)));
    }
}
