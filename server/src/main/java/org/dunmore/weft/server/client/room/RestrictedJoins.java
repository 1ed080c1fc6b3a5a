package org.dunmore.weft.server.client.room;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.RemoteFailureException;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.ClientErrors;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.http.MatrixException;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * Joins by the rules {@code restricted} and {@code knock_restricted}, which the authorization rules treat like {@code invite}.
 * A server that is in both the room and an allowed space checks the user's membership, and invites them in a member's name.
 */
final class RestrictedJoins {
    private static final String QUERY_TYPE = "restricted_join";
    /** The content property of such an invite that names the allowed room. */
    private static final String ALLOWED_BY = "org.dunmore.weft.allowed_by";

    /** The user's join of the space travels through the space's tree, so a query can overtake it. */
    private static final long[] RETRY_DELAYS_MILLIS = {1000, 4000};

    private static final long INVITE_POLL_MILLIS = 50;
    private static final int MAX_INVITE_POLL_COUNT = 300;

    private final ServerContext context;
    private final RoomAccess rooms;
    private final Memberships memberships;
    private final MemberQueries queries;
    private final SpaceRooms spaceRooms;

    RestrictedJoins(
            ServerContext context,
            RoomAccess rooms,
            Memberships memberships,
            MemberQueries queries,
            SpaceRooms spaceRooms) {
        this.spaceRooms = spaceRooms;
        this.context = context;
        this.rooms = rooms;
        this.memberships = memberships;
        this.queries = queries;
        queries.addHandler(QUERY_TYPE, rooms, this::answerQuery);
    }

