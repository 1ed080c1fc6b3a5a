package org.dunmore.weft.server.client.room;

import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.account.Session;
import org.dunmore.weft.server.client.account.SessionRouter;
import org.dunmore.weft.server.client.appservice.ServiceAliases;
import org.dunmore.weft.server.client.common.ClientErrors;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.RemoteQueries;
import org.dunmore.weft.server.client.common.ReplicatedTable;
import org.dunmore.weft.server.client.upgrade.CopyMark;
import org.dunmore.weft.server.client.upgrade.UpgradeLinks;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Request;
import org.dunmore.weft.server.http.Response;
import org.dunmore.weft.server.http.Router;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Room aliases. The server that an alias names owns it and answers queries for it. */
public final class Aliases {
    public static final String CANONICAL_ALIAS_TYPE = "m.room.canonical_alias";

    private static final String QUERY_TYPE = "alias";
    private static final int MAX_ALIASES_PER_ROOM = 32;
    private static final int MAX_RESOLVED_SERVERS = 8;
    private static final Pattern ALIAS_PATTERN = Pattern.compile("#[^:\\s\\p{Cntrl}]+:.+");

    private final ServerContext context;
    private final RoomAccess rooms;
    private final RemoteQueries queries;
    private final ServiceAliases serviceAliases;
    private final ReplicatedTable aliases;
    private final ReplicatedTable aliasesByRoom;
    private final UpgradeLinks links;
    private final KnownAliases knownAliases;

    public Aliases(
            ServerContext context,
            RoomAccess rooms,
            RemoteQueries queries,
            ServiceAliases serviceAliases,
            Function<Room, RoomView> views) {
        this.serviceAliases = serviceAliases;
        this.context = context;
        this.rooms = rooms;
        this.queries = queries;
        aliases = new ReplicatedTable(context, Table.ALIASES);
        aliasesByRoom = new ReplicatedTable(context, Table.ROOM_ALIASES);
        links = new UpgradeLinks(context, views);
        knownAliases = new KnownAliases(context, links);
        queries.addHandler(QUERY_TYPE, query -> answerQuery(requireAlias(query.getString("alias"))));
    }

    public void addRoutes(SessionRouter routes) {
        Router.AsyncHandler remoteHandler =
                routes.wrapHandler((request, session) -> getAlias(request, session.userId()));
        routes.getRouter().addAsyncRoute("GET", SessionRouter.PREFIX + "/directory/room/{alias}", request -> {
            String alias = requireAlias(request.getPathParameter("alias"));
            if (!isLocal(alias)) {
                return remoteHandler.handleRequest(request);
            }
            // A service may look an alias up while it answers the query for that alias.
            return routes.isFromService(request)
                    ? CompletableFuture.completedFuture(Response.fromJson(resolveLocalAlias(alias)))
                    : getAlias(request, context.serverName());
        });
        routes.addWriteRoute("PUT", "/directory/room/{alias}", this::createAlias);
        routes.addAsyncWriteRoute("DELETE", "/directory/room/{alias}", this::deleteAlias);
        routes.addRoute("GET", "/rooms/{roomId}/aliases", (request, session) -> {
            Room room = rooms.getReadableRoom(RoomAccess.parseRoomId(request), session.userId());
            List<ObjectNode> rows = aliasesByRoom.listOrRetry(room.getId().toString());
            return Response.fromJson(Map.of("aliases", selectAliases(rows, room.getId())));
        });
    }

    /** Asks the server of {@code alias}. While that is unreachable, an alias that it has confirmed is resolved here. */
    CompletableFuture<ResolvedAlias> resolveAlias(String alias, String requesterId) {
        return isLocal(requireAlias(alias))
                ? awaitCreation(alias, requesterId).thenCompose(_ -> queryAlias(alias, requesterId))
                : knownAliases
                        .listClaimingRooms(alias)
                        .thenCompose(claimingRooms -> claimingRooms.isEmpty()
                                ? queryAlias(alias, requesterId)
                                : resolveClaimedAlias(alias, requesterId, claimingRooms));
    }

