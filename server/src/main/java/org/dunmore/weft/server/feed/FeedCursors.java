package org.dunmore.weft.server.feed;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.function.ToIntFunction;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.RoomRegistry;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;

/** One reader's stored position in the log of each room, or in another list that only grows. */
public final class FeedCursors {
    /** The row with this room number records that the consumer has run before. */
    private static final int REGISTRATION_NUMBER = -1;

    private final KeyValueStore store;
    private final String name;
    private final Int2IntMap positionsByRoomNumber = new Int2IntOpenHashMap();

    /**
     * @param initialPositions where a new {@code name} starts in the existing rooms; a new room starts at 0
     * @param endPositions the length of each room's list
     */
    public FeedCursors(
            KeyValueStore store,
            RoomRegistry rooms,
            String name,
            ToIntFunction<Room> initialPositions,
            ToIntFunction<Room> endPositions) {
        this.store = store;
        this.name = name;
        if (store.get(createKey(REGISTRATION_NUMBER)) == null) {
            store.put(createKey(REGISTRATION_NUMBER), new byte[0]);
            rooms.getRooms().forEach(room -> setPosition(room, initialPositions.applyAsInt(room)));
        }
        for (Room room : rooms.getRooms()) {
            byte[] value = store.get(createKey(room.getNumber()));
            // A repair of the disk can shorten a log.
            positionsByRoomNumber.put(
                    room.getNumber(),
                    value == null ? 0 : Math.min(ByteReader.getInt(value, 0), endPositions.applyAsInt(room)));
        }
        rooms.addDeletionListener(room -> positionsByRoomNumber.remove(room.getNumber()));
    }

    public int getPosition(Room room) {
        return positionsByRoomNumber.get(room.getNumber());
    }

    public void setPosition(Room room, int position) {
        if (positionsByRoomNumber.put(room.getNumber(), position) != position) {
            store.put(
                    createKey(room.getNumber()),
                    new ByteWriter(Integer.BYTES).writeInt(position).toByteArray());
        }
    }

    private byte[] createKey(int roomNumber) {
        return Table.FEED_CURSORS
                .startKey()
                .writeInt(roomNumber)
                .writeString(name)
                .toByteArray();
    }
}
