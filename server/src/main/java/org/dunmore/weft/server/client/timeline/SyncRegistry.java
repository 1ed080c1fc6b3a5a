package org.dunmore.weft.server.client.timeline;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.view.MembershipIndex;
import org.dunmore.weft.core.view.ViewRegistry;
import org.dunmore.weft.federation.RoomGateway;
import org.dunmore.weft.server.ServerContext;

/** The users and rooms that /sync has served since the start. It routes each change to the requests that wait for it. */
final class SyncRegistry {
    private final ServerContext context;
    private final ViewRegistry views;
    private final UserDataSource userData;
    private final WorkQueue workQueue;
    private final MembershipIndex memberships;
    private final Map<String, SyncUser> usersById = new HashMap<>();
    private final Int2ObjectMap<SyncRoom> roomsByNumber = new Int2ObjectOpenHashMap<>();

    /** Changes whenever a user who had no remote invite may have one. */
    private int inviteVersion;

    private boolean membershipUpdateQueued;

    SyncRegistry(ServerContext context, ViewRegistry views, UserDataSource userData, WorkQueue workQueue) {
        this.context = context;
        this.views = views;
        this.userData = userData;
        this.workQueue = workQueue;
        memberships = new MembershipIndex(context.rooms(), this::handleMembershipChange);
        context.rooms().addAppendListener(this::handleAppend);
        context.gateway().addInviteListener(this::handleMembershipChange);
    }

    SyncUser getUser(String userId) {
        SyncUser user = usersById.get(userId);
        if (user == null) {
            user = new SyncUser(context.eventLoop(), context.time(), userData.getStreamPosition());
            usersById.put(userId, user);
        }
        return user;
    }

    SyncRoom getRoom(int roomNumber) {
        SyncRoom room = roomsByNumber.get(roomNumber);
        if (room == null) {
            room = new SyncRoom(
                    views.getView(requireNonNull(context.rooms().findRoom(roomNumber))), userData.getStreamPosition());
            roomsByNumber.put(roomNumber, room);
        }
        return room;
    }

    List<Room> getJoinedRooms(String userId) {
        return memberships.getJoinedRooms(userId);
    }

    /** Returns the numbers of the rooms whose current state has a member event of the user. */
    int[] getRoomNumbers(String userId, SyncUser user) {
        memberships.updateIndex();
        if (user.roomNumbers == null) {
            user.roomNumbers = memberships.getRooms(userId).stream()
                    .mapToInt(Room::getNumber)
                    .toArray();
        }
        return user.roomNumbers;
    }

    List<RoomGateway.RemoteInvite> getRemoteInvites(String userId, SyncUser user) {
        List<RoomGateway.RemoteInvite> invites = user.inviteFreeVersion == inviteVersion
                ? List.of()
                : context.gateway().getInvites(userId);
        if (invites.isEmpty()) {
            user.inviteFreeVersion = inviteVersion;
        }
        return invites;
    }

    /** Makes the next change of each room in {@code cursors} wake the waiting requests of {@code user}. */
    void subscribeUser(SyncUser user, RoomCursors cursors) {
        for (int index = 0; index < cursors.getCount(); index++) {
            if (user.subscribedRoomNumbers.add(cursors.getRoomNumber(index))) {
                getRoom(cursors.getRoomNumber(index)).addSubscriber(user);
            }
        }
    }

    void handleAccountData(String userId) {
        SyncUser user = usersById.get(userId);
        if (user != null) {
            user.streamPosition = userData.getStreamPosition();
            user.wakeWaiters();
        }
    }

    void handleReceipt(Room room) {
        SyncRoom syncRoom = roomsByNumber.get(room.getNumber());
        if (syncRoom != null) {
            syncRoom.streamPosition = userData.getStreamPosition();
            syncRoom.wakeSubscribers();
        }
    }

    /** Wakes the room's members, and later the users whose membership the new events changed. */
    private void handleAppend(Room room) {
        SyncRoom syncRoom = roomsByNumber.get(room.getNumber());
        if (syncRoom != null) {
            syncRoom.wakeSubscribers();
        }
        if (memberships.isStale() && !membershipUpdateQueued && !usersById.isEmpty()) {
            membershipUpdateQueued = true;
            workQueue.addLiveTask(() -> {
                membershipUpdateQueued = false;
                memberships.updateIndex();
            });
        }
    }

    private void handleMembershipChange(String userId) {
        // The gateway hides invites to a room while a local user is joined, so any local leave may reveal one.
        inviteVersion++;
        SyncUser user = usersById.get(userId);
        if (user != null) {
            user.roomNumbers = null;
            user.wakeWaiters();
        }
    }
}
