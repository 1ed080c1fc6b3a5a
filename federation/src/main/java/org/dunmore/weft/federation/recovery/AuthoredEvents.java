package org.dunmore.weft.federation.recovery;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;

/** What clients have written since the start, and the rooms that they have created since the latest loss. Both follow any lost event. */
final class AuthoredEvents {
    /** A room ID follows it. The value is the ID of the loss after which the room was created. */
    private static final byte[] CREATION_KEY_PREFIX = Table.DATA_LOSS.createKey(8);

    private final KeyValueStore store;
    private final UncomparedPeers uncomparedPeers;
    private final Map<RoomId, IntSet> statePositionsByRoom = new HashMap<>();

    AuthoredEvents(KeyValueStore store, UncomparedPeers uncomparedPeers) {
        this.store = store;
        this.uncomparedPeers = uncomparedPeers;
    }

    void recordEvent(Room room, StoredEvent event) {
        Long lossId = uncomparedPeers.findLossId();
        if (event.getPosition() == 0 && lossId != null) {
            store.put(
                    createKey(room.getId()), new ByteWriter().writeLong(lossId).toByteArray());
        }
        IntSet statePositions = statePositionsByRoom.computeIfAbsent(room.getId(), _ -> new IntOpenHashSet(0));
        if (event.getBody().stateKey() != null) {
            statePositions.add(event.getPosition());
        }
    }

    void removeRoom(RoomId roomId) {
        statePositionsByRoom.remove(roomId);
    }

    /** Call it when the comparison after a loss has ended. */
    void deleteCreations() {
        store.listKeys(CREATION_KEY_PREFIX).forEach(store::delete);
    }

    boolean containsRoom(RoomId roomId) {
        return statePositionsByRoom.containsKey(roomId);
    }

    boolean containsStateEvent(RoomId roomId, int position) {
        return statePositionsByRoom.getOrDefault(roomId, IntSet.of()).contains(position)
                || (position == 0 && isCreatedAfterLoss(roomId));
    }

    boolean containsCreateEvent(RoomId roomId) {
        return containsStateEvent(roomId, 0);
    }

    private boolean isCreatedAfterLoss(RoomId roomId) {
        Long lossId = uncomparedPeers.findLossId();
        byte[] value = lossId == null ? null : store.get(createKey(roomId));
        return value != null && Objects.equals(lossId, ByteReader.getLong(value, 0));
    }

    private static byte[] createKey(RoomId roomId) {
        return new ByteWriter()
                .writeBytes(CREATION_KEY_PREFIX)
                .writeString(roomId.toString())
                .toByteArray();
    }
}
