package org.dunmore.weft.server.client.room;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.view.Contents;
import org.dunmore.weft.core.view.RedactionCancellations;
import org.dunmore.weft.core.view.RetentionPolicies;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.core.view.UpgradeRecords;
import org.dunmore.weft.server.client.account.Session;
import org.dunmore.weft.server.client.account.SessionRouter;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.keys.EncryptedRooms;
import org.dunmore.weft.server.client.keys.KeyCitations;
import org.dunmore.weft.server.client.levels.LevelEdits;
import org.dunmore.weft.server.client.upgrade.CopyMark;
import org.dunmore.weft.server.client.upgrade.RoomUpgrades;
import org.dunmore.weft.server.client.upgrade.UpgradeLinks;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Request;
import org.dunmore.weft.server.http.Response;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** Sending of messages, redactions and state events. */
public final class SendEndpoints {
    /** A client whose sync lags behind a room's encryption would otherwise send plaintext to it. */
    private static final String UNLESS_ENCRYPTED_PARAMETER = "org.dunmore.weft.unless_encrypted";

    private static final String TRANSACTION_ID_PROPERTY = "org.dunmore.weft.transaction_id";

    private static final Set<String> MODERATION_TYPES = Set.of(
            EventTypes.MEMBER,
            EventTypes.POWER_LEVELS,
            EventTypes.JOIN_RULES,
            EventTypes.SEAL,
            RetentionPolicies.EVENT_TYPE);

    private final SessionRouter routes;
    private final RoomAccess rooms;
    private final Transactions transactions;
    private final Memberships memberships;
    private final Aliases aliases;
    private final LevelEdits levelEdits;
    private final KeyCitations keyCitations;
    private final RoomUpgrades upgrades;
    private final ServerAcls acls;
    private final Function<Room, RoomView> views;

    public SendEndpoints(
            SessionRouter routes,
            RoomAccess rooms,
            Transactions transactions,
            Memberships memberships,
            Aliases aliases,
            LevelEdits levelEdits,
            KeyCitations keyCitations,
            RoomUpgrades upgrades,
            ServerAcls acls,
            Function<Room, RoomView> views) {
        this.routes = routes;
        this.rooms = rooms;
        this.transactions = transactions;
        this.memberships = memberships;
        this.aliases = aliases;
        this.levelEdits = levelEdits;
        this.keyCitations = keyCitations;
        this.upgrades = upgrades;
        this.acls = acls;
        this.views = views;
    }

    public void addRoutes() {
        routes.addAsyncRoute("PUT", "/rooms/{roomId}/send/{eventType}/{txnId}", (request, session) -> {
            String type = request.getPathParameter("eventType");
            return sendMessage(request, session, "send/" + type, type, () -> JsonFields.parseBody(request));
        });
        routes.addAsyncRoute("PUT", "/rooms/{roomId}/redact/{eventId}/{txnId}", (request, session) -> {
            String targetId = request.getPathParameter("eventId");
            return sendMessage(
                    request,
                    session,
                    "redact/" + targetId,
                    EventTypes.REDACTION,
                    () -> new JsonFields(
                            JsonFields.parseOptionalBody(request).object().put("redacts", targetId)));
        });
        routes.addAsyncWriteRoute("PUT", "/rooms/{roomId}/state/{eventType}", this::sendState);
        routes.addAsyncWriteRoute("PUT", "/rooms/{roomId}/state/{eventType}/{stateKey}", this::sendState);
    }

