package org.dunmore.weft.server.client.sync;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.RoomRegistry;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.view.Retractions;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.core.view.ViewRegistry;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.WorkQueue;
import org.dunmore.weft.server.client.history.HistoryEndpoints;
import org.dunmore.weft.server.client.history.RelationEndpoints;
import org.dunmore.weft.server.client.history.StateEndpoints;
import org.dunmore.weft.server.client.levels.DeliveredLevels;
import org.dunmore.weft.server.client.levels.LevelEdits;
import org.dunmore.weft.server.client.levels.MergedLevels;
import org.dunmore.weft.server.client.render.RemoteInvites;
import org.dunmore.weft.server.client.render.RenderCache;
import org.dunmore.weft.server.client.render.TimelineServices;
import org.dunmore.weft.server.client.render.UserDataSource;
import org.dunmore.weft.server.client.search.BlockFilters;
import org.dunmore.weft.server.client.search.SearchEndpoint;
import org.dunmore.weft.server.client.search.SearchIndexer;
import org.dunmore.weft.server.client.unread.MessageIndex;
import org.dunmore.weft.server.http.ContentCoding;
import org.dunmore.weft.server.http.Request;
import org.dunmore.weft.server.http.Response;
import org.dunmore.weft.server.http.Router;
import org.dunmore.weft.server.moderation.AutoSealer;
import org.dunmore.weft.server.moderation.RevocationRepairer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The reading half of the Matrix client API (docs/spec/history.md). Create it before the server receives any event. */
public final class TimelineApi {
    public static final String SLIDING_SYNC_FEATURE = "org.matrix.simplified_msc3575";

    private static final String ROOM_PATH = "/_matrix/client/v3/rooms/{roomId}";

    /** All waiting clients read a live event well within this time. Kept longer, it would be promoted. */
    private static final int PAGE_CACHE_MILLIS = 250;

    private final ServerContext context;
    private final TimelineServices services;
    private final SyncRegistry registry;
    private final SyncEndpoint sync;
    private final SearchEndpoint search;

    public TimelineApi(ServerContext context, UserDataSource userData) {
        this.context = context;
        RoomRegistry rooms = context.rooms();
        ViewRegistry views = new ViewRegistry(context.store(), rooms);
        WorkQueue workQueue =
                new WorkQueue(context.eventLoop(), context.commitGate(), context.gateway()::getCatchUpState);
        registry = new SyncRegistry(context, views, userData, workQueue);
        Boots boots = new Boots(
                context.store(), rooms, registry.getChangeLog().getStartNumber(), userData.getStreamPosition());
        SyncTokens tokens = new SyncTokens(boots, new TokenSections(context.store()));
        services = new TimelineServices(
                rooms,
                views,
                userData,
                new RenderCache(rooms.getCacheBudget(), RenderCache.HISTORY_BYTES, _ -> {}),
                new SyncPositions(registry, tokens),
                new MergedLevels(context.store(), context.commitGate()),
                new DeliveredLevels(),
                workQueue);
        RenderCache pageCache = new RenderCache(rooms.getCacheBudget(), RenderCache.PAGE_BYTES, cache -> {
            var _ = context.eventLoop().schedule(cache::clear, PAGE_CACHE_MILLIS, TimeUnit.MILLISECONDS);
        });
        SyncServices syncServices = new SyncServices(
                services,
                registry,
                pageCache,
                rooms.getCacheBudget().addCache(new ChunkCache()),
                new PageSizes(context.time()),
                new RoomSummaries(),
                tokens);
        ResponseBatcher batcher = new ResponseBatcher(context.eventLoop(), context.pollInterval(), context.time());
        context.feed()
                .addLiveListener(room ->
                        batcher.recordEvent(room.getEvent(room.getLength() - 1).getTimestamp()));
        sync = new SyncEndpoint(syncServices, new RefusedPositions(context.store()), batcher, context.time());

        AutoSealer.startPolling(context, services.views());
        RevocationRepairer.startRepairs(context, views);
        BackgroundIndexer.startIndexing(context, syncServices);
        SearchIndexer.startIndexing(context);
        search = new SearchEndpoint(services, new BlockFilters(context.store()));
    }

