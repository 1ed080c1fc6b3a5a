package org.dunmore.weft.server.client.urgent;

import static java.util.Objects.requireNonNull;

import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.graph.UrgentMessages;
import org.dunmore.weft.core.state.StateCategory;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.view.Memberships;
import org.dunmore.weft.core.view.RelationIndex;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.account.SessionRouter;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.SlicedLoop;
import org.dunmore.weft.server.client.room.RoomAccess;
import org.dunmore.weft.server.http.Request;
import org.dunmore.weft.server.http.Response;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The endpoints of docs/reference/urgent-messages.md. */
public final class UrgentEndpoints {
    private static final String ROOM_PREFIX = "/_weft/client/v1/rooms/{roomId}";
    private static final int MAX_EXAMINED_MESSAGES_PER_ROOM = 100;
    /** This many events take 3 s of half a link of 64 kbit/s, or 16 s if they are encrypted. */
    private static final int BACKLOG_EVENT_COUNT = 100;

    /** An outage starts at most about this long before it is observed. */
    private static final long OUTAGE_DETECTION_MILLIS = 10_000;

    private final ServerContext context;
    private final SessionRouter routes;
    private final RoomAccess rooms;
    private final Function<Room, RoomView> views;
    private final Function<String, Set<String>> ignoredIdsGetter;
    private final KnownHolders holders;

    public UrgentEndpoints(
            ServerContext context,
            SessionRouter routes,
            RoomAccess rooms,
            Function<Room, RoomView> views,
            Function<String, Set<String>> ignoredIdsGetter) {
        this.ignoredIdsGetter = ignoredIdsGetter;
        this.context = context;
        this.routes = routes;
        this.rooms = rooms;
        this.views = views;
        holders = new KnownHolders(context);
    }

    public void addRoutes() {
        routes.getRouter().addAsyncRoute("GET", "/_weft/client/v1/urgent", this::listUnacknowledged);
        routes.getRouter()
                .addAsyncRoute("GET", ROOM_PREFIX + "/acknowledgements/{eventId}", this::listAcknowledgements);
        routes.getRouter().addAsyncRoute("GET", ROOM_PREFIX + "/backlog", this::listBackloggedServers);
    }

    private CompletableFuture<Response> listUnacknowledged(Request request) {
        String userId = routes.authenticateRequest(request).userId();
        ObjectNode response = JsonFields.createObject();
        ArrayNode chunk = response.putArray("chunk");
        return SlicedLoop.runSteps(
                        context,
                        context.rooms().getUrgentMessages().listRooms(),
                        room -> addUnacknowledged(room, userId, chunk))
                .thenApply(_ -> Response.fromJson(response));
    }

    private CompletableFuture<Void> addUnacknowledged(Room room, String userId, ArrayNode chunk) {
        if (room.isDeleted() || !RoomAccess.isJoined(room, userId)) {
            return CompletableFuture.completedFuture(null);
        }
        RoomView view = views.apply(room);
        StateEvent join =
                Memberships.findFirstJoin(requireNonNull(room.getCurrentState().get(EventTypes.MEMBER, userId)));
        int startPosition = Memberships.findUnreadStartPosition(view, join);
        int minPosition = view.findFirstGapBound(startPosition);
        List<UrgentMessages.Entry> entries =
                context.rooms().getUrgentMessages().listEntries(room, MAX_EXAMINED_MESSAGES_PER_ROOM).stream()
                        .filter(entry -> entry.position() >= minPosition
                                && !entry.sender().equals(userId)
                                && !ignoredIdsGetter.apply(userId).contains(entry.sender()))
                        .toList();
        return indexRelations(view)
                .thenCompose(_ -> SlicedLoop.runActions(context, entries, entry -> {
                    if (!room.isDeleted()
                            && !hasAcknowledged(view, RelationIndex.hashParent(entry.id()), userId)
                            && isAddressedTo(view, room.getEvent(entry.position()), userId, startPosition)) {
                        chunk.addObject()
                                .put("room_id", room.getId().toString())
                                .put("event_id", entry.id().toString());
                    }
                }));
    }

