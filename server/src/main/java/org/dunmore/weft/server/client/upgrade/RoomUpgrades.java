package org.dunmore.weft.server.client.upgrade;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.auth.StateChange;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateCategory;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.view.Declines;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.federation.peer.PeerStatus;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.account.SessionRouter;
import org.dunmore.weft.server.client.common.ClientErrors;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.levels.LevelDocument;
import org.dunmore.weft.server.client.room.CreateRoomEndpoint;
import org.dunmore.weft.server.client.room.RoomAccess;
import org.dunmore.weft.server.client.room.RoomPlan;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Response;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Replaces a room with one of another version (docs/reference/upgrades.md). */
public final class RoomUpgrades {
    public static final String OUTDATED_SERVERS = "org.dunmore.weft.outdated_servers";
    public static final String UNCHECKED_SERVERS = "org.dunmore.weft.unchecked_servers";

    /** The property of a create event's {@code predecessor} which says that copies supply the users' levels, because they exceed one event. Release 0.5.0 reads it. */
    private static final String DEFERRED_LEVELS = "org.dunmore.weft.deferred_levels";

    /** So many entries with the longest user IDs fit into one event. */
    private static final int USERS_PER_EVENT = 200;

    private static final String ADDITIONAL_CREATORS = "additional_creators";

    /** The most that one upgrade takes of a user's allowance of bulk events, so that a room of any size can be upgraded. */
    private static final int MAX_CHARGED_EVENTS = 1000;

    private final UpgradeServices services;
    private final ServerContext context;
    private final UpgradeLinks links;
    private final MigrationScheduler scheduler;

    public RoomUpgrades(UpgradeServices services, Function<Room, RoomView> views) {
        this.services = services;
        context = services.context();
        links = new UpgradeLinks(context, views);
        scheduler = new MigrationScheduler(services, links);
        scheduler.startMigrations();
    }

    public void addRoutes(SessionRouter routes) {
        routes.addAsyncWriteRoute("POST", "/rooms/{roomId}/upgrade", (request, session) -> {
            routes.requireOwnPassword(session);
            JsonFields body = JsonFields.parseBody(request);
            String identifier = body.getString("new_version");
            RoomVersion version = RoomPlan.selectsDefaultVersion(identifier)
                    ? services.context().config().client().defaultRoomVersion()
                    : RoomPlan.parseVersion("new_version", identifier);
            List<String> creators = body.getStrings(ADDITIONAL_CREATORS);
            creators.forEach(userId -> JsonFields.requireUserId("each element of additional_creators", userId));
            Room room = services.rooms().getJoinedRoom(RoomAccess.parseRoomId(request), session.userId());
            return upgradeRoom(room, session.userId(), version, creators, () -> {
                        routes.requireValidToken(session.tokenHash());
                        routes.admitBulkEvents(
                                session, Math.min(room.getCurrentState().size(), MAX_CHARGED_EVENTS));
                    })
                    .thenApply(Response::fromJson);
        });
        routes.getRouter()
                .addAsyncRoute(
                        "GET", "/_weft/client/v1/rooms/{roomId}/upgrade", routes.wrapHandler((request, session) -> {
                            Room room =
                                    services.rooms().getJoinedRoom(RoomAccess.parseRoomId(request), session.userId());
                            requireUpgradeRight(room, session.userId());
                            return checkServers(room, parseOptionalVersion(request.findQueryParameter("new_version")))
                                    .thenApply(Response::fromJson);
                        }));
    }

    /** A revocation can give effect to a substitute tombstone that has arrived before it. */
    public void handleRevocation() {
        scheduler.scheduleAllChecks();
    }

    /** {@code isStolenPosition} selects the events that the thief of {@code serverName} has written in {@code room}. */
    public RoomTakeover prepareTakeover(Room room, String serverName, IntPredicate isStolenPosition) {
        return new RoomTakeover(this, services, links, room, serverName, isStolenPosition);
    }

