package org.dunmore.weft.server.client.status;

import static java.util.Objects.requireNonNull;

import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.view.Memberships;
import org.dunmore.weft.federation.RoomGateway;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.account.Session;
import org.dunmore.weft.server.client.account.SessionRouter;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.RateLimiter;
import org.dunmore.weft.server.client.room.RoomAccess;
import org.dunmore.weft.server.http.Request;
import org.dunmore.weft.server.http.Response;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Weft's additions to the client API: who is unreachable, who holds a message, and what arrived late. */
public final class StatusEndpoints {
    private static final String PREFIX = "/_weft/client/v1/rooms/{roomId}";
    private static final int MAX_LATE_PAGE_SIZE = 500;
    /** Each count of holders sends a request to every reachable member server. */
    private static final int HOLDERS_BURST_COUNT = 20;

    private static final long HOLDERS_INTERVAL_MILLIS = 2000;

    private final ServerContext context;
    private final SessionRouter routes;
    private final RoomAccess rooms;
    private final LateArrivals lateArrivals;
    private final RateLimiter holdersLimiter;

    public StatusEndpoints(ServerContext context, SessionRouter routes, RoomAccess rooms) {
        this.context = context;
        this.routes = routes;
        this.rooms = rooms;
        lateArrivals = new LateArrivals(context);
        holdersLimiter =
                new RateLimiter(context, "holder counts by this user", HOLDERS_BURST_COUNT, HOLDERS_INTERVAL_MILLIS);
    }

    public void addRoutes() {
        routes.getRouter().addRoute("GET", PREFIX + "/status", this::getStatus);
        routes.getRouter().addRoute("GET", PREFIX + "/late", this::listLateMessages);
        routes.getRouter().addAsyncRoute("GET", PREFIX + "/holders/{eventId}", this::countHolders);
    }

    private Response getStatus(Request request) {
        Room room = getRoom(request, routes.authenticateRequest(request));
        RoomGateway.RoomStatus status = context.gateway().getRoomStatus(room.getId());
        ObjectNode response = JsonFields.createObject()
                .put("server_ts", context.time().getWallMillis())
                .put("server_count", room.getServers().getJoinedServers().size())
                .put("event_count", room.getLength())
                .put("pending_event_count", status.pendingEventCount());
        ArrayNode unreachable = response.putArray("unreachable");
        new TreeMap<>(status.unreachableSince())
                .forEach((name, sinceMillis) ->
                        unreachable.addObject().put("server", name).put("since_ts", sinceMillis));
        return Response.fromJson(response);
    }

    private CompletableFuture<Response> countHolders(Request request) {
        Session session = routes.authenticateRequest(request);
        Room room = getRoom(request, session);
        EventId eventId =
                RoomAccess.getEvent(room, request.getPathParameter("eventId")).getId();
        holdersLimiter.acquirePermit(session.userId());
        return context.gateway()
                .countHolders(room.getId(), eventId)
                .thenApply(holderCount -> Response.fromJson(JsonFields.createObject()
                        .put("holder_count", holderCount)
                        .put(
                                "server_count",
                                room.getServers().getJoinedServers().size())));
    }

    /** Lists only what arrived during the user's current membership: a join's download of history is not late. */
    private Response listLateMessages(Request request) {
        Session session = routes.authenticateRequest(request);
        Room room = getRoom(request, session);
        LateArrivals.Page page = lateArrivals.listMessages(
                room,
                findJoinPosition(room, session.userId()),
                request.getQueryInteger("from", room.getLength(), room.getLength()),
                Math.max(1, request.getQueryInteger("limit", MAX_LATE_PAGE_SIZE, MAX_LATE_PAGE_SIZE)));
        ObjectNode response = JsonFields.createObject();
        ArrayNode chunk = response.putArray("chunk");
        page.messages()
                .forEach(message -> chunk.addObject()
                        .put("event_id", message.event().getId().toString())
                        .put("received_ts", message.arrivalMillis()));
        return Response.fromJson(
                page.nextEndPosition() > 0 ? response.put("end", Integer.toString(page.nextEndPosition())) : response);
    }

    private static int findJoinPosition(Room room, String userId) {
        return Memberships.findFirstJoin(requireNonNull(room.getCurrentState().get(EventTypes.MEMBER, userId)))
                .getPosition();
    }

    private Room getRoom(Request request, Session session) {
        return rooms.getJoinedRoom(RoomAccess.parseRoomId(request), session.userId());
    }
}
