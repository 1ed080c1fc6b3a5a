package org.dunmore.weft.core.graph;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;
import org.jspecify.annotations.Nullable;

/** The servers whose users were the last to leave a room that has no joined user. They take the role of its members. */
public final class LastServers {
    private LastServers() {}

    /** Returns the last servers of {@code state}, ascending. There are none if it has a joined user. */
    static Set<String> findLastServers(Room room, RoomState state) {
        if (findOldestJoin(state) != null) {
            return Set.of();
        }
        Set<String> leavingServers = new TreeSet<>();
        Set<String> removingServers = new TreeSet<>();
        for (StateEvent departure :
                RoomServers.selectMaximalEvents(room.getStateGraph(), RoomServers.listEndsOfJoins(state, _ -> true))) {
            (departure.getSender().equals(departure.getStateKey()) ? leavingServers : removingServers)
                    .add(Identifiers.getServerName(departure.getSender()));
        }
        // The sender of a last kick or ban was removed concurrently, so its server may have lost the right to read.
        return leavingServers.isEmpty() ? removingServers : leavingServers;
    }

    /**
     * Returns each other server that was a last server before a join of {@code serverName}, or after one of that join's
     * parents, with the position of the latest such join. It regards the room as empty until it receives that event.
     */
    public static Map<String, Integer> findReopeningJoins(Room room, String serverName) {
        StateEvent oldestJoin = findOldestJoin(room.getCurrentState());
        Map<String, Integer> positionsByServer = new TreeMap<>();
        for (StateEvent join : listServerJoins(room.getCurrentState(), serverName)) {
            IntStream.concat(
                            IntStream.of(join.getFrontierBefore()),
                            IntStream.of(room.getEvent(join.getPosition()).getParentPositions())
                                    .map(position -> room.getEvent(position).getFrontierAfter()))
                    .distinct()
                    // Avoids the resolution of old states in a room that has had a joined user ever since.
                    .filter(frontier ->
                            oldestJoin == null || !room.getStateGraph().includesEvent(frontier, oldestJoin))
                    .forEach(frontier -> findLastServers(room, room.getState(frontier))
                            .forEach(name -> positionsByServer.put(name, join.getPosition())));
        }
        positionsByServer.remove(serverName);
        return positionsByServer;
    }

    /** Returns the joins before which {@code serverName} had no joined user, in the order of the log. */
    private static List<StateEvent> listServerJoins(RoomState state, String serverName) {
        List<StateEvent> memberEvents = new ArrayList<>();
        state.forEach(current -> {
            if (current.getMembership() != Membership.NONE
                    && Identifiers.isUserOfServer(current.getStateKey(), serverName)) {
                for (StateEvent event = current; event != null; event = event.getReplacedEvent()) {
                    memberEvents.add(event);
                }
            }
        });
        memberEvents.sort(Comparator.comparingInt(StateEvent::getPosition));
        Set<String> joinedUserIds = new HashSet<>();
        List<StateEvent> joins = new ArrayList<>();
        for (StateEvent event : memberEvents) {
            if (event.getMembership() != Membership.JOIN) {
                joinedUserIds.remove(event.getStateKey());
            } else if (joinedUserIds.add(event.getStateKey()) && joinedUserIds.size() == 1) {
                joins.add(event);
            }
        }
        return joins;
    }

    private static @Nullable StateEvent findOldestJoin(RoomState state) {
        List<StateEvent> joins = new ArrayList<>();
        state.forEach(event -> {
            if (event.getMembership() == Membership.JOIN) {
                joins.add(event);
            }
        });
        return joins.stream()
                .min(Comparator.comparingInt(StateEvent::getPosition))
                .orElse(null);
    }
}