    /** A message in the past of {@code startPosition}, the user's invite or join, was not addressed to that user. */
    private static boolean isAddressedTo(RoomView view, StoredEvent event, String userId, int startPosition) {
        return !view.isInPast(event, startPosition)
                && view.getAccess(userId).canSee(event.getPosition())
                && view.isShownInFull(event.getPosition())
                && UrgentMessages.isAuthorized(view.getRoom(), event);
    }

    private CompletableFuture<Response> listAcknowledgements(Request request) {
        String userId = routes.authenticateRequest(request).userId();
        Room room = rooms.getJoinedRoom(RoomAccess.parseRoomId(request), userId);
        RoomView view = views.apply(room);
        StoredEvent event = RoomAccess.getVisibleEvent(view, userId, request.getPathParameter("eventId"));
        byte[] eventHash = RelationIndex.hashParent(event.getId());
        Set<String> acknowledged = new TreeSet<>();
        Set<String> pending = new TreeSet<>();
        return holders.findPendingServers(view, event, userId)
                .thenCompose(result -> indexRelations(view)
                        .thenCompose(_ -> SlicedLoop.runActions(
                                context, room.getCurrentState().selectEvents(StateCategory.JOIN), join -> {
                                    String memberId = join.getStateKey();
                                    if (!memberId.equals(event.getSender()) && !room.isMemberHidden(memberId)) {
                                        (hasAcknowledged(view, eventHash, memberId) ? acknowledged : pending)
                                                .add(memberId);
                                    }
                                }))
                        .thenApply(_ -> {
                            // An acknowledgement may have arrived since the query.
                            acknowledged.stream()
                                    .map(Identifiers::getServerName)
                                    .forEach(result.pendingServers()::remove);
                            return Response.fromJson(Map.of(
                                    "acknowledged", acknowledged,
                                    "pending", pending,
                                    "pending_servers", result.pendingServers()));
                        }));
    }

    /** Lists the servers that must receive at least {@link #BACKLOG_EVENT_COUNT} events of the room before a new message. */
    private CompletableFuture<Response> listBackloggedServers(Request request) {
        String userId = routes.authenticateRequest(request).userId();
        Room room = rooms.getJoinedRoom(RoomAccess.parseRoomId(request), userId);
        StoredEvent event = room.getEvent(Math.max(0, room.getLength() - BACKLOG_EVENT_COUNT));
        return holders.findPendingServers(views.apply(room), event, userId).thenApply(result -> {
            Map<String, Long> unreachableSince =
                    context.gateway().getRoomStatus(room.getId()).unreachableSince();
            // An unreachable server cannot answer, but it has what was written before its outage.
            result.pendingServers()
                    .removeIf(name -> unreachableSince.containsKey(name)
                            ? event.getTimestamp() < unreachableSince.get(name) - OUTAGE_DETECTION_MILLIS
                            : !result.isComplete());
            return Response.fromJson(
                    Map.of("min_event_count", BACKLOG_EVENT_COUNT, "servers", result.pendingServers()));
        });
    }

    private CompletableFuture<Void> indexRelations(RoomView view) {
        RelationIndex relations = view.getOrder().getRelations();
        int endPosition = view.getRoom().getLength();
        Iterator<Boolean> slices = Stream.generate(
                        () -> view.getRoom().isDeleted() || relations.indexSlice(endPosition))
                .takeWhile(isDone -> !isDone)
                .iterator();
        return SlicedLoop.runActions(context, () -> slices, _ -> {});
    }

    private static boolean hasAcknowledged(RoomView view, byte[] eventHash, String userId) {
        RelationIndex.Child annotation = view.getOrder().getRelations().findAcknowledgement(eventHash, userId);
        return annotation != null
                && (view.isUnmoderated(annotation.id(), userId) || view.isShownInFull(annotation.position()));
    }
}
