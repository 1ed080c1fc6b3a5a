package org.dunmore.weft.server.client.room;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.server.client.account.Session;
import org.dunmore.weft.server.client.account.SessionRouter;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Request;
import org.dunmore.weft.server.http.Response;
import tools.jackson.databind.node.ObjectNode;

/** {@code /room_summary}: describes one room to a user who could see it in a space's hierarchy. */
public record RoomSummaryEndpoint(SpaceRooms rooms, Aliases aliases, Memberships memberships) {
    private static final int MAX_ASKED_SERVERS = 3;

    public void addRoutes(SessionRouter routes) {
        for (String path : List.of(
                "/_matrix/client/v1/room_summary/{roomId}",
                "/_matrix/client/unstable/im.nheko.summary/summary/{roomId}",
                "/_matrix/client/unstable/im.nheko.summary/rooms/{roomId}/summary")) {
            routes.getRouter().addAsyncRoute("GET", path, routes.wrapHandler(this::getSummary));
        }
    }

    private CompletableFuture<Response> getSummary(Request request, Session session) {
        String target = request.getPathParameter("roomId");
        CompletableFuture<Aliases.ResolvedAlias> resolution = target.startsWith("#")
                ? aliases.resolveAlias(target, session.userId())
                : CompletableFuture.completedFuture(
                        new Aliases.ResolvedAlias(RoomAccess.parseRoomId(request), List.of()));
        return resolution
                .thenCompose(resolved -> describeRoom(
                        resolved.roomId(),
                        session.userId(),
                        MembershipEndpoints.listServers(request, resolved.servers())))
                .thenApply(description -> Response.fromJson(description
                        .orElseThrow(() -> MatrixException.createNotFoundError(
                                "no reachable server knows the room, or the user may not preview it"))
                        .without(SpaceRooms.CHILDREN)));
    }

    private CompletableFuture<Optional<ObjectNode>> describeRoom(
            RoomId roomId, String userId, List<String> serverNames) {
        Room room = rooms.findFollowedRoom(roomId);
        if (room != null) {
            return CompletableFuture.completedFuture(Optional.ofNullable(rooms.describeForUser(room, userId))
                    .map(description -> addMembership(description, memberships.getShownMembership(room, userId))));
        }
        CompletableFuture<Optional<ObjectNode>> result =
                CompletableFuture.completedFuture(rooms.describeInvites(userId, Set.of(roomId))
                        .findFirst()
                        .map(description -> addMembership(description, Membership.INVITE)));
        for (String serverName : serverNames.stream()
                .filter(rooms::isOtherServer)
                .limit(MAX_ASKED_SERVERS)
                .toList()) {
            result = result.thenCompose(found -> found.isPresent()
                    ? CompletableFuture.completedFuture(found)
                    : rooms.fetchRooms(new SpaceRooms.Query(serverName, List.of(roomId)), userId)
                            .thenApply(descriptions -> descriptions.stream()
                                    .findFirst()
                                    .map(description -> addMembership(description.deepCopy(), Membership.LEAVE))));
        }
        return result;
    }

    private static ObjectNode addMembership(ObjectNode description, Membership membership) {
        return description.put(
                "membership", (membership == Membership.NONE ? Membership.LEAVE : membership).getJsonValue());
    }
}
