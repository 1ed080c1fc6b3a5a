package org.dunmore.weft.server.client.pusher;

import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;

/** From where the scan of each room has passed over a user who was not joined. A merge can cancel that user's removal. */
record SkippedEvents(KeyValueStore store) {
    /** Returns -1 if no event was skipped. */
    int findStartPosition(Room room, String userId) {
        byte[] value = store.get(createKey(room, userId));
        return value == null ? -1 : ByteReader.getInt(value, 0);
    }

    void setStartPosition(Room room, String userId, int position) {
        store.put(createKey(room, userId), new ByteWriter().writeInt(position).toByteArray());
    }

    void deleteStartPosition(Room room, String userId) {
        store.delete(createKey(room, userId));
    }

    private static byte[] createKey(Room room, String userId) {
        return Table.FEED_CURSORS
                .startKey()
                .writeInt(room.getNumber())
                .writeString("skipped pushes " + userId)
                .toByteArray();
    }
}
