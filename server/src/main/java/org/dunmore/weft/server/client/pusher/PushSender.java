package org.dunmore.weft.server.client.pusher;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.EvictedContentException;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.admission.Backoff;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.WorkQueue;
import org.dunmore.weft.server.client.unread.ReadCheck;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.node.ObjectNode;

/** Sends the {@link PendingPushes}: one at a time for each pusher, whose rooms take turns, and each at least once. */
final class PushSender {
    static final long POLL_MILLIS = 250;

    private static final Logger LOG = LoggerFactory.getLogger(PushSender.class);

    /** After this time, an evicted event is pushed without its text. */
    private static final long MAX_FETCH_MILLIS = 10_000;

    private static final long MIN_RETRY_MILLIS = 250;
    private static final long MAX_RETRY_MILLIS = 60_000;

    private final ServerContext context;
    private final Pushers pushers;
    private final Notifications notifications;
    private final RoomGaps gaps;
    private final Predicate<Room> awaitsKeys;
    private final PendingPushes pending;
    private final Map<String, PushGateway> gatewaysByUrl = new HashMap<>();
    private final Map<Pusher.Key, PusherQueue> queues = new HashMap<>();

    PushSender(
            ServerContext context,
            Pushers pushers,
            Notifications notifications,
            RoomGaps gaps,
            Predicate<Room> awaitsKeys) {
        this.context = context;
        this.pushers = pushers;
        this.notifications = notifications;
        this.gaps = gaps;
        this.awaitsKeys = awaitsKeys;
        pending = new PendingPushes(context.store());
    }

    void resumeQueues() {
        pending.visitRooms((key, roomId) -> openQueue(key).roomIds.add(roomId));
    }

    /** Of {@code otherIds} and the room's pending events that are no highlights, only the last is sent. */
    void queueEvents(
            String userId,
            Predicate<Pusher.Key> pusherFilter,
            RoomId roomId,
            List<String> highlightIds,
            List<String> otherIds) {
        for (Pusher pusher : pushers.listPushers(userId)) {
            if (!pusherFilter.test(pusher.getKey())) {
                continue;
            }
            pending.addEvents(pusher.getKey(), roomId, highlightIds, otherIds);
            SequencedSet<RoomId> roomIds = openQueue(pusher.getKey()).roomIds;
            if (highlightIds.isEmpty()) {
                roomIds.add(roomId);
            } else {
                roomIds.addFirst(roomId);
            }
        }
    }

    private PusherQueue openQueue(Pusher.Key key) {
        return queues.computeIfAbsent(key, _ -> {
            PusherQueue queue = new PusherQueue(key);
            queue.scheduleTurn(0);
            return queue;
        });
    }

    /** While it is in {@link #queues}, it has exactly one timer, waiting task or request. */
    private final class PusherQueue {
        final SequencedSet<RoomId> roomIds = new LinkedHashSet<>();
        private final Pusher.Key key;
        private final Backoff backoff = new Backoff(MIN_RETRY_MILLIS, MAX_RETRY_MILLIS);

        /** The check of {@link #checkedEventId}, between two of its slices. */
        private @Nullable ReadCheck unfinishedCheck;

        private String checkedEventId = "";
        private long fetchDeadlineMillis = Long.MAX_VALUE;

        PusherQueue(Pusher.Key key) {
            this.key = key;
        }

        void scheduleTurn(long delayMillis) {
            Runnable turn = () -> {
                var _ = context.commitGate()
                        .awaitDurable()
                        .thenRun(() -> context.eventLoop().execute(() -> runStep(this::awaitGateway)));
            };
            var _ = context.eventLoop().schedule(turn, delayMillis, TimeUnit.MILLISECONDS);
        }

        /** The last action of {@code step} must be to start the next timer, task or request, or to close the queue. */
        private void runStep(Runnable step) {
            try {
                step.run();
            } catch (RuntimeException e) {
                LOG.error("a push for {} failed, and is repeated", key.userId(), e);
                unfinishedCheck = null;
                scheduleRetry();
            }
        }