    /** Like {@link Memberships#prepareJoin}, but obtains an invite if the room admits the user as the member of a space. */
    CompletableFuture<Room> prepareJoin(RoomId roomId, String userId, List<String> namedServers) {
        Room room = AllowedRooms.findFollowedRoom(context, roomId);
        if (memberships.findRemoteInvite(userId, roomId).isPresent() || (room != null && !needsInvite(room, userId))) {
            return memberships.prepareJoin(roomId, userId, namedServers);
        }
        if (room != null) {
            return requestInvite(roomId, userId, List.of(context.serverName()))
                    .thenCompose(answer -> fetchRoom(roomId, userId, answer, namedServers));
        }
        String describingServer = spaceRooms.findRestrictedRoomServer(roomId, userId);
        // A fetch fails only after many servers have refused it, so the invite comes first if it is known to be needed.
        return describingServer != null
                ? prepareInvitedJoin(
                        roomId, userId, queries.selectServers(concatNames(List.of(describingServer), namedServers)))
                : memberships
                        .prepareJoin(roomId, userId, namedServers)
                        .exceptionallyCompose(refusal -> isForbidden(refusal)
                                ? requestInvite(roomId, userId, queries.selectServers(namedServers))
                                        .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                                                ClientErrors.unwrapException(failure) instanceof MatrixException
                                                        ? failure
                                                        : refusal))
                                        .thenCompose(answer -> fetchRoom(roomId, userId, answer, namedServers))
                                : CompletableFuture.failedFuture(refusal));
    }

    /** Without an answer the room may still be public, or have an invite that has not been delivered. */
    private CompletableFuture<Room> prepareInvitedJoin(RoomId roomId, String userId, List<String> serverNames) {
        CompletableFuture<MemberQueries.Answer> request =
                requestInvite(roomId, userId, serverNames, RETRY_DELAYS_MILLIS);
        return request.handle((_, failure) -> failure).thenCompose(failure -> {
            if (failure == null || ClientErrors.unwrapException(failure) instanceof MatrixException) {
                return request.thenCompose(answer -> fetchRoom(roomId, userId, answer, serverNames));
            }
            return memberships
                    .prepareJoin(roomId, userId, serverNames)
                    .exceptionallyCompose(
                            refusal -> CompletableFuture.failedFuture(isForbidden(refusal) ? failure : refusal));
        });
    }

    /** A {@link MatrixException} is final. A {@link RemoteFailureException} says nothing about the room. */
    private CompletableFuture<MemberQueries.Answer> requestInvite(
            RoomId roomId, String userId, List<String> serverNames, long... retryDelaysMillis) {
        ObjectNode arguments =
                JsonFields.createObject().put("room_id", roomId.toString()).put("user_id", userId);
        CompletableFuture<MemberQueries.Answer> request = queries.askServers(QUERY_TYPE, arguments, serverNames);
        for (long delayMillis : retryDelaysMillis) {
            request = request.exceptionallyCompose(failure -> {
                if (!isForbidden(failure) || ClientErrors.unwrapException(failure) instanceof MatrixException) {
                    return CompletableFuture.failedFuture(failure);
                }
                CompletableFuture<Void> timer = new CompletableFuture<>();
                var _ = context.eventLoop().schedule(() -> timer.complete(null), delayMillis, TimeUnit.MILLISECONDS);
                return timer.thenCompose(_ -> queries.askServers(QUERY_TYPE, arguments, serverNames));
            });
        }
        return memberships.pendingJoins.failIfLeft(userId, request, _ -> roomId);
    }

    private CompletableFuture<Room> fetchRoom(
            RoomId roomId, String userId, MemberQueries.Answer answer, List<String> serverNames) {
        if (answer.isReferral()) {
            throw new RemoteFailureException(
                    RemoteFailureException.Reason.UNREACHABLE,
                    "no reachable server is in the allowed space and has a member who may invite to room " + roomId);
        }
        CompletableFuture<Void> arrival = new CompletableFuture<>();
        pollInvite(roomId, userId, arrival, MAX_INVITE_POLL_COUNT);
        return memberships
                .pendingJoins
                .failIfLeft(userId, arrival, _ -> roomId)
                .thenCompose(_ -> memberships.prepareJoin(
                        roomId, userId, concatNames(List.of(answer.serverName()), serverNames)));
    }

    /** A server that is in the room fetches nothing for a join, so it waits until the room's links bring the invite. */
    private void pollInvite(RoomId roomId, String userId, CompletableFuture<Void> arrival, int remainingCount) {
        Room room = AllowedRooms.findFollowedRoom(context, roomId);
        if (room == null || !needsInvite(room, userId)) {
            arrival.complete(null);
        } else if (remainingCount == 0) {
            arrival.completeExceptionally(new RemoteFailureException(
                    RemoteFailureException.Reason.UNREACHABLE,
                    "room " + roomId + " has not yet received the invite of " + userId));
        } else {
            var _ = context.eventLoop()
                    .schedule(
                            () -> pollInvite(roomId, userId, arrival, remainingCount - 1),
                            INVITE_POLL_MILLIS,
                            TimeUnit.MILLISECONDS);
        }
    }

    private boolean needsInvite(Room room, String userId) {
        Membership membership = memberships.getShownMembership(room, userId);
        return membership != Membership.JOIN
                && membership != Membership.INVITE
                && membership != Membership.BAN
                && !AllowedRooms.listRoomIds(room).isEmpty();
    }

    private @Nullable Room findAllowingRoom(Room room, String userId) {
        return spaceRooms.findAllowedRoom(AllowedRooms.listRoomIds(room), space -> RoomAccess.isJoined(space, userId));
    }

    /** An empty answer tells the user's server to fetch the room, as it also can if that is public. */
    private CompletableFuture<ObjectNode> answerQuery(Room room, JsonFields query) {
        String userId = query.getString("user_id");
        Membership membership = memberships.getShownMembership(room, userId);
        Room space = findAllowingRoom(room, userId);
        if (membership == Membership.INVITE
                || (membership != Membership.BAN
                        && room.getCurrentState().getJoinRule().equals("public"))
                || (space != null && membership == Membership.JOIN)) {
            return CompletableFuture.completedFuture(JsonFields.createObject());
        }
        if (space == null || membership == Membership.BAN) {
            throw MemberQueries.createRefusal();
        }
        return queries.writeOrRefer(
                room,
                room.getCurrentState().getPowerLevels().getInviteLevel(),
                space.getServers()::isJoined,
                inviterId -> writeInvite(room, inviterId, userId, space.getId()));
    }

    private CompletableFuture<ObjectNode> writeInvite(Room room, String inviterId, String userId, RoomId spaceId) {
        ObjectNode content =
                memberships.createContent(userId, Membership.INVITE).put(ALLOWED_BY, spaceId.toString());
        return CompletableFuture.completedFuture(null)
                .thenCompose(_ -> memberships.encryptionPolicy.checkStateEvent(
                        room.getId(), inviterId, EventTypes.MEMBER, userId, () -> content))
                .thenCompose(_ -> rooms.prepareRoom(room.getId()))
                .thenApply(prepared -> {
                    if (needsInvite(prepared, userId) && findAllowingRoom(prepared, userId) != null) {
                        memberships.authorMemberEvent(prepared, inviterId, userId, content);
                    }
                    return JsonFields.createObject();
                })
                .exceptionallyCompose(failure -> isForbidden(failure)
                                || ClientErrors.hasErrorCode(failure, "M_UNSUPPORTED_ROOM_VERSION")
                        ? CompletableFuture.completedFuture(JsonFields.createObject()
                                .put(
                                        MemberQueries.ERROR,
                                        ClientErrors.unwrapException(failure).getMessage()))
                        : CompletableFuture.failedFuture(failure));
    }

    private static boolean isForbidden(Throwable failure) {
        return ClientErrors.hasErrorCode(failure, "M_FORBIDDEN");
    }

    private static List<String> concatNames(List<String> first, List<String> second) {
        return Stream.concat(first.stream(), second.stream()).distinct().toList();
    }
}