    /**
     * Like {@link #resolveAlias}, but without an answer also tries the rooms of the invites that name {@code alias}. An invite
     * does not show who added the alias, so {@code historyFetcher} first gets their histories.
     */
    CompletableFuture<ResolvedAlias> resolveAliasForJoin(
            String alias, String userId, Function<RoomId, CompletableFuture<Room>> historyFetcher) {
        return resolveAlias(alias, userId).exceptionallyCompose(failure -> {
            List<RoomId> roomIds = isNotFound(failure) ? List.of() : knownAliases.listInvitedRoomIds(alias, userId);
            List<CompletableFuture<Room>> fetches =
                    roomIds.stream().map(historyFetcher).toList();
            return CompletableFuture.allOf(fetches.toArray(CompletableFuture<?>[]::new))
                    .thenCompose(_ -> knownAliases
                            .findConfirmedRoom(
                                    alias,
                                    fetches.stream()
                                            .map(CompletableFuture::join)
                                            .toList())
                            .map(confirmed -> CompletableFuture.completedFuture(describeRoom(confirmed)))
                            .orElseGet(() -> CompletableFuture.failedFuture(failure)));
        });
    }

    private CompletableFuture<ResolvedAlias> resolveClaimedAlias(
            String alias, String requesterId, List<Room> claimingRooms) {
        Optional<CompletableFuture<ResolvedAlias>> fallback = knownAliases
                .findConfirmedRoom(alias, claimingRooms)
                .map(room -> CompletableFuture.completedFuture(describeRoom(room)));
        CompletableFuture<ResolvedAlias> result = queryAlias(alias, requesterId)
                .thenApply(resolved -> {
                    knownAliases.recordAnswer(alias, resolved.roomId());
                    return resolved;
                })
                .exceptionallyCompose(failure -> {
                    if (isNotFound(failure)) {
                        knownAliases.recordAnswer(alias, null);
                    } else if (fallback.isPresent()) {
                        return fallback.get();
                    }
                    return CompletableFuture.failedFuture(failure);
                });
        return queries.isUnreachable(Identifiers.getServerName(alias)) ? fallback.orElse(result) : result;
    }

    /** Remembers the answer by which a user has joined  a room, which this server may not have held at that time. */
    void recordJoin(String alias, RoomId roomId) {
        Room room = context.rooms().findRoom(roomId);
        if (!isLocal(alias) && room != null && KnownAliases.claimsAlias(room, alias)) {
            knownAliases.recordAnswer(alias, roomId);
        }
    }

    private CompletableFuture<ResolvedAlias> queryAlias(String alias, String requesterId) {
        return queries.sendQuery(
                requesterId,
                Identifiers.getServerName(requireAlias(alias)),
                QUERY_TYPE,
                JsonFields.createObject().put("alias", alias),
                result -> new ResolvedAlias(RoomId.parse(result.getString("room_id")), result.getStrings("servers")));
    }

    /**
     * Returns whether {@code alias} exists. Throws {@link MatrixException} if it is not a valid local alias, or a new one could
     * replace a lost one. A service creates aliases only in its own namespace, and so waits only for the known replicas.
     */
    boolean isTaken(Session session, String alias) {
        if (!isLocal(requireAlias(alias))) {
            throw MatrixException.createInvalidParameterError("the alias must end with :" + context.serverName());
        }
        if (session.service() == null && aliases.mayReturn(alias)) {
            throw ClientErrors.createCatchingUpError("aliases", "retry later");
        }
        return aliases.findOrRetry(alias) != null;
    }

    void storeAlias(String alias, RoomId roomId, String creator) {
        aliases.put(JsonFields.createObject().put("room_id", roomId.toString()).put("creator", creator), alias);
        aliasesByRoom.put(JsonFields.createObject().put("alias", alias), roomId.toString(), alias);
    }

    /** Returns false if the local {@code alias} is invalid, or is or may be taken or reserved. */
    public boolean addAliasIfFree(String alias, RoomId roomId, String creator) {
        try {
            serviceAliases.requireNamespace(null, requireAlias(alias));
        } catch (MatrixException _) {
            return false;
        }
        boolean isFree = !aliases.mayReturn(alias) && !aliases.containsLocal(alias);
        if (isFree) {
            storeAlias(alias, roomId, creator);
        }
        return isFree;
    }

