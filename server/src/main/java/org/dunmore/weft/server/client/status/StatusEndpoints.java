package org.dunmore.weft.server.client.status;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.HexFormat;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.view.Memberships;
import org.dunmore.weft.core.view.ReadAccess;
import org.dunmore.weft.federation.RoomGateway;
import org.dunmore.weft.federation.peer.PeerStatus;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.account.Session;
import org.dunmore.weft.server.client.account.SessionRouter;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.RateLimiter;
import org.dunmore.weft.server.client.room.RoomAccess;
import org.dunmore.weft.server.client.sync.TimelineAccess;
import org.dunmore.weft.server.client.sync.TimelineApi;
import org.dunmore.weft.server.client.userdata.MessageReaders;
import org.dunmore.weft.server.client.userdata.Receipts;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Request;
import org.dunmore.weft.server.http.Response;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.util.RawValue;

/** Weft's additions to the client API: who is unreachable, who holds a message, and what is late or unread. */
public final class StatusEndpoints {
    private static final String PREFIX = "/_weft/client/v1/rooms/{roomId}";
    private static final int MAX_LATE_PAGE_SIZE = 500;
    private static final int MAX_LATE_PAGE_CHARACTERS = 1 << 20;
    private static final int MAX_READER_INDEXES = 50;
    private static final int MAX_READER_NAMES = 1000;
    /** Each count of holders sends a request to every reachable member server. */
    private static final int HOLDERS_BURST_COUNT = 20;

    private static final long HOLDERS_INTERVAL_MILLIS = 2000;

    private final ServerContext context;
    private final SessionRouter routes;
    private final RoomAccess rooms;
    private final LateArrivals lateArrivals;
    private final LastUserEvents lastEvents = new LastUserEvents();
    private final RateLimiter holdersLimiter;
    private final TimelineApi timeline;
    private final Reachability reachability;
    private final RoomBadges badges;
    private final Receipts receipts;

    public StatusEndpoints(
            ServerContext context,
            SessionRouter routes,
            RoomAccess rooms,
            TimelineApi timeline,
            Reachability reachability,
            Receipts receipts) {
        this.timeline = timeline;
        this.reachability = reachability;
        this.context = context;
        this.routes = routes;
        this.rooms = rooms;
        this.receipts = receipts;
        lateArrivals = new LateArrivals(context);
        badges = new RoomBadges(context, lateArrivals, timeline, receipts);
        holdersLimiter =
                new RateLimiter(context, "holder counts by this user", HOLDERS_BURST_COUNT, HOLDERS_INTERVAL_MILLIS);
    }

    public void addRoutes() {
        routes.getRouter().addRoute("GET", PREFIX + "/status", this::getStatus);
        routes.getRouter().addAsyncRoute("GET", PREFIX + "/late", this::listLateMessages);
        routes.getRouter().addRoute("GET", PREFIX + "/late_times", this::listLateTimes);
        routes.getRouter().addRoute("GET", PREFIX + "/readers", this::listReaders);
        routes.getRouter().addRoute("GET", PREFIX + "/unread", this::getUnreadRange);
        routes.getRouter()
                .addRoute(
                        "GET",
                        "/_weft/client/v1/badges",
                        request -> badges.listBadges(
                                request, routes.authenticateRequest(request).userId()));
        routes.getRouter().addRoute("GET", "/_weft/client/v1/servers", this::listServers);
        routes.getRouter().addAsyncRoute("GET", PREFIX + "/holders/{eventId}", this::countHolders);
    }

    private Response getStatus(Request request) {
        Room room = getRoom(request, routes.authenticateRequest(request));
        RoomGateway.RoomStatus status = context.gateway().getRoomStatus(room.getId());
        ObjectNode response = JsonFields.createObject()
                .put("server_ts", context.time().getWallMillis())
                .put("server_count", room.getServers().getJoinedServers().size())
                .put("server_set_id", getServerSetId(room))
                .put("event_count", room.getLength())
                .put("recovering", context.gateway().getRecovery().isRecovering(room.getId()))
                .put("pending_event_count", status.pendingEventCount());
        ArrayNode unreachable = response.putArray("unreachable");
        new TreeMap<>(Reachability.listOutages(context, status))
                .forEach((name, sinceMillis) -> unreachable
                        .addObject()
                        .put("server", name)
                        .put("since_ts", reachability.getOutageStart(name, sinceMillis)));
        UndeliveredInvites.addToStatus(
                context.gateway().listUndeliveredInvites(room.getId()), room.getCurrentState(), response);
        DeliveryRanges.addToStatus(context.gateway(), room, context.serverName(), response);
        return Response.fromJson(response);
    }

    private CompletableFuture<Response> countHolders(Request request) {
        Session session = routes.authenticateRequest(request);
        Room room = getRoom(request, session);
        EventId eventId = RoomAccess.getVisibleEvent(
                        timeline.getView(room), session.userId(), request.getPathParameter("eventId"))
                .getId();
        holdersLimiter.acquirePermit(session.userId());
        String initialSetId = getServerSetId(room);
        return context.gateway().findHolders(room.getId(), eventId).thenApply(holders -> {
            String serverSetId = getServerSetId(room);
            // A server that left during the query may be among the holders, so only this server is then certain.
            return Response.fromJson(JsonFields.createObject()
                    .put("holder_count", serverSetId.equals(initialSetId) ? holders.size() : 1)
                    .put("server_count", room.getServers().getJoinedServers().size())
                    .put("server_set_id", serverSetId));
        });
    }

    /** Returns a hash of the names of the joined servers of {@code room}. */
    private static String getServerSetId(Room room) {
        String names = String.join(" ", new TreeSet<>(room.getServers().getJoinedServers()));
        return HexFormat.of().formatHex(Sha256.hash(names.getBytes(UTF_8)), 0, Long.BYTES);
    }

