package org.dunmore.weft.server.client.room;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.state.StateGraph;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.ReplicatedTable;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The leaves of users who were already kicked or banned, or whose join a merge has canceled, which the authorization rules refuse.
 * A heal can undo that, so each is stored, and written if the user's earlier membership returns.
 */
final class DeferredLeaves {
    private static final int MAX_REASON_BYTES = 1024;
    private static final int CHECK_PERIOD_SECONDS = 1;

    /** A leave names at most this many memberships of its user, the latest ones. */
    private static final int MAX_START_COUNT = 64;

    /** Data format 7 stored the length of the log at the request in place of {@link #START_IDS}. */
    private static final String ROOM_LENGTH = "room_length";

    private static final String START_IDS = "start_ids";

    /** Data format 7 marked the row of a leave that a join had replaced. */
    private static final String CANCELED = "canceled";

    private static final Logger LOG = LoggerFactory.getLogger(DeferredLeaves.class);

    private final ServerContext context;
    private final RoomAccess rooms;
    private final Memberships memberships;
    private final ReplicatedTable table;
    private final Map<RoomId, RoomLeaves> leavesByRoom = new HashMap<>();

    private static final class RoomLeaves {
        final Set<String> userIds = new HashSet<>();

        /** One entry for each join that waits. */
        final List<String> joiningUserIds = new ArrayList<>();

        int checkedFrontier = StateGraph.EMPTY_FRONTIER;
        boolean isChecking;
    }

    DeferredLeaves(ServerContext context, RoomAccess rooms, Memberships memberships) {
        this.context = context;
        this.rooms = rooms;
        this.memberships = memberships;
        table = new ReplicatedTable(context, Table.DEFERRED_LEAVES);
        table.listLocal()
                .forEach(row -> loadLeave(
                        row.get("user_id").stringValue(), row.get("room_id").stringValue()));
        table.addReturnListener(key -> loadLeave(key[0], key[1]));
        var _ = context.eventLoop().scheduleWithFixedDelay(this::checkRooms, 0, CHECK_PERIOD_SECONDS, TimeUnit.SECONDS);
    }

    private void loadLeave(String userId, String roomId) {
        ObjectNode row = table.findLocal(userId, roomId);
        RoomLeaves leaves = getLeaves(RoomId.parse(roomId));
        leaves.checkedFrontier = StateGraph.EMPTY_FRONTIER;
        if (row == null || row.has(CANCELED)) {
            leaves.userIds.remove(userId);
        } else {
            leaves.userIds.add(userId);
        }
    }

    /** Records the leave if a merge can return a membership of the user. A null {@code reason} keeps an earlier one. */
    void addLeave(Room room, String userId, @Nullable String reason) {
        if (!isReturnPossible(room, userId)) {
            return;
        }
        JsonFields.requireMaxBytes("reason", Objects.requireNonNullElse(reason, ""), MAX_REASON_BYTES);
        ObjectNode earlier = table.findLocal(userId, room.getId().toString());
        storeLeave(
                room,
                userId,
                room.getLength(),
                reason == null && earlier != null ? earlier.path("reason").stringValue(null) : reason);
    }

    /** Returns whether {@code userId} is neither joined nor invited, and a merge can return such a membership. */
    static boolean isReturnPossible(Room room, String userId) {
        StateEvent member = room.getCurrentState().get(EventTypes.MEMBER, userId);
        return (member == null || !Memberships.isPresent(member.getMembership())) && mayReturn(room, userId, member);
    }

    /** Only the user's own leave is final, and only for the joins and invites that precede it. */
    private static boolean mayReturn(Room room, String userId, @Nullable StateEvent member) {
        boolean hasLeft = member != null && member.getSender().equals(userId);
        StateGraph graph = room.getStateGraph();
        return graph.listEventsOfKey(EventTypes.MEMBER, userId).reversed().stream()
                .anyMatch(event -> Memberships.isPresent(event.getMembership())
                        && !(hasLeft
                                && graph.includesEvent(
                                        Objects.requireNonNull(member).getFrontierBefore(), event)));
    }

    /** The leave ends the joins and invites that began before {@code endPosition}. Their IDs are valid in any copy of the room. */
    private ObjectNode storeLeave(Room room, String userId, int endPosition, @Nullable String reason) {
        ObjectNode row = JsonFields.createObject()
                .put("user_id", userId)
                .put("room_id", room.getId().toString())
                .put("reason", reason);
        ArrayNode startIds = row.putArray(START_IDS);
        room.getStateGraph().listEventsOfKey(EventTypes.MEMBER, userId).stream()
                .filter(event -> event.getPosition() < endPosition && Memberships.isPresent(event.getMembership()))
                .sorted(Comparator.comparingInt(StateEvent::getPosition).reversed())
                .filter(event -> !continuesJoin(event))
                .limit(MAX_START_COUNT)
                .forEach(event -> startIds.add(event.getId().toString()));
        table.put(row, userId, room.getId().toString());
        getLeaves(room.getId()).userIds.add(userId);
        return row;
    }

    private static boolean continuesJoin(StateEvent event) {
        StateEvent replaced = event.getReplacedEvent();
        return event.getMembership() == Membership.JOIN
                && replaced != null
                && replaced.getMembership() == Membership.JOIN;
    }

    /** Cancels the stored leave of a user whose later join is confirmed, whether or not that join wrote an event. */
    void cancelLeave(RoomId roomId, String userId) {
        RoomLeaves leaves = leavesByRoom.get(roomId);
        if (leaves != null && leaves.userIds.remove(userId)) {
            table.delete(userId, roomId.toString());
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

    private RoomLeaves getLeaves(RoomId roomId) {
        return leavesByRoom.computeIfAbsent(roomId, _ -> new RoomLeaves());
    }

    private void checkRooms() {
        leavesByRoom.values().removeIf(leaves -> leaves.userIds.isEmpty() && leaves.joiningUserIds.isEmpty());
        if (!context.commitGate().isStorageAvailable()) {
            return;
        }
        leavesByRoom.forEach((roomId, leaves) -> {
            Room room = context.rooms().findRoom(roomId);
            if (room != null
                    && room.getCurrentFrontier() != leaves.checkedFrontier
                    && !leaves.isChecking
                    // A leave would cancel a lost rejoin.
                    && !context.gateway().getRecovery().isRecovering(roomId)) {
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
        for (String userId : List.copyOf(leaves.userIds)) {
            ObjectNode row =
                    Objects.requireNonNull(table.findLocal(userId, room.getId().toString()));
            String reason = row.path("reason").stringValue(null);
            if (row.has(ROOM_LENGTH)) {
                row = storeLeave(room, userId, row.get(ROOM_LENGTH).intValue(), reason);
            }
            StateEvent member = room.getCurrentState().get(EventTypes.MEMBER, userId);
            if (member == null
                    || !Memberships.isPresent(member.getMembership())
                    || leaves.joiningUserIds.contains(userId)) {
                continue;
            }
            boolean isJoin = member.getMembership() == Membership.JOIN;
            // A change of the profile continues a join.
            StateEvent start = isJoin ? org.dunmore.weft.core.view.Memberships.findFirstJoin(member) : member;
            boolean isRestored = row.get(START_IDS)
                    .valueStream()
                    .anyMatch(id -> id.stringValue().equals(start.getId().toString()));
            if (isRestored) {
                memberships.changeMembership(room, userId, userId, Membership.LEAVE, reason);
            }
            if (isRestored || isJoin) {
                leaves.userIds.remove(userId);
                table.delete(userId, room.getId().toString());
            }
        }
        leaves.checkedFrontier = room.getCurrentFrontier();
    }
}
