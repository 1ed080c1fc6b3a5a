package org.dunmore.weft.server.admin;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateCategory;
import org.dunmore.weft.core.view.RoomMoves;
import org.dunmore.weft.federation.erasure.ForgottenRoomDeleter;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.ClientErrors;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.SlicedLoop;
import org.dunmore.weft.server.client.room.OperatorRooms;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Request;
import org.dunmore.weft.server.http.Response;

/** Leaves and forgets a replaced room that two other servers hold, so that the {@link ForgottenRoomDeleter} deletes it at once. */
record RoomRetirement(AdminContext admin, ServerContext context, RoomEndpoints rooms, OperatorRooms operator) {
    private static final int MIN_HOLDER_COUNT = 2;

    CompletableFuture<Response> retireRoom(Request request) {
        Set<String> holderNames = new TreeSet<>(
                JsonFields.parseBody(request).requireOnlyProperties("servers").getStrings("servers"));
        if (holderNames.size() < MIN_HOLDER_COUNT || holderNames.contains(context.serverName())) {
            throw MatrixException.createInvalidParameterError(
                    "servers must name " + MIN_HOLDER_COUNT + " other servers that keep the room");
        }
        ClientErrors.requireCleanupStorage(context);
        Room room = rooms.findRoom(request);
        requireReplacement(room);
        ForgottenRoomDeleter deleter = admin.eraser().getRoomDeleter();
        return deleter.citesUploads(room)
                .thenComposeAsync(
                        citesUploads -> {
                            if (citesUploads) {
                                throw MatrixException.createForbiddenError(
                                        "the room cites files that only this server serves; redact and erase those messages first");
                            }
                            return confirmHolders(room, holderNames);
                        },
                        context.eventLoop())
                .thenComposeAsync(
                        _ -> {
                            operator.deleteAddresses(room);
                            return operator.removeLocalUsers(room, true);
                        },
                        context.eventLoop())
                .thenApply(userIds -> {
                    deleter.skipQuarantine(room.getId());
                    return Response.fromJson(Map.of("user_ids", userIds));
                });
    }

    private void requireReplacement(Room room) {
        RoomId successorId = context.rooms().getRooms().stream()
                .filter(other -> room.getId().equals(RoomMoves.findPredecessorId(other)))
                .map(Room::getId)
                .findFirst()
                .orElse(null);
        if (successorId == null) {
            throw MatrixException.createForbiddenError("the room " + room.getId() + " has not been replaced");
        }
        if (admin.clientApi().getRoomUsage().hasHeldPredecessor(room)) {
            throw MatrixException.createForbiddenError("first retire the room that " + room.getId() + " has replaced");
        }
        Room successor = context.rooms().findRoom(successorId);
        List<String> unmovedIds = operator.streamLocalUsers(room, StateCategory.JOIN)
                .filter(userId -> successor == null
                        || !Set.of(Membership.JOIN, Membership.LEAVE, Membership.BAN)
                                .contains(successor.getCurrentState().getMembership(userId)))
                .toList();
        if (!unmovedIds.isEmpty()) {
            throw MatrixException.createForbiddenError(
                    "these users have not moved to the replacement " + successorId + ": " + unmovedIds);
        }
    }

    /** The tips commit to every event. After the leaves no member answers, and the deleter waits for their receipts instead. */
    private CompletableFuture<Void> confirmHolders(Room room, Set<String> holderNames) {
        for (String name : holderNames) {
            if (!room.getServers().isJoined(name) || context.gateway().isServerRevoked(name)) {
                throw MatrixException.createForbiddenError(
                        "the server " + name + " has no member in the room, or its key is revoked");
            }
        }
        return SlicedLoop.runSteps(
                context,
                room.getServers().isJoined(context.serverName()) ? room.getTipIds() : List.of(),
                tipId -> context.gateway().findHolders(room.getId(), tipId).thenAccept(confirmedNames -> {
                    List<String> missingNames = holderNames.stream()
                            .filter(name -> !confirmedNames.contains(name))
                            .toList();
                    if (!missingNames.isEmpty()) {
                        throw new MatrixException(
                                502,
                                "M_UNKNOWN",
                                "the servers " + missingNames + " have not confirmed the event " + tipId
                                        + "; retry when they are in contact");
                    }
                }));
    }
}