    /** Points this server's aliases of {@code roomId} that match {@code filter} to {@code destinationId}, and returns them. */
    public List<String> moveAliases(RoomId roomId, RoomId destinationId, Predicate<String> filter) {
        adoptAliases(roomId);
        List<String> movedAliases = listAliases(roomId).stream().filter(filter).toList();
        for (String alias : movedAliases) {
            aliasesByRoom.delete(roomId.toString(), alias);
            storeAlias(alias, destinationId, getEntry(alias).get("creator").stringValue());
        }
        return movedAliases;
    }

    /** Checks the form of the aliases that {@code content} adds, and the rooms of the local ones. */
    void validateCanonicalAlias(Room room, JsonFields content) {
        validateAddedAliases(
                RoomAccess.getStateContent(room, CANONICAL_ALIAS_TYPE, ""),
                content,
                alias -> pointsToRoom(aliases.findOrRetry(alias), room.getId()));
    }

    /** Fails if the server of an added alias answers that it is not the room's. No answer refuses nothing, so neither does a split. */
    CompletableFuture<Void> checkRemoteAliases(Room room, String userId, JsonFields content) {
        if (!canManageAddresses(room, userId)) {
            return CompletableFuture.completedFuture(null);
        }
        return CompletableFuture.allOf(
                listAddedAliases(RoomAccess.getStateContent(room, CANONICAL_ALIAS_TYPE, ""), content).stream()
                        .filter(alias -> !isLocal(requireAlias(alias))
                                && !queries.isUnreachable(Identifiers.getServerName(alias)))
                        .limit(MAX_ALIASES_PER_ROOM)
                        .map(alias -> queryAlias(alias, userId).handle((resolved, failure) -> {
                            if (failure == null ? !resolved.roomId().equals(room.getId()) : isNotFound(failure)) {
                                throw createBadAliasError(alias);
                            }
                            return alias;
                        }))
                        .toArray(CompletableFuture[]::new));
    }

    private static boolean isNotFound(Throwable failure) {
        return failure.getCause() instanceof MatrixException error
                && error.getErrorCode().equals("M_NOT_FOUND");
    }

    private static MatrixException createBadAliasError(String alias) {
        return new MatrixException(400, "M_BAD_ALIAS", "alias " + alias + " does not point to this room");
    }

    /** Like {@link #validateCanonicalAlias}, for a room that will be created with {@code newAlias}. */
    void validateInitialAliases(JsonFields content, @Nullable String newAlias) {
        validateAddedAliases(JsonFields.createObject(), content, alias -> alias.equals(newAlias));
    }

    private void validateAddedAliases(ObjectNode current, JsonFields content, Predicate<String> pointsToRoom) {
        for (String alias : listAddedAliases(current, content)) {
            if (isLocal(requireAlias(alias)) && !pointsToRoom.test(alias)) {
                throw createBadAliasError(alias);
            }
        }
    }

    private static Set<String> listAddedAliases(ObjectNode current, JsonFields content) {
        Set<String> added = new LinkedHashSet<>(content.getStrings("alt_aliases"));
        added.add(content.getString("alias", ""));
        added.remove("");
        added.remove(current.path("alias").stringValue(""));
        current.path("alt_aliases").forEach(alias -> added.remove(alias.stringValue("")));
        return added;
    }

    /** Returns whether the user may manage the room's addresses: its aliases and its entry in the directory. */
    static boolean canManageAddresses(Room room, String userId) {
        return RoomAccess.isJoined(room, userId) && hasAddressLevel(room, userId);
    }

    private static boolean hasAddressLevel(Room room, String userId) {
        PowerLevels levels = room.getCurrentState().getPowerLevels();
        return levels.getUserLevel(userId) >= levels.getRequiredLevel(CANONICAL_ALIAS_TYPE, true);
    }

    private CompletableFuture<Response> getAlias(Request request, String requesterId) {
        return resolveAlias(request.getPathParameter("alias"), requesterId)
                .thenApply(resolved -> Response.fromJson(resolved.toJson()));
    }

