package org.dunmore.weft.server.client.timeline;

import io.netty.channel.EventLoop;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.dunmore.weft.federation.TimeSource;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.server.transport.PollInterval;
import org.jspecify.annotations.Nullable;

/**
 * Releases the long polls of all users together, so that their responses share one disk sync. The next release is due when
 * the oldest new event reaches {@link #MAX_EVENT_AGE_MILLIS}, within the bounds that the load sets. An origin's wrong clock
 * only selects one of those bounds. See journal/live-cpu.md.
 */
final class ResponseBatcher {
    /** Leaves 20 ms of the delivery limit for the disk sync and the client. */
    static final long MAX_EVENT_AGE_MILLIS = 30;

    /** A timer is kept if it is late by less than this. */
    private static final long TIMER_TOLERANCE_MILLIS = 3;

    private final EventLoop eventLoop;
    private final PollInterval pollInterval;
    private final TimeSource time;
    private final SequencedSet<Runnable> checks = new LinkedHashSet<>();
    private final Runnable releaseTask = this::releaseChecks;
    private long lastReleaseMillis = Scheduler.DISTANT_PAST;

    /** The time of the last release that led to a response. */
    private long lastResponseMillis = Scheduler.DISTANT_PAST;

    /** The least origin timestamp of the events since the last release. */
    private long oldestTimestamp = Scheduler.NEVER;

    private @Nullable Future<?> timer;
    private long timerMillis;

    ResponseBatcher(EventLoop eventLoop, PollInterval pollInterval, TimeSource time) {
        this.eventLoop = eventLoop;
        this.pollInterval = pollInterval;
        this.time = time;
    }

    /** Returns whether the next release is sure to precede {@code deadlineMillis}. */
    boolean releasesBefore(long deadlineMillis) {
        return time.getMonotonicMillis() + pollInterval.getMaxResponseIntervalMillis() < deadlineMillis;
    }

    /** Runs {@code check} at the next release. It may only queue work. */
    void addCheck(Runnable check) {
        checks.add(check);
        if (timer == null) {
            scheduleRelease();
        }
    }

    void removeCheck(Runnable check) {
        checks.remove(check);
    }

    void recordEvent(long originTimestamp) {
        if (originTimestamp < oldestTimestamp) {
            oldestTimestamp = Math.max(0, originTimestamp);
            if (timer != null) {
                scheduleRelease();
            }
        }
    }

    /** Records that a check of the last release has found an update. */
    void recordResponse() {
        lastResponseMillis = lastReleaseMillis;
    }

    private void scheduleRelease() {
        long now = time.getMonotonicMillis();
        long dueMillis = Math.max(
                now,
                Math.clamp(
                        oldestTimestamp - time.getWallMillis() + MAX_EVENT_AGE_MILLIS + now,
                        lastResponseMillis + pollInterval.getMinResponseIntervalMillis(),
                        lastResponseMillis + pollInterval.getMaxResponseIntervalMillis()));
        if (timer != null) {
            if (timerMillis - dueMillis < TIMER_TOLERANCE_MILLIS) {
                return;
            }
            timer.cancel(false);
        }
        timerMillis = dueMillis;
        timer = eventLoop.schedule(releaseTask, dueMillis - now, TimeUnit.MILLISECONDS);
    }

    private void releaseChecks() {
        timer = null;
        lastReleaseMillis = time.getMonotonicMillis();
        oldestTimestamp = Scheduler.NEVER;
        while (!checks.isEmpty()) {
            checks.removeFirst().run();
        }
    }
}
