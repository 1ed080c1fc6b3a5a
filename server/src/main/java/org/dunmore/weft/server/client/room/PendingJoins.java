package org.dunmore.weft.server.client.room;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.http.MatrixException;
import tools.jackson.databind.node.ObjectNode;

/** The joins that wait for a room's history, and their progress. The gateway limits their number. */
final class PendingJoins {
    private final ServerContext context;
    private final Set<PendingJoin> joins = new LinkedHashSet<>();

    private final Map<String, Leaves> leavesByUser = new HashMap<>();

    /** One user's leaves, numbered from 1, for as long as a join of that user waits. */
    private static final class Leaves {
        final Map<RoomId, Long> lastNumbersByRoom = new HashMap<>();
        long leaveCount;
        int waitingCount;
    }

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

    /**
     * Completes like {@code future}, a step of a join, but fails if the user leaves the room meanwhile. The leave is confirmed by then, and the
     * client may have abandoned the join.
     */
    <T> CompletableFuture<T> failIfLeft(String userId, CompletableFuture<T> future, Function<T, RoomId> roomIdGetter) {
        if (future.isDone()) {
            return future;
        }
        Leaves leaves = leavesByUser.computeIfAbsent(userId, _ -> new Leaves());
        long startCount = leaves.leaveCount;
        leaves.waitingCount++;
        return future.whenComplete((_, _) -> {
                    if (--leaves.waitingCount == 0) {
                        leavesByUser.remove(userId);
                    }
                })
                .thenApply(result -> {
                    RoomId roomId = roomIdGetter.apply(result);
                    if (leaves.lastNumbersByRoom.getOrDefault(roomId, 0L) > startCount) {
                        throw MatrixException.createForbiddenError(
                                "user " + userId + " left " + roomId + " while this join was waiting");
                    }
                    return result;
                });
    }

    /** Makes the user's waiting joins of the room fail. */
    void recordLeave(String userId, RoomId roomId) {
        Leaves leaves = leavesByUser.get(userId);
        if (leaves != null) {
            leaves.lastNumbersByRoom.put(roomId, ++leaves.leaveCount);
            joins.removeIf(join -> join.userId.equals(userId) && join.roomId.equals(roomId));
        }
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
