package org.dunmore.weft.federation.recovery;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.HashMap;
import java.util.Map;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;

/** What clients have written since the start, which is therefore later than any lost event. */
final class AuthoredEvents {
    private final Map<RoomId, IntSet> statePositionsByRoom = new HashMap<>();

    void recordEvent(Room room, StoredEvent event) {
        IntSet statePositions = statePositionsByRoom.computeIfAbsent(room.getId(), _ -> new IntOpenHashSet(0));
        if (event.getBody().stateKey() != null) {
            statePositions.add(event.getPosition());
        }
    }

    void removeRoom(RoomId roomId) {
        statePositionsByRoom.remove(roomId);
    }

    boolean containsRoom(RoomId roomId) {
        return statePositionsByRoom.containsKey(roomId);
    }

    boolean containsStateEvent(RoomId roomId, int position) {
        return statePositionsByRoom.getOrDefault(roomId, IntSet.of()).contains(position);
    }

    boolean containsCreateEvent(RoomId roomId) {
        return containsStateEvent(roomId, 0);
    }
}
