package org.dunmore.weft.server.client.room;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.Knock;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.RemoteQueries;
import org.jspecify.annotations.Nullable;

/** The two ways in which a user without an invite enters a room that is not public: as the member of a space, or by knocking. */
public final class Admissions {
    final RestrictedJoins restrictedJoins;
    private final PublishedKnocks publishedKnocks;
    private final OutgoingKnocks outgoingKnocks;
    private final ServerContext context;
    private final RoomAccess rooms;
    private final Memberships memberships;
    private final MemberQueries queries;

    /** {@code knockListener} gets each local user whose outgoing knocks have changed. */
    public Admissions(
            ServerContext context,
            RoomAccess rooms,
            Memberships memberships,
            RemoteQueries remoteQueries,
            RoomDirectory directory,
            SpaceRooms spaceRooms,
            Function<Room, RoomView> views,
            Consumer<String> knockListener) {
        this.context = context;
        this.rooms = rooms;
        this.memberships = memberships;
        queries = new MemberQueries(context, remoteQueries);
        restrictedJoins = new RestrictedJoins(context, rooms, memberships, queries, spaceRooms);
        publishedKnocks = new PublishedKnocks(context, rooms, queries, directory, views);
        outgoingKnocks = new OutgoingKnocks(context, queries, knockListener);
    }

    public PublishedKnocks getPublishedKnocks() {
        return publishedKnocks;
    }

    public OutgoingKnocks getOutgoingKnocks() {
        return outgoingKnocks;
    }

    /** Returns true if the user's only relation to the room was a knock that another server has published. */
    boolean withdrawKnock(RoomId roomId, String userId) {
        Room room = AllowedRooms.findFollowedRoom(context, roomId);
        return outgoingKnocks.withdrawKnock(userId, roomId)
                && memberships.findRemoteInvite(userId, roomId).isEmpty()
                && (room == null
                        || !Memberships.isPresent(room.getCurrentState().getMembership(userId)));
    }

    /** A server that is in the room writes an ordinary member event. */
    CompletableFuture<Void> sendKnock(
            RoomId roomId, String userId, @Nullable String reason, List<String> namedServers) {
        String text = JsonFields.requireMaxBytes("reason", reason == null ? "" : reason, Knock.MAX_TEXT_BYTES);
        if (AllowedRooms.findFollowedRoom(context, roomId) != null) {
            return rooms.prepareRoom(roomId).thenAccept(room -> {
                memberships.changeMembership(room, userId, userId, Membership.KNOCK, reason);
                outgoingKnocks.removeKnock(userId, roomId);
            });
        }
        String displayName = memberships
                .createContent(userId, Membership.KNOCK)
                .path("displayname")
                .stringValue("");
        return outgoingKnocks.sendKnock(roomId, userId, displayName, text, queries.selectServers(namedServers));
    }
}
