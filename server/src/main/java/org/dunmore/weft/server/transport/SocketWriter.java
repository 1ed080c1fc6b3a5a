package org.dunmore.weft.server.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.UnixChannel;
import io.netty.util.concurrent.FastThreadLocal;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Writes small messages straight to a socket, and uses the channel's queue only for what the socket does not take. That
 * saves a pooled buffer, a queue entry and a promise. Nothing else may write to the channel.
 */
final class SocketWriter {
    /** Longer messages are queued, so that a flush gathers them in one system call. */
    private static final int MAX_DIRECT_BYTES = 8 << 10;

    private static final FastThreadLocal<ByteBuffer> BUFFER = new FastThreadLocal<>() {
        @Override
        protected ByteBuffer initialValue() {
            return ByteBuffer.allocateDirect(MAX_DIRECT_BYTES);
        }
    };

    private final Channel channel;
    private @Nullable ChannelFuture lastQueuedWrite;

    SocketWriter(Channel channel) {
        this.channel = channel;
    }

    /**
     * Writes the first {@code length} of {@code bytes}. Returns null if the socket took them all, and otherwise the future
     * of the rest, which waits for {@link #flushQueue}.
     */
    @Nullable
    ChannelFuture writeBytes(byte[] bytes, int length) {
        FileDescriptor socket = ((UnixChannel) channel).fd();
        int offset = 0;
        if (length <= MAX_DIRECT_BYTES && (lastQueuedWrite == null || lastQueuedWrite.isSuccess()) && socket.isOpen()) {
            lastQueuedWrite = null;
            try {
                offset = socket.write(BUFFER.get().put(0, bytes, 0, length), 0, length);
            } catch (IOException e) {
                // The queued write fails in the same way, and reports that through its future.
            }
        }
        if (offset < length) {
            lastQueuedWrite = channel.write(
                    channel.alloc().directBuffer(length - offset).writeBytes(bytes, offset, length - offset));
        }
        return lastQueuedWrite;
    }

    void flushQueue() {
        if (lastQueuedWrite != null) {
            channel.flush();
        }
    }
}