    private CompletableFuture<Response> listLateMessages(Request request) {
        var _ = getRoom(request, routes.authenticateRequest(request));
        return timeline.renderEvents(request, access -> renderLateMessages(request, access));
    }

    /** Lists only what arrived during the user's current membership: a join's download of history is not late. */
    private Response renderLateMessages(Request request, TimelineAccess access) {
        Session session = routes.authenticateRequest(request);
        Room room = getRoom(request, session);
        LateArrivals.Page page = lateArrivals.listMessages(
                room,
                findJoinPosition(room, session.userId()),
                request.getQueryInteger("from", room.getLength(), room.getLength()),
                Math.max(1, request.getQueryInteger("limit", MAX_LATE_PAGE_SIZE, MAX_LATE_PAGE_SIZE)));
        ObjectNode response = JsonFields.createObject();
        ArrayNode chunk = response.putArray("chunk");
        boolean includesEvents = request.getQueryBoolean("include_events");
        int nextEndPosition = page.nextEndPosition();
        int characterCount = 0;
        for (LateArrivals.LateMessage message : page.messages()) {
            if (characterCount >= MAX_LATE_PAGE_CHARACTERS) {
                nextEndPosition = message.event().getPosition() + 1;
                break;
            }
            String json = access.renderEvent(message.event().getPosition());
            if (json != null) {
                characterCount += json.length();
                ObjectNode entry = chunk.addObject()
                        .put("event_id", message.event().getId().toString())
                        .put("received_ts", message.arrivalMillis());
                if (includesEvents) {
                    entry.putRawValue("event", new RawValue(json));
                }
            }
        }
        return Response.fromJson(
                nextEndPosition > 0 ? response.put("end", Integer.toString(nextEndPosition)) : response);
    }

    private Response listLateTimes(Request request) {
        Session session = routes.authenticateRequest(request);
        Room room = getRoom(request, session);
        int joinPosition = findJoinPosition(room, session.userId());
        ObjectNode response = JsonFields.createObject();
        for (int position : parseIndexes(request, MAX_LATE_PAGE_SIZE)) {
            lateArrivals
                    .listMessages(room, Math.max(position, joinPosition), position + 1, 1)
                    .messages()
                    .forEach(message -> response.put(Integer.toString(position), message.arrivalMillis()));
        }
        return Response.fromJson(response);
    }

    /** Omits the events that nobody has read, and those that the user may not see. */
    private Response listReaders(Request request) {
        Session session = routes.authenticateRequest(request);
        Room room = getRoom(request, session);
        int maxNameCount = request.getQueryInteger("limit", MAX_READER_NAMES, MAX_READER_NAMES);
        ReadAccess access = timeline.getView(room).getAccess(session.userId());
        MessageReaders roomReaders = receipts.loadReaders(room);
        ObjectNode response = JsonFields.createObject();
        for (int position : parseIndexes(request, MAX_READER_INDEXES)) {
            if (position < room.getLength()
                    && LastUserEvents.isUserEvent(room.getEvent(position))
                    && access.canSee(position)) {
                MessageReaders.Readers readers = roomReaders.findReaders(room.getEvent(position));
                if (readers.count() > 0) {
                    ArrayNode userIds = response.putObject(Integer.toString(position))
                            .put("count", readers.count())
                            .putArray("user_ids");
                    readers.userIds().stream()
                            .sorted(Comparator.comparing(userId -> !userId.equals(session.userId())))
                            .limit(maxNameCount)
                            .forEach(userIds::add);
                }
            }
        }
        return Response.fromJson(response);
    }

    private static int[] parseIndexes(Request request, int maxCount) {
        // With more values than the limit, the last element holds commas and fails the check.
        String[] indexes = request.getQueryParameter("indexes").split(",", maxCount);
        if (!Stream.of(indexes).allMatch(index -> index.matches("[0-9]{1,9}"))) {
            throw MatrixException.createInvalidParameterError(
                    "indexes must be 1 to " + maxCount + " arrival indexes, separated by commas");
        }
        return Stream.of(indexes).mapToInt(Integer::parseInt).toArray();
    }

    private Response getUnreadRange(Request request) {
        Session session = routes.authenticateRequest(request);
        Room room = getRoom(request, session);
        ObjectNode response = JsonFields.createObject()
                .put("from", timeline.openAccess(request).createUnreadToken());
        lastEvents
                .findLastVisiblePosition(room, timeline.getView(room).getAccess(session.userId()))
                .ifPresent(position -> response.put(
                                "last_event_id", room.getEvent(position).getId().toString())
                        .put("last_arrival_index", position));
        return Response.fromJson(response);
    }

    /** Lists the other servers, connected ones first, and apart from them those that are known to be unreachable. */
    private Response listServers(Request request) {
        var _ = routes.authenticateRequest(request);
        ObjectNode response = JsonFields.createObject();
        ArrayNode servers = response.putArray("servers");
        ArrayNode unreachable = response.putArray("unreachable");
        context.gateway().getPeerStatuses().stream()
                .sorted(Comparator.comparing((PeerStatus peer) -> !peer.connected())
                        .thenComparing(PeerStatus::name))
                .forEach(peer -> (peer.connected() || !reachability.hasOutage(peer.name()) ? servers : unreachable)
                        .add(peer.name()));
        return Response.fromJson(response);
    }

    static int findJoinPosition(Room room, String userId) {
        return Memberships.findFirstJoin(requireNonNull(room.getCurrentState().get(EventTypes.MEMBER, userId)))
                .getPosition();
    }

    private Room getRoom(Request request, Session session) {
        return rooms.getJoinedRoom(RoomAccess.parseRoomId(request), session.userId());
    }
}
