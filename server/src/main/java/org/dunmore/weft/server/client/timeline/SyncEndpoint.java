package org.dunmore.weft.server.client.timeline;

import io.netty.channel.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.view.HistoryOrder;
import org.dunmore.weft.federation.TimeSource;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Request;
import org.dunmore.weft.server.http.Response;
import org.dunmore.weft.server.transport.PollInterval;
import org.jspecify.annotations.Nullable;

/** Long-polling /sync: answers a request when it has an update, or at its timeout. */
final class SyncEndpoint {
    private static final int MAX_TIMEOUT_MILLIS = 300_000;

    /** A request that is further behind than this many events waits with the bulk tasks. */
    private static final int MAX_LIVE_BACKLOG = RenderCache.CHUNK_LENGTH;

    /** New events reach a user's long polls at most this often. A response costs as much as 30 events in one. */
    private static final int MIN_RESPONSE_INTERVAL_MILLIS = 10;

    /** A busy server answers less often: it adds this many times its {@link PollInterval}. */
    private static final int ADDED_POLL_INTERVALS = 3;

    /** More than a user has devices. */
    private static final int MAX_POLLS_PER_USER = 128;

    /** A user's last options are kept only up to this size, because no buffer limit covers them. */
    private static final int MAX_CACHED_OPTIONS_BYTES = 4096;

    private static final long BUSY_RETRY_MILLIS = 1000;

    private final TimelineServices services;
    private final EventLoop eventLoop;
    private final PollInterval pollInterval;
    private final TimeSource time;

    SyncEndpoint(TimelineServices services, EventLoop eventLoop, PollInterval pollInterval, TimeSource time) {
        this.pollInterval = pollInterval;
        this.time = time;
        this.services = services;
        this.eventLoop = eventLoop;
    }

    CompletableFuture<Response> getSync(Request request) {
        Viewer viewer = services.userData().authenticateRequest(request);
        SyncUser user = services.registry().getUser(viewer.userId());
        if (user.pollCount >= MAX_POLLS_PER_USER) {
            throw MatrixException.createLimitExceededError(
                    "the user has " + MAX_POLLS_PER_USER + " waiting sync requests", BUSY_RETRY_MILLIS);
        }
        SyncOptions.Parsed parsed = SyncOptions.parseRequest(request, viewer, services.userData(), user.lastOptions);
        user.lastOptions = parsed.retainedBytes() <= MAX_CACHED_OPTIONS_BYTES ? parsed : null;
        request.addRetainedBytes(parsed.retainedBytes());
        Poll poll = new Poll(
                viewer,
                user,
                parsed.options(),
                findToken(request, viewer, user),
                request.getQueryInteger("timeout", 0, MAX_TIMEOUT_MILLIS));
        user.pollCount++;
        request.setDisconnectListener(poll::close);
        poll.scheduleCheck();
        return poll.response;
    }

    private long getResponseIntervalMillis() {
        return MIN_RESPONSE_INTERVAL_MILLIS
                + TimeUnit.NANOSECONDS.toMillis(ADDED_POLL_INTERVALS * pollInterval.getNanos());
    }

    private @Nullable SyncToken findToken(Request request, Viewer viewer, SyncUser user) {
        String since = request.findQueryParameter("since");
        if (since == null || since.isEmpty()) {
            return null;
        }
        SyncToken token = user.takeIssuedToken(since);
        return token != null ? token : services.tokens().parseToken(since, viewer, "since");
    }

    /** One request. It is scheduled or a waiter of its user, or both while it waits for a turn to read a backlog. */
    private final class Poll implements SyncUser.Waiter, Runnable {
        final CompletableFuture<Response> response = new CompletableFuture<>();
        private final Viewer viewer;
        private final SyncUser user;
        private final SyncOptions options;
        private final long deadlineMillis;
        private final boolean isLongPoll;

        /** A long poll gets new events no earlier than this. */
        private long earliestMillis;

        /** Advances past events that the client is not shown. */
        private @Nullable SyncToken token;

        private boolean closed;

        /** Non-null while it is in the queue. */
        private @Nullable Runnable bulkTask;

