package org.dunmore.weft.server.client.room;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.account.Session;
import org.dunmore.weft.server.client.account.SessionRouter;
import org.dunmore.weft.server.client.common.ClientErrors;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Request;
import org.dunmore.weft.server.http.Response;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** Join, knock, leave, forget, invite, kick, ban and unban. */
public final class MembershipEndpoints {
    private static final int MAX_CANDIDATE_SERVERS = 16;

    private final SessionRouter routes;
    private final RoomAccess rooms;
    private final Memberships memberships;
    private final Aliases aliases;
    private final Admissions admissions;

    public MembershipEndpoints(
            SessionRouter routes, RoomAccess rooms, Memberships memberships, Aliases aliases, Admissions admissions) {
        this.admissions = admissions;
        this.routes = routes;
        this.rooms = rooms;
        this.memberships = memberships;
        this.aliases = aliases;
    }

    /** {@code hasMissingJoin} tests whether a data loss has removed one of a user's joins. */
    public void addRoutes(Predicate<String> hasMissingJoin) {
        routes.getRouter()
                .addRoute(
                        "GET",
                        "/_weft/client/v1/joins",
                        request -> Response.fromJson(Map.of(
                                "joins",
                                memberships.pendingJoins.describeJoins(
                                        routes.authenticateRequest(request).userId()))));
        routes.addAsyncWriteRoute("POST", "/join/{roomId}", this::joinByIdOrAlias);
        routes.addAsyncWriteRoute(
                "POST",
                "/rooms/{roomId}/join",
                (request, session) -> joinRoom(request, session, RoomAccess.parseRoomId(request), List.of()));
        routes.addAsyncWriteRoute("POST", "/knock/{roomId}", this::sendKnock);
        routes.addAsyncRoute("POST", "/rooms/{roomId}/leave", (request, session) -> {
            routes.admitCleanup(session);
            RoomId roomId = RoomAccess.parseRoomId(request);
            String reason = parseReason(request);
            return admissions.withdrawKnock(roomId, session.userId())
                    ? CompletableFuture.completedFuture(Response.EMPTY_OBJECT)
                    : memberships.leaveRoom(roomId, session.userId(), reason).thenApply(_ -> Response.EMPTY_OBJECT);
        });
        routes.addRoute("POST", "/rooms/{roomId}/forget", (request, session) -> {
            routes.admitCleanup(session);
            memberships.forgetRoom(RoomAccess.parseRoomId(request), session.userId());
            return Response.EMPTY_OBJECT;
        });
        routes.addRoute("GET", "/joined_rooms", (_, session) -> {
            if (hasMissingJoin.test(session.userId())) {
                throw ClientErrors.createCatchingUpError("rooms", "retry later");
            }
            return Response.fromJson(Map.of(
                    "joined_rooms",
                    rooms.listJoinedRooms(session.userId()).stream()
                            .map(room -> room.getId().toString())
                            .toList()));
        });
        addTargetedRoute("invite", Membership.INVITE, (_, _) -> {});
        addTargetedRoute("ban", Membership.BAN, (_, _) -> {});
        // Kick and unban author the same event, so each must refuse to act as the other.
        addTargetedRoute("kick", Membership.LEAVE, (target, membership) -> {
            if (!Memberships.isPresent(membership)) {
                throw MatrixException.createForbiddenError("user " + target + " is not in the room");
            }
        });
        addTargetedRoute("unban", Membership.LEAVE, (target, membership) -> {
            if (membership != Membership.BAN) {
                throw new MatrixException(403, "M_BAD_STATE", "user " + target + " is not banned");
            }
        });
    }

    /** Adds an endpoint that sets the membership of {@code user_id}. {@code targetCheck} gets the current one. */
    private void addTargetedRoute(String action, Membership newMembership, BiConsumer<String, Membership> targetCheck) {
        routes.addAsyncWriteRoute("POST", "/rooms/{roomId}/" + action, (request, session) -> {
            routes.requireOwnPassword(session);
            RoomId roomId = RoomAccess.parseRoomId(request);
            JsonFields body = JsonFields.parseBody(request);
            String target = JsonFields.requireUserId("user_id", body.getString("user_id"));
            String reason = body.findString("reason");
            return memberships
                    .inviteeServers
                    .probeServers(newMembership == Membership.INVITE ? List.of(target) : List.of())
                    .thenCompose(_ -> memberships.encryptionPolicy.checkStateEvent(
                            roomId,
                            session.userId(),
                            EventTypes.MEMBER,
                            target,
                            () -> memberships.createContent(target, newMembership)))
                    .thenCompose(_ -> rooms.prepareRoom(roomId))
                    .thenApply(_ -> {
                        Room room = rooms.getJoinedRoom(roomId, session.userId());
                        targetCheck.accept(
                                target,
                                admissions.getPublishedKnocks().findMemberEvent(room, target) != null
                                        ? Membership.KNOCK
                                        : memberships.getShownMembership(room, target));
                        memberships.changeMembership(room, session.userId(), target, newMembership, reason);
                        return Response.EMPTY_OBJECT;
                    });
        });
    }