    /** The body is parsed after the wait for the room, because a tree can take 50 times the bytes that HTTP limits. */
    private CompletableFuture<Response> sendMessage(
            Request request, Session session, String endpoint, String type, Supplier<JsonFields> contentParser) {
        routes.requireOwnPassword(session);
        String transactionId = request.getPathParameter("txnId");
        if (JsonFields.requireMaxBytes("txnId", transactionId, Identifiers.MAX_BYTES)
                .isEmpty()) {
            throw MatrixException.createMissingParameterError("txnId");
        }
        Transactions.Transaction transaction = new Transactions.Transaction(session, endpoint, transactionId);
        return rooms.prepareMessage(RoomAccess.parseRoomId(request)).thenApply(room -> {
            // A repeated request is confirmed even on a full disk or after a ban: its event is saved.
            int position = transactions.findPosition(room, transaction);
            if (position >= 0) {
                return createResponse(room.getEvent(position));
            }
            StoredEvent event = transactions.runTransaction(room, transaction, getStableBody(request, type), () -> {
                if (type.equals(EventTypes.REDACTION)) {
                    routes.admitCleanup(session);
                } else {
                    routes.admitWrite(session);
                }
                if (request.getQueryBoolean(UNLESS_ENCRYPTED_PARAMETER)) {
                    requireUnencryptedRoom(rooms.getJoinedRoom(room.getId(), session.userId()));
                }
                memberships.encryptionPolicy.checkMessage(type);
                JsonFields content = contentParser.get();
                if (type.equals(EventTypes.REDACTION)) {
                    requireRedactionRight(room.getId(), session.userId(), content.getString("redacts"));
                }
                RelationRules.validateRelation(views.apply(room), session.userId(), type, content.object());
                keyCitations.addCitations(room, session.userId(), type, content.object());
                return rooms.authorEvent(room, session.userId(), type, null, content.object());
            });
            return createResponse(event);
        });
    }

    /** Returns the part of the body that a retry repeats. The web client encrypts a message again for each attempt. */
    private static byte[] getStableBody(Request request, String type) {
        String messageId = type.equals(KeyCitations.ENCRYPTED_TYPE)
                ? JsonFields.parseBody(request)
                        .object()
                        .path(TRANSACTION_ID_PROPERTY)
                        .stringValue("")
                : "";
        return messageId.isEmpty() ? request.getBody() : messageId.getBytes(UTF_8);
    }

    private static void requireUnencryptedRoom(Room room) {
        if (EncryptedRooms.isEncrypted(room.getCurrentState())) {
            throw new MatrixException(
                    400,
                    "ORG.DUNMORE.WEFT_ENCRYPTED_ROOM",
                    UNLESS_ENCRYPTED_PARAMETER + " is true, and the room is encrypted");
        }
    }

    /** The authorization rules accept any redaction, and other servers trust this one for its own users' events. */
    private void requireRedactionRight(RoomId roomId, String userId, String targetId) {
        Room room = rooms.getJoinedRoom(roomId, userId);
        PowerLevels levels = room.getCurrentState().getPowerLevels();
        StoredEvent target = RoomAccess.getEvent(room, targetId);
        if (!target.getSender().equals(userId) && levels.getUserLevel(userId) < levels.getRedactLevel()) {
            // A 403 would confirm the ID of a hidden event.
            var _ = RoomAccess.getVisibleEvent(views.apply(room), userId, targetId);
            throw MatrixException.createForbiddenError("the sender's power level is below the redact level");
        }
        if (target.isState() && UpgradeLinks.TOMBSTONE_TYPES.contains(target.getType())) {
            upgrades.requireRightInReplacement(room, userId);
        }
        if (UpgradeRecords.isRecord(target)) {
            throw MatrixException.createForbiddenError("events of the type " + target.getType()
                    + " have no text, and their erasure could change the room's state");
        }
    }