        Poll(Viewer viewer, SyncUser user, SyncOptions options, @Nullable SyncToken token, int timeoutMillis) {
            this.viewer = viewer;
            this.user = user;
            this.options = options;
            this.token = token;
            earliestMillis = user.lastResponseMillis + getResponseIntervalMillis();
            deadlineMillis = time.getMonotonicMillis() + timeoutMillis;
            isLongPoll = timeoutMillis >= MIN_RESPONSE_INTERVAL_MILLIS;
        }

        @Override
        public long getDeadlineMillis() {
            return deadlineMillis;
        }

        @Override
        public void scheduleCheck() {
            if (countBacklog() > MAX_LIVE_BACKLOG) {
                queueBulkTask();
                if (token == null || options.fullState() || !isLongPoll) {
                    return;
                }
            }
            services.workQueue().addLiveTask(viewer.userId(), this);
        }

        @Override
        public void run() {
            long now = time.getMonotonicMillis();
            if (isLongPoll && now < earliestMillis && countBacklog() > 0) {
                var _ = eventLoop.schedule(
                        () -> services.workQueue().addLiveTask(viewer.userId(), this),
                        earliestMillis - now,
                        TimeUnit.MILLISECONDS);
                earliestMillis = now;
            } else if (bulkTask == null || services.workQueue().isBulkDelayed()) {
                tryResponding();
            }
        }

        private void queueBulkTask() {
            if (bulkTask == null && !closed) {
                bulkTask = () -> {
                    bulkTask = null;
                    tryResponding();
                };
                services.workQueue().addBulkTask(viewer.userId(), bulkTask);
            }
        }

        /** While the request is queued for a bulk turn, it is answered only if rooms without a long backlog have updates. */
        private void tryResponding() {
            if (closed) {
                return;
            }
            try {
                // The access token may have been revoked during the wait.
                services.userData().requireValidToken(viewer);
                if (token == null && !indexJoinedRooms()) {
                    queueBulkTask();
                } else {
                    handleBatch(new SyncBatch(services, viewer, user, options, token, bulkTask != null));
                }
            } catch (RuntimeException e) {
                close();
                response.completeExceptionally(e);
            }
        }

        void close() {
            if (!closed) {
                closed = true;
                user.pollCount--;
                user.removeWaiter(this);
                if (bulkTask != null) {
                    services.workQueue().removeBulkTask(viewer.userId(), bulkTask);
                }
            }
        }

        private long countBacklog() {
            if (token == null || options.fullState()) {
                return Long.MAX_VALUE;
            }
            long backlog = 0;
            RoomCursors cursors = token.cursors();
            for (int index = 0; index < cursors.getCount(); index++) {
                SyncRoom room = services.registry().getRoom(cursors.getRoomNumber(index));
                backlog += room.view.getRoom().getLength()
                        - cursors.getCursor(index).position();
            }
            return backlog;
        }

        private boolean indexJoinedRooms() {
            long startNanos = System.nanoTime();
            for (Room room : services.registry().getJoinedRooms(viewer.userId())) {
                HistoryOrder order = services.views().getView(room).getOrder();
                if (order.getBacklog() > MAX_LIVE_BACKLOG
                        && (System.nanoTime() - startNanos > WorkQueue.TURN_NANOS || !order.indexSlice())) {
                    return false;
                }
            }
            return true;
        }

        private void handleBatch(SyncBatch batch) {
            long now = time.getMonotonicMillis();
            boolean isDue = token == null
                    || options.fullState()
                    || !batch.isEmpty()
                    || (now >= deadlineMillis && !batch.hasBacklog());
            token = batch.getNextToken();
            if (isDue) {
                String tokenText = services.tokens().formatToken(token, viewer);
                user.setIssuedToken(tokenText, token);
                user.lastResponseMillis = isLongPoll && !batch.isEmpty() ? now : user.lastResponseMillis;
                close();
                response.complete(batch.toResponse(tokenText));
                batch.prefetchNextPages();
                return;
            }
            if (batch.hasBacklog()) {
                queueBulkTask();
            }
            user.removeWaiter(this);
            if (now < deadlineMillis) {
                services.registry().subscribeUser(user, token.cursors());
                user.addWaiter(this);
            }
        }
    }
}
