package org.dunmore.weft.server.client.sync;

import io.netty.channel.EventLoop;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.TimeSource;
import org.dunmore.weft.server.client.unread.UnreadCount;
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

        /** Returns whether a queued bulk task will read {@code room}, and no earlier check would. */
        boolean awaitsBulkTurn(Room room);
    }

    private static final int WAKE_DELAY_MILLIS = 1000;

    final String userId;

    /** The numbers of the rooms whose state has or had a member event of the user. */
    final IntSet roomNumbers = new IntOpenHashSet(2);

    /** Those of {@code roomNumbers} that are known to be in {@link UserRooms}. */
    final IntSet recordedRoomNumbers = new IntOpenHashSet(2);

    boolean isRecordingRooms;

    /** The rooms whose current state has an invite or a knock of the user. */
    final List<Room> invitedRooms = new ArrayList<>(0);

    /** The count of each joined room, by room number. */
    final Int2ObjectMap<UnreadCount> unreadCounts = new Int2ObjectOpenHashMap<>(1);

    /** Whether {@code roomNumbers}, {@code invitedRooms} and the subscriptions are out of date. */
    boolean hasMembershipChange = true;

    /** The number of calls of {@link #wakeWaiters}, by which a request detects a change during its slices. */
    int wakeCount;

    /** No global account data of the user has a later stream position. */
    long streamPosition;

    /** The value of {@link SyncRegistry}'s invite version at which the user last had no remote invite. */
    int inviteFreeVersion = -1;

    /** The monotonic time of the last response to a long poll that had an update. */
    long lastResponseMillis = Long.MIN_VALUE;

    /** The requests that are neither answered nor disconnected. */
    int pollCount;

    /** The options of the last request, which the next one nearly always repeats. */
    SyncOptions.@Nullable Parsed lastOptions;

    /** The rooms in {@code m.direct} as of {@code directPosition}, for sliding sync. */
    Set<String> directRoomIds = Set.of();

    long directPosition = -1;

    private final EventLoop eventLoop;
    private final TimeSource time;
    private final List<Waiter> waiters = new ArrayList<>(1);
    private @Nullable Future<?> timer;
    private long timerDeadlineMillis;
    private boolean isWakeScheduled;
    private @Nullable String issuedText;
    private @Nullable SyncToken issuedToken;

    SyncUser(String userId, EventLoop eventLoop, TimeSource time, long streamPosition) {
        this.userId = userId;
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
        wakeCount++;
        while (!waiters.isEmpty()) {
            waiters.removeLast().scheduleCheck();
        }
    }

    /** Like {@link #wakeWaiters}, for a change of {@code room}. Each pack of a gap would otherwise cost every reader a check. */
    void handleRoomChange(Room room) {
        wakeCount++;
        for (int index = waiters.size() - 1; index >= 0; index--) {
            if (!waiters.get(index).awaitsBulkTurn(room)) {
                waiters.remove(index).scheduleCheck();
            }
        }
    }

    /** Wakes the waiters after a delay, for a condition that has no listener. */
    void scheduleWake() {
        if (!isWakeScheduled) {
            isWakeScheduled = true;
            Runnable wake = () -> {
                isWakeScheduled = false;
                wakeWaiters();
            };
            var _ = eventLoop.schedule(wake, WAKE_DELAY_MILLIS, TimeUnit.MILLISECONDS);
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
