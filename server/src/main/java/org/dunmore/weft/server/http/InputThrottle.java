package org.dunmore.weft.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;

/**
 * The first handler of a client connection. An ordinary request is decoded as it arrives. Further input is decoded in
 * tasks of the client's share of time, and the socket is read meanwhile only if the client buffers little.
 */
final class InputThrottle extends ChannelDuplexHandler {
    /** Covers a TLS handshake, a CORS preflight and an ordinary request. */
    private static final int ALLOWANCE_BYTES = 8 << 10;

    /** Longer input is decoded in steps, so that little follows a head for which {@link #endAllowance} is called. */
    private static final int MAX_UNDIVIDED_BYTES = 1 << 10;

    private static final int STEP_BYTES = 128;

    private final Executor clientExecutor;
    private final IntPredicate byteReserver;
    private final BooleanSupplier mayReadAhead;
    private final ArrayDeque<ByteBuf> deferredInput = new ArrayDeque<>(0);
    private int remainingAllowanceBytes = ALLOWANCE_BYTES;
    private boolean paused;

    /** @param byteReserver reserves bytes, or releases a negative count; it returns false if the connection must end */
    InputThrottle(Executor clientExecutor, IntPredicate byteReserver, BooleanSupplier mayReadAhead) {
        this.clientExecutor = clientExecutor;
        this.byteReserver = byteReserver;
        this.mayReadAhead = mayReadAhead;
    }

    /** Stops or resumes the reading of {@code channel}. Input that was already read is still decoded. */
    void setPaused(Channel channel, boolean value) {
        paused = value;
        channel.config().setAutoRead(isReadable());
    }

    void renewAllowance() {
        remainingAllowanceBytes = ALLOWANCE_BYTES;
    }

    void endAllowance() {
        remainingAllowanceBytes = 0;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf input = (ByteBuf) message;
        while (deferredInput.isEmpty() && remainingAllowanceBytes > 0) {
            if (input.readableBytes() <= MAX_UNDIVIDED_BYTES) {
                remainingAllowanceBytes -= input.readableBytes();
                context.fireChannelRead(input);
                return;
            }
            remainingAllowanceBytes -= STEP_BYTES;
            // A slice would let the decoder retain all of input.
            context.fireChannelRead(input.readBytes(STEP_BYTES));
        }
        if (byteReserver.test(input.capacity())) {
            deferredInput.add(input);
            context.channel().config().setAutoRead(isReadable());
            clientExecutor.execute(() -> decodeDeferredInput(context));
        } else {
            input.release();
        }
    }

    /** Without this, a decoder that holds an incomplete message would go on reading. */
    @Override
    public void read(ChannelHandlerContext context) {
        if (isReadable()) {
            context.read();
        }
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        deferredInput.forEach(ByteBuf::release);
        deferredInput.clear();
    }

    private void decodeDeferredInput(ChannelHandlerContext context) {
        ByteBuf input = deferredInput.remove();
        var _ = byteReserver.test(-input.capacity());
        context.fireChannelRead(input).fireChannelReadComplete();
        context.channel().config().setAutoRead(isReadable());
    }

    private boolean isReadable() {
        return !paused && (deferredInput.isEmpty() || mayReadAhead.getAsBoolean());
    }
}
