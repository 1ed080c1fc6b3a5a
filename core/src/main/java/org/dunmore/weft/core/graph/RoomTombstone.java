package org.dunmore.weft.core.graph;

import java.util.List;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.jspecify.annotations.Nullable;

/**
 * What a server keeps of a room in which it wrote, and whose copy it has deleted on purpose (docs/reference/disk-space.md).
 *
 * @param ownHeadIds the ends of this server's chains and its removal, which a new copy must hold before the server writes again
 * @param topLevelServerNames the servers that may request the erasure of this server's events
 */
public record RoomTombstone(List<EventId> ownHeadIds, List<String> topLevelServerNames) {
    public static @Nullable RoomTombstone readFrom(KeyValueStore store, RoomId roomId) {
        byte[] value = store.get(createKey(roomId));
        if (value == null) {
            return null;
        }
        ByteReader reader = new ByteReader(value);
        return new RoomTombstone(
                reader.readList(value.length, "heads", EventId::read),
                reader.readList(value.length, "servers", ByteReader::readTrustedString));
    }

    public static byte[] createKey(RoomId roomId) {
        ByteWriter key = Table.ROOM_TOMBSTONES.startKey();
        roomId.write(key);
        return key.toByteArray();
    }

    public void writeTo(KeyValueStore store, RoomId roomId) {
        store.put(
                createKey(roomId),
                new ByteWriter()
                        .writeList(ownHeadIds, EventId::write)
                        .writeList(topLevelServerNames, (name, writer) -> writer.writeString(name))
                        .toByteArray());
    }
}