    /** Upgrades {@code room} in the name of its highest unsealed local member, and keeps its creators. docs/reference/admin-api.md defines {@code options}. */
    public CompletableFuture<ObjectNode> upgradeAsOperator(Room room, JsonFields options) {
        RoomVersion requestedVersion = parseOptionalVersion(options.findString("new_version"));
        boolean isDryRun = options.getBoolean("dry_run", false);
        boolean isForced = options.getBoolean("force", false);
        String userId = services.findHighestMember(
                        room,
                        memberId -> UpgradeLinks.mayUpgrade(room, memberId) && findSealKey(room, memberId) == null)
                .orElseThrow(() -> MatrixException.createForbiddenError("no member of " + room.getId()
                        + " on this server may send m.room.tombstone; its creators are " + listCreators(room)));
        return checkServers(room, requestedVersion)
                .thenCompose(report -> {
                    RoomVersion version = RoomPlan.parseVersion(
                            "new_version", report.path("new_version").stringValue());
                    if (isDryRun) {
                        return CompletableFuture.completedFuture(report);
                    }
                    if (!isForced && links.findSuccessorId(room) == null) {
                        if (room.getStateGraph().getRoomVersion() == version) {
                            throw MatrixException.createInvalidParameterError("the room already has the version "
                                    + version.getIdentifier() + "; use force to replace it anyway");
                        }
                        if (!report.path(OUTDATED_SERVERS).isEmpty()) {
                            throw new MatrixException(
                                    400,
                                    "M_UNSUPPORTED_ROOM_VERSION",
                                    "the member servers " + report.path(OUTDATED_SERVERS) + " lack the room version "
                                            + version.getIdentifier()
                                            + "; upgrade them first, or use force to move their users only after that");
                        }
                    }
                    return replaceRoom(room, userId, version, listCreators(room), report, () -> {});
                })
                .thenApply(report -> report.put("user_id", userId));
    }

    private CompletableFuture<ObjectNode> upgradeRoom(
            Room room, String userId, RoomVersion version, List<String> creators, Runnable admissionCheck) {
        requireUpgradeRight(room, userId);
        return checkServers(room, version)
                .thenCompose(report -> replaceRoom(room, userId, version, creators, report, admissionCheck));
    }

    /** A room that is already replaced keeps its replacement, so that a client can repeat a request whose response was lost. */
    private CompletableFuture<ObjectNode> replaceRoom(
            Room room,
            String userId,
            RoomVersion version,
            List<String> creators,
            ObjectNode report,
            Runnable admissionCheck) {
        return services.rooms().prepareRoom(room.getId()).thenCompose(_ -> {
            if (!room.getRestrictions().isEmpty()) {
                throw MatrixException.createForbiddenError(
                        "the room cannot be upgraded until this server has recovered its lost events");
            }
            requireUpgradeRight(services.rooms().getJoinedRoom(room.getId(), userId), userId);
            RoomId existingId = links.findSuccessorId(room);
            if (existingId != null) {
                return CompletableFuture.completedFuture(report.put(
                        UpgradeLinks.REPLACEMENT_ROOM,
                        requireVersion(existingId, version).toString()));
            }
            creators.forEach(creatorId -> requireNoSeal(room, creatorId));
            if (scheduler.awaitsRecovery(room.getId())) {
                throw ClientErrors.createCatchingUpError(
                        "events", "upgrade the room once it has been compared with another member");
            }
            ClientErrors.requireStorage(context);
            admissionCheck.run();
            // The new room and the tombstone commit together. The migration does the rest, also after a restart.
            RoomId successorId = createSuccessor(
                            room,
                            userId,
                            version,
                            creators,
                            JsonFields.createObject(),
                            new RoomReopener(services, links, room).readOpenLevels())
                    .getId();
            if (!context.gateway().getServerLog().mayLackRows()) {
                services.settings().copyRoomSettings(userId, room.getId(), successorId, false);
            }
            redactEndedTombstones(room, userId, successorId);
            announceOutdatedServers(room, userId, report.path(OUTDATED_SERVERS));
            services.closeRoom(room, userId, successorId);
            return scheduler
                    .runMigration(room.getId(), successorId)
                    .thenApply(_ -> report.put(UpgradeLinks.REPLACEMENT_ROOM, successorId.toString()));
        });
    }

    private RoomId requireVersion(RoomId successorId, RoomVersion version) {
        Room successor = context.rooms().findRoom(successorId);
        if (successor != null && successor.getStateGraph().getRoomVersion() != version) {
            throw new MatrixException(
                    400, "M_BAD_STATE", "the room is already replaced by " + successorId + "; upgrade that room");
        }
        return successorId;
    }

