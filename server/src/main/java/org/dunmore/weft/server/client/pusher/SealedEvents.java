package org.dunmore.weft.server.client.pusher;

import java.util.List;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;

/** The last events of each room that the scan has passed while they were void. They can notify once their seal is lifted. */
record SealedEvents(KeyValueStore store) {
    private static final int MAX_EVENTS_PER_ROOM = 256;

    List<Integer> listPositions(Room room) {
        byte[] value = store.get(createKey(room));
        return value == null
                ? List.of()
                : new ByteReader(value)
                        .readList(MAX_EVENTS_PER_ROOM, "event count", ByteReader::readVarint).stream()
                                .filter(position -> position < room.getLength())
                                .toList();
    }

    void addPositions(Room room, List<Integer> positions) {
        if (!positions.isEmpty()) {
            writePositions(
                    room,
                    Stream.concat(listPositions(room).stream(), positions.stream())
                            .distinct()
                            .toList());
        }
    }

    void removePosition(Room room, int position) {
        writePositions(
                room,
                listPositions(room).stream().filter(other -> other != position).toList());
    }

    private void writePositions(Room room, List<Integer> positions) {
        if (positions.isEmpty()) {
            store.delete(createKey(room));
        } else {
            List<Integer> lastPositions =
                    positions.subList(Math.max(0, positions.size() - MAX_EVENTS_PER_ROOM), positions.size());
            store.put(
                    createKey(room),
                    new ByteWriter()
                            .writeList(lastPositions, (position, out) -> out.writeVarint(position))
                            .toByteArray());
        }
    }

    private static byte[] createKey(Room room) {
        return Table.FEED_CURSORS
                .startKey()
                .writeInt(room.getNumber())
                .writeString("sealed pushes")
                .toByteArray();
    }
}
