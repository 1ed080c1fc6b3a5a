package org.dunmore.weft.server.client.room;

import java.util.HashSet;
import java.util.Set;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.federation.invite.InviteLineage;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.RemoteQueries;
import org.dunmore.weft.server.http.MatrixException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.node.ObjectNode;

/** Withdraws an invite for a server of an earlier release, which signs no decline and cannot fetch a large room for a leave. */
final class LegacyDeclines {
    private static final Logger LOG = LoggerFactory.getLogger(LegacyDeclines.class);
    private static final String QUERY_TYPE = "decline";

    /** The invitee's own reason is omitted, because the event is in the inviter's name. */
    private static final String REASON = "The invitee declined";

    private final ServerContext context;
    private final RoomAccess rooms;
    private final Set<EventId> scheduledInviteIds = new HashSet<>();

    LegacyDeclines(ServerContext context, RoomAccess rooms) {
        this.context = context;
        this.rooms = rooms;
    }

    void addHandler(RemoteQueries queries) {
        queries.addHandler(QUERY_TYPE, this::answerQuery);
    }

    private ObjectNode answerQuery(JsonFields query) {
        String userId = JsonFields.requireUserId("user_id", query.getString("user_id"));
        if (!Identifiers.isUserOfServer(userId, query.getString("origin"))) {
            throw MatrixException.createForbiddenError("user_id does not belong to the server that asks");
        }
        RoomId roomId;
        EventId inviteId;
        try {
            roomId = RoomId.parse(query.getString("room_id"));
            inviteId = EventId.parse(query.getString("event_id"));
        } catch (MalformedDataException _) {
            throw MatrixException.createInvalidParameterError("room_id or event_id is malformed");
        }
        Room room = context.rooms().findRoom(roomId);
        boolean isWithdrawable = room != null && findWithdrawableInvite(room, userId, inviteId) != null;
        if (isWithdrawable && query.getBoolean("confirmed", false) && scheduledInviteIds.add(inviteId)) {
            // A query arrives in a task of the protocol, which must not append events.
            context.eventLoop().execute(() -> withdrawInvite(roomId, userId, inviteId));
        }
        StateEvent replacement = room == null ? null : InviteLineage.findSuccessor(room, userId, inviteId);
        return JsonFields.createObject()
                .put(
                        "pending",
                        isWithdrawable || context.gateway().getRecovery().isRecovering(roomId))
                .put(
                        "event_id",
                        replacement == null ? null : replacement.getId().toString())
                .removeNulls();
    }

    private void withdrawInvite(RoomId roomId, String userId, EventId inviteId) {
        var _ = rooms.prepareRoom(roomId)
                .thenAccept(room -> {
                    StateEvent invite = findWithdrawableInvite(room, userId, inviteId);
                    if (invite != null && context.commitGate().isStorageAvailable()) {
                        ObjectNode content = JsonFields.createObject()
                                .put("membership", Membership.LEAVE.getJsonValue())
                                .put("reason", REASON);
                        rooms.authorEvent(room, invite.getSender(), EventTypes.MEMBER, userId, content);
                    }
                })
                .whenComplete((_, failure) -> {
                    scheduledInviteIds.remove(inviteId);
                    if (failure != null) {
                        LOG.warn("cannot withdraw the declined invite of {} to {}", userId, roomId, failure);
                    }
                });
    }

    /** Returns the user's current member event if it is the invite {@code inviteId}, and its local sender may kick. */
    private @Nullable StateEvent findWithdrawableInvite(Room room, String userId, EventId inviteId) {
        StateEvent invite = room.getCurrentState().get(EventTypes.MEMBER, userId);
        if (invite == null
                || invite.getMembership() != Membership.INVITE
                || !invite.getId().equals(inviteId)
                || !Identifiers.isUserOfServer(invite.getSender(), context.serverName())
                || !RoomAccess.isJoined(room, invite.getSender())) {
            return null;
        }
        PowerLevels levels = room.getCurrentState().getPowerLevels();
        long senderLevel = levels.getUserLevel(invite.getSender());
        return senderLevel >= levels.getKickLevel() && senderLevel > levels.getUserLevel(userId) ? invite : null;
    }
}
