package org.dunmore.weft.server.client.room;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.state.StateGraph;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.JsonTable;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * The leaves of users who were already kicked or banned, which the authorization rules refuse. A heal can cancel that
 * removal, so each is stored, and written if the user's earlier membership returns.
 */
final class DeferredLeaves {
    private static final int MAX_REASON_BYTES = 1024;
    private static final int CHECK_PERIOD_SECONDS = 1;

    /** Marks the row of a leave that a join has replaced. No event may show that, so a restore must copy the row. */
    private static final String CANCELED = "canceled";

    private static final Logger LOG = LoggerFactory.getLogger(DeferredLeaves.class);

    private final ServerContext context;
    private final RoomAccess rooms;
    private final Memberships memberships;
    private final JsonTable table;
    private final Map<RoomId, RoomLeaves> leavesByRoom = new HashMap<>();

    /** {@code roomLength} is the length of the log at the request. */
    private record Leave(int roomLength, @Nullable String reason) {}

    private static final class RoomLeaves {
        final Map<String, Leave> leavesByUser = new HashMap<>();
        /** One entry for each join that waits. */
        final List<String> joiningUserIds = new ArrayList<>();

        int checkedFrontier = StateGraph.EMPTY_FRONTIER;
        boolean isChecking;
    }

    DeferredLeaves(ServerContext context, RoomAccess rooms, Memberships memberships) {
        this.context = context;
        this.rooms = rooms;
        this.memberships = memberships;
        table = new JsonTable(context.store(), Table.DEFERRED_LEAVES);
        table.list().stream()
                .filter(json -> !json.has(CANCELED))
                .forEach(json -> getLeaves(RoomId.parse(json.get("room_id").stringValue()))
                        .put(
                                json.get("user_id").stringValue(),
                                new Leave(
                                        json.get("room_length").intValue(),
                                        json.get("reason").stringValue(null))));
        var _ = context.eventLoop().scheduleWithFixedDelay(this::checkRooms, 0, CHECK_PERIOD_SECONDS, TimeUnit.SECONDS);
    }

    /** Cancels in the store of a stopped server, {@code target}, the leaves that are canceled in {@code source}. */
    static void copyCancellations(KeyValueStore source, KeyValueStore target) {
        JsonTable targetTable = new JsonTable(target, Table.DEFERRED_LEAVES);
        new JsonTable(source, Table.DEFERRED_LEAVES).forEach(json -> {
            if (json.has(CANCELED)) {
                targetTable.put(
                        json,
                        json.get("user_id").stringValue(),
                        json.get("room_id").stringValue());
            }
        });
    }

    /** Records the leave unless the user's member event is the user's own. A null {@code reason} keeps an earlier one. */
    void addLeave(Room room, String userId, @Nullable String reason) {
        StateEvent member = room.getCurrentState().get(EventTypes.MEMBER, userId);
        if (member == null || member.getSender().equals(userId) || Memberships.isPresent(member.getMembership())) {
            return;
        }
        JsonFields.requireMaxBytes("reason", Objects.requireNonNullElse(reason, ""), MAX_REASON_BYTES);
        Leave earlier = getLeaves(room.getId()).get(userId);
        Leave leave = new Leave(room.getLength(), reason == null && earlier != null ? earlier.reason : reason);
        getLeaves(room.getId()).put(userId, leave);
        table.put(
                createRow(room.getId(), userId)
                        .put("room_length", leave.roomLength)
                        .put("reason", leave.reason),
                userId,
                room.getId().toString());
    }

    private static ObjectNode createRow(RoomId roomId, String userId) {
        return JsonFields.createObject().put("user_id", userId).put("room_id", roomId.toString());
    }

    /** Cancels the stored leave of a user whose later join is confirmed, whether or not that join wrote an event. */
    void cancelLeave(RoomId roomId, String userId) {
        RoomLeaves leaves = leavesByRoom.get(roomId);
        if (leaves != null && leaves.leavesByUser.remove(userId) != null) {
            table.put(createRow(roomId, userId).put(CANCELED, true), userId, roomId.toString());
        }
    }

    /** Writes no leave of the user until {@code join} completes, because it would make that later request fail. */
    <T> CompletableFuture<T> suspendLeave(RoomId roomId, String userId, CompletableFuture<T> join) {
        RoomLeaves leaves = leavesByRoom.get(roomId);
        if (leaves == null) {
            return join;
        }
        leaves.joiningUserIds.add(userId);
        return join.whenComplete((_, _) -> {
            leaves.joiningUserIds.remove(userId);
            leaves.checkedFrontier = StateGraph.EMPTY_FRONTIER;
        });
    }

    private Map<String, Leave> getLeaves(RoomId roomId) {
        return leavesByRoom.computeIfAbsent(roomId, _ -> new RoomLeaves()).leavesByUser;
    }

    private void checkRooms() {
        leavesByRoom.values().removeIf(leaves -> leaves.leavesByUser.isEmpty());
        if (!context.commitGate().isStorageAvailable()) {
            return;
        }
        leavesByRoom.forEach((roomId, leaves) -> {
            Room room = context.rooms().findRoom(roomId);
            if (room != null && room.getCurrentFrontier() != leaves.checkedFrontier && !leaves.isChecking) {
                leaves.isChecking = true;
                var _ = rooms.prepareRoom(roomId)
                        .thenAccept(_ -> checkRoom(room, leaves))
                        .whenComplete((_, failure) -> {
                            leaves.isChecking = false;
                            if (failure != null) {
                                LOG.warn("cannot write a deferred leave in {}", roomId, failure);
                            }
                        });
            }
        });
    }

    private void checkRoom(Room room, RoomLeaves leaves) {
        for (String userId : List.copyOf(leaves.leavesByUser.keySet())) {
            Leave leave = Objects.requireNonNull(leaves.leavesByUser.get(userId));
            StateEvent member = room.getCurrentState().get(EventTypes.MEMBER, userId);
            if (member == null
                    || !Memberships.isPresent(member.getMembership())
                    || leaves.joiningUserIds.contains(userId)) {
                continue;
            }
            boolean isJoin = member.getMembership() == Membership.JOIN;
            // A change of the profile continues a join.
            StateEvent start = isJoin ? org.dunmore.weft.core.view.Memberships.findFirstJoin(member) : member;
            boolean isRestored = start.getPosition() < leave.roomLength;
            if (isRestored) {
                memberships.changeMembership(room, userId, userId, Membership.LEAVE, leave.reason);
            }
            if (isRestored || isJoin) {
                leaves.leavesByUser.remove(userId);
                table.delete(userId, room.getId().toString());
            }
        }
        leaves.checkedFrontier = room.getCurrentFrontier();
    }
}
