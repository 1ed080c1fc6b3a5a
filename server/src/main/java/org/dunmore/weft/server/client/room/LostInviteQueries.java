package org.dunmore.weft.server.client.room;

import java.util.HashSet;
import java.util.Set;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.recovery.RecoveryGate;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.RemoteQueries;
import org.dunmore.weft.server.http.MatrixException;
import tools.jackson.databind.node.ObjectNode;

/** Asks an inviter's server whether a data loss has destroyed a delivered invite, which that server then cannot withdraw. */
final class LostInviteQueries {
    private static final String QUERY_TYPE = "invite";

    private final ServerContext context;
    private final RemoteQueries queries;
    private final Set<EventId> queriedInviteIds = new HashSet<>();

    LostInviteQueries(ServerContext context, RemoteQueries queries) {
        this.context = context;
        this.queries = queries;
        queries.addHandler(QUERY_TYPE, this::answerQuery);
    }

    /** Runs {@code lossCallback} if {@code serverName} reports the invite as lost, and this server can store a change. */
    void checkInvite(String serverName, RoomId roomId, String userId, EventId inviteId, Runnable lossCallback) {
        if (!queriedInviteIds.add(inviteId)) {
            return;
        }
        ObjectNode arguments = JsonFields.createObject()
                .put("room_id", roomId.toString())
                .put("user_id", userId)
                .put("event_id", inviteId.toString());
        var _ = queries.sendQuery(serverName, QUERY_TYPE, arguments, answer -> answer.getBoolean("lost", false))
                .exceptionally(_ -> false)
                .thenAccept(isLost -> {
                    queriedInviteIds.remove(inviteId);
                    if (isLost && context.commitGate().isStorageAvailable()) {
                        lossCallback.run();
                    }
                });
    }

    /** An event about another user counts as absent, so that the answer confirms no other event ID. */
    private ObjectNode answerQuery(JsonFields query) {
        String userId = JsonFields.requireUserId("user_id", query.getString("user_id"));
        if (!Identifiers.isUserOfServer(userId, query.getString("origin"))) {
            throw MatrixException.createForbiddenError("user_id does not belong to the server that asks");
        }
        try {
            RoomId roomId = RoomId.parse(query.getString("room_id"));
            EventId inviteId = EventId.parse(query.getString("event_id"));
            Room room = context.rooms().findRoom(roomId);
            int position = room == null ? -1 : room.findPosition(inviteId);
            boolean isHeld = room != null
                    && position >= 0
                    && userId.equals(room.getEvent(position).getBody().stateKey());
            RecoveryGate recovery = context.gateway().getRecovery();
            return JsonFields.createObject()
                    .put("lost", !isHeld && recovery.isReady(null) && !recovery.mayLackEvents(roomId));
        } catch (MalformedDataException _) {
            throw MatrixException.createInvalidParameterError("room_id or event_id is malformed");
        }
    }
}
