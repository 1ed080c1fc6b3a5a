package org.dunmore.weft.server.client.room;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.recovery.RecoveryGate;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.JsonTable;

/** Applies a profile change from the time of a recovery to the user's member events that return after it. */
final class ProfileRecovery {
    // The key prefixes in the table of profiles. No user ID equals them.
    private static final String USER_PREFIX = "changed";
    private static final String MEMBER_PREFIX = "returned";

    private static final long POLL_MILLIS = 500;
    private static final int MAX_UPDATES_PER_POLL = 64;

    private record Member(String userId, RoomId roomId) {}

    private final ServerContext context;
    private final RecoveryGate recovery;
    private final JsonTable table;
    private final BiConsumer<Room, String> memberUpdater;
    private final Set<String> changedUserIds = new HashSet<>();
    private final Set<Member> returnedMembers = new LinkedHashSet<>();
    private boolean pollScheduled;

    /** {@code memberUpdater} copies the profile of a user into that user's member event in a room. */
    ProfileRecovery(ServerContext context, BiConsumer<Room, String> memberUpdater) {
        this.context = context;
        this.memberUpdater = memberUpdater;
        recovery = context.gateway().getRecovery();
        table = new JsonTable(context.store(), Table.PROFILES);
        table.forEach(json -> changedUserIds.add(json.get("user_id").stringValue()), USER_PREFIX);
        table.forEach(
                json -> returnedMembers.add(new Member(
                        json.get("user_id").stringValue(),
                        RoomId.parse(json.get("room_id").stringValue()))),
                MEMBER_PREFIX);
        context.rooms().addTypeListener(EventTypes.MEMBER, (room, event) -> {
            String userId = event.getBody().stateKey();
            if (userId != null && changedUserIds.contains(userId)) {
                addMember(new Member(userId, room.getId()));
            }
        });
        schedulePoll();
    }

    void handleProfileChanged(String userId) {
        if (mayRoomsReturn() && changedUserIds.add(userId)) {
            table.put(JsonFields.createObject().put("user_id", userId), USER_PREFIX, userId);
            schedulePoll();
        }
    }

    private void addMember(Member member) {
        if (returnedMembers.add(member)) {
            String roomId = member.roomId.toString();
            table.put(
                    JsonFields.createObject().put("user_id", member.userId).put("room_id", roomId),
                    MEMBER_PREFIX,
                    member.userId,
                    roomId);
        }
    }

    private boolean mayRoomsReturn() {
        return recovery.mayLackEvents(null)
                || !recovery.getStatus().uncomparedServerNames().isEmpty();
    }

    private void schedulePoll() {
        if (!pollScheduled && !changedUserIds.isEmpty()) {
            pollScheduled = true;
            var _ = context.eventLoop().schedule(this::pollMembers, POLL_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private void pollMembers() {
        pollScheduled = false;
        // A part of the history may end with a join whose leave any uncompared server holds. A new join would undo
        // that.
        List<Member> dueMembers = returnedMembers.stream()
                .filter(member -> recovery.isReady(member.roomId)
                        && !recovery.isRecovering(member.roomId)
                        && !recovery.mayLackEvents(member.roomId))
                .limit(context.commitGate().isStorageAvailable() ? MAX_UPDATES_PER_POLL : 0)
                .toList();
        dueMembers.forEach(this::updateMember);
        if (returnedMembers.isEmpty() && !mayRoomsReturn()) {
            changedUserIds.forEach(userId -> table.delete(USER_PREFIX, userId));
            changedUserIds.clear();
        }
        schedulePoll();
    }

    /** A member event that a client has written since the start is newer than the loss, and may hold a name for that room. */
    private void updateMember(Member member) {
        returnedMembers.remove(member);
        var _ = context.gateway().prepareSend(member.roomId).thenRun(() -> {
            table.delete(MEMBER_PREFIX, member.userId, member.roomId.toString());
            Room room = context.rooms().findRoom(member.roomId);
            StateEvent event = room == null ? null : room.getCurrentState().get(EventTypes.MEMBER, member.userId);
            if (room != null && event != null && !recovery.isAuthoredSinceStart(room, event.getPosition())) {
                memberUpdater.accept(room, member.userId);
            }
        });
    }
}
