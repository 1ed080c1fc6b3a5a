package org.dunmore.weft.server.client.timeline;

import static java.util.Objects.requireNonNull;

import io.netty.channel.EventLoop;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.view.HistoryOrder;
import org.dunmore.weft.federation.TimeSource;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Request;
import org.dunmore.weft.server.http.Response;
import org.jspecify.annotations.Nullable;

/** Long-polling /sync: keeps requests that have nothing to report, and wakes those that a change concerns. */
final class SyncEndpoint {
    private static final int MAX_TIMEOUT_MILLIS = 300_000;

    /** More than a user has devices. Each request holds its parsed filter, which can take 200 KiB. */
    private static final int MAX_POLLS_PER_USER = 128;

    private static final long BUSY_RETRY_MILLIS = 1000;

    /** A request that is further behind than this many events waits with the bulk tasks. */
    private static final int MAX_LIVE_BACKLOG = RenderCache.CHUNK_LENGTH;

    private final TimelineServices services;
    private final EventLoop eventLoop;
    private final TimeSource time;

    // An empty set stays, one for each local user and room: a new one for each request would be promoted.
    private final Map<String, Set<Poll>> pollsByUser = new HashMap<>();
    private final Int2ObjectMap<Set<Poll>> pollsByRoomNumber = new Int2ObjectOpenHashMap<>();
    private final Object2IntOpenHashMap<String> pollCountsByUser = new Object2IntOpenHashMap<>();
    private boolean membershipUpdateQueued;

    SyncEndpoint(TimelineServices services, EventLoop eventLoop, TimeSource time) {
        this.time = time;
        this.services = services;
        this.eventLoop = eventLoop;
    }

    CompletableFuture<Response> getSync(Request request) {
        Viewer viewer = services.userData().authenticate(request);
        if (pollCountsByUser.getInt(viewer.userId()) >= MAX_POLLS_PER_USER) {
            throw MatrixException.limitExceeded(
                    "the user has " + MAX_POLLS_PER_USER + " waiting sync requests", BUSY_RETRY_MILLIS);
        }
        String since = request.findQueryParameter("since");
        Poll poll = new Poll(
                request,
                viewer,
                SyncOptions.fromRequest(request, viewer, services.userData()),
                since == null || since.isEmpty() ? null : services.tokens().parseToken(since, viewer, "since"),
                request.getQueryInteger("timeout", 0, MAX_TIMEOUT_MILLIS));
        request.setDisconnectListener(poll::close);
        pollCountsByUser.addTo(viewer.userId(), 1);
        poll.wake();
        return poll.response.whenComplete((_, _) -> pollCountsByUser.addTo(viewer.userId(), -1));
    }

    void wakeUser(String userId) {
        wakePolls(pollsByUser.get(userId));
    }

    void wakeRoom(Room room) {
        wakePolls(pollsByRoomNumber.get(room.getNumber()));
    }

    /** Wakes the room's members, and later the users whose membership the new events changed. */
    void handleAppend(Room room) {
        wakeRoom(room);
        if (!membershipUpdateQueued && !pollsByUser.isEmpty()) {
            membershipUpdateQueued = true;
            services.workQueue().addLiveTask(() -> {
                membershipUpdateQueued = false;
                services.memberships().update();
            });
        }
    }

    private static void wakePolls(@Nullable Set<Poll> polls) {
        if (polls != null && !polls.isEmpty()) {
            List.copyOf(polls).forEach(Poll::wake);
        }
    }

    /** One request. It is either in the work queue or registered for its user and rooms. */
    private final class Poll {
        final CompletableFuture<Response> response = new CompletableFuture<>();
        private final Request request;
        private final Viewer viewer;
        private final SyncOptions options;
        private final long deadlineMillis;

        /** Advances past events that the client is not shown. */
        private @Nullable SyncToken token;

        private @Nullable Future<?> timer;
        private boolean registered;

        Poll(Request request, Viewer viewer, SyncOptions options, @Nullable SyncToken token, int timeoutMillis) {
            this.request = request;
            this.viewer = viewer;
            this.options = options;
            this.token = token;
            deadlineMillis = time.getMonotonicMillis() + timeoutMillis;
        }

        void wake() {
            unregister();
            if (isFarBehind()) {
                services.workQueue().addBulkTask(this::tryResponding);
            } else {
                services.workQueue().addLiveTask(this::tryResponding);
            }
        }

        void close() {
            unregister();
            response.completeExceptionally(MatrixException.notFound("the client disconnected"));
        }

        private boolean isFarBehind() {
            if (token == null || options.fullState()) {
                return true;
            }
            int backlog = 0;
            for (Map.Entry<Integer, RoomCursor> entry : token.cursors().entrySet()) {
                backlog += requireNonNull(services.rooms().findRoom(entry.getKey()))
                                .getLength()
                        - entry.getValue().position();
            }
            return backlog > MAX_LIVE_BACKLOG;
        }

        private void tryResponding() {
            if (response.isDone()) {
                return;
            }
            try {
                if (timer != null) {
                    // The access token may have been revoked during the wait.
                    services.userData().authenticate(request);
                }
                if (token == null && !indexJoinedRooms()) {
                    services.workQueue().addBulkTask(this::tryResponding);
                } else {
                    handleBatch(new SyncBatch(services, viewer, options, token));
                }
            } catch (RuntimeException e) {
                response.completeExceptionally(e);
            }
        }

        private boolean indexJoinedRooms() {
            long startNanos = System.nanoTime();
            for (Room room : services.memberships().getJoinedRooms(viewer.userId())) {
                HistoryOrder order = services.views().getView(room).getOrder();
                if (order.getBacklog() > MAX_LIVE_BACKLOG
                        && (System.nanoTime() - startNanos > WorkQueue.TURN_NANOS || !order.indexSlice())) {
                    return false;
                }
            }
            return true;
        }

        private void handleBatch(SyncBatch batch) {
            long remainingMillis = deadlineMillis - time.getMonotonicMillis();
            if (token == null
                    || options.fullState()
                    || !batch.isEmpty()
                    || (remainingMillis <= 0 && !batch.hasBacklog())) {
                response.complete(batch.toResponse());
                batch.prefetchNextPages();
                return;
            }
            token = batch.getNextToken();
            if (batch.hasBacklog()) {
                services.workQueue().addBulkTask(this::tryResponding);
                return;
            }
            registered = true;
            pollsByUser
                    .computeIfAbsent(viewer.userId(), _ -> new LinkedHashSet<>(2))
                    .add(this);
            for (int roomNumber : token.cursors().keySet()) {
                pollsByRoomNumber
                        .computeIfAbsent(roomNumber, _ -> new LinkedHashSet<>())
                        .add(this);
            }
            timer = eventLoop.schedule(this::wake, remainingMillis, TimeUnit.MILLISECONDS);
        }

        private void unregister() {
            if (registered) {
                registered = false;
                requireNonNull(timer).cancel(false);
                requireNonNull(pollsByUser.get(viewer.userId())).remove(this);
                for (int roomNumber : requireNonNull(token).cursors().keySet()) {
                    pollsByRoomNumber.get(roomNumber).remove(this);
                }
            }
        }
    }
}
