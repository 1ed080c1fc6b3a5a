package org.dunmore.weft.server.client.room;

import static org.dunmore.weft.core.view.Memberships.findDeparture;

import java.util.List;
import java.util.Map;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.RoomRegistry;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.server.client.common.LruMap;
import org.dunmore.weft.server.http.MatrixException;

/**
 * Limits the rooms that local users add to this server, because each stored room stays in the heap. A user may add a room
 * while having fewer rooms than still fit, so each user who reaches that share leaves at least as many to the others.
 */
public final class RoomLimit {
    /** An idle room takes about half of this. */
    public static final int HEAP_BYTES_PER_ROOM = 64 << 10;

    private static final int MAX_CACHED_USERS = 1024;

    private final RoomRegistry rooms;
    private final long maxRoomCount;

    /** Each user's rooms at the last count, plus the admissions since. A refusal always follows a new count. */
    private final Map<String, Long> roomCountsByUser = new LruMap<>(MAX_CACHED_USERS);

    public RoomLimit(RoomRegistry rooms, long maxHeapBytes) {
        this.rooms = rooms;
        maxRoomCount = maxHeapBytes / HEAP_BYTES_PER_ROOM;
    }

    /** Throws a 403 unless {@code userId} may create or join a room that this server does not hold. */
    public void admitRoom(String userId) {
        List<Room> storedRooms = rooms.getRooms();
        long freeCount = maxRoomCount - storedRooms.size();
        if (freeCount <= 0) {
            throw createLimitError(
                    "this server holds " + storedRooms.size() + " rooms, and the limit is " + maxRoomCount);
        }
        if (storedRooms.size() < freeCount) {
            return;
        }
        long roomCount = roomCountsByUser.getOrDefault(userId, freeCount);
        if (roomCount >= freeCount) {
            roomCount =
                    storedRooms.stream().filter(room -> hasJoined(room, userId)).count();
        }
        if (roomCount >= freeCount) {
            throw createLimitError(userId + " has joined " + roomCount + " stored rooms, and the limit is " + freeCount
                    + ", the number of rooms that this server can still add");
        }
        roomCountsByUser.put(userId, roomCount + 1);
    }

    /** A room that the user has left counts until it is deleted. An invite or a ban alone, which others cause, does not. */
    private static boolean hasJoined(Room room, String userId) {
        StateEvent member = room.getCurrentState().get(EventTypes.MEMBER, userId);
        return member != null && (member.getMembership() == Membership.JOIN || findDeparture(member) != null);
    }

    private static MatrixException createLimitError(String usage) {
        return MatrixException.createForbiddenError(
                usage
                        + "; leave and forget unused rooms that other servers hold, or ask the operator to raise the heap limit (-Xmx)");
    }
}