    private Response createAlias(Request request, Session session) {
        String alias = request.getPathParameter("alias");
        if (isTaken(session, alias)) {
            throw new MatrixException(409, "M_UNKNOWN", "alias " + alias + " already exists");
        }
        requireNamespace(session, alias);
        RoomId roomId;
        try {
            roomId = RoomId.parse(JsonFields.parseBody(request).getString("room_id"));
        } catch (MalformedDataException e) {
            throw MatrixException.createInvalidParameterError("room_id: " + e.getMessage());
        }
        var _ = rooms.getJoinedRoom(roomId, session.userId());
        aliasesByRoom.requireCountBelow(MAX_ALIASES_PER_ROOM, "aliases for a room", roomId.toString());
        changeAlias(roomId, alias, () -> storeAlias(alias, roomId, session.userId()));
        return Response.EMPTY_OBJECT;
    }

    /** A moderator's deletion also removes the alias from the room's state, which would advertise whoever takes it next. */
    private CompletableFuture<Response> deleteAlias(Request request, Session session) {
        String alias = request.getPathParameter("alias");
        Room room = context.rooms().findRoom(getDeletableRoomId(session, alias));
        if (room == null || !KnownAliases.claimsAlias(room, alias) || !canManageAddresses(room, session.userId())) {
            return CompletableFuture.completedFuture(deleteEntry(session, alias));
        }
        return rooms.prepareRoom(room.getId()).thenApply(prepared -> {
            if (getDeletableRoomId(session, alias).equals(prepared.getId())) {
                unlistAlias(prepared, session.userId(), alias);
            }
            return deleteEntry(session, alias);
        });
    }

    private void unlistAlias(Room room, String userId, String alias) {
        StateEvent current = room.getCurrentState().get(CANONICAL_ALIAS_TYPE, "");
        if (current == null || !KnownAliases.claimsAlias(room, alias)) {
            return;
        }
        ObjectNode content = links.readContent(room, current);
        content.remove(CopyMark.PROPERTY);
        if (content.path("alias").stringValue("").equals(alias)) {
            content.remove("alias");
        }
        if (content.get("alt_aliases") instanceof ArrayNode alternatives) {
            alternatives.removeIf(value -> value.stringValue("").equals(alias));
        }
        rooms.authorEvent(room, userId, CANONICAL_ALIAS_TYPE, "", content);
    }

    /** Returns the room of {@code alias}. Throws {@link MatrixException} unless {@code session} may delete the alias. */
    private RoomId getDeletableRoomId(Session session, String alias) {
        ObjectNode entry = getEntry(alias);
        requireNamespace(session, alias);
        if (!hasCreatorRight(session, alias, entry) && !canManageAddresses(getRoom(entry), session.userId())) {
            throw MatrixException.createForbiddenError(
                    "only a moderator of the room can delete an alias, or its creator unless the room has removed them or lists the alias");
        }
        return RoomId.parse(entry.get("room_id").stringValue());
    }

    private Response deleteEntry(Session session, String alias) {
        RoomId roomId = getDeletableRoomId(session, alias);
        deleteRows(roomId, alias);
        return Response.EMPTY_OBJECT;
    }

    /** Deletes and returns this server's aliases of {@code roomId}. */
    List<String> deleteAliases(RoomId roomId) {
        List<String> deletedAliases = listAliases(roomId);
        deletedAliases.forEach(alias -> deleteRows(roomId, alias));
        return deletedAliases;
    }

    private void deleteRows(RoomId roomId, String alias) {
        changeAlias(roomId, alias, () -> {
            aliases.delete(alias);
            aliasesByRoom.delete(roomId.toString(), alias);
        });
    }

    /** The creator of an alias loses the right to delete it by a kick or a ban, and needs a moderator's level once the room lists it. */
    private boolean hasCreatorRight(Session session, String alias, ObjectNode entry) {
        String userId = session.userId();
        if (!entry.get("creator").stringValue().equals(userId)) {
            return false;
        }
        if (session.service() != null && session.service().aliases().reservesId(alias)) {
            return true;
        }
        Room room = getRoom(entry);
        StateEvent member = room.getCurrentState().get(EventTypes.MEMBER, userId);
        return member != null
                && member.getSender().equals(userId)
                && (hasAddressLevel(room, userId) || !KnownAliases.claimsAlias(room, alias));
    }

    /** Runs {@code change}, which adds or deletes {@code alias}, so that a service's right by it begins or ends now. */
    private void changeAlias(RoomId roomId, String alias, Runnable change) {
        Room room = adoptAliases(roomId);
        change.run();
        if (room != null) {
            serviceAliases.recordChange(room, alias, listAliases(roomId));
        }
    }