    private CompletableFuture<Response> sendState(Request request, Session session) {
        routes.requireOwnPassword(session);
        RoomId roomId = RoomAccess.parseRoomId(request);
        String sender = session.userId();
        String type = request.getPathParameter("eventType");
        String stateKey = Objects.requireNonNullElse(request.findPathParameter("stateKey"), "");
        boolean isOwnJoin = type.equals(EventTypes.MEMBER)
                && stateKey.equals(sender)
                && JsonFields.parseBody(request).getString("membership").equals(Membership.JOIN.getJsonValue());
        request.permitBodyEviction();
        return (isOwnJoin ? memberships.prepareJoin(roomId, sender, List.of()) : rooms.prepareRoom(roomId))
                .thenCompose(room -> memberships
                        .encryptionPolicy
                        .checkStateEvent(
                                roomId,
                                sender,
                                type,
                                stateKey,
                                () -> JsonFields.parseBody(request).object())
                        .thenCompose(_ -> type.equals(Aliases.CANONICAL_ALIAS_TYPE)
                                ? aliases.checkRemoteAliases(room, sender, JsonFields.parseBody(request))
                                : CompletableFuture.<Void>completedFuture(null))
                        .thenApply(_ -> room))
                .thenApply(room -> {
                    routes.requireValidToken(session.tokenHash());
                    JsonFields content = JsonFields.parseBody(request);
                    // A client that edits the content of a copy returns this property too.
                    content.object().remove(CopyMark.PROPERTY);
                    if (type.equals(EventTypes.POWER_LEVELS)) {
                        PowerLevels levels = room.getCurrentState().getPowerLevels();
                        removeCreators(content.object(), user -> levels.getUserLevel(user) == PowerLevels.INFINITE);
                        if (stateKey.isEmpty()) {
                            return createResponse(levelEdits.writeDocument(
                                    rooms.getJoinedRoom(roomId, sender),
                                    session,
                                    content.object(),
                                    delta -> rooms.authorEvent(room, sender, type, stateKey, delta)));
                        }
                    } else if (type.equals(Aliases.CANONICAL_ALIAS_TYPE)) {
                        aliases.validateCanonicalAlias(room, content);
                    } else if (type.equals(ServerAcls.EVENT_TYPE) && stateKey.isEmpty()) {
                        return createResponse(acls.writeAcl(rooms.getJoinedRoom(roomId, sender), sender, content));
                    } else if (UpgradeLinks.TOMBSTONE_TYPES.contains(type)) {
                        upgrades.prepareTombstone(room, sender, content.object());
                    } else if (type.equals(UpgradeRecords.EXCLUSION_TYPE)
                            || type.equals(RedactionCancellations.EVENT_TYPE)) {
                        throw MatrixException.createForbiddenError("only servers write events of the type " + type);
                    } else if (isOwnJoin) {
                        memberships.encryptionPolicy.checkJoin(room, sender);
                    }
                    StoredEvent repeated = findRepeatedEvent(room, sender, type, stateKey, content.object());
                    if (repeated != null) {
                        return createResponse(repeated);
                    }
                    StoredEvent event = type.equals(EventTypes.MEMBER)
                            ? memberships.authorMemberEvent(room, sender, stateKey, content.object())
                            : rooms.authorEvent(room, sender, type, stateKey, content.object());
                    if (isOwnJoin) {
                        memberships.confirmJoin(roomId, sender);
                    }
                    return createResponse(event);
                });
    }

    /**
     * Returns the room's last state event if it equals the requested one. Moderation is always written again, because its
     * effect depends on the messages that precede it. So is a retention policy, whose first event a member may ignore.
     */
    private @Nullable StoredEvent findRepeatedEvent(
            Room room, String sender, String type, String stateKey, ObjectNode content) {
        StateEvent current = room.getCurrentState().get(type, stateKey);
        if (current == null || MODERATION_TYPES.contains(type) || !RoomAccess.isJoined(room, sender)) {
            return null;
        }
        StoredEvent event = room.getEvent(current.getPosition());
        return event.getFrontierAfter() == room.getCurrentFrontier()
                        && event.getSender().equals(sender)
                        && views.apply(room).isShownInFull(event.getPosition())
                        && Contents.parseContent(event.getBody()).equals(content)
                ? event
                : null;
    }

    /**
     * Room version 12 forbids creators in {@code users}, but older clients list them as administrators. An attempt to
     * demote a creator stays in the content, so that authorization refuses it.
     */
    static void removeCreators(ObjectNode powerLevels, Predicate<String> isCreator) {
        if (powerLevels.get("users") instanceof ObjectNode users) {
            users.properties()
                    .removeIf(entry -> entry.getValue().asLong(0) >= RoomPlan.ADMINISTRATOR_LEVEL
                            && isCreator.test(entry.getKey()));
        }
    }

    private static Response createResponse(StoredEvent event) {
        return Response.fromJson(("{\"event_id\":\"" + event.getId() + "\"}").getBytes(UTF_8));
    }
}
