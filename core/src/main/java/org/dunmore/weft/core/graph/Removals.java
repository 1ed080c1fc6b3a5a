package org.dunmore.weft.core.graph;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.state.StateEvent;

/** Finds what a server lacks that believes itself joined, although a room's current state has none of its users. */
public final class Removals {
    private static final Set<String> AUTHORIZING_TYPES =
            Set.of(EventTypes.MEMBER, EventTypes.POWER_LEVELS, EventTypes.JOIN_RULES);

    private final Room room;
    private final String serverName;
    private final int knownFrontier;

    private Removals(Room room, String serverName, int knownFrontier) {
        this.room = room;
        this.serverName = serverName;
        this.knownFrontier = knownFrontier;
    }

    /**
     * Returns the position of a state event outside the causal past of {@code tipPositions} that ends a join of
     * {@code serverName}, or -1 if that past has no such join. The event need not name the server: a concurrent change
     * of the join rule, for example, makes state resolution drop a join.
     */
    public static int findUnknownRemoval(Room room, String serverName, int[] tipPositions) {
        try {
            return new Removals(room, serverName, room.mergeFrontiersAfter(tipPositions)).findRemoval();
        } finally {
            room.getStateGraph().rollback();
        }
    }

    private int findRemoval() {
        if (!isJoinedAfter(List.of())) {
            return -1;
        }
        List<Integer> positions = listUnknownPositions();
        int explicitPosition = room.getServers().findRemovalPosition(serverName);
        if (positions.contains(explicitPosition)) {
            return explicitPosition;
        }
        if (isJoinedAfter(positions)) {
            return -1;
        }
        // The server is joined after the first joinedCount events, and not after the first removedCount.
        int joinedCount = 0;
        int removedCount = positions.size();
        while (removedCount - joinedCount > 1) {
            int count = (joinedCount + removedCount) / 2;
            if (isJoinedAfter(positions.subList(0, count))) {
                joinedCount = count;
            } else {
                removedCount = count;
            }
        }
        return positions.get(joinedCount);
    }

    /** Returns the events that led to the current memberships, power levels and join rule and that the server lacks. */
    private List<Integer> listUnknownPositions() {
        List<Integer> positions = new ArrayList<>();
        room.getCurrentState().forEachDifference(room.getState(knownFrontier), (_, current) -> {
            for (StateEvent event = current;
                    event != null
                            && AUTHORIZING_TYPES.contains(event.type())
                            && !room.getStateGraph().includesEvent(knownFrontier, event);
                    event = event.getReplacedEvent()) {
                positions.add(event.position());
            }
        });
        Collections.sort(positions);
        return positions;
    }

    private boolean isJoinedAfter(List<Integer> positions) {
        int[] frontiers = IntStream.concat(
                        IntStream.of(knownFrontier),
                        positions.stream()
                                .mapToInt(position -> room.getEvent(position).getFrontierAfter()))
                .toArray();
        return RoomServers.hasJoinedUser(
                room.getState(room.getStateGraph().mergeFrontiers(frontiers, frontiers.length)), serverName);
    }
}
