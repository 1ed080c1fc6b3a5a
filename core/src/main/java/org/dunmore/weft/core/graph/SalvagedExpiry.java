package org.dunmore.weft.core.graph;

import java.util.function.IntFunction;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.jspecify.annotations.Nullable;

/**
 * What {@code m.room.retention} had hidden in a replaced store. It names events by ID, because an import assigns new positions.
 *
 * @param policyId the policy that was in force
 * @param lastExpiredId the last event of the hidden prefix of the log
 */
public record SalvagedExpiry(EventId policyId, EventId lastExpiredId) {
    // The rows of Table.RETENTION that hold the corresponding positions for one room.
    public static final int POLICY_POSITION_ROW = 0;
    public static final int EXPIRED_END_ROW = 1;

    public static @Nullable SalvagedExpiry findExpiry(KeyValueStore store, RoomId roomId) {
        byte[] value = store.get(createKey(roomId));
        if (value == null) {
            return null;
        }
        ByteReader reader = new ByteReader(value);
        return new SalvagedExpiry(EventId.read(reader), EventId.read(reader));
    }

    public static void deleteExpiry(KeyValueStore store, RoomId roomId) {
        store.delete(createKey(roomId));
    }

    /** Returns the position in {@code row} of {@link Table#RETENTION}, or 0 if that row is absent. */
    public static int readPosition(KeyValueStore store, int roomNumber, int row) {
        byte[] value = store.get(Table.RETENTION.createKey(roomNumber, row));
        return value == null ? 0 : ByteReader.getInt(value, 0);
    }

    /** {@code eventIds} maps a position of {@code source} to its ID, or to {@link EventId#ZERO} if the row is unreadable. */
    static void salvageExpiry(
            KeyValueStore source, int roomNumber, IntFunction<EventId> eventIds, KeyValueStore target, RoomId roomId) {
        int position = readPosition(source, roomNumber, EXPIRED_END_ROW) - 1;
        while (position >= 0 && eventIds.apply(position).equals(EventId.ZERO)) {
            position--;
        }
        if (position >= 0) {
            ByteWriter value = new ByteWriter();
            eventIds.apply(readPosition(source, roomNumber, POLICY_POSITION_ROW))
                    .write(value);
            eventIds.apply(position).write(value);
            target.put(createKey(roomId), value.toByteArray());
        }
    }

    static byte[] createKey(RoomId roomId) {
        ByteWriter key = Table.SALVAGED_EXPIRIES.startKey();
        roomId.write(key);
        return key.toByteArray();
    }
}
