package org.dunmore.weft.core.graph;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.state.StateGraph;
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
        for (StateEvent departure : listLastDepartures(room, state)) {
            (isOwnLeave(departure) ? leavingServers : removingServers)
                    .add(Identifiers.getServerName(departure.getSender()));
        }
        // The sender of a last kick or ban was removed concurrently, so its server may have lost the right to read.
        return leavingServers.isEmpty() ? removingServers : leavingServers;
    }

    private static List<StateEvent> listLastDepartures(Room room, RoomState state) {
        StateGraph graph = room.getStateGraph();
        List<StateEvent> departures =
                RoomServers.selectMaximalEvents(graph, RoomServers.listEndsOfJoins(graph, state, _ -> true));
        if (departures.size() < 2) {
            return departures;
        }
        List<StateEvent> remaining = new ArrayList<>(departures);
        for (StateEvent other : departures) {
            RoomState stateBefore = room.getState(other.getFrontierBefore());
            remaining.removeIf(departure -> hasConcurrentLeave(graph, stateBefore, departure));
        }
        return remaining.isEmpty() ? departures : remaining;
    }

    /**
     * Returns whether the user of {@code departure} is not joined in {@code state}, and has an own leave behind it that
     * {@code departure} does not follow. Timestamps decide which of the two wins in resolution, so that grants no right.
     */
    private static boolean hasConcurrentLeave(StateGraph graph, RoomState state, StateEvent departure) {
        return state.getMembership(departure.getStateKey()) != Membership.JOIN
                && Stream.iterate(
                                state.get(EventTypes.MEMBER, departure.getStateKey()),
                                event -> event != null && !graph.includesEvent(departure.getFrontierBefore(), event),
                                StateEvent::getReplacedEvent)
                        .anyMatch(LastServers::isOwnLeave);
    }

    private static boolean isOwnLeave(StateEvent event) {
        StateEvent replaced = event.getReplacedEvent();
        return event.getSender().equals(event.getStateKey())
                && event.getMembership() != Membership.JOIN
                && replaced != null
                && replaced.getMembership() == Membership.JOIN;
    }

    /**
     * Returns each other server that was a last server before a join of {@code serverName}, with the position of the
     * latest such join. It regards the room as empty until it receives that event. The state after a single parent does
     * not count, because the other parents can hold what that server may not read.
     */
    public static Map<String, Integer> findReopeningJoins(Room room, String serverName) {
        StateEvent oldestJoin = findOldestJoin(room.getCurrentState());
        Map<String, Integer> positionsByServer = new TreeMap<>();
        for (StateEvent join : listServerJoins(room, serverName)) {
            // Avoids the resolution of old states in a room that has had a joined user ever since.
            if (oldestJoin == null || !room.getStateGraph().includesEvent(join.getFrontierBefore(), oldestJoin)) {
                findLastServers(room, room.getState(join.getFrontierBefore()))
                        .forEach(name -> positionsByServer.put(name, join.getPosition()));
            }
        }
        positionsByServer.remove(serverName);
        return positionsByServer;
    }

    /** Returns whether {@code event} is a join before which no sender of its parents was joined, as in an empty room. */
    static boolean mayReopenRoom(Room room, StoredEvent event) {
        String sender = event.getSender();
        return event.isAccepted()
                && event.getType().equals(EventTypes.MEMBER)
                && sender.equals(event.getBody().stateKey())
                && IntStream.of(event.getParentPositions())
                        .noneMatch(position -> isJoined(
                                room,
                                event.getFrontierBefore(),
                                room.getEvent(position).getSender()))
                && isJoined(room, event.getFrontierAfter(), sender);
    }

    private static boolean isJoined(Room room, int frontier, String userId) {
        StateEvent member = room.getStateGraph().getStateEvent(frontier, EventTypes.MEMBER, userId);
        return member != null && member.getMembership() == Membership.JOIN;
    }

    /** Returns the joins before which {@code serverName} had no joined user, in the order of the log. */
    private static List<StateEvent> listServerJoins(Room room, String serverName) {
        StateGraph graph = room.getStateGraph();
        BitSet memberIndexes = new BitSet();
        room.getCurrentState().forEach(current -> {
            if (current.getMembership() != Membership.NONE
                    && Identifiers.isUserOfServer(current.getStateKey(), serverName)) {
                for (StateEvent event = current; event != null; event = event.getReplacedEvent()) {
                    memberIndexes.set(event.getIndex());
                }
            }
        });
        Set<String> joinedUserIds = new HashSet<>();
        List<StateEvent> joins = graph.createEventList();
        for (int index = memberIndexes.nextSetBit(0); index >= 0; index = memberIndexes.nextSetBit(index + 1)) {
            StateEvent event = graph.getEvent(index);
            if (event.getMembership() != Membership.JOIN) {
                joinedUserIds.remove(event.getStateKey());
            } else if (joinedUserIds.add(event.getStateKey()) && joinedUserIds.size() == 1) {
                joins.add(event);
            }
        }
        return joins;
    }

    private static @Nullable StateEvent findOldestJoin(RoomState state) {
        List<StateEvent> joins = state.listEvents(event -> event.getMembership() == Membership.JOIN);
        return joins.isEmpty() ? null : joins.getFirst();
    }
}
