package org.dunmore.weft.server.transport;

import io.netty.channel.Channel;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoOps;
import io.netty.channel.IoRegistration;
import io.netty.util.AttributeKey;

/**
 * Keeps the clients' sockets in a second epoll instance too, so that they can be polled more often than the peers'. A
 * confirmation then waits little, while live events still arrive in large batches. See journal/live-cpu.md.
 */
final class ClientPoller implements IoHandlerContext {
    /** Marks a channel before its registration. */
    static final AttributeKey<Boolean> IS_CLIENT = AttributeKey.valueOf(ClientPoller.class, "IS_CLIENT");

    private final IoHandler handler;

    private record MirroredRegistration(IoRegistration primary, IoRegistration mirror) implements IoRegistration {
        @Override
        @SuppressWarnings("TypeParameterUnusedInFormals") // Netty declares it so.
        public <T> T attachment() {
            return primary.attachment();
        }

        @Override
        public long submit(IoOps operations) {
            mirror.submit(operations);
            return primary.submit(operations);
        }

        @Override
        public boolean isValid() {
            return primary.isValid();
        }

        @Override
        public boolean cancel() {
            mirror.cancel();
            return primary.cancel();
        }
    }

    ClientPoller(IoHandler handler) {
        this.handler = handler;
    }

    /** Returns a registration that also keeps this poller up to date, or {@code primary} unless it is a client's. */
    IoRegistration mirrorRegistration(IoHandle handle, IoRegistration primary) throws Exception {
        boolean isClient = handle instanceof Channel.Unsafe unsafe
                && unsafe.voidPromise().channel().hasAttr(IS_CLIENT);
        return isClient ? new MirroredRegistration(primary, handler.register(handle)) : primary;
    }

    /** Handles the sockets that are ready, and returns their number. It does not block. */
    int pollSockets() {
        return handler.run(this);
    }

    /** Like {@link #pollSockets}, but blocks until {@code dueNanos} of {@link System#nanoTime} if {@code loop} has no task. */
    int awaitSockets(IoHandlerContext loop, long dueNanos) {
        return handler.run(new IoHandlerContext() {
            @Override
            public boolean canBlock() {
                return loop.canBlock();
            }

            @Override
            public long delayNanos(long currentTimeNanos) {
                return Math.max(0, dueNanos - System.nanoTime());
            }

            @Override
            public long deadlineNanos() {
                return dueNanos;
            }
        });
    }

    /** Ends {@link #awaitSockets}. Thread-safe. */
    void wakeUp() {
        handler.wakeup();
    }

    void close() {
        handler.destroy();
    }

    @Override
    public boolean canBlock() {
        return false;
    }

    @Override
    public long delayNanos(long currentTimeNanos) {
        return 0;
    }

    @Override
    public long deadlineNanos() {
        return -1;
    }
}
