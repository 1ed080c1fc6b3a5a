package org.dunmore.weft.server.client.timeline;

import io.netty.channel.EventLoop;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.dunmore.weft.federation.TimeSource;
import org.jspecify.annotations.Nullable;

/**
 * What /sync keeps about a user between requests. A waiting request outlives several young collections, so whatever it
 * allocates is promoted; subscriptions, the timer and the options are therefore kept here. See journal/capacity.md.
 */
final class SyncUser {
    /** A request that has nothing to report yet. */
    interface Waiter {
        long getDeadlineMillis();

        /** Schedules a check for updates. It must not run that check at once. */
        void scheduleCheck();
    }

    final IntSet subscribedRoomNumbers = new IntOpenHashSet(2);

    /** The numbers of the rooms that have a member event of the user, or null after a change of one. */
    int @Nullable [] roomNumbers;

    /** No account data of the user has a later stream position. */
    long streamPosition;

    /** The value of {@link SyncRegistry}'s invite version at which the user last had no remote invite. */
    int inviteFreeVersion = -1;

    /** The monotonic time of the last response to a long poll that had an update. */
    long lastResponseMillis = Long.MIN_VALUE;

    /** The requests that are neither answered nor disconnected. */
    int pollCount;

    /** The options of the last request, which the next one nearly always repeats. */
    SyncOptions.@Nullable Parsed lastOptions;

    private final EventLoop eventLoop;
    private final TimeSource time;
    private final List<Waiter> waiters = new ArrayList<>(1);
    private @Nullable Future<?> timer;
    private long timerDeadlineMillis;
    private @Nullable String issuedText;
    private @Nullable SyncToken issuedToken;

    SyncUser(EventLoop eventLoop, TimeSource time, long streamPosition) {
        this.eventLoop = eventLoop;
        this.time = time;
        this.streamPosition = streamPosition;
    }

    /** Wakes {@code waiter} once: at its deadline, or at an earlier {@link #wakeWaiters}. */
    void addWaiter(Waiter waiter) {
        waiters.add(waiter);
        ensureTimer(waiter.getDeadlineMillis());
    }

    void removeWaiter(Waiter waiter) {
        waiters.remove(waiter);
    }

    void wakeWaiters() {
        while (!waiters.isEmpty()) {
            waiters.removeLast().scheduleCheck();
        }
    }

    /** Remembers the token of a response, so that the next request needs neither to parse nor to authenticate it. */
    void setIssuedToken(String text, SyncToken token) {
        issuedText = text;
        issuedToken = token;
    }

    /** Returns and forgets the last issued token, if {@code text} is its text. */
    @Nullable
    SyncToken takeIssuedToken(String text) {
        SyncToken token = text.equals(issuedText) ? issuedToken : null;
        if (token != null) {
            issuedText = null;
            issuedToken = null;
        }
        return token;
    }

    /** Keeps an earlier timer, so that a user needs one timer for each timeout and not one for each request. */
    private void ensureTimer(long deadlineMillis) {
        if (timer != null) {
            if (timerDeadlineMillis <= deadlineMillis) {
                return;
            }
            timer.cancel(false);
        }
        timerDeadlineMillis = deadlineMillis;
        timer = eventLoop.schedule(
                this::wakeExpiredWaiters, deadlineMillis - time.getMonotonicMillis(), TimeUnit.MILLISECONDS);
    }

    private void wakeExpiredWaiters() {
        timer = null;
        for (int index = waiters.size() - 1; index >= 0; index--) {
            long deadlineMillis = waiters.get(index).getDeadlineMillis();
            if (deadlineMillis <= time.getMonotonicMillis()) {
                waiters.remove(index).scheduleCheck();
            } else {
                ensureTimer(deadlineMillis);
            }
        }
    }
}
