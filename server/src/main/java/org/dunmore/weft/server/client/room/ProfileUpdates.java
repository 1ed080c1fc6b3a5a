package org.dunmore.weft.server.client.room;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.recovery.RecoveryGate;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.JsonTable;
import org.dunmore.weft.server.client.common.ReplicatedTable;
import tools.jackson.databind.node.ObjectNode;

/**
 * The stored list of member events that still need their user's profile. It completes a change that a restart or a failure
 * has interrupted, and applies one from the time of a recovery to the member events that return after it.
 */
final class ProfileUpdates {
    // The first strings of the keys. No user ID equals them, because data format 6 had these rows among the profiles.
    private static final String USER_PREFIX = "changed";
    private static final String MEMBER_PREFIX = "returned";

    /** Its rows name the latest member event that this disk has written while an update of that member was or could become due. */
    private static final String AUTHORED_PREFIX = "authored";

    private static final long POLL_MILLIS = 500;
    private static final int MAX_UPDATES_PER_POLL = 64;

    private record Member(String userId, RoomId roomId) {
        static Member fromJson(ObjectNode json) {
            return new Member(
                    json.get("user_id").stringValue(),
                    RoomId.parse(json.get("room_id").stringValue()));
        }

        ObjectNode toJson() {
            return JsonFields.createObject().put("user_id", userId).put("room_id", roomId.toString());
        }

        String[] createKey() {
            return createKey(MEMBER_PREFIX);
        }

        String[] createKey(String prefix) {
            return new String[] {prefix, userId, roomId.toString()};
        }
    }

    private final ServerContext context;
    private final RecoveryGate recovery;
    private final JsonTable table;
    private final BiConsumer<Room, String> memberUpdater;
    private final Set<String> changedUserIds = new HashSet<>();

    /** The length of the room's log at the profile change, or 0 for a returned event. */
    private final Map<Member, Integer> roomLengthsByMember = new LinkedHashMap<>();

    /** The updates of removed users, whose join a heal can return. The values are those of {@link #roomLengthsByMember}. */
    private final Map<RoomId, Map<Member, Integer>> suspendedUpdatesByRoom = new HashMap<>();

    private final Set<Member> runningUpdates = new HashSet<>();
    private boolean pollScheduled;

    /** {@code memberUpdater} copies the profile of a user into that user's member event in a room. */
    ProfileUpdates(ServerContext context, BiConsumer<Room, String> memberUpdater) {
        this.context = context;
        this.memberUpdater = memberUpdater;
        recovery = context.gateway().getRecovery();
        table = new JsonTable(context.store(), Table.PROFILE_UPDATES);
        moveFormat6Rows(new ReplicatedTable(context, Table.PROFILES));
        table.forEach(json -> changedUserIds.add(json.get("user_id").stringValue()), USER_PREFIX);
        table.forEach(
                json -> roomLengthsByMember.put(
                        Member.fromJson(json), json.path("room_length").intValue(0)),
                MEMBER_PREFIX);
        context.rooms().addTypeListener(EventTypes.MEMBER, (room, event) -> {
            String userId = event.getBody().stateKey();
            if (userId != null && changedUserIds.contains(userId)) {
                Member member = new Member(userId, room.getId());
                addMember(member, roomLengthsByMember.getOrDefault(member, 0));
            }
        });
        context.feed().addStateListener(this::resumeUpdates);
        schedulePoll();
    }

    private void resumeUpdates(Room room) {
        Map<Member, Integer> updates = suspendedUpdatesByRoom.get(room.getId());
        if (updates != null) {
            updates.keySet().stream()
                    .filter(member -> !DeferredLeaves.isReturnPossible(room, member.userId))
                    .toList()
                    .forEach(member -> roomLengthsByMember.putIfAbsent(member, updates.remove(member)));
            if (updates.isEmpty()) {
                suspendedUpdatesByRoom.remove(room.getId());
            }
            schedulePoll();
        }
    }

    private void moveFormat6Rows(ReplicatedTable profiles) {
        for (String prefix : List.of(USER_PREFIX, MEMBER_PREFIX)) {
            for (ObjectNode json : profiles.listLocal(prefix)) {
                String[] key = json.has("room_id")
                        ? Member.fromJson(json).createKey()
                        : new String[] {prefix, json.get("user_id").stringValue()};
                table.put(json, key);
                profiles.delete(key);
            }
        }
    }