    /** Returns the room, if this server holds it. */
    private @Nullable Room adoptAliases(RoomId roomId) {
        Room room = context.rooms().findRoom(roomId);
        if (room != null) {
            serviceAliases.adoptAliases(room, listAliases(roomId));
        }
        return room;
    }

    private CompletableFuture<Void> awaitCreation(String alias, @Nullable String requesterId) {
        return isLocal(alias) && !aliases.containsLocal(alias)
                ? serviceAliases.requestAlias(alias, requesterId)
                : CompletableFuture.completedFuture(null);
    }

    /** A peer's query cannot wait, so the peer repeats it while an application service creates {@code alias}. */
    private ObjectNode answerQuery(String alias) {
        CompletableFuture<Void> creation = awaitCreation(alias, null);
        if (!creation.isDone()) {
            throw RemoteQueries.createPendingError();
        }
        if (creation.isCompletedExceptionally() && creation.exceptionNow() instanceof MatrixException failure) {
            throw failure;
        }
        return resolveLocalAlias(alias);
    }

    /** Throws {@link MatrixException} if the namespaces of application services keep {@code session} from writing {@code alias}. */
    void requireNamespace(Session session, String alias) {
        serviceAliases.requireNamespace(session.service(), alias);
    }

    private ObjectNode resolveLocalAlias(String alias) {
        return describeRoom(getRoom(getEntry(alias))).toJson();
    }

    private ResolvedAlias describeRoom(Room room) {
        List<String> servers = room.getServers().getJoinedServers().stream()
                .sorted(Comparator.comparing(name -> !name.equals(context.serverName())))
                .limit(MAX_RESOLVED_SERVERS)
                .toList();
        return new ResolvedAlias(room.getId(), servers);
    }

    private ObjectNode getEntry(String alias) {
        ObjectNode entry = aliases.findOrRetry(alias);
        if (entry == null) {
            throw MatrixException.createNotFoundError("the alias does not exist");
        }
        return entry;
    }

    /** The row of an alias can return from the server log before its room does. */
    private Room getRoom(ObjectNode entry) {
        RoomId roomId = RoomId.parse(entry.get("room_id").stringValue());
        Room room = context.rooms().findRoom(roomId);
        if (room == null) {
            throw context.gateway().getServerLog().mayLackRows()
                            || context.gateway().getRecovery().mayLackEvents(roomId)
                    ? ClientErrors.createCatchingUpError("rooms", "retry later")
                    : MatrixException.createNotFoundError("the server does not hold the room of this alias");
        }
        return room;
    }

    /** Omits the aliases that a concurrent change has pointed to another room. */
    public List<String> listAliases(RoomId roomId) {
        return selectAliases(aliasesByRoom.listLocal(roomId.toString()), roomId);
    }

    private List<String> selectAliases(List<ObjectNode> rows, RoomId roomId) {
        return rows.stream()
                .map(row -> row.get("alias").stringValue())
                .filter(alias -> pointsToRoom(aliases.findLocal(alias), roomId))
                .toList();
    }

    private static boolean pointsToRoom(@Nullable ObjectNode entry, RoomId roomId) {
        return entry != null && entry.get("room_id").stringValue().equals(roomId.toString());
    }

    private boolean isLocal(String alias) {
        return Identifiers.getServerName(alias).equals(context.serverName());
    }

    private static String requireAlias(String alias) {
        JsonFields.requireMaxBytes("the alias", alias, Identifiers.MAX_BYTES);
        if (!ALIAS_PATTERN.matcher(alias).matches() || !Identifiers.isServerName(Identifiers.getServerName(alias))) {
            throw MatrixException.createInvalidParameterError(
                    "an alias must have the form #name:server, without whitespace");
        }
        return alias;
    }

    /** The room of an alias, and some servers that are in it. */
    record ResolvedAlias(RoomId roomId, List<String> servers) {
        ObjectNode toJson() {
            ObjectNode json = JsonFields.createObject().put("room_id", roomId.toString());
            ArrayNode serverArray = json.putArray("servers");
            servers.forEach(serverArray::add);
            return json;
        }
    }
}
