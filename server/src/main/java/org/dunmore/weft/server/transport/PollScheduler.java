package org.dunmore.weft.server.transport;

import io.netty.channel.EventLoop;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Runs a poll function on the event loop: once after any number of requests, and when the delay it returned is over. */
final class PollScheduler {
    private static final long MAX_DELAY_MILLIS = 60_000;

    private final EventLoop eventLoop;
    private final LongSupplier poll;
    private final Runnable pollTask = this::runPoll;
    private boolean requested;
    private boolean polling;
    private @Nullable Future<?> timer;
    private long timerDeadlineNanos;

    /** {@code poll} returns the milliseconds until its next call is due. */
    PollScheduler(EventLoop eventLoop, LongSupplier poll) {
        this.eventLoop = eventLoop;
        this.poll = poll;
    }

    void requestPoll() {
        if (!requested && !eventLoop.isShuttingDown()) {
            requested = true;
            if (!polling) {
                eventLoop.execute(pollTask);
            }
        }
    }

    private void runPoll() {
        polling = true;
        long delayMillis = callPoll();
        if (requested && delayMillis > 0) {
            // A poll's own writes request another, which seldom finds work and is not worth a pass over the sockets.
            delayMillis = callPoll();
        }
        polling = false;
        if (eventLoop.isShuttingDown()) {
            return;
        }
        if (requested || delayMillis == 0) {
            requested = true;
            // Netty would run a task from execute() before it looks at the sockets again; a scheduled one runs after.
            var _ = eventLoop.schedule(pollTask, 0, TimeUnit.MILLISECONDS);
        } else {
            ensureTimer(delayMillis);
        }
    }

    private long callPoll() {
        requested = false;
        return Math.min(poll.getAsLong(), MAX_DELAY_MILLIS);
    }

    /** Keeps an earlier timer, because an early poll costs less than a new timer after every poll. */
    private void ensureTimer(long delayMillis) {
        long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(delayMillis);
        if (timer != null) {
            if (timerDeadlineNanos - deadlineNanos <= 0) {
                return;
            }
            timer.cancel(false);
        }
        timerDeadlineNanos = deadlineNanos;
        timer = eventLoop.schedule(this::onTimer, delayMillis, TimeUnit.MILLISECONDS);
    }

    private void onTimer() {
        timer = null;
        requestPoll();
    }
}
