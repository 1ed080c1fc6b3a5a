package org.dunmore.weft.server.client.room;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.RemoteFailureException;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.JsonTable;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * The withdrawals of declined invites that this server has requested. A withdrawal is a kick and cancels a concurrent
 * join, so the user's next join must descend from it.
 */
final class RequestedWithdrawals {
    /** After this time, a join no longer waits for an inviter's server, which may never return. */
    private static final Duration TIMEOUT = Duration.ofDays(7);

    /** Beyond this no withdrawal is requested, and the room goes on listing the user as invited. */
    private static final int MAX_RECORD_COUNT = 4096;

    private final ServerContext context;
    private final DeclineQueries queries;
    private final JsonTable table;

    /** {@code eventId} is the event that has ended the invite on {@code serverName}, once that is known. */
    private record Withdrawal(
            String userId,
            RoomId roomId,
            EventId inviteId,
            String serverName,
            long wallMillis,
            @Nullable EventId eventId) {
        static Withdrawal parseJson(ObjectNode json) {
            String eventId = json.get("event_id").stringValue(null);
            return new Withdrawal(
                    json.get("user_id").stringValue(),
                    RoomId.parse(json.get("room_id").stringValue()),
                    EventId.parse(json.get("invite_id").stringValue()),
                    json.get("source").stringValue(),
                    json.get("ts").longValue(),
                    eventId == null ? null : EventId.parse(eventId));
        }

        String[] getKey() {
            return new String[] {userId, roomId.toString(), inviteId.toString()};
        }
    }

    RequestedWithdrawals(ServerContext context, DeclineQueries queries) {
        this.context = context;
        this.queries = queries;
        table = new JsonTable(context.store(), Table.REQUESTED_WITHDRAWALS);
    }

    /** Completes with whether the withdrawal is still pending, in which case the caller must repeat the request. */
    CompletableFuture<Boolean> requestWithdrawal(String serverName, RoomId roomId, String userId, EventId inviteId) {
        Withdrawal request = new Withdrawal(userId, roomId, inviteId, serverName, getWallMillis(), null);
        ObjectNode stored = table.find(request.getKey());
        if (stored != null && !hasExpired(Withdrawal.parseJson(stored))) {
            return confirmRequest(Withdrawal.parseJson(stored));
        }
        // The first query changes nothing, so a server that was never reached delays no join.
        return queries.sendQuery(serverName, roomId, userId, inviteId, false).thenCompose(answer -> {
            Room room = context.rooms().findRoom(roomId);
            if (!answer.isPending()
                    || (room != null && room.getServers().isJoined(context.serverName()))
                    || !context.commitGate().isStorageAvailable()) {
                return CompletableFuture.completedFuture(answer.isPending());
            }
            table.list().stream()
                    .map(Withdrawal::parseJson)
                    .filter(this::hasExpired)
                    .forEach(expired -> table.delete(expired.getKey()));
            table.requireCountBelow(MAX_RECORD_COUNT, "requested withdrawals");
            storeRequest(request, null);
            return context.commitGate().awaitDurable().thenCompose(_ -> confirmRequest(request));
        });
    }

    /** Throws {@link RemoteFailureException} if {@code room} may lack a withdrawal that would cancel the user's join. */
    void requireArrival(Room room, String userId) {
        for (ObjectNode json : table.list(userId, room.getId().toString())) {
            Withdrawal request = Withdrawal.parseJson(json);
            if (!hasArrived(room, request) && !hasExpired(request)) {
                // The decline may no longer be repeated, or a restore may have lost the withdrawal.
                var _ = confirmRequest(request);
                throw new RemoteFailureException(
                        RemoteFailureException.Reason.UNREACHABLE,
                        "room " + room.getId() + " has not yet received the event in which " + request.serverName
                                + " withdraws the declined invite of " + userId);
            }
            if (context.commitGate().isStorageAvailable()) {
                table.delete(request.getKey());
            }
        }
    }

    private CompletableFuture<Boolean> confirmRequest(Withdrawal request) {
        return queries.sendQuery(request.serverName, request.roomId, request.userId, request.inviteId, true)
                .thenApply(answer -> {
                    if (table.contains(request.getKey()) && context.commitGate().isStorageAvailable()) {
                        if (answer.isPending() || answer.eventId() != null) {
                            storeRequest(request, answer.eventId());
                        } else {
                            table.delete(request.getKey());
                        }
                    }
                    return answer.isPending();
                });
    }

    private static boolean hasArrived(Room room, Withdrawal request) {
        StateEvent replacement = DeclineQueries.findReplacement(room, request.userId, request.inviteId);
        return (request.eventId != null && room.findPosition(request.eventId) >= 0)
                || (replacement != null && Identifiers.isUserOfServer(replacement.getSender(), request.serverName));
    }

    private boolean hasExpired(Withdrawal request) {
        return Math.abs(getWallMillis() - request.wallMillis) >= TIMEOUT.toMillis();
    }

    private long getWallMillis() {
        return context.time().getWallMillis();
    }

    private void storeRequest(Withdrawal request, @Nullable EventId eventId) {
        table.put(
                JsonFields.createObject()
                        .put("user_id", request.userId)
                        .put("room_id", request.roomId.toString())
                        .put("invite_id", request.inviteId.toString())
                        .put("source", request.serverName)
                        .put("ts", request.wallMillis)
                        .put("event_id", eventId == null ? null : eventId.toString()),
                request.getKey());
    }
}
