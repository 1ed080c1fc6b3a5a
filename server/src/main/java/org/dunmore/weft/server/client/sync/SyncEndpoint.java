package org.dunmore.weft.server.client.sync;

import com.github.benmanes.caffeine.cache.Cache;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.TimeSource;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.render.RenderCache;
import org.dunmore.weft.server.client.render.Viewer;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Request;
import org.dunmore.weft.server.http.Response;
import org.jspecify.annotations.Nullable;

/** The long polls of both sync APIs: answers a request when it has an update, or at its timeout. */
final class SyncEndpoint {
    private static final int MAX_TIMEOUT_MILLIS = 300_000;

    /** A request that is further behind than this many events waits with the bulk tasks. */
    private static final int MAX_LIVE_BACKLOG = RenderCache.CHUNK_LENGTH;

    private static final int MIN_LONG_POLL_MILLIS = 10;

    /** More than a user has devices. */
    private static final int MAX_POLLS_PER_USER = 128;

    /** A user's last options are kept only up to this size, because no buffer limit covers them. */
    private static final int MAX_CACHED_OPTIONS_BYTES = 4096;

    /** While the unfinished responses of all users hold more, each is sent with the rooms that it has. */
    private static final int MAX_UNFINISHED_BYTES = 8 << 20;

    private static final long BUSY_RETRY_MILLIS = 1000;

    private static final List<String> PRESENCE_STATES = List.of("offline", "online", "unavailable");

    private final SyncServices services;
    private final Cache<SyncOptions.Parameters, SyncOptions> optionsCache = SyncOptions.createCache();
    private final SlidingConnections connections;
    private final BumpEvents bumpEvents;
    private final ResponseBatcher batcher;
    private final TimeSource time;
    private SyncExtension extension = (_, _) -> new SyncExtension.Update("", new byte[0], false);
    private long unfinishedBytes;

    SyncEndpoint(SyncServices services, RefusedPositions refusedPositions, ResponseBatcher batcher, TimeSource time) {
        this.batcher = batcher;
        this.time = time;
        this.services = services;
        bumpEvents = new BumpEvents(services.timeline().rooms());
        connections = new SlidingConnections(services.tokens(), refusedPositions);
    }

    void setExtension(SyncExtension value) {
        extension = value;
    }

    CompletableFuture<Response> getSync(Request request) {
        Viewer viewer = services.timeline().userData().authenticateRequest(request);
        String presence = request.findQueryParameter("set_presence");
        if (presence != null && !PRESENCE_STATES.contains(presence)) {
            throw MatrixException.createInvalidParameterError(
                    "query parameter set_presence must be one of " + PRESENCE_STATES);
        }
        SyncUser user = admitRequest(viewer);
        SyncOptions.Parsed parsed = SyncOptions.parseRequest(
                request, viewer, services.timeline().userData(), user.lastOptions, optionsCache);
        user.lastOptions = parsed.retainedBytes() <= MAX_CACHED_OPTIONS_BYTES ? parsed : null;
        SyncToken token = getToken(request, viewer, user);
        request.addRetainedBytes(parsed.retainedBytes() + token.estimateRetainedBytes());
        String cursor =
                token.equals(SyncToken.INITIAL) ? null : SyncExtension.getCursor(request.getQueryParameter("since"));
        services.timeline()
                .deliveredLevels()
                .recordSyncRequest(viewer.tokenHash(), request.findQueryParameter("since"));
        return startPoll(
                request,
                viewer,
                user,
                new ClassicExchange(services, extension, viewer, user, parsed.options(), cursor),
                token);
    }

    CompletableFuture<Response> getSlidingSync(Request request) {
        Viewer viewer = services.timeline().userData().authenticateRequest(request);
        SyncUser user = admitRequest(viewer);
        SlidingRequest parsed = SlidingRequest.fromJson(JsonFields.parseOptionalBody(request), viewer.userId());
        String position = request.findQueryParameter("pos");
        SlidingState state = connections.openState(viewer, parsed.connectionId(), position);
        request.addRetainedBytes(SlidingRequest.HEAP_BYTES_PER_BODY_BYTE * request.getBody().length
                + state.token().estimateRetainedBytes());
        if (!parsed.lists().isEmpty()) {
            services.timeline().deliveredLevels().recordSyncRequest(viewer.tokenHash(), position);
        }
        return startPoll(
                request,
                viewer,
                user,
                new SlidingExchange(
                        services,
                        connections,
                        new SlidingResponse(services, bumpEvents, time),
                        new DeviceExtensions(extension, viewer, parsed, state.keyCursor()),
                        viewer,
                        parsed,
                        state),
                state.token());
    }