    /** {@code predecessor} has further properties for the create event's object of that name. It changes {@code levels}. */
    Room createSuccessor(
            Room room,
            String userId,
            RoomVersion version,
            List<String> creators,
            ObjectNode predecessor,
            ObjectNode levels) {
        ObjectNode create =
                RoomAccess.getStateContent(room, EventTypes.CREATE, "").remove(List.of("creator", ADDITIONAL_CREATORS));
        create.put("room_version", version.getIdentifier())
                .set("predecessor", predecessor.put("room_id", room.getId().toString()));
        creators.stream()
                .distinct()
                .filter(creator -> !creator.equals(userId))
                .forEach(
                        creator -> create.withArrayProperty(ADDITIONAL_CREATORS).add(creator));

        ObjectNode users = levels.withObjectProperty(LevelDocument.USERS);
        long highestLevel =
                users.valueStream().mapToLong(JsonNode::longValue).reduce(RoomPlan.ADMINISTRATOR_LEVEL, Math::max);
        listCreators(room).stream()
                .filter(creator -> !Identifiers.isUserOfServer(
                        creator, predecessor.path(RoomTakeover.STOLEN_SERVER).stringValue("")))
                .forEach(creator -> users.put(creator, highestLevel));
        users.remove(creators).remove(userId);
        ObjectNode deferredUsers = JsonFields.createObject();
        if (version.hasRegisters() && JsonFields.serializeValue(levels).length > EventBody.MAX_CONTENT_BYTES) {
            deferredUsers.setAll(users).remove(listCreators(room));
            users.retain(listCreators(room));
            create.withObjectProperty("predecessor").put(DEFERRED_LEVELS, true);
        }

        List<EventBody> events = List.of(
                RoomAccess.createBody(userId, EventTypes.CREATE, "", create),
                RoomAccess.createBody(userId, EventTypes.MEMBER, userId, services.createMovedJoin(links, room, userId)),
                RoomAccess.createBody(userId, EventTypes.POWER_LEVELS, "", levels));
        RoomPlan.requireAuthorized(events);
        Room successor = CreateRoomEndpoint.storeRoom(context, services.memberships(), events);
        services.rooms().reportInitialJoin(successor);
        StateWrite root = new StateWrite(room, room.getStateGraph().getEvent(0));
        deferredUsers
                .propertyStream()
                .gather(Gatherers.windowFixed(USERS_PER_EVENT))
                .forEach(entries -> {
                    CopyMark mark = CopyMark.createMark(
                            root, successor.getCurrentState().get(EventTypes.POWER_LEVELS, ""));
                    ObjectNode delta = JsonFields.createObject().set(CopyMark.PROPERTY, mark.json());
                    entries.forEach(entry ->
                            delta.withObjectProperty(LevelDocument.USERS).set(entry.getKey(), entry.getValue()));
                    services.authorIfPermitted(successor, userId, EventTypes.POWER_LEVELS, "", delta);
                });
        return successor;
    }

    /** Release 0.4.0 takes a withdrawn tombstone for that of a concurrent upgrade, unless it is redacted. */
    private void redactEndedTombstones(Room room, String userId, RoomId successorId) {
        links.listLinkingEvents(room, successorId)
                .forEach(tombstone -> services.authorIfPermitted(
                        room,
                        userId,
                        EventTypes.REDACTION,
                        null,
                        JsonFields.createObject()
                                .put("redacts", tombstone.getId().toString())));
    }

    /** The clients of those servers may ignore tombstones, and no Matrix client shows the response's list. */
    private void announceOutdatedServers(Room room, String userId, JsonNode serverNames) {
        if (!serverNames.isEmpty()) {
            String text =
                    "This room continues in a new room. The members on these servers will be moved there when their server is upgraded: "
                            + serverNames
                                    .valueStream()
                                    .map(JsonNode::stringValue)
                                    .collect(Collectors.joining(", "));
            services.authorIfPermitted(
                    room,
                    userId,
                    EventTypes.MESSAGE,
                    null,
                    JsonFields.createObject().put("msgtype", "m.notice").put("body", text));
        }
    }

