package org.dunmore.weft.server.client.timeline;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/** The cursors of a sync token, in ascending order of room numbers. Immutable; successive tokens share most of it. */
final class RoomCursors {
    static final RoomCursors EMPTY = new RoomCursors(new int[0], new RoomCursor[0]);

    private final int[] roomNumbers;
    private final RoomCursor[] cursors;

    private RoomCursors(int[] roomNumbers, RoomCursor[] cursors) {
        this.roomNumbers = roomNumbers;
        this.cursors = cursors;
    }

    static RoomCursors fromMap(Map<Integer, RoomCursor> cursorsByRoomNumber) {
        Map<Integer, RoomCursor> sorted = new TreeMap<>(cursorsByRoomNumber);
        return new RoomCursors(
                sorted.keySet().stream().mapToInt(Integer::intValue).toArray(),
                sorted.values().toArray(RoomCursor[]::new));
    }

    static RoomCursors read(ByteReader reader) {
        Map<Integer, RoomCursor> cursors = new HashMap<>();
        for (int remaining = reader.readVarint(); remaining > 0; remaining--) {
            cursors.put(reader.readVarint(), RoomCursor.read(reader));
        }
        return fromMap(cursors);
    }

    void write(ByteWriter writer) {
        writer.writeVarint(cursors.length);
        for (int index = 0; index < cursors.length; index++) {
            cursors[index].write(writer.writeVarint(roomNumbers[index]));
        }
    }

    int getCount() {
        return cursors.length;
    }

    int getRoomNumber(int index) {
        return roomNumbers[index];
    }

    RoomCursor getCursor(int index) {
        return cursors[index];
    }

    @Nullable
    RoomCursor findCursor(int roomNumber) {
        int index = Arrays.binarySearch(roomNumbers, roomNumber);
        return index < 0 ? null : cursors[index];
    }

    Map<Integer, RoomCursor> toMap() {
        Map<Integer, RoomCursor> map = new HashMap<>();
        for (int index = 0; index < cursors.length; index++) {
            map.put(roomNumbers[index], cursors[index]);
        }
        return map;
    }

    /** Returns these cursors with {@code changes}, in which a null cursor removes its room. */
    RoomCursors applyChanges(List<Change> changes) {
        if (changes.isEmpty()) {
            return this;
        }
        RoomCursor[] newCursors = cursors.clone();
        for (Change change : changes) {
            int index = Arrays.binarySearch(roomNumbers, change.roomNumber);
            if (index < 0 || change.cursor == null) {
                Map<Integer, RoomCursor> map = toMap();
                changes.forEach(other -> map.compute(other.roomNumber, (_, _) -> other.cursor));
                return fromMap(map);
            }
            newCursors[index] = change.cursor;
        }
        return new RoomCursors(roomNumbers, newCursors);
    }

    record Change(int roomNumber, @Nullable RoomCursor cursor) {}
}