    private SyncUser admitRequest(Viewer viewer) {
        SyncUser user = services.registry().getUser(viewer.userId());
        if (user.pollCount >= MAX_POLLS_PER_USER) {
            throw MatrixException.createLimitExceededError(
                    "the user has " + MAX_POLLS_PER_USER + " waiting sync requests", BUSY_RETRY_MILLIS);
        }
        return user;
    }

    private CompletableFuture<Response> startPoll(
            Request request, Viewer viewer, SyncUser user, SyncExchange exchange, SyncToken token) {
        CompletableFuture<Response> response = new CompletableFuture<>();
        Poll poll = new Poll(
                response, viewer, user, exchange, token, request.getQueryInteger("timeout", 0, MAX_TIMEOUT_MILLIS));
        user.pollCount++;
        request.setDisconnectListener(poll::close);
        poll.scheduleCheck();
        return response;
    }

    private SyncToken getToken(Request request, Viewer viewer, SyncUser user) {
        String since = request.findQueryParameter("since");
        if (since == null || since.isEmpty()) {
            return SyncToken.INITIAL;
        }
        SyncToken token = user.takeIssuedToken(since);
        return token != null ? token : services.tokens().parseToken(since, viewer, "since");
    }

    /** One request. It is scheduled or a waiter of its user, or both while it waits for a turn to read a backlog. */
    private final class Poll implements SyncUser.Waiter, Runnable {
        private final Viewer viewer;
        private final SyncUser user;
        private final SyncExchange exchange;
        private final long deadlineMillis;
        private final long previousResponseMillis;
        private final boolean isLongPoll;
        private final boolean isRolledBack;
        private final Runnable batchedCheck = this::releaseCheck;

        /** Null once closed, because a task that is still queued must not retain the body. */
        private @Nullable CompletableFuture<Response> pendingResponse;

        /** Advances past events that the client is not shown. */
        private SyncToken token;

        /** Non-null between two slices of a batch. */
        private @Nullable SyncBatch unfinishedBatch;

        /** The user's {@code wakeCount} at the start of the last batch. */
        private int batchWakeCount;

        /** Whether the queued check has already waited for a batch of responses. */
        private boolean released;

        /** The last change number when the backlog of the queued check was counted. */
        private long queuedChangeNumber;

        /** Non-null while it is in the queue. */
        private @Nullable Runnable bulkTask;

        Poll(
                CompletableFuture<Response> response,
                Viewer viewer,
                SyncUser user,
                SyncExchange exchange,
                SyncToken token,
                int timeoutMillis) {

            pendingResponse = response;
            this.viewer = viewer;
            this.user = user;
            this.exchange = exchange;
            this.token = token;
            deadlineMillis = time.getMonotonicMillis() + timeoutMillis;
            previousResponseMillis = user.lastResponseMillis;
            isLongPoll = timeoutMillis >= MIN_LONG_POLL_MILLIS;
            isRolledBack = token.kind() == SyncToken.Kind.ROLLED_BACK;
        }

        @Override
        public long getDeadlineMillis() {
            return deadlineMillis;
        }

        @Override
        public void scheduleCheck() {
            if (!isBatched()) {
                queueCheck();
                return;
            }
            if (!token.pendingRooms().isEmpty() && countBacklog() > MAX_LIVE_BACKLOG) {
                queueBulkTask();
            }
            batcher.addCheck(batchedCheck, previousResponseMillis);
        }

        @Override
        public boolean awaitsBulkTurn(Room room) {
            RoomProgress progress =
                    bulkTask == null ? null : token.pendingRooms().get(room.getNumber());
            RoomCursor cursor = progress == null ? null : progress.cursor();
            return cursor != null && room.getLength() - cursor.position() > MAX_LIVE_BACKLOG;
        }

        /** Returns whether a room has changed, and the request should wait for further changes. */
        private boolean isBatched() {
            return !isImmediate()
                    && services.registry().getChangeLog().getLastNumber() > token.changeNumber()
                    && batcher.holdsPoll(previousResponseMillis, deadlineMillis);
        }

        private void releaseCheck() {
            released = true;
            queueCheck();
        }

        private void queueCheck() {
            queuedChangeNumber = services.registry().getChangeLog().getLastNumber();
            if (countBacklog() > MAX_LIVE_BACKLOG) {
                queueBulkTask();
                if (isImmediate() || !isLongPoll) {
                    return;
                }
            }
            services.timeline().workQueue().addLiveTask(viewer.userId(), this);
        }

        @Override
        public void run() {
            boolean waitsForBatch = !released && pendingResponse != null && isBatched();
            released = false;
            if (waitsForBatch) {
                batcher.addCheck(batchedCheck, previousResponseMillis);
                return;
            }
            // A gap starts with a small pack. Its readers must not index the rest ahead of other rooms' live events.
            if (bulkTask == null
                    && services.registry().getChangeLog().getLastNumber() > queuedChangeNumber
                    && countBacklog() > MAX_LIVE_BACKLOG) {
                queueBulkTask();
            }
            if (bulkTask == null || services.timeline().workQueue().isBulkDelayed()) {
                tryResponding(false);
            }
        }

