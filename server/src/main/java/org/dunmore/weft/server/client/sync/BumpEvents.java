package org.dunmore.weft.server.client.sync;

import java.util.Map;
import java.util.Set;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.RoomRegistry;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.server.client.common.LruMap;

/** Finds the last event by which sliding sync clients sort a room. Each event of a cached room is read once. */
final class BumpEvents {
    private static final int MAX_CACHED_ROOMS = 16_384;
    private static final Set<String> BUMP_TYPES = Set.of(
            EventTypes.CREATE,
            EventTypes.MESSAGE,
            EventTypes.ENCRYPTED,
            "m.sticker",
            "m.call.invite",
            "m.poll.start",
            "m.beacon_info");

    /** No event after {@code position} and before {@code endPosition} has one of {@link #BUMP_TYPES}. */
    private record Scan(int position, int endPosition) {}

    private final Map<Room, Scan> scansByRoom = new LruMap<>(MAX_CACHED_ROOMS);

    BumpEvents(RoomRegistry rooms) {
        rooms.addDeletionListener(scansByRoom::remove);
    }

    /** Returns the position of the last such event before {@code endPosition}, or -1. */
    int findLastPosition(Room room, int endPosition) {
        Scan scan = scansByRoom.getOrDefault(room, new Scan(-1, 0));
        int position = endPosition - 1;
        while (position >= 0 && !isBumpEvent(room.getEvent(position))) {
            position = position > scan.position && position < scan.endPosition ? scan.position : position - 1;
        }
        if (endPosition > scan.endPosition) {
            scansByRoom.put(room, new Scan(position, endPosition));
        }
        return position;
    }

    private static boolean isBumpEvent(StoredEvent event) {
        return event.isAccepted() && !event.isMerge() && BUMP_TYPES.contains(event.getType());
    }
}
