package org.dunmore.weft.server.client.sync;

import io.netty.channel.EventLoop;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.dunmore.weft.federation.TimeSource;
import org.dunmore.weft.federation.runtime.AppendRate;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.server.transport.PollInterval;
import org.jspecify.annotations.Nullable;

/**
 * Holds the long polls of users who have just had a response, and releases them together, so that their responses share one disk sync. The next release is due when
 * the oldest new event reaches {@link #MAX_EVENT_AGE_MILLIS}, within the bounds that the load sets. An origin's wrong clock
 * only selects one of those bounds. See journal/live-cpu.md.
 */
final class ResponseBatcher {
    /** Covers one batch in the tree and eight typical hops, and leaves 70 ms of the delivery limit for the disk sync and the client. */
    static final long MAX_EVENT_AGE_MILLIS = AppendRate.BATCH_MILLIS + 80;

    /** A timer is kept if it is late by less than this. */
    private static final long TIMER_TOLERANCE_MILLIS = 3;

    private final EventLoop eventLoop;
    private final PollInterval pollInterval;
    private final TimeSource time;
    private final SequencedSet<Runnable> checks = new LinkedHashSet<>();
    private final Runnable releaseTask = this::releaseChecks;
    private long lastReleaseMillis = Scheduler.DISTANT_PAST;

    /** The start of the present interval. */
    private long startMillis = Scheduler.DISTANT_PAST;

    /** The least origin timestamp of the events that the held polls wait with. */
    private long oldestTimestamp = Scheduler.NEVER;

    private @Nullable Future<?> timer;
    private long timerMillis;

    ResponseBatcher(EventLoop eventLoop, PollInterval pollInterval, TimeSource time) {
        this.eventLoop = eventLoop;
        this.pollInterval = pollInterval;
        this.time = time;
    }

    /** Returns whether a user's last response is recent, and the next release is sure to precede {@code deadlineMillis}. */
    boolean holdsPoll(long lastResponseMillis, long deadlineMillis) {
        long now = time.getMonotonicMillis();
        long intervalMillis = pollInterval.getMaxResponseIntervalMillis();
        return now < lastResponseMillis + intervalMillis && now + intervalMillis < deadlineMillis;
    }

    /** Runs {@code check} at the next release. It may only queue work. */
    void addCheck(Runnable check, long lastResponseMillis) {
        checks.add(check);
        if (timer == null) {
            startMillis = Math.max(lastReleaseMillis, lastResponseMillis);
            scheduleRelease();
        }
    }

    void removeCheck(Runnable check) {
        checks.remove(check);
    }

    void recordEvent(long originTimestamp) {
        if (originTimestamp < oldestTimestamp || timer == null) {
            oldestTimestamp = Math.clamp(originTimestamp, 0, Scheduler.NEVER);
            if (timer != null) {
                scheduleRelease();
            }
        }
    }

    private void scheduleRelease() {
        long now = time.getMonotonicMillis();
        long dueMillis = Math.max(
                now,
                Math.clamp(
                        oldestTimestamp - time.getWallMillis() + MAX_EVENT_AGE_MILLIS + now,
                        startMillis + pollInterval.getMinResponseIntervalMillis(),
                        startMillis + pollInterval.getMaxResponseIntervalMillis()));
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
