package org.dunmore.weft.server.transport;

import io.netty.channel.Channel;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoOps;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.util.AttributeKey;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the sockets of clients and of gaps in a second epoll instance too, so that they can be polled more often. Requests,
 * packs and credits then wait little, while live events still arrive in large batches. See journal/live-cpu.md.
 */
final class PriorityPoller implements IoHandlerContext {
    /** Marks a channel before its registration. */
    static final AttributeKey<Boolean> STARTS_WITH_PRIORITY =
            AttributeKey.valueOf(PriorityPoller.class, "STARTS_WITH_PRIORITY");

    private static final AttributeKey<MirroredRegistration> REGISTRATION =
            AttributeKey.valueOf(PriorityPoller.class, "REGISTRATION");

    private final IoHandler handler;

    private final class MirroredRegistration implements IoRegistration {
        private final IoHandle handle;
        private final IoRegistration primary;
        private IoOps operations = EpollIoOps.NONE;

        /** Non-null while the channel has priority. */
        private @Nullable IoRegistration mirror;

        MirroredRegistration(IoHandle handle, IoRegistration primary) {
            this.handle = handle;
            this.primary = primary;
        }

        void addMirror() throws Exception {
            if (mirror == null && isValid()) {
                mirror = handler.register(handle);
                mirror.submit(operations);
            }
        }

        void removeMirror() {
            if (mirror != null) {
                mirror.cancel();
                mirror = null;
            }
        }

        @Override
        @SuppressWarnings("TypeParameterUnusedInFormals") // Netty declares it so.
        public <T> T attachment() {
            return primary.attachment();
        }

        @Override
        public long submit(IoOps newOperations) {
            operations = newOperations;
            if (mirror != null) {
                mirror.submit(operations);
            }
            return primary.submit(operations);
        }

        @Override
        public boolean isValid() {
            return primary.isValid();
        }

        @Override
        public boolean cancel() {
            removeMirror();
            return primary.cancel();
        }
    }

    PriorityPoller(IoHandler handler) {
        this.handler = handler;
    }

    /** Adds a registered {@code channel} to the poller of its event loop, or removes it. */
    static void setPriority(Channel channel, boolean hasPriority) {
        MirroredRegistration registration = channel.attr(REGISTRATION).get();
        try {
            if (hasPriority && channel.isOpen()) {
                registration.addMirror();
            } else {
                registration.removeMirror();
            }
        } catch (Exception e) {
            channel.pipeline().fireExceptionCaught(e);
        }
    }

    /** Returns a replacement for {@code primary} that also keeps this poller up to date. */
    IoRegistration mirrorRegistration(IoHandle handle, IoRegistration primary) throws Exception {
        Channel channel = ((Channel.Unsafe) handle).voidPromise().channel();
        MirroredRegistration registration = new MirroredRegistration(handle, primary);
        channel.attr(REGISTRATION).set(registration);
        setPriority(channel, channel.hasAttr(STARTS_WITH_PRIORITY));
        return registration;
    }

    /** Handles the sockets that are ready, and returns their number. It does not block. */
    int pollSockets() {
        return handler.run(this);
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
