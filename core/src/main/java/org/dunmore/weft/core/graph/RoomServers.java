package org.dunmore.weft.core.graph;

import static java.util.Objects.requireNonNull;

import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.state.StateGraph;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** Which servers have users in a room, by its current state. Updated by difference on each call. */
public final class RoomServers {
    private final Room room;
    private final Map<String, Integer> joinedCounts = new TreeMap<>();

    private RoomState countedState = RoomState.EMPTY;
    private int countedFrontier = StateGraph.EMPTY_FRONTIER;
    private int version;

    RoomServers(Room room) {
        this.room = room;
    }

    /** Returns a number that changes whenever {@link #getJoinedServers()}, an invite or a ban does. */
    public int getVersion() {
        updateCounts();
        return version;
    }

    /** Returns the names of the servers with a joined user, ascending. */
    public Set<String> getJoinedServers() {
        updateCounts();
        return Collections.unmodifiableSet(joinedCounts.keySet());
    }

    public boolean isJoined(String serverName) {
        updateCounts();
        return joinedCounts.containsKey(serverName);
    }

    /** Returns the position of the latest event that ended a join of a user of {@code serverName}, or -1. */
    public int findRemovalPosition(String serverName) {
        int[] removalPosition = {-1};
        room.getCurrentState().forEach(event -> {
            if (event.getType().equals(EventTypes.MEMBER)
                    && Identifiers.getServerName(event.getStateKey()).equals(serverName)) {
                removalPosition[0] = Math.max(removalPosition[0], findEndOfJoin(event));
            }
        });
        return removalPosition[0];
    }

    /** Returns whether {@code event} is a leave or ban of a server that was not joined at the last count. It resolves no state. */
    boolean mayBeRemoval(StoredEvent event) {
        EventBody body = event.getBody();
        if (!event.isAccepted()
                || !body.type().equals(EventTypes.MEMBER)
                || joinedCounts.containsKey(Identifiers.getServerName(requireNonNull(body.stateKey())))) {
            return false;
        }
        ObjectNode content = Json.parseObject(body.content());
        Membership membership = Membership.parse(
                content == null ? "" : content.path("membership").stringValue(""));
        return membership == Membership.LEAVE || membership == Membership.BAN;
    }

    static boolean hasJoinedUser(RoomState state, String serverName) {
        boolean[] joined = {false};
        state.forEach(event -> joined[0] |= event.getType().equals(EventTypes.MEMBER)
                && event.getMembership() == Membership.JOIN
                && Identifiers.getServerName(event.getStateKey()).equals(serverName));
        return joined[0];
    }

    private int findEndOfJoin(StateEvent memberEvent) {
        StateEvent event = memberEvent;
        while (true) {
            StateEvent replaced = room.getState(
                            room.getEvent(event.getPosition()).getFrontierBefore())
                    .get(EventTypes.MEMBER, event.getStateKey());
            if (replaced == null) {
                return -1;
            }
            if (replaced.getMembership() == Membership.JOIN) {
                return event.getPosition();
            }
            event = replaced;
        }
    }

    private void updateCounts() {
        if (countedFrontier == room.getCurrentFrontier()) {
            return;
        }
        RoomState state = room.getCurrentState();
        state.forEachDifference(countedState, (oldEvent, newEvent) -> {
            countMember(oldEvent, -1);
            countMember(newEvent, 1);
        });
        countedState = state;
        countedFrontier = room.getCurrentFrontier();
    }

    private void countMember(@Nullable StateEvent event, int delta) {
        if (event == null || !event.getType().equals(EventTypes.MEMBER)) {
            return;
        }
        if (event.getMembership() == Membership.JOIN) {
            int serverCount = joinedCounts.size();
            joinedCounts.merge(
                    Identifiers.getServerName(event.getStateKey()).intern(),
                    delta,
                    (a, b) -> a + b == 0 ? null : a + b);
            version += serverCount == joinedCounts.size() ? 0 : 1;
        } else if (event.getMembership() == Membership.INVITE || event.getMembership() == Membership.BAN) {

            version++;
        }
    }
}
