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
    private final PollInterval interval;
    private volatile @Nullable Thread loopThread;
    private long lastPollNanos = System.nanoTime();
    private long idleNanos;

    PacedIoHandler(IoHandler delegate, PollInterval interval) {
        this.delegate = delegate;
        this.interval = interval;
    }

    @Override
    public int run(IoHandlerContext context) {
        long nextPollNanos = lastPollNanos + interval.getNanos();
        long now = System.nanoTime();
        if (nextPollNanos - now > 0) {
            if (!context.canBlock()) {
                return 0;
            }
            LockSupport.parkNanos(nextPollNanos - now);
            long wakeNanos = System.nanoTime();
            // A sleep that ends late has waited for the core, which is not idle time.
            idleNanos += Math.min(wakeNanos - now, nextPollNanos - now);
            if (nextPollNanos - wakeNanos > 0) {
                return 0;
            }
            now = wakeNanos;
        }
        TimingContext timing = new TimingContext(context);
        int handledCount = delegate.run(timing);
        long pollNanos = System.nanoTime() - timing.activeNanos;
        interval.recordPeriod(pollNanos - lastPollNanos, idleNanos + pollNanos - now);
        lastPollNanos = pollNanos;
        idleNanos = 0;
        return handledCount;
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
    }

    @Override
    public IoRegistration register(IoHandle handle) throws Exception {
        return delegate.register(handle);
    }

    @Override
    public boolean isCompatible(Class<? extends IoHandle> handleType) {
        return delegate.isCompatible(handleType);
    }

    /** Learns how much of a poll was spent in the channels' handlers. The rest was the wait for input. */
    private static final class TimingContext implements IoHandlerContext {
        private final IoHandlerContext delegate;
        long activeNanos;

        TimingContext(IoHandlerContext delegate) {
            this.delegate = delegate;
        }

        @Override
        public boolean canBlock() {
            return delegate.canBlock();
        }

        @Override
        public long delayNanos(long currentTimeNanos) {
            return delegate.delayNanos(currentTimeNanos);
        }

        @Override
        public long deadlineNanos() {
            return delegate.deadlineNanos();
        }

        @Override
        public boolean shouldReportActiveIoTime() {
            return true;
        }

        @Override
        public void reportActiveIoTime(long activeNanos) {
            this.activeNanos = activeNanos;
        }
    }
}
