package org.dunmore.weft.server.admin;

import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.auth.StateChange;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.core.view.Seals;
import org.dunmore.weft.core.view.UpgradeRecords;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.ClientErrors;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.SlicedLoop;
import org.dunmore.weft.server.client.room.OperatorRooms;
import org.dunmore.weft.server.client.room.RoomAccess;
import org.dunmore.weft.server.client.upgrade.RoomTakeover;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Request;
import org.dunmore.weft.server.http.Response;
import org.dunmore.weft.server.moderation.StolenEvents;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** One run of {@code weft contain}. It writes only ordinary events and stores nothing else, so a repetition completes an interrupted run. */
final class Containment {
    /** Marks a seal that {@code lift} may end. */
    private static final String SEAL_MARK = "org.dunmore.weft.containment";

    private static final int MAX_LISTED_CHANGES = 20;

    private final AdminContext admin;
    private final ServerContext context;
    private final OperatorRooms operator;
    private final String serverName;
    private final long startMillis;
    private final boolean isDryRun;
    private final boolean liftsSeals;

    private @Nullable Room redactorRoom;
    private int redactorFrontier;
    private @Nullable String redactorId;

    Containment(AdminContext admin, Request request) {
        this.admin = admin;
        context = admin.server();
        operator = admin.clientApi().getOperatorRooms();
        JsonFields body =
                JsonFields.parseBody(request).requireOnlyProperties("server_name", "since_ts", "dry_run", "lift");
        serverName = body.getString("server_name");
        startMillis = body.requireProperty("since_ts").object().get("since_ts").longValue(-1);
        isDryRun = body.getBoolean("dry_run", false);
        liftsSeals = body.getBoolean("lift", false);
        if (startMillis < 0 || startMillis > context.time().getWallMillis()) {
            throw MatrixException.createInvalidParameterError("since_ts must be a time in the past");
        }
        if (!Identifiers.isServerName(serverName)
                || context.rooms().getRooms().stream().noneMatch(this::hasRevokedOrigin)) {
            throw MatrixException.createNotFoundError("no stored room has an event of a revoked key of " + serverName
                    + "; first run \"weft key announce-revocation\"");
        }
        if (liftsSeals && context.gateway().isServerRevoked(serverName)) {
            throw MatrixException.createForbiddenError(
                    "the server " + serverName + " has no new key, so its seals must stay");
        }
    }

    CompletableFuture<Response> containServer() {
        ObjectNode report = JsonFields.createObject();
        ArrayNode entries = report.putArray("rooms");
        return SlicedLoop.runSteps(context, context.rooms().getRooms(), room -> {
                    if (room.isDeleted() || !isAffected(room)) {
                        return CompletableFuture.completedFuture(null);
                    }
                    ObjectNode entry = JsonFields.createObject();
                    return operator.rooms()
                            .prepareRoom(room.getId())
                            .thenCompose(_ -> containRoom(room, entry))
                            .exceptionallyCompose(failure -> recordFailure(failure, entry))
                            .thenRun(() -> {
                                if (isJoined(room) || entry.has("replacement_room") || entry.has("error")) {
                                    entries.add(entry.setAll(
                                            operator.describeRoom(room).retain("room_id", "name")));
                                }
                            });
                })
                .thenApply(_ -> Response.fromJson(
                        report.put("complete", !context.gateway().getRecovery().mayLackRooms())));
    }

    private static CompletableFuture<Void> recordFailure(Throwable failure, ObjectNode entry) {
        if (!(ClientErrors.mapException(ClientErrors.unwrapException(failure)) instanceof MatrixException error)) {
            return CompletableFuture.failedFuture(failure);
        }
        entry.put("error", error.getMessage());
        return CompletableFuture.completedFuture(null);
    }

    /** With a creator's rights, the thief can have removed all local users. An upgrade copies a seal to a room without a revoked origin. */
    private boolean isAffected(Room room) {
        return hasRevokedOrigin(room)
                ? isJoined(room) || RoomTakeover.hasCreatorOn(room, serverName)
                : liftsSeals && isJoined(room) && readSeal(room, SEAL_MARK);
    }

    private boolean isJoined(Room room) {
        return room.getServers().isJoined(context.serverName());
    }

    private boolean hasRevokedOrigin(Room room) {
        return room.getChains().getOrigins().stream().anyMatch(origin -> isStolenKey(origin.getCertificate()));
    }

    private boolean isStolenKey(ServerCertificate certificate) {
        return certificate.name().equals(serverName)
                && admin.node().getDirectory().isRevoked(certificate.key());
    }