    /** Joins a local user to the room with the alias or ID {@code target}, under the room's rules, unless they are joined. */
    public CompletableFuture<Void> joinForOperator(String userId, String target, boolean allowsRejoin) {
        CompletableFuture<Room> history = target.startsWith("#")
                ? resolveAlias(target, userId)
                        .thenCompose(resolved ->
                                admissions.restrictedJoins.prepareJoin(resolved.roomId(), userId, resolved.servers()))
                : admissions.restrictedJoins.prepareJoin(parseRoomId(target), userId, List.of());
        return history.thenAccept(room -> {
            memberships.encryptionPolicy.checkJoin(room, userId);
            memberships.joinForOperator(room, userId, allowsRejoin);
        });
    }

    private CompletableFuture<Aliases.ResolvedAlias> resolveAlias(String alias, String userId) {
        return aliases.resolveAliasForJoin(alias, userId, roomId -> memberships.prepareJoin(roomId, userId, List.of()));
    }

    private static RoomId parseRoomId(String target) {
        try {
            return RoomId.parse(target);
        } catch (MalformedDataException _) {
            throw MatrixException.createInvalidParameterError(
                    "room must be an alias such as #name:server, or a room ID");
        }
    }

    private CompletableFuture<Response> joinByIdOrAlias(Request request, Session session) {
        String target = request.getPathParameter("roomId");
        request.permitBodyEviction();
        return target.startsWith("#")
                ? memberships
                        .pendingJoins
                        .failIfLeft(
                                session.userId(), resolveAlias(target, session.userId()), Aliases.ResolvedAlias::roomId)
                        .thenCompose(resolved -> joinRoom(request, session, resolved.roomId(), resolved.servers())
                                .thenApply(response -> {
                                    aliases.recordJoin(target, resolved.roomId());
                                    return response;
                                }))
                : joinRoom(request, session, RoomAccess.parseRoomId(request), List.of());
    }

    private CompletableFuture<Response> sendKnock(Request request, Session session) {
        routes.requireOwnPassword(session);
        String target = request.getPathParameter("roomId");
        String reason = parseReason(request);
        CompletableFuture<Aliases.ResolvedAlias> resolution = target.startsWith("#")
                ? resolveAlias(target, session.userId())
                : CompletableFuture.completedFuture(new Aliases.ResolvedAlias(parseRoomId(target), List.of()));
        return resolution.thenCompose(resolved -> awaitServers(
                        session,
                        resolved.roomId(),
                        listServers(request, resolved.servers()),
                        servers -> admissions.sendKnock(resolved.roomId(), session.userId(), reason, servers))
                .thenApply(_ ->
                        Response.fromJson(Map.of("room_id", resolved.roomId().toString()))));
    }

    /** Applies {@code starter} to {@code servers}. Unless this server is in the room, that counts as a wait for the first of them. */
    private <T> CompletableFuture<T> awaitServers(
            Session session,
            RoomId roomId,
            List<String> servers,
            Function<List<String>, CompletableFuture<T>> starter) {
        ServerContext context = routes.getContext();
        Room room = context.rooms().findRoom(roomId);
        return room != null && room.getServers().isJoined(context.serverName())
                ? starter.apply(servers)
                : context.remoteWaits()
                        .startWait(
                                session.userId(),
                                servers.isEmpty() ? roomId.toString() : servers.getFirst(),
                                () -> starter.apply(servers));
    }

    static List<String> listServers(Request request, List<String> aliasServers) {
        return Stream.of(request.getQueryParameters("via"), request.getQueryParameters("server_name"), aliasServers)
                .flatMap(List::stream)
                .filter(Identifiers::isServerName)
                .distinct()
                .limit(MAX_CANDIDATE_SERVERS)
                .toList();
    }

    private CompletableFuture<Response> joinRoom(
            Request request, Session session, RoomId roomId, List<String> aliasServers) {
        // Validates the body, which is parsed again after the wait so that it can be evicted.
        var _ = parseReason(request);
        request.permitBodyEviction();
        CompletableFuture<Void> outcome = awaitServers(
                        session,
                        roomId,
                        listServers(request, aliasServers),
                        servers -> admissions.restrictedJoins.prepareJoin(roomId, session.userId(), servers))
                .thenAccept(room -> {
                    routes.requireValidToken(session.tokenHash());
                    memberships.encryptionPolicy.checkJoin(room, session.userId());
                    memberships.joinRoom(room, session.userId(), parseJoinProperties(request));
                    admissions.getOutgoingKnocks().removeKnock(session.userId(), roomId);
                });
        memberships.pendingJoins.addJoin(session.userId(), request.getPathParameter("roomId"), roomId, outcome);
        return outcome.thenApply(
                _ -> Response.fromJson(JsonFields.createObject().put("room_id", roomId.toString())));
    }

    /** Omits the parameters that are no content, and the marks that only a server writes. */
    private static ObjectNode parseJoinProperties(Request request) {
        ObjectNode properties = JsonFields.parseOptionalBody(request).object();
        properties.remove(List.of("third_party_signed", "join_authorised_via_users_server"));
        properties
                .properties()
                .removeIf(entry -> entry.getValue().isNull() || entry.getKey().startsWith("org.dunmore.weft."));
        return properties;
    }

    private static @Nullable String parseReason(Request request) {
        return JsonFields.parseOptionalBody(request).findString("reason");
    }
}