    /** Selects a version if {@code requestedVersion} is null. Lists the member servers that lack it, and those whose release is unknown. */
    private CompletableFuture<ObjectNode> checkServers(Room room, @Nullable RoomVersion requestedVersion) {
        Set<String> memberNames = Set.copyOf(room.getServers().getJoinedServers());
        Set<String> inviteeNames = listOutdatedInviteeServers(room);
        Set<String> serverNames = new TreeSet<>(memberNames);
        serverNames.remove(context.serverName());
        serverNames.addAll(inviteeNames);
        return services.memberships()
                .getInviteeServers()
                .probeNamedServers(serverNames)
                .thenApply(_ -> {
                    RoomVersion version = requestedVersion != null
                            ? requestedVersion
                            : services.memberships()
                                    .getInviteeServers()
                                    .selectUpgradeVersion(
                                            memberNames,
                                            inviteeNames,
                                            room.getStateGraph().getRoomVersion());
                    ObjectNode report = JsonFields.createObject().put("new_version", version.getIdentifier());
                    ArrayNode outdatedNames = report.putArray(OUTDATED_SERVERS);
                    for (PeerStatus peer : context.gateway().getPeerStatuses()) {
                        if ((peer.releaseKnown() || peer.missingRoomVersions().contains(version))
                                && serverNames.remove(peer.name())
                                && peer.missingRoomVersions().contains(version)) {
                            outdatedNames.add(peer.name());
                        }
                    }
                    serverNames.forEach(report.putArray(UNCHECKED_SERVERS)::add);
                    return report;
                });
    }

    /** An invitee's server counts only if it has said that it lacks a version, so an invite to an unknown one delays nothing. */
    private Set<String> listOutdatedInviteeServers(Room room) {
        Set<String> serverNames = room.getCurrentState().selectEvents(StateCategory.INVITE).stream()
                .filter(invite -> !Declines.isDeclined(context.store(), invite))
                .map(invite -> Identifiers.getServerName(invite.getStateKey()))
                .collect(Collectors.toSet());
        return context.gateway().getPeerStatuses().stream()
                .filter(peer -> serverNames.contains(peer.name())
                        && !peer.missingRoomVersions().isEmpty())
                .map(PeerStatus::name)
                .collect(Collectors.toSet());
    }

    private static @Nullable RoomVersion parseOptionalVersion(@Nullable String identifier) {
        return identifier == null ? null : RoomPlan.parseVersion("new_version", identifier);
    }

    /** See {@link WithdrawalRights#requireRight}. */
    public void requireRightInReplacement(Room room, String userId) {
        UpgradeLinks.Tombstone tombstone = links.findTombstone(room);
        if (tombstone != null) {
            new WithdrawalRights(links, room, tombstone).requireRight(services, userId);
        }
    }

    /** Prepares {@code room} for the tombstone with {@code content} that a client sends itself. */
    public void prepareTombstone(Room room, String userId, ObjectNode content) {
        requireRightInReplacement(room, userId);
        requireNoSeal(room, userId);
        RoomId successorId = UpgradeLinks.parseRoomId(
                content.path(UpgradeLinks.REPLACEMENT_ROOM).stringValue(""));
        if (successorId != null && links.findTombstone(room) == null && UpgradeLinks.mayUpgrade(room, userId)) {
            redactEndedTombstones(room, userId, successorId);
        }
    }

    private static void requireUpgradeRight(Room room, String userId) {
        if (!UpgradeLinks.mayUpgrade(room, userId)) {
            throw MatrixException.createForbiddenError(
                    "the user's power level is below the level that m.room.tombstone requires");
        }
        requireNoSeal(room, userId);
    }

    /** No seal can bind a creator of a replacement, so a sealed user must neither become one nor end an upgrade. */
    static void requireNoSeal(Room room, String userId) {
        String stateKey = findSealKey(room, userId);
        if (stateKey != null) {
            throw MatrixException.createForbiddenError("the seal " + stateKey + " in " + room.getId() + " forbids "
                    + userId + " to change a tombstone or to be a creator of a replacement");
        }
    }

    /** Returns the state key of a moderator's seal that names {@code userId}, or null. An automatic seal is never copied. */
    static @Nullable String findSealKey(Room room, String userId) {
        for (String stateKey : List.of(
                StateChange.USER_SEAL_PREFIX + userId,
                StateChange.SERVER_SEAL_PREFIX + Identifiers.getServerName(userId))) {
            StateEvent event = room.getCurrentState().get(EventTypes.SEAL, stateKey);
            if (event != null && new StateWrite(room, event).isManualSeal()) {
                return stateKey;
            }
        }
        return null;
    }

    static List<String> listCreators(Room room) {
        return room.getCurrentState().getPowerLevels().listUsersAbove(PowerLevels.INFINITE - 1);
    }
}
