package org.dunmore.weft.federation.reconcile;

import java.util.LinkedHashSet;
import java.util.Set;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.RoomServers;
import org.dunmore.weft.core.state.RoomState;

/** Who may read a room, by the state that was current at the last refresh. */
final class ReadRights {
    private final Room room;
    private Set<String> joinedServers = Set.of();
    private RoomState state = RoomState.EMPTY;
    private int serversVersion = -1;
    private int version = -1;

    ReadRights(Room room) {
        this.room = room;
    }

    /** Resolves the current state, and returns whether the joined servers changed. */
    boolean refreshState() {
        RoomServers servers = room.getServers();
        RoomState currentState = room.getCurrentState();
        boolean joinRuleChanged = !currentState.getJoinRule().equals(state.getJoinRule());
        state = currentState;
        if (servers.getVersion() == serversVersion && !joinRuleChanged) {
            return false;
        }
        serversVersion = servers.getVersion();
        version++;
        boolean changed = !joinedServers.equals(servers.getJoinedServers());
        joinedServers = new LinkedHashSet<>(servers.getJoinedServers());
        return changed;
    }

    /** Returns a number, not negative after the first refresh, that changes whenever a right may have. */
    int getVersion() {
        return version;
    }

    Set<String> getJoinedServers() {
        return joinedServers;
    }

    boolean isJoined(String serverName) {
        return joinedServers.contains(serverName);
    }

    /** Returns whether {@code userId} belongs to {@code serverName} and could join now. A join needs the history. */
    boolean mayJoin(String serverName, String userId) {
        if (!Identifiers.isUserOfServer(userId, serverName)) {
            return false;
        }
        Membership membership = state.getMembership(userId);
        return membership == Membership.INVITE
                || (membership != Membership.BAN && state.getJoinRule().equals("public"));
    }

    int findRemovalPosition(String serverName) {
        return room.getServers().findRemovalPosition(serverName);
    }
}
