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

    /** The largest segment that a write has produced, or at first a size that every path carries. */
    private int largestBytes = SegmentLimits.LAST_LIMIT_BYTES;

    /** The offset in the stream at which the first such segment ends. */
    private long largestEndOffset = NONE;

    private boolean isLargestFull;

    SegmentMonitor(Channel channel, SegmentLimits limits) {
        this.channel = channel;
        this.limits = limits;
        address = ((InetSocketAddress) channel.remoteAddress()).getAddress();
    }

    void recordWrite(int byteCount) {
        if (!isLargestFull && byteCount > largestBytes && channel.isOpen()) {
            int segmentBytes = TcpInfo.read(channel).segmentBytes();
            isLargestFull = byteCount >= segmentBytes;
            largestBytes = Math.min(byteCount, segmentBytes);
            largestEndOffset = writtenBytes + largestBytes;
        }
        writtenBytes += byteCount;
    }

    /** Call it before the socket of a secured connection closes. A stall is a timeout of its largest segment so far. */
    void recordClose(String peerName, long openedMicros) {
        if (largestEndOffset == NONE || !channel.isOpen()) {
            return;
        }
        TcpInfo info = TcpInfo.read(channel);
        long unacknowledgedBytes = largestEndOffset - info.acknowledgedBytes();
        // TCP may have joined that write to a shorter one before it.
        if (info.timeoutCount() > 0 && unacknowledgedBytes > 0 && unacknowledgedBytes < 2L * largestBytes) {
            limits.recordStall(peerName, address, info.segmentBytes(), openedMicros);
        } else if (isLargestFull && unacknowledgedBytes <= 0) {
            limits.recordDelivery(peerName);
        }
    }

    /** Returns the frame that asks the peer to dial again, if this accepted connection exceeds a limit that its stalls have set. */
    byte @Nullable [] createLimitFrame(String peerName) {
        int limitBytes = limits.takeRequestedLimit(peerName, address);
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
