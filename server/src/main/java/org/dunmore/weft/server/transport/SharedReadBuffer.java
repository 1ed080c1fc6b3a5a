package org.dunmore.weft.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.util.concurrent.FastThreadLocal;
import java.nio.ByteBuffer;

/** Reads all sockets of a thread into one buffer. A channel's handler must consume it in {@code channelRead}. */
final class SharedReadBuffer extends DefaultMaxMessagesRecvByteBufAllocator {
    private static final int BUFFER_BYTES = 64 << 10;
    private static final int MAX_READS_PER_POLL = 16;

    private static final FastThreadLocal<ByteBuf> BUFFER = new FastThreadLocal<>() {
        @Override
        protected ByteBuf initialValue() {
            return Unpooled.unreleasableBuffer(Unpooled.wrappedBuffer(ByteBuffer.allocateDirect(BUFFER_BYTES)));
        }
    };

    SharedReadBuffer() {
        super(MAX_READS_PER_POLL);
    }

    @Override
    public ExtendedHandle newHandle() {
        return new MaxMessageHandle() {
            @Override
            public ByteBuf allocate(ByteBufAllocator allocator) {
                return BUFFER.get().clear();
            }

            @Override
            public int guess() {
                return BUFFER_BYTES;
            }
        };
    }
}