    /** Call it in the task that stores the profile, so that both commit together. */
    void recordChange(String userId, List<Room> rooms) {
        if (mayRoomsReturn() && changedUserIds.add(userId)) {
            table.put(JsonFields.createObject().put("user_id", userId), USER_PREFIX, userId);
        }
        rooms.forEach(room -> addMember(new Member(userId, room.getId()), room.getLength()));
        schedulePoll();
    }

    /** Like {@link #recordChange}, for the rooms to which a heal can return {@code userId}. */
    void recordChangeForFormerRooms(String userId) {
        recordChange(
                userId,
                context.rooms().getRooms().stream()
                        .filter(room ->
                                room.getStateGraph().namesUser(userId) && DeferredLeaves.isReturnPossible(room, userId))
                        .toList());
    }

    /** Performs the pending update of one member event, if there is one. After a failure it stays pending. */
    CompletableFuture<Void> updateMember(String userId, RoomId roomId) {
        Member member = new Member(userId, roomId);
        return context.gateway().prepareSend(roomId).thenRun(() -> {
            Integer roomLength = roomLengthsByMember.get(member);
            Room room = context.rooms().findRoom(roomId);
            if (roomLength != null && room != null && DeferredLeaves.isReturnPossible(room, userId)) {
                suspendedUpdatesByRoom
                        .computeIfAbsent(roomId, _ -> new HashMap<>())
                        .put(member, roomLength);
                roomLengthsByMember.remove(member);
                return;
            }
            if (roomLength != null && room != null && !hasLaterMemberEvent(room, member, roomLength)) {
                memberUpdater.accept(room, userId);
            }
            roomLengthsByMember.remove(member);
            table.delete(member.createKey());
            if (!changedUserIds.contains(userId)) {
                table.delete(member.createKey(AUTHORED_PREFIX));
            }
        });
    }

    /** Records that {@code event}, a member event of its own sender, is no returned one. */
    void recordAuthoredEvent(Room room, StoredEvent event) {
        Member member = new Member(event.getSender(), room.getId());
        if (changedUserIds.contains(member.userId) || table.contains(member.createKey())) {
            table.put(member.toJson().put("event_id", event.getId().toString()), member.createKey(AUTHORED_PREFIX));
        }
    }

    /** A member event that a client has written after the change may hold a name for that room. */
    private boolean hasLaterMemberEvent(Room room, Member member, int roomLength) {
        StateEvent event = room.getCurrentState().get(EventTypes.MEMBER, member.userId);
        ObjectNode authored = table.find(member.createKey(AUTHORED_PREFIX));
        return event != null
                && event.getPosition() >= roomLength
                && authored != null
                && authored.get("event_id").stringValue().equals(event.getId().toString());
    }

    private void addMember(Member member, int roomLength) {
        roomLengthsByMember.put(member, roomLength);
        table.put(member.toJson().put("room_length", roomLength), member.createKey());
    }

    private boolean mayRoomsReturn() {
        return recovery.mayLackEvents(null)
                || !recovery.getStatus().uncomparedServerNames().isEmpty();
    }

    private void schedulePoll() {
        if (!pollScheduled && !(changedUserIds.isEmpty() && roomLengthsByMember.isEmpty())) {
            pollScheduled = true;
            var _ = context.eventLoop().schedule(this::pollMembers, POLL_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private void pollMembers() {
        pollScheduled = false;
        // A part of the history may end with a join whose leave an uncompared server holds. A new join would undo that.
        List<Member> dueMembers = roomLengthsByMember.keySet().stream()
                .filter(member -> !runningUpdates.contains(member)
                        && recovery.isReady(member.roomId)
                        && !recovery.isRecovering(member.roomId)
                        && !recovery.mayLackEvents(member.roomId))
                .limit(context.commitGate().isStorageAvailable() ? MAX_UPDATES_PER_POLL : 0)
                .toList();
        runningUpdates.addAll(dueMembers);
        for (Member member : dueMembers) {
            var _ = updateMember(member.userId, member.roomId).whenComplete((_, _) -> runningUpdates.remove(member));
        }
        if (roomLengthsByMember.isEmpty() && !mayRoomsReturn()) {
            for (String userId : changedUserIds) {
                table.delete(USER_PREFIX, userId);
                table.list(AUTHORED_PREFIX, userId).stream()
                        .map(Member::fromJson)
                        .filter(member -> !table.contains(member.createKey()))
                        .forEach(member -> table.delete(member.createKey(AUTHORED_PREFIX)));
            }
            changedUserIds.clear();
        }
        schedulePoll();
    }
}