        private void scheduleRetry() {
            long now = context.time().getMonotonicMillis();
            backoff.recordFailure(now);
            scheduleTurn(backoff.getEndMillis() - now);
        }

        private boolean isBlocked() {
            return !context.commitGate().isStorageAvailable() || !pushers.hasKnownCredentials(key.userId());
        }

        private void awaitGateway() {
            Pusher pusher = pushers.findActivePusher(key);
            if (isBlocked()) {
                scheduleTurn(POLL_MILLIS);
            } else if (pusher == null) {
                pending.deleteEvents(key);
                queues.remove(key);
            } else {
                PushGateway gateway =
                        gatewaysByUrl.computeIfAbsent(pusher.getUrl(), url -> new PushGateway(context, url));
                gateway.submitTask(() -> runStep(() -> sendNextEvent(gateway, pusher)));
            }
        }

        private void sendNextEvent(PushGateway gateway, Pusher pusher) {
            if (isBlocked() || !pusher.equals(pushers.findActivePusher(key))) {
                scheduleTurn(0);
                return;
            }
            for (int remainingCount = roomIds.size(); remainingCount > 0; remainingCount--) {
                RoomId roomId = roomIds.getFirst();
                roomIds.addLast(roomId);
                String highlightId = pending.findHighlightId(key, roomId);
                String eventId = highlightId != null ? highlightId : pending.findLastId(key, roomId);
                if (eventId == null) {
                    roomIds.remove(roomId);
                } else {
                    Room room = context.rooms().findRoom(roomId);
                    if ((!gaps.pollGap(roomId) || highlightId != null) && (room == null || !awaitsKeys.test(room))) {
                        sendEvent(gateway, pusher, roomId, eventId);
                        return;
                    }
                }
            }
            if (roomIds.isEmpty()) {
                queues.remove(key);
            } else {
                scheduleTurn(POLL_MILLIS);
            }
        }

        private void sendEvent(PushGateway gateway, Pusher pusher, RoomId roomId, String eventId) {
            ReadCheck check = unfinishedCheck != null && eventId.equals(checkedEventId)
                    ? unfinishedCheck
                    : notifications.createReadCheck(key.userId(), roomId, EventId.parse(eventId));
            checkedEventId = eventId;
            unfinishedCheck =
                    check == null || check.checkSlice(System.nanoTime() + WorkQueue.TURN_NANOS) ? null : check;
            if (unfinishedCheck != null) {
                roomIds.addFirst(roomId);
                scheduleTurn(0);
                return;
            }
            long now = context.time().getMonotonicMillis();
            ObjectNode request;
            try {
                request = check != null && check.isRead()
                        ? null
                        : notifications.renderRequest(
                                pusher, roomId, EventId.parse(eventId), now < fetchDeadlineMillis);
            } catch (EvictedContentException _) {
                fetchDeadlineMillis = Math.min(fetchDeadlineMillis, now + MAX_FETCH_MILLIS);
                roomIds.addFirst(roomId);
                scheduleTurn(POLL_MILLIS);
                return;
            }
            fetchDeadlineMillis = Long.MAX_VALUE;
            if (request == null) {
                pending.removeEvent(key, roomId, eventId, /* isSent= */ false);
                scheduleTurn(0);
            } else {
                var _ = gateway.postRequest(request, key.pushKey())
                        .thenAccept(result -> runStep(() -> finishEvent(roomId, eventId, result)));
            }
        }

        private void finishEvent(RoomId roomId, String eventId, PushGateway.Result result) {
            if (result == PushGateway.Result.RETRY || !context.commitGate().isStorageAvailable()) {
                scheduleRetry();
                return;
            }
            if (result == PushGateway.Result.REJECTED_KEY) {
                pushers.deletePusher(key);
            }
            pending.removeEvent(key, roomId, eventId, /* isSent= */ true);
            backoff.reset();
            scheduleTurn(0);
        }
    }
}
