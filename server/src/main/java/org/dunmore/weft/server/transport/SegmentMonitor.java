package org.dunmore.weft.server.transport;

import io.netty.channel.Channel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Tells {@link SegmentLimits} whether one connection has delivered a full TCP segment, and passes a limit to the end that dials. */
final class SegmentMonitor {
    /** A message type that {@code MessageCodec} leaves to the transport. */
    private static final byte LIMIT_FRAME_TYPE = (byte) 254;

    private static final int LIMIT_FRAME_BYTES = 1 + Short.BYTES;
    private static final long NONE = Long.MAX_VALUE;

    private final Channel channel;
    private final SegmentLimits limits;
    private final InetAddress address;
    private long writtenBytes;

    /** The socket's segment size at the last write that was compared with it. */
    private int segmentBytes = SegmentLimits.LAST_LIMIT_BYTES;

    /** The offset in the stream at which the first write of a full segment has one. */
    private long fullSegmentEndOffset = NONE;

    SegmentMonitor(Channel channel, SegmentLimits limits) {
        this.channel = channel;
        this.limits = limits;
        address = ((InetSocketAddress) channel.remoteAddress()).getAddress();
    }

    void recordWrite(int byteCount) {
        if (fullSegmentEndOffset == NONE && byteCount >= segmentBytes && channel.isOpen()) {
            segmentBytes = TcpInfo.read(channel).segmentBytes();
            fullSegmentEndOffset = byteCount >= segmentBytes ? writtenBytes + segmentBytes : NONE;
        }
        writtenBytes += byteCount;
    }

    /** Call it before the socket closes. */
    void recordClose() {
        if (writtenBytes <= SegmentLimits.LAST_LIMIT_BYTES || !channel.isOpen()) {
            return;
        }
        TcpInfo info = TcpInfo.read(channel);
        if (info.acknowledgedBytes() >= fullSegmentEndOffset) {
            limits.recordDelivery(address);
        } else if (info.retransmissionCount() > 0
                && writtenBytes - info.acknowledgedBytes() > SegmentLimits.LAST_LIMIT_BYTES) {
            limits.recordStall(address, info.segmentBytes());
        }
    }

    /** Returns the frame that asks the peer to dial again, if this accepted connection exceeds its address's limit. */
    byte @Nullable [] createLimitFrame() {
        int limitBytes = limits.getLimitBytes(address);
        return limitBytes != SegmentLimits.UNLIMITED && exceedsLimit(limitBytes)
                ? ByteBuffer.allocate(LIMIT_FRAME_BYTES)
                        .put(LIMIT_FRAME_TYPE)
                        .putShort((short) limitBytes)
                        .array()
                : null;
    }

    static boolean isLimitFrame(byte[] frame) {
        return frame.length >= LIMIT_FRAME_BYTES && frame[0] == LIMIT_FRAME_TYPE;
    }

    /** Adopts the limit in the peer's {@code frame}, and returns whether a new connection would have smaller segments. */
    boolean adoptLimit(byte[] frame) {
        int limitBytes = Math.clamp(
                ByteBuffer.wrap(frame).getShort(1), SegmentLimits.LAST_LIMIT_BYTES, SegmentLimits.FIRST_LIMIT_BYTES);
        boolean exceedsLimit = exceedsLimit(limitBytes);
        if (exceedsLimit) {
            limits.lowerLimit(address, limitBytes);
        }
        return exceedsLimit;
    }

    private boolean exceedsLimit(int limitBytes) {
        return channel.isOpen() && TcpInfo.read(channel).segmentBytes() > limitBytes;
    }
}
