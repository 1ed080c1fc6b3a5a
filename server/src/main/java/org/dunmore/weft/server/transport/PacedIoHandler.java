package org.dunmore.weft.server.transport;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Polls the sockets at most once in each {@link PollInterval}, as a network card moderates its interrupts. In between,
 * the event loop runs its tasks or sleeps. A task from another thread ends that sleep; input and timers do not.
 */
final class PacedIoHandler implements IoHandler {
    private final IoHandler delegate;
    private final ClientPoller clients;
    private final PollInterval interval;
    private volatile @Nullable Thread loopThread;
    private long lastPollNanos = System.nanoTime();
    private long lastClientPollNanos = lastPollNanos;

    PacedIoHandler(IoHandler delegate, ClientPoller clients, PollInterval interval) {
        this.clients = clients;
        this.delegate = delegate;
        this.interval = interval;
    }

    @Override
    public int run(IoHandlerContext context) {
        interval.recordPoll();
        if (getRemainingNanos() > 0 && context.canBlock()) {
            LockSupport.parkNanos(getRemainingNanos());
        }
        if (getRemainingNanos() > 0) {
            return 0;
        }
        lastClientPollNanos = System.nanoTime();
        if (lastClientPollNanos - lastPollNanos < interval.getNanos()) {
            return clients.pollSockets();
        }
        lastPollNanos = lastClientPollNanos;
        return delegate.run(context);
    }

    @Override
    public void wakeup() {
        delegate.wakeup();
        if (!Thread.currentThread().equals(loopThread)) {
            LockSupport.unpark(loopThread);
        }
    }

    @Override
    public void initialize() {
        loopThread = Thread.currentThread();
        delegate.initialize();
    }

    @Override
    public void prepareToDestroy() {
        delegate.prepareToDestroy();
    }

    @Override
    public void destroy() {
        delegate.destroy();
        clients.close();
    }

    @Override
    public IoRegistration register(IoHandle handle) throws Exception {
        return clients.mirrorRegistration(handle, delegate.register(handle));
    }

    @Override
    public boolean isCompatible(Class<? extends IoHandle> handleType) {
        return delegate.isCompatible(handleType);
    }

    private long getRemainingNanos() {
        long now = System.nanoTime();
        return Math.min(
                lastPollNanos + interval.getNanos() - now, lastClientPollNanos + interval.getClientNanos() - now);
    }
}
