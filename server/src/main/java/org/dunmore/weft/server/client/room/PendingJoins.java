package org.dunmore.weft.server.client.room;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.JsonFields;
import tools.jackson.databind.node.ObjectNode;

/** The joins that wait for a room's history, and their progress. The gateway limits their number. */
final class PendingJoins {
    private final ServerContext context;
    private final Set<PendingJoin> joins = new LinkedHashSet<>();

    /** {@code address} is the room ID or alias of the request. */
    private record PendingJoin(
            String userId,
            String address,
            RoomId roomId,
            long startMillis,
            int startLength,
            CompletableFuture<?> outcome) {}

    PendingJoins(ServerContext context) {
        this.context = context;
    }

    /** Lists a join until {@code outcome} completes. */
    void addJoin(String userId, String address, RoomId roomId, CompletableFuture<?> outcome) {
        PendingJoin join = new PendingJoin(
                userId, address, roomId, context.time().getMonotonicMillis(), getRoomLength(roomId), outcome);
        joins.add(join);
        var _ = outcome.whenComplete((_, _) -> joins.remove(join));
    }

    /** Describes the user's oldest request for each address. */
    List<ObjectNode> describeJoins(String userId) {
        Map<RoomId, String> fetchingUserIds = new LinkedHashMap<>();
        Map<String, ObjectNode> descriptions = new LinkedHashMap<>();
        for (PendingJoin join : joins) {
            String fetchingUserId = fetchingUserIds.computeIfAbsent(join.roomId, _ -> join.userId);
            if (join.userId.equals(userId)) {
                descriptions.computeIfAbsent(join.address, _ -> describeJoin(join, fetchingUserId));
            }
        }
        return List.copyOf(descriptions.values());
    }

    private ObjectNode describeJoin(PendingJoin join, String fetchingUserId) {
        ObjectNode description =
                JsonFields.createObject().put("address", join.address).put("room_id", join.roomId.toString());
        int pendingCount = context.gateway().getRoomStatus(join.roomId).pendingEventCount();
        // A history that arrives for another user's join must not reveal the size of a private room.
        if (pendingCount == 0 || !(join.userId.equals(fetchingUserId) || isAdmitted(join))) {
            return description;
        }
        int length = getRoomLength(join.roomId);
        description.put("event_count", length).put("pending_event_count", pendingCount);
        if (length > join.startLength) {
            long elapsedMillis = context.time().getMonotonicMillis() - join.startMillis;
            description.put("remaining_ms", elapsedMillis * pendingCount / (length - join.startLength));
        }
        return description;
    }

    private boolean isAdmitted(PendingJoin join) {
        Room room = context.rooms().findRoom(join.roomId);
        return (room != null && "public".equals(room.getCurrentState().getJoinRule()))
                || context.gateway().getInvites(join.userId).stream()
                        .anyMatch(invite -> invite.roomId().equals(join.roomId));
    }

    private int getRoomLength(RoomId roomId) {
        Room room = context.rooms().findRoom(roomId);
        return room == null ? 0 : room.getLength();
    }
}
