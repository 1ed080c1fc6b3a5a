package org.dunmore.weft.core.graph;

import java.util.List;
import java.util.stream.IntStream;

/** Finds what a server lacks that believes itself joined, although a room's current state has none of its users. */
public final class Removals {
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
     * {@code serverName}, or -1 unless the server is joined in that past and not now. The event need not name the server: a concurrent change
     * of the join rule, for example, makes state resolution drop a join.
     */
    public static int findUnknownRemoval(Room room, String serverName, int[] tipPositions) {
        room.abortPendingImport();
        try {
            return new Removals(room, serverName, room.mergeFrontiersAfter(tipPositions)).findRemoval(tipPositions);
        } finally {
            room.getStateGraph().rollback();
        }
    }

    private int findRemoval(int[] tipPositions) {
        if (room.getServers().isJoined(serverName) || !isJoinedAfter(List.of())) {
            return -1;
        }
        List<Integer> positions = listUnknownStatePositions(EventSet.computeCausalPast(room, tipPositions));
        int explicitPosition = room.getServers().findRemovalPosition(serverName);
        if (positions.contains(explicitPosition)) {
            return explicitPosition;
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

    private List<Integer> listUnknownStatePositions(EventSet known) {
        return IntStream.range(known.findFirstGapBound(), room.getLength())
                .filter(position -> {
                    StoredEvent event = room.getEvent(position);
                    return event.isState() && event.isAccepted() && !known.contains(event);
                })
                .boxed()
                .toList();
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
