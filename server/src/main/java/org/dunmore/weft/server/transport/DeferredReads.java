package org.dunmore.weft.server.transport;

import io.netty.channel.Channel;
import io.netty.channel.DefaultSelectStrategyFactory;
import io.netty.channel.EventLoop;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollIoOps;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Channels whose input does not wake the event loop. They are in a second epoll instance, which a timer polls, so that
 * their input is handled in one batch. See journal/batching.md. Use it on the event loop only.
 */
final class DeferredReads {
    /** Without auto-read, a poll reads one buffer from each channel. */
    private static final int MAX_POLLS_PER_BATCH = 8;

    private static final int MAX_CHANNELS_PER_POLL = 256;
    private static final IoHandlerContext NON_BLOCKING_CONTEXT = new NonBlockingContext();

    private final EventLoop eventLoop;
    private final IoHandler handler;
    private final Map<Channel, IoRegistration> registrations = new HashMap<>();
    private boolean scheduled;

    DeferredReads(EventLoop eventLoop) {
        this.eventLoop = eventLoop;
        handler = EpollIoHandler.newFactory(MAX_CHANNELS_PER_POLL, DefaultSelectStrategyFactory.INSTANCE).newHandler(eventLoop);
        eventLoop.terminationFuture().addListener(_ -> handler.destroy());
    }

    /** Defers those of {@code channels} that are reading, and no others. {@code delayMillis} gives the time to each batch. */
    void setChannels(Set<Channel> channels, LongSupplier delayMillis) {
        for (Channel channel : List.copyOf(registrations.keySet())) {
            if (!channels.contains(channel)) {
                removeChannel(channel);
            }
        }
        for (Channel channel : channels) {
            if (channel.isActive() && channel.config().isAutoRead()) {
                addChannel(channel);
            }
        }
        scheduleBatch(delayMillis);
    }

    /** Restores the auto-read of {@code channel}, if it is deferred. */
    void removeChannel(Channel channel) {
        IoRegistration registration = registrations.remove(channel);
        if (registration != null) {
            registration.cancel();
            channel.config().setAutoRead(channel.isActive());
        }
    }

    private void addChannel(Channel channel) {
        try {
            IoRegistration registration = handler.register((IoHandle) channel.unsafe());
            registrations.put(channel, registration);
            registration.submit(EpollIoOps.EPOLLIN);
            channel.config().setAutoRead(false);
        } catch (Exception e) {
            channel.pipeline().fireExceptionCaught(e);
        }
    }

    private void scheduleBatch(LongSupplier delayMillis) {
        if (!scheduled && !registrations.isEmpty()) {
            scheduled = true;
            var _ = eventLoop.schedule(() -> readBatch(delayMillis), delayMillis.getAsLong(), TimeUnit.MILLISECONDS);
        }
    }

    private void readBatch(LongSupplier delayMillis) {
        scheduled = false;
        scheduleBatch(delayMillis);
        int pollCount = 1;
        while (handler.run(NON_BLOCKING_CONTEXT) > 0 && pollCount < MAX_POLLS_PER_BATCH) {
            pollCount++;
        }
    }

    private static final class NonBlockingContext implements IoHandlerContext {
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
}
