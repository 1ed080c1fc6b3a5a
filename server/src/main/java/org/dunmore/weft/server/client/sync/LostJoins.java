package org.dunmore.weft.server.client.sync;

import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.federation.recovery.RecoveryGate;
import org.dunmore.weft.federation.serverlog.ServerLogGate;
import org.dunmore.weft.server.ServerContext;

/** Records the joins of local users in the server log, and so knows after a loss which of them other servers have yet to return. */
record LostJoins(ServerContext context, UserRooms userRooms) {
    void startRecording() {
        context.rooms().addTypeListener(EventTypes.MEMBER, this::recordMemberEvent);
    }

    /** Returns whether {@link #isJoinMissing} holds for any room, or the rows that name the user's joins may be lost. */
    boolean hasMissingJoin(String userId) {
        ServerLogGate serverLog = context.gateway().getServerLog();
        return serverLog.hasOutdatedLists()
                || ((getRecovery().mayLackEvents(null) || serverLog.mayRowsReturn())
                        && userRooms.listJoinedRoomIds(userId).stream()
                                .anyMatch(roomId -> isJoinMissing(userId, roomId)));
    }

    /** Returns whether the user was joined before a loss, this disk lacks that join, and another server may still return it. */
    boolean isJoinMissing(String userId, RoomId roomId) {
        Room room = context.rooms().findRoom(roomId);
        return (room == null || room.getCurrentState().getMembership(userId) != Membership.JOIN)
                && userRooms.isJoined(userId, roomId)
                && getRecovery().mayLackEvents(roomId);
    }

    private RecoveryGate getRecovery() {
        return context.gateway().getRecovery();
    }

    private void recordMemberEvent(Room room, StoredEvent event) {
        if (event.isState()) {
            StateEvent member = room.getStateGraph().getEventOfFrontier(event.getFrontierAfter());
            if (Identifiers.isUserOfServer(member.getStateKey(), context.serverName())) {
                userRooms.setJoined(member.getStateKey(), room.getId(), member.getMembership() == Membership.JOIN);
            }
        }
    }
}
