package org.dunmore.weft.core.view;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.RoomRegistry;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;

/** One pass, in slices, over the indexed redactions of all rooms. Those of one target are consecutive. */
public final class RedactionScan {
    private static final int SLICE_KEY_COUNT = 128;

    private final KeyValueStore store;
    private final RoomRegistry rooms;
    private byte[] nextKey = Table.REDACTIONS.createKey();

    public RedactionScan(KeyValueStore store, RoomRegistry rooms) {
        this.store = store;
        this.rooms = rooms;
    }

    /** Like {@link #scanSlice}, and stores the row {@code markerKey} after the last redaction. */
    public boolean scanSliceAndMarkEnd(byte[] markerKey, ObjIntConsumer<Room> visitor) {
        boolean unfinished = scanSlice(visitor);
        if (!unfinished) {
            store.put(markerKey, new byte[0]);
        }
        return unfinished;
    }

    /** Passes the room and position of the next redactions to {@code visitor}. Returns false once there are none. */
    public boolean scanSlice(ObjIntConsumer<Room> visitor) {
        List<byte[]> keys = store.listKeys(nextKey, Table.REDACTIONS.createKey(Integer.MAX_VALUE), SLICE_KEY_COUNT);
        for (byte[] key : keys) {
            byte[] value = requireNonNull(store.get(key));
            Room room = rooms.findRoom(Table.getKeyPart(key, 0));
            if (room != null && value.length > 0) {
                visitor.accept(room, ByteReader.getInt(value, 0));
            }
            nextKey = Arrays.copyOf(key, key.length + 1);
        }
        return !keys.isEmpty();
    }
}
