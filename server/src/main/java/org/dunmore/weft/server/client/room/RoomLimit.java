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

/** Limits the rooms that local users add to this server, because each stored room stays in the heap. */
public final class RoomLimit {
    /** An idle room takes about half of this. */
    public static final int HEAP_BYTES_PER_ROOM = 64 << 10;

    private static final int MAX_CACHED_USERS = 1024;

    private final RoomRegistry rooms;
    private final long maxRoomCount;
    private final long maxUserRoomCount;

    /** How many rooms each user may add before that user's rooms are counted again. */
    private final Map<String, Long> remainingCountsByUser = new LruMap<>(MAX_CACHED_USERS);

    public RoomLimit(RoomRegistry rooms, long maxHeapBytes) {
        this.rooms = rooms;
        maxRoomCount = maxHeapBytes / HEAP_BYTES_PER_ROOM;
        maxUserRoomCount = maxRoomCount / 2;
    }

    /** Throws a 403 unless {@code userId} may create or join a room that this server does not hold. */
    public void admitRoom(String userId) {
        List<Room> storedRooms = rooms.getRooms();
        if (storedRooms.size() >= maxRoomCount) {
            throw createLimitError("this server holds " + storedRooms.size() + " rooms", maxRoomCount);
        }
        if (storedRooms.size() < maxUserRoomCount) {
            return;
        }
        long remainingCount = remainingCountsByUser.getOrDefault(userId, 0L);
        if (remainingCount == 0) {
            long roomCount =
                    storedRooms.stream().filter(room -> hasJoined(room, userId)).count();
            if (roomCount >= maxUserRoomCount) {
                throw createLimitError(userId + " has joined " + roomCount + " stored rooms", maxUserRoomCount);
            }
            remainingCount = maxUserRoomCount - roomCount;
        }
        remainingCountsByUser.put(userId, remainingCount - 1);
    }

    /** A room that the user has left counts until it is deleted. An invite or a ban alone, which others cause, does not. */
    private static boolean hasJoined(Room room, String userId) {
        StateEvent member = room.getCurrentState().get(EventTypes.MEMBER, userId);
        return member != null && (member.getMembership() == Membership.JOIN || findDeparture(member) != null);
    }

    private static MatrixException createLimitError(String usage, long limit) {
        return MatrixException.createForbiddenError(usage + ", and the limit is " + limit
                + "; leave and forget unused rooms, or ask the operator to raise the heap limit (-Xmx)");
    }
}