    /** A seal hides what has not arrived, so it is set before the redactions and lifted after them. */
    private CompletableFuture<Void> containRoom(Room room, ObjectNode entry) {
        boolean isRevoked = context.gateway().isServerRevoked(serverName);
        boolean needsTakeover = isRevoked && RoomTakeover.hasCreatorOn(room, serverName);
        if (needsTakeover) {
            entry.put("seal", "impossible");
        } else if (isRevoked && !readSeal(room, Seals.SEALED)) {
            entry.put("seal", writeSeal(room, true) ? "set" : "forbidden");
        }
        StolenEvents stolenEvents = new StolenEvents(
                room, this::isStolenKey, startMillis, context.time().getWallMillis());
        Iterable<Integer> positions =
                () -> Stream.iterate(0, position -> position < room.getLength(), position -> position + 1)
                        .iterator();
        return SlicedLoop.runActions(context, positions, position -> {
                    if (stolenEvents.scanEvent(position)) {
                        hideEvent(room, room.getEvent(position), entry);
                    }
                })
                .thenCompose(_ -> {
                    if (liftsSeals && readSeal(room, SEAL_MARK)) {
                        entry.put("seal", !entry.has("shown_count") && writeSeal(room, false) ? "lifted" : "forbidden");
                    }
                    return needsTakeover
                            ? replaceRoom(room, stolenEvents, entry)
                            : CompletableFuture.completedFuture(null);
                });
    }

    private CompletableFuture<Void> replaceRoom(Room room, StolenEvents stolenEvents, ObjectNode entry) {
        RoomTakeover takeover =
                admin.clientApi().getUpgrades().prepareTakeover(room, serverName, stolenEvents::containsPosition);
        Room existing = takeover.findSuccessor().orElse(null);
        String creatorId =
                existing == null ? takeover.findCreator() : existing.getEvent(0).getSender();
        if (creatorId == null) {
            return CompletableFuture.completedFuture(null);
        }
        if (isDryRun) {
            entry.put("creator", creatorId)
                    .put(
                            "replacement_room",
                            existing == null ? null : existing.getId().toString());
            return CompletableFuture.completedFuture(null);
        }
        Room successor = existing == null ? takeover.createSuccessor(creatorId) : existing;
        entry.put("creator", creatorId)
                .put("replacement_room", successor.getId().toString());
        return takeover.completeSuccessor(successor)
                .thenAccept(movesMembers -> entry.put("moves_members", movesMembers)
                        .putPOJO("aliases", operator.aliases().listAliases(successor.getId())));
    }

    private boolean readSeal(Room room, String property) {
        return RoomAccess.getStateContent(room, EventTypes.SEAL, StateChange.SERVER_SEAL_PREFIX + serverName)
                .path(property)
                .booleanValue(false);
    }

    /** Returns false if no local user has the right. */
    private boolean writeSeal(Room room, boolean isSealed) {
        PowerLevels levels = room.getCurrentState().getPowerLevels();
        String authorId = operator.findAuthor(
                        room, level -> level >= levels.getBanLevel() && levels.exceedsServer(level, serverName))
                .orElse(null);
        ObjectNode content = JsonFields.createObject();
        return writeEvent(
                room,
                authorId,
                EventTypes.SEAL,
                StateChange.SERVER_SEAL_PREFIX + serverName,
                isSealed ? content.put(Seals.SEALED, true).put(SEAL_MARK, true) : content);
    }

    private void hideEvent(Room room, StoredEvent event, ObjectNode entry) {
        RoomView view = admin.clientApi().getView(room);
        if (event.getType().equals(EventTypes.REDACTION) && !view.isVoid(event)) {
            incrementCount(entry, "redaction_count");
        } else if (event.isState() && entry.path("changes").size() < MAX_LISTED_CHANGES) {
            entry.withArrayProperty("changes")
                    .add((event.getType() + " " + event.getLocalBody().stateKey()).strip());
        }
        if (event.getPosition() == 0
                || UpgradeRecords.isRecord(event)
                || view.showContent(event.getPosition(), view.createDependencies())
                                .redaction()
                        != null) {
            return;
        }
        ObjectNode content = JsonFields.createObject()
                .put("redacts", event.getId().toString())
                .put("reason", "Sent after the theft of " + serverName);
        incrementCount(
                entry,
                writeEvent(room, findRedactor(room), EventTypes.REDACTION, null, content)
                        ? "hidden_count"
                        : "shown_count");
    }

    /** The search visits all members, so its result is kept until the state changes. */
    private @Nullable String findRedactor(Room room) {
        if (!room.equals(redactorRoom) || redactorFrontier != room.getCurrentFrontier()) {
            PowerLevels levels = room.getCurrentState().getPowerLevels();
            long minLevel = Math.max(levels.getRedactLevel(), levels.getRequiredLevel(EventTypes.REDACTION, false));
            redactorId = operator.findAuthor(room, level -> level >= minLevel).orElse(null);
            redactorRoom = room;
            redactorFrontier = room.getCurrentFrontier();
        }
        return redactorId;
    }

    private boolean writeEvent(
            Room room, @Nullable String authorId, String type, @Nullable String stateKey, ObjectNode content) {
        if (authorId != null && !isDryRun) {
            ClientErrors.requireStorage(context);
            operator.rooms().authorEvent(room, authorId, type, stateKey, content);
        }
        return authorId != null;
    }

    private static void incrementCount(ObjectNode entry, String name) {
        entry.put(name, entry.path(name).intValue(0) + 1);
    }
}
