package org.dunmore.weft.server.admin;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.account.Accounts;
import org.dunmore.weft.server.client.common.ClientErrors;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.SlicedLoop;
import org.dunmore.weft.server.client.room.OperatorRooms;
import org.dunmore.weft.server.client.room.RoomAccess;
import org.dunmore.weft.server.http.Request;
import org.dunmore.weft.server.http.Response;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Takes this server out of the federation: it appoints administrators, and then deactivates all users, who leave their rooms. */
record ServerRetirement(AdminContext admin, ServerContext context, OperatorRooms operator, Accounts accounts) {
    CompletableFuture<Response> retireServer(Request request) {
        JsonFields body = JsonFields.parseBody(request).requireOnlyProperties("successors", "dry_run");
        List<String> successorIds = body.getStrings("successors");
        successorIds.forEach(userId -> JsonFields.requireUserId("each element of successors", userId));
        boolean isDryRun = body.requireProperty("dry_run").getBoolean("dry_run", true);
        if (context.gateway().getServerLog().mayRowsReturn()
                || context.gateway().getRecovery().mayLackRooms()) {
            throw ClientErrors.createCatchingUpError("accounts and rooms", "retire it when the recovery has finished");
        }
        List<String> userIds =
                accounts.listUserIds().stream().filter(accounts::canBeMember).toList();
        ObjectNode report = JsonFields.createObject().put("user_count", userIds.size());
        ArrayNode entries = report.putArray("rooms");
        return SlicedLoop.runSteps(
                        context,
                        context.rooms().getRooms().stream()
                                .filter(room -> room.getServers().isJoined(context.serverName()))
                                .toList(),
                        room -> operator.rooms()
                                .prepareRoom(room.getId())
                                .thenRun(() -> entries.add(handOverRoom(room, successorIds, isDryRun))))
                .thenCompose(_ -> SlicedLoop.runActions(
                        context,
                        isDryRun ? List.<String>of() : userIds,
                        userId -> accounts.deactivateUser(userId.substring(1, userId.indexOf(':')))))
                .thenApply(_ -> Response.fromJson(report));
    }

    private ObjectNode handOverRoom(Room room, List<String> successorIds, boolean isDryRun) {
        ObjectNode entry = operator.describeRoom(room).retain("room_id", "name");
        entry.putPOJO("aliases", operator.aliases().listAliases(room.getId()));
        PowerLevels levels = room.getCurrentState().getPowerLevels();
        List<String> remainingIds = RoomAccess.streamMembers(room, Long.MIN_VALUE)
                .filter(userId -> isRemaining(Identifiers.getServerName(userId)))
                .toList();
        if (remainingIds.isEmpty()) {
            return entry.put("outcome", "lost");
        }
        String highestId = remainingIds.getFirst();
        if (levels.getUserLevel(highestId) >= OperatorRooms.getAdministratorLevel(room)
                || operator.findAdministrator(room).isEmpty()) {
            return entry.put("outcome", "left");
        }
        Optional<String> successorId = successorIds.stream()
                .filter(remainingIds::contains)
                .findFirst()
                .or(() -> Optional.of(highestId)
                        .filter(userId -> remainingIds.size() == 1
                                || levels.getUserLevel(userId) > levels.getDefaultUserLevel()));
        if (successorId.isEmpty()) {
            return entry.put("outcome", "without_administrator");
        }
        if (!isDryRun) {
            operator.makeAdministrator(room, successorId.get());
        }
        return entry.put("outcome", "handed_over").put("user_id", successorId.get());
    }

    /** Lists the shared rooms that this server has not left, or whose members have not confirmed its last events. */
    Response listPendingRooms() {
        return Response.fromJson(JsonFields.createObject()
                .putPOJO(
                        "pending_room_ids",
                        context.rooms().getRooms().stream()
                                .filter(room -> room.getServers().getJoinedServers().stream()
                                                .anyMatch(this::isRemaining)
                                        && !admin.node().hasDeliveredLastEvents(room))
                                .map(room -> room.getId().toString())
                                .toList()));
    }

    private boolean isRemaining(String serverName) {
        return !serverName.equals(context.serverName()) && !context.gateway().isServerRevoked(serverName);
    }
}
