package org.dunmore.weft.server.client.status;

import static java.util.Objects.requireNonNull;

import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.account.SessionRouter;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.RemoteQueries;
import org.dunmore.weft.server.client.room.RoomAccess;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Response;
import tools.jackson.databind.node.ObjectNode;

/**
 * Tells a user whether their ban still stands. A server without a member receives no unban, so it asks the server that
 * wrote the ban, and without its answer other members. The answer is unverified, and changes no state.
 */
public final class BanQueries {
    private static final String QUERY_TYPE = "ban";
    private static final int MAX_OTHER_SERVERS = 3;

    private final ServerContext context;
    private final RemoteQueries queries;

    public BanQueries(ServerContext context, RemoteQueries queries) {
        this.context = context;
        this.queries = queries;
        queries.addHandler(QUERY_TYPE, this::answerQuery);
    }

    public void addRoutes(SessionRouter routes) {
        routes.getRouter().addAsyncRoute("GET", "/_weft/client/v1/rooms/{roomId}/ban", request -> {
            String userId = routes.authenticateRequest(request).userId();
            return fetchBan(RoomAccess.parseRoomId(request), userId).thenApply(Response::fromJson);
        });
    }

    private CompletableFuture<ObjectNode> fetchBan(RoomId roomId, String userId) {
        Room room = context.rooms().findRoom(roomId);
        StateEvent member = room == null ? null : room.getCurrentState().get(EventTypes.MEMBER, userId);
        if (room == null || member == null) {
            throw createUnknownMemberError();
        }
        boolean isBanned = member.getMembership() == Membership.BAN;
        if (!isBanned || room.getServers().isJoined(context.serverName())) {
            return CompletableFuture.completedFuture(createAnswer(isBanned));
        }
        CompletableFuture<ObjectNode> answer = askServer(Identifiers.getServerName(member.getSender()), roomId, member);
        for (String serverName : room.getServers().getJoinedServers().stream()
                .filter(name -> !Identifiers.isUserOfServer(member.getSender(), name))
                .sorted()
                .limit(MAX_OTHER_SERVERS)
                .toList()) {
            answer = answer.exceptionallyCompose(_ -> askServer(serverName, roomId, member));
        }
        return answer;
    }

    private CompletableFuture<ObjectNode> askServer(String serverName, RoomId roomId, StateEvent ban) {
        return queries.sendQuery(
                ban.getStateKey(),
                serverName,
                QUERY_TYPE,
                JsonFields.createObject()
                        .put("room_id", roomId.toString())
                        .put("user_id", ban.getStateKey())
                        .put("event_id", ban.getId().toString()),
                answer -> createAnswer(answer.getBoolean("banned", true)));
    }

    /** Answers only for the users of the server that asks, and not from the outdated copy of a room that it has left. */
    private ObjectNode answerQuery(JsonFields query) {
        String userId = JsonFields.requireUserId("user_id", query.getString("user_id"));
        Room room;
        try {
            room = context.rooms().findRoom(RoomId.parse(query.getString("room_id")));
        } catch (MalformedDataException _) {
            throw MatrixException.createInvalidParameterError("room_id is malformed");
        }
        Membership membership = room == null || !room.getServers().isJoined(context.serverName())
                ? Membership.NONE
                : room.getCurrentState().getMembership(userId);
        if (membership == Membership.NONE || !Identifiers.getServerName(userId).equals(query.getString("origin"))) {
            throw createUnknownMemberError();
        }
        // A member that lacks the ban holds the membership that preceded it.
        var _ = RoomAccess.getEvent(requireNonNull(room), query.getString("event_id"));
        return createAnswer(membership == Membership.BAN);
    }

    private static ObjectNode createAnswer(boolean isBanned) {
        return JsonFields.createObject().put("banned", isBanned);
    }

    private static MatrixException createUnknownMemberError() {
        return MatrixException.createNotFoundError("the room has no member event of this user");
    }
}
