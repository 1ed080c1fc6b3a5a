package org.dunmore.weft.server.client.status;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.view.ReadAccess;

/** Finds the last event of a room that a receipt can name. It reads each merge or inert event at the end of a log once. */
final class LastUserEvents {
    private static final int MAX_HIDDEN_EVENTS = 2048;

    private final Int2ObjectMap<Search> searchesByRoomNumber = new Int2ObjectOpenHashMap<>();

    private record Search(int logLength, int position) {}

    /** Returns the position of the last event with a sender that is visible, unless too many hidden ones follow it. */
    OptionalInt findLastVisiblePosition(Room room, ReadAccess access) {
        return IntStream.iterate(findLastPosition(room), position -> position >= 0, position -> position - 1)
                .limit(MAX_HIDDEN_EVENTS + 1)
                .filter(position -> isUserEvent(room.getEvent(position)) && access.canSee(position))
                .findFirst();
    }

    /** Returns the position of the last accepted event that has a sender. */
    private int findLastPosition(Room room) {
        Search previous = searchesByRoomNumber.getOrDefault(room.getNumber(), new Search(1, 0));
        int position = room.getLength() - 1;
        while (position >= previous.logLength && !isUserEvent(room.getEvent(position))) {
            position--;
        }
        int result = position < previous.logLength ? previous.position : position;
        searchesByRoomNumber.put(room.getNumber(), new Search(room.getLength(), result));
        return result;
    }

    static boolean isUserEvent(StoredEvent event) {
        return event.isAccepted() && !event.isMerge();
    }
}
