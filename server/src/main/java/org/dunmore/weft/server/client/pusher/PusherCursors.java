package org.dunmore.weft.server.client.pusher;

import java.util.HashMap;
import java.util.Map;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;

/**
 * The positions of the pushers that are ahead of a room's push cursor. That cursor stays behind while lost pushers can
 * return, so that these get the events which they have missed, and the others get no event twice.
 */
record PusherCursors(KeyValueStore store) {
    Map<Pusher.Key, Integer> readPositions(Room room) {
        Map<Pusher.Key, Integer> positions = new HashMap<>();
        byte[] value = store.get(createKey(room));
        ByteReader in = new ByteReader(value == null ? new byte[0] : value);
        while (in.getRemaining() > 0) {
            positions.put(
                    new Pusher.Key(in.readTrustedString(), in.readTrustedString(), in.readTrustedString()),
                    Math.min(in.readVarint(), room.getLength()));
        }
        return positions;
    }

    void writePositions(Room room, Map<Pusher.Key, Integer> positions) {
        ByteWriter value = new ByteWriter();
        positions.forEach((key, position) -> value.writeString(key.userId())
                .writeString(key.appId())
                .writeString(key.pushKey())
                .writeVarint(position));
        if (positions.isEmpty()) {
            store.delete(createKey(room));
        } else {
            store.put(createKey(room), value.toByteArray());
        }
    }

    private static byte[] createKey(Room room) {
        return Table.FEED_CURSORS
                .startKey()
                .writeInt(room.getNumber())
                .writeString("pushers")
                .toByteArray();
    }
}