    public void addRoutes(Router router) {
        HistoryEndpoints history = new HistoryEndpoints(services);
        new RelationEndpoints(services, history).addRoutes(router);
        StateEndpoints state = new StateEndpoints(services);
        router.addAsyncRoute("GET", "/_matrix/client/v3/sync", sync::getSync)
                .addAsyncRoute(
                        "POST", "/_matrix/client/unstable/" + SLIDING_SYNC_FEATURE + "/sync", sync::getSlidingSync)
                .addAsyncRoute("POST", "/_matrix/client/v3/search", search::searchEvents)
                .addAsyncRoute("GET", ROOM_PATH + "/messages", history::getMessages)
                .addAsyncRoute(
                        "GET",
                        ROOM_PATH + "/event/{eventId}",
                        request -> findInviteEvent(request)
                                .map(CompletableFuture::completedFuture)
                                .orElseGet(() -> history.getEvent(request)))
                .addAsyncRoute("GET", ROOM_PATH + "/context/{eventId}", history::getContext)
                .addAsyncRoute(
                        "GET", "/_matrix/client/v1/rooms/{roomId}/timestamp_to_event", history::findEventByTimestamp)
                .addRoute("GET", ROOM_PATH + "/state", state::getState)
                .addRoute("GET", ROOM_PATH + "/state/{eventType}", state::getStateEvent)
                .addRoute("GET", ROOM_PATH + "/state/{eventType}/{stateKey}", state::getStateEvent)
                .addRoute("GET", ROOM_PATH + "/members", state::getMembers)
                .addRoute("GET", ROOM_PATH + "/joined_members", state::getJoinedMembers);
    }

    /** Answers a request for the user's invite to a room whose log this server does not follow. */
    private Optional<Response> findInviteEvent(Request request) {
        String userId = services.userData().authenticateRequest(request).userId();
        return context.gateway().getInvites(userId).stream()
                .filter(invite -> invite.roomId().toString().equals(request.getPathParameter("roomId"))
                        && invite.eventId().toString().equals(request.getPathParameter("eventId")))
                .findAny()
                .map(invite -> Response.fromJson(
                        RemoteInvites.renderEvent(invite, context.time().getWallMillis())
                                .put("room_id", invite.roomId().toString())));
    }

    /** Returns a value that is random at each start of the server. */
    public long getBootId() {
        return services.tokenPositions().getBootId();
    }

    /** Call it after each change of the account data of {@code userId}, for {@code roomId} or global. */
    public void handleAccountData(String userId, @Nullable RoomId roomId) {
        registry.handleAccountData(userId, roomId);
    }

    public void setSyncExtension(SyncExtension extension) {
        sync.setExtension(extension);
    }

    /** Makes the waiting sync requests of {@code userId} ask the {@link SyncExtension} again. */
    public void wakeUser(String userId) {
        registry.wakeUser(userId);
    }

    /** Makes the waiting sync requests of the members of {@code room} read it again. */
    public void wakeMembers(Room room) {
        registry.handleRoomChange(room);
    }

    /** Call it after each new receipt in {@code room}. */
    public void handleReceipt(Room room) {
        registry.handleRoomChange(room);
    }

    /** Throws the {@code MatrixException} with which /sync would refuse {@code filter}. */
    public static void validateFilter(JsonNode filter) {
        var _ = SyncOptions.fromFilter(filter, false, false, ContentCoding.IDENTITY);
    }

    /** Returns the requesting device's view of the room in the path of {@code request}. */
    public TimelineAccess openAccess(Request request) {
        return new TimelineAccess(registry, services.openReader(request));
    }

    /** Like {@link #openAccess}, but waits until events can be rendered with their aggregations. */
    public CompletableFuture<Response> renderEvents(Request request, Function<TimelineAccess, Response> renderer) {
        return new HistoryEndpoints(services)
                .renderWithRelations(
                        request,
                        services.openReader(request),
                        reader -> renderer.apply(new TimelineAccess(registry, reader)));
    }

    /** Returns the writer of power levels that knows which levels these endpoints have served. */
    public LevelEdits createLevelEdits(KeyValueStore store) {
        return new LevelEdits(store, services.mergedLevels(), services.deliveredLevels());
    }

    /** Returns whether the user has a join that this disk has lost, and that another server may still return. */
    public boolean hasMissingJoin(String userId) {
        return registry.getLostJoins().hasMissingJoin(userId);
    }

    public TimelineServices getServices() {
        return services;
    }

    /** Continues the search for the retractions of {@code room} by one slice, and returns their list. */
    public Retractions searchRetractions(Room room) {
        return registry.searchRetractions(registry.getRoom(room.getNumber()));
    }

    public MessageIndex getMessageIndex(Room room) {
        return registry.getRoom(room.getNumber()).messages();
    }

    public RoomView getView(Room room) {
        return services.views().getView(room);
    }
}
