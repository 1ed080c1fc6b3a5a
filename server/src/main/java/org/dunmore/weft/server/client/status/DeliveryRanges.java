package org.dunmore.weft.server.client.status;

import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.dunmore.weft.core.graph.Branch;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.federation.RoomGateway;
import org.dunmore.weft.federation.RoomGateway.BatchProgress;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The part of a room's status that says how far this server's events have come on the path through homes. */
final class DeliveryRanges {
    /** A room with more servers uses no batches. */
    private static final int MAX_SERVER_COUNT = 8;

    private static final int MAX_EXAMINED_COUNT = 200;

    private DeliveryRanges() {}

    /** Adds ranges of arrival indexes, the latest first. An event's delivery implies that of this server's earlier ones. */
    static void addToStatus(RoomGateway gateway, Room room, String serverName, ObjectNode status) {
        ArrayNode ranges = status.putArray("delivery");
        Set<String> joinedNames = room.getServers().getJoinedServers();
        if (joinedNames.size() > MAX_SERVER_COUNT) {
            return;
        }
        List<String> otherNames =
                joinedNames.stream().filter(name -> !name.equals(serverName)).toList();
        BatchProgress laterProgress = BatchProgress.NONE;
        Branch branch = room.getServers().findLatestBranch(serverName);
        int position = branch == null ? -1 : branch.getHeadPosition();
        for (int count = 0; count < MAX_EXAMINED_COUNT && position >= 0; count++) {
            BatchProgress progress = findProgress(gateway, room, position, otherNames);
            if (progress == BatchProgress.NONE) {
                return;
            }
            ObjectNode range = progress == laterProgress
                    ? (ObjectNode) ranges.get(ranges.size() - 1)
                    : ranges.addObject()
                            .put("state", progress.name().toLowerCase(Locale.ROOT))
                            .put("last_index", position);
            range.put("first_index", progress == BatchProgress.DELIVERED ? 0 : position);
            if (progress == BatchProgress.DELIVERED) {
                return;
            }
            laterProgress = progress;
            StoredEvent event = room.getEvent(position);
            position = event.getSequence() > 1 ? event.getParentPositions()[0] : -1;
        }
    }

    /** Returns the least progress of the servers that take batches, but {@code DELIVERED} only if all servers do. */
    private static BatchProgress findProgress(RoomGateway gateway, Room room, int position, List<String> serverNames) {
        Set<BatchProgress> states = EnumSet.noneOf(BatchProgress.class);
        serverNames.forEach(name -> states.add(gateway.getBatchProgress(room, position, name)));
        if (states.remove(BatchProgress.NONE)) {
            states.remove(BatchProgress.DELIVERED);
        }
        return states.isEmpty() ? BatchProgress.NONE : Collections.min(states);
    }
}
