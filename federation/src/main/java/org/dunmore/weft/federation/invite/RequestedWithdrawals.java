package org.dunmore.weft.federation.invite;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.RoomGateway;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * The declines for which this server has asked an earlier release to withdraw the invite. That is a kick, which cancels a
 * concurrent join, so the user's next join must descend from it. The rows have the form of data format 6.
 */
final class RequestedWithdrawals {
    /** After this time, a join no longer waits for an inviter's server, which may never return. */
    private static final Duration TIMEOUT = Duration.ofDays(7);

    record Request(String userId, RoomId roomId, EventId inviteId, String serverName) {
        static Request parseRow(ObjectNode row) {
            return new Request(
                    row.get("user_id").stringValue(),
                    RoomId.parse(row.get("room_id").stringValue()),
                    EventId.parse(row.get("invite_id").stringValue()),
                    row.get("source").stringValue());
        }

        byte[] createKey() {
            return startKey(userId, roomId).writeString(inviteId.toString()).toByteArray();
        }

        ObjectNode createObject() {
            return Json.MAPPER
                    .createObjectNode()
                    .put("room_id", roomId.toString())
                    .put("user_id", userId);
        }
    }

    private final NodeContext context;
    private final RoomGateway gateway;
    private final BooleanSupplier storageAvailable;

    RequestedWithdrawals(NodeContext context, RoomGateway gateway, BooleanSupplier storageAvailable) {
        this.context = context;
        this.gateway = gateway;
        this.storageAvailable = storageAvailable;
        context.store().listKeys(Table.REQUESTED_WITHDRAWALS.createKey()).stream()
                .filter(key -> findRow(key) == null)
                .forEach(context.store()::delete);
    }

    /** Completes with whether the caller must repeat {@code request}. */
    CompletableFuture<Boolean> requestWithdrawal(Request request) {
        if (findRow(request.createKey()) != null) {
            return confirmRequest(request);
        }
        // The first query changes nothing, so a server that was never reached delays no join.
        return sendQuery(request, false).thenCompose(answer -> {
            Room room = context.rooms().findRoom(request.roomId);
            if (!isPending(answer)
                    || !storageAvailable.getAsBoolean()
                    || (room != null && room.getServers().isJoined(context.getServerName()))) {
                return CompletableFuture.completedFuture(isPending(answer));
            }
            storeRow(
                    request,
                    request.createObject()
                            .put("invite_id", request.inviteId.toString())
                            .put("source", request.serverName)
                            .put("ts", context.scheduler().getWallMillis()));
            return confirmRequest(request);
        });
    }

    /** Returns the requests whose kick may exist, although this server's copy of the room lacks it. */
    List<Request> listMissingWithdrawals(String userId, RoomId roomId) {
        Room room = context.rooms().findRoom(roomId);
        return context.store().listKeys(startKey(userId, roomId).toByteArray()).stream()
                .flatMap(key -> Stream.ofNullable(findRow(key)))
                .filter(row -> room == null || !hasArrived(room, row))
                .map(Request::parseRow)
                .toList();
    }

    /** Asks for the kick once the row of {@code request} is durable, and completes with whether the invite is still pending. */
    CompletableFuture<Boolean> confirmRequest(Request request) {
        CompletableFuture<Void> synced = new CompletableFuture<>();
        context.scheduler().runAfterSync(() -> synced.complete(null));
        return synced.thenCompose(_ -> sendQuery(request, true)).thenApply(answer -> {
            ObjectNode row = findRow(request.createKey());
            String successorId = answer.path("event_id").stringValue(null);
            if (row != null && storageAvailable.getAsBoolean()) {
                if (successorId != null) {
                    storeRow(
                            request,
                            row.put("event_id", EventId.parse(successorId).toString()));
                } else if (!isPending(answer)) {
                    context.store().delete(request.createKey());
                }
            }
            return isPending(answer);
        });
    }

    private CompletableFuture<ObjectNode> sendQuery(Request request, boolean isConfirmed) {
        ObjectNode query = request.createObject()
                .put("type", "decline")
                .put("event_id", request.inviteId.toString())
                .put("confirmed", isConfirmed);
        return gateway.sendQuery(request.serverName, Json.MAPPER.writeValueAsBytes(query))
                .thenApply(response ->
                        Objects.requireNonNullElseGet(Json.parseObject(response), Json.MAPPER::createObjectNode));
    }

    private static boolean isPending(ObjectNode answer) {
        return answer.path("pending").booleanValue(false);
    }

    private static boolean hasArrived(Room room, ObjectNode row) {
        Request request = Request.parseRow(row);
        String successorId = row.path("event_id").stringValue(null);
        StateEvent successor = InviteLineage.findSuccessor(room, request.userId, request.inviteId);
        return (successorId != null && room.findPosition(EventId.parse(successorId)) >= 0)
                || (successor != null && Identifiers.isUserOfServer(successor.getSender(), request.serverName));
    }

    /** Returns null if the row is absent or has expired. */
    private @Nullable ObjectNode findRow(byte[] key) {
        byte[] value = context.store().get(key);
        ObjectNode row = value == null ? null : Json.parseObject(value);
        return row != null
                        && Math.abs(context.scheduler().getWallMillis()
                                        - row.get("ts").longValue())
                                < TIMEOUT.toMillis()
                ? row
                : null;
    }

    private void storeRow(Request request, ObjectNode row) {
        context.store().put(request.createKey(), Json.MAPPER.writeValueAsBytes(row));
    }

    private static ByteWriter startKey(String userId, RoomId roomId) {
        return Table.REQUESTED_WITHDRAWALS.startKey().writeString(userId).writeString(roomId.toString());
    }
}