        private void queueBulkTask() {
            if (bulkTask == null && pendingResponse != null) {
                bulkTask = () -> {
                    bulkTask = null;
                    tryResponding(true);
                };
                services.timeline().workQueue().addBulkTask(viewer.userId(), bulkTask);
            }
        }

        /** While the request is queued for a bulk turn, it is answered only if rooms without a long backlog have updates. */
        private void tryResponding(boolean isBulkTurn) {
            CompletableFuture<Response> response = pendingResponse;
            if (response == null) {
                return;
            }
            try {
                // The access token may have been revoked during the wait.
                services.timeline().userData().requireValidToken(viewer);
                SyncBatch batch = unfinishedBatch;
                if (batch == null) {
                    user.removeWaiter(this);
                    services.registry().updateMemberships(user);
                    batch = new SyncBatch(
                            services, extension, viewer, user, exchange.selectScope(token), bulkTask != null);
                    batchWakeCount = user.wakeCount;
                }
                releaseBatch();
                if (batch.readSlice(unfinishedBytes > MAX_UNFINISHED_BYTES)) {
                    handleBatch(batch, response);
                } else {
                    suspendBatch(batch, isBulkTurn);
                }
            } catch (RuntimeException e) {
                close();
                response.completeExceptionally(e);
            }
        }

        private void suspendBatch(SyncBatch batch, boolean isBulkTurn) {
            unfinishedBatch = batch;
            unfinishedBytes += batch.getByteCount();
            if (isBulkTurn) {
                queueBulkTask();
            } else {
                services.timeline().workQueue().addLiveTask(viewer.userId(), () -> {
                    if (unfinishedBatch != null) {
                        tryResponding(false);
                    }
                });
            }
        }

        private void releaseBatch() {
            if (unfinishedBatch != null) {
                unfinishedBytes -= unfinishedBatch.getByteCount();
                unfinishedBatch = null;
            }
        }

        void close() {
            if (pendingResponse != null) {
                pendingResponse = null;
                releaseBatch();
                user.pollCount--;
                batcher.removeCheck(batchedCheck);
                services.timeline().workQueue().removeLiveTask(viewer.userId(), this);
                user.removeWaiter(this);
                if (bulkTask != null) {
                    services.timeline().workQueue().removeBulkTask(viewer.userId(), bulkTask);
                }
            }
        }

        private boolean isImmediate() {
            return token.changeNumber() == SyncToken.INITIAL_NUMBER || exchange.isImmediate();
        }

        /** Returns the number of events that the client lacks in its joined rooms, or some number above the live limit. */
        private long countBacklog() {
            if (isImmediate() || token.kind() != SyncToken.Kind.EXACT) {
                return Long.MAX_VALUE;
            }
            SyncRegistry registry = services.registry();
            IntList roomNumbers = registry.listChangedRooms(user, token, false);
            long backlog = roomNumbers.size() > MAX_LIVE_BACKLOG ? roomNumbers.size() : 0;
            for (int index = 0; index < roomNumbers.size() && backlog <= MAX_LIVE_BACKLOG; index++) {
                int roomNumber = roomNumbers.getInt(index);
                if (registry.isSubscribed(user, roomNumber) || user.hasMembershipChange) {
                    backlog += registry.getRoom(roomNumber).view().getRoom().getLength()
                            - token.getPosition(roomNumber, registry.getChangeLog());
                }
            }
            return backlog;
        }

        private void handleBatch(SyncBatch batch, CompletableFuture<Response> response) {
            long now = time.getMonotonicMillis();
            boolean wasImmediate = isImmediate();
            token = batch.finishBatch();
            boolean isDue = exchange.readOtherSections()
                    || wasImmediate
                    || !batch.isEmpty()
                    || ((isRolledBack || now >= deadlineMillis) && !batch.hasBacklog());
            if (isDue) {
                batch.getSections().isRolledBack = isRolledBack;
                if (isLongPoll && !batch.isEmpty()) {
                    user.lastResponseMillis = now;
                }
                close();
                response.complete(exchange.createResponse(batch.getSections(), token, batch.hasBacklog()));
                batch.prefetchNextPages();
                return;
            }
            if (batch.hasBacklog()) {
                queueBulkTask();
            }
            user.removeWaiter(this);
            if (user.wakeCount != batchWakeCount) {
                scheduleCheck();
            } else if (now < deadlineMillis) {
                user.addWaiter(this);
            }
        }
    }
}
