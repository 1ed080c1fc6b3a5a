package org.dunmore.weft.server.transport;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Polls the sockets at most once in each {@link PollInterval}, as a network card moderates its interrupts. In between,
 * the event loop runs its tasks or sleeps. A task from another thread ends that sleep, and so does a client once its own
 * interval is over. Peers and timers do not.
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
        if (getClientDelayNanos() > 0 && context.canBlock()) {
            LockSupport.parkNanos(getClientDelayNanos());
        }
        if (getClientDelayNanos() > 0) {
            return 0;
        }
        lastClientPollNanos = System.nanoTime();
        long dueNanos = lastPollNanos + interval.getNanos();
        if (lastClientPollNanos - dueNanos >= 0) {
            return pollAllSockets(context);
        }
        if (!context.canBlock() || context.delayNanos(lastClientPollNanos) == 0) {
            return clients.pollSockets();
        }
        int readyCount = clients.awaitSockets(context, dueNanos);
        // The wake-up costs more than a poll, so the peers share it after half of their interval.
        boolean sharesWakeUp = dueNanos - System.nanoTime() < interval.getNanos() / 2;
        return readyCount + (sharesWakeUp ? pollAllSockets(clients) : 0);
    }

    private int pollAllSockets(IoHandlerContext context) {
        int readyCount = delegate.run(context);
        lastPollNanos = System.nanoTime();
        return readyCount;
    }

    @Override
    public void wakeup() {
        clients.wakeUp();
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

    private long getClientDelayNanos() {
        return lastClientPollNanos + interval.getClientNanos() - System.nanoTime();
    }
}
