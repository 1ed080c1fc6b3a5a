package org.dunmore.weft.server.client.room;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.auth.StateChangeParser;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.view.Contents;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.account.Session;
import org.dunmore.weft.server.client.account.SessionRouter;
import org.dunmore.weft.server.client.common.ClientErrors;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Response;
import org.jspecify.annotations.Nullable;

/** Creates a room with all its initial events in one task, so that they commit together or not at all. */
public final class CreateRoomEndpoint {
    /** The events of a new room that count as one write. */
    private static final int ORDINARY_EVENT_COUNT = 12;

    private final ServerContext context;
    private final Memberships memberships;
    private final Aliases aliases;
    private final RoomDirectory directory;
    private final Transactions transactions;

    public CreateRoomEndpoint(
            ServerContext context,
            Memberships memberships,
            Aliases aliases,
            RoomDirectory directory,
            Transactions transactions) {
        this.context = context;
        this.memberships = memberships;
        this.aliases = aliases;
        this.directory = directory;
        this.transactions = transactions;
    }

    public void addRoutes(SessionRouter routes) {
        routes.addAsyncWriteRoute("POST", "/createRoom", (request, session) -> {
            routes.requireOwnPassword(session);
            JsonFields body = JsonFields.parseBody(request);
            if (RoomPlan.selectsDefaultVersion(body.findString("room_version"))) {
                body.object().remove("room_version");
            }
            return memberships
                    .inviteeServers
                    .probeServers(RoomPlan.parseInvitees(body))
                    .thenCompose(_ -> checkEncryption(body, session))
                    .thenApply(_ -> {
                        routes.requireValidToken(session.tokenHash());
                        ClientErrors.requireStorage(context);
                        return createRoom(routes, body, session);
                    });
        });
    }

    /** The check may wait for other servers, so it has a plan of its own, whose version and alias do not matter. */
    private CompletableFuture<Void> checkEncryption(JsonFields body, Session session) {
        return body.getObjects("initial_state").stream()
                        .anyMatch(event -> event.getString("type").equals(EventTypes.ENCRYPTION))
                ? memberships.encryptionPolicy.checkNewRoom(RoomPlan.planEvents(
                        session.userId(),
                        new JsonFields(body.object().deepCopy()),
                        null,
                        _ -> RoomVersion.MATRIX_12,
                        memberships))
                : CompletableFuture.completedFuture(null);
    }

    private Response createRoom(SessionRouter routes, JsonFields body, Session session) {
        String transactionId = body.findString("org.dunmore.weft.transaction_id", Identifiers.MAX_BYTES);
        String createdRoomId = transactionId == null ? null : transactions.findCreatedRoomId(session, transactionId);
        if (createdRoomId != null) {
            return Response.fromJson(JsonFields.createObject().put("room_id", createdRoomId));
        }
        boolean isPublished = RoomDirectory.isPublic(body, false);
        String aliasName = body.getString("room_alias_name", "");
        String alias = aliasName.isEmpty() ? null : "#" + aliasName + ":" + context.serverName();
        if (alias != null && aliases.isTaken(session, alias)) {
            throw new MatrixException(400, "M_ROOM_IN_USE", "alias " + alias + " already exists");
        }
        if (alias != null) {
            aliases.requireNamespace(session, alias);
        }
        List<EventBody> events = RoomPlan.planEvents(
                session.userId(),
                body,
                alias,
                invitees ->
                        memberships.inviteeServers.selectDefaultVersion(invitees, body.getBoolean("is_direct", false)),
                memberships);

        boolean federated = StateChangeParser.isFederated(events.getFirst());
        RoomVersion version = requireNonNull(RoomVersion.findVersion(
                Contents.parseContent(events.getFirst()).path("room_version").stringValue()));
        // Unless the request names a version, an outdated server does not fail it: its users can join after its
        // upgrade.
        RoomVersion requiredVersion = body.findString("room_version") == null ? RoomVersion.MATRIX_12 : version;
        events.forEach(event -> validateEvent(event, alias, federated, requiredVersion));
        routes.admitBulkEvents(session, events.size() - ORDINARY_EVENT_COUNT);

        Room room = storeRoom(context, memberships, events);
        if (alias != null) {
            aliases.storeAlias(alias, room.getId(), session.userId());
        }
        if (transactionId != null) {
            transactions.storeCreatedRoom(session, transactionId, room);
        }
        if (isPublished) {
            directory.setPublished(room.getId(), true);
        }
        return Response.fromJson(
                JsonFields.createObject().put("room_id", room.getId().toString()));
    }

    /** Creates a room from {@code events}, which {@link RoomPlan#requireAuthorized} has accepted. */
    public static Room storeRoom(ServerContext context, Memberships memberships, List<EventBody> events) {
        memberships.roomLimit.admitRoom(events.getFirst().sender());
        return storeExemptRoom(context, memberships, events);
    }

    /** Like {@link #storeRoom}, without the {@link RoomLimit}. */
    static Room storeExemptRoom(ServerContext context, Memberships memberships, List<EventBody> events) {
        // No peer can hold a chain of a new room, so there is no need for prepareSend.
        Room room = context.rooms()
                .createRoom(events.getFirst().sender(), events.getFirst().content());
        context.gateway().getRecovery().recordAuthoredEvent(room, room.getEvent(0));
        events.subList(1, events.size()).forEach(event -> memberships.appendInitialEvent(room, event));
        return room;
    }

    /** Applies the checks of {@code PUT /state} that are not authorization rules. */
    private void validateEvent(EventBody event, @Nullable String alias, boolean federated, RoomVersion version) {
        if (event.type().equals(EventTypes.MEMBER)) {
            memberships.validateInvite(
                    requireNonNull(event.stateKey()), Contents.parseContent(event), federated, version);
        } else if (event.type().equals(Aliases.CANONICAL_ALIAS_TYPE)) {
            aliases.validateInitialAliases(new JsonFields(Contents.parseContent(event)), alias);
        } else if (event.type().equals(ServerAcls.EVENT_TYPE)) {
            throw MatrixException.createForbiddenError(
                    "initial_state cannot have " + ServerAcls.EVENT_TYPE + "; send it once the room exists");
        }
    }
}
