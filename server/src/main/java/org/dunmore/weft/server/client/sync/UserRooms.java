package org.dunmore.weft.server.client.sync;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;

/**
 * Every room that each user has joined, or that /sync may have shown. A sync token names no joined room, so after a loss of data only this
 * list can name the rooms that a client must drop. See journal/sync-after-rollback.md.
 */
final class UserRooms {
    private static final byte[] EMPTY_VALUE = {};
    private static final byte[] JOINED_VALUE = {1};

    private final KeyValueStore store;

    /** The room counts of the users who have an index for each of their rooms. */
    private final Map<String, Integer> indexedCountsByUser = new HashMap<>();

    UserRooms(KeyValueStore store) {
        this.store = store;
    }

    void addRoom(String userId, RoomId roomId) {
        byte[] key = createKey(userId, roomId);
        if (store.get(key) == null) {
            store.put(key, EMPTY_VALUE);
            indexedCountsByUser.remove(userId);
        }
    }

    /** Records whether the user's latest member event is a join. Only a join adds the room. */
    void setJoined(String userId, RoomId roomId, boolean isJoined) {
        byte[] key = createKey(userId, roomId);
        byte[] value = store.get(key);
        if (isJoined != (value != null && value.length > 0)) {
            store.put(key, isJoined ? JOINED_VALUE : EMPTY_VALUE);
            indexedCountsByUser.remove(userId);
        }
    }

    /** Returns the rooms for which {@link #setJoined} has recorded a join, perhaps before a loss of data. */
    List<RoomId> listJoinedRoomIds(String userId) {
        List<RoomId> roomIds = new ArrayList<>();
        byte[] prefix = Table.USER_ROOMS.startKey().writeString(userId).toByteArray();
        store.scanPrefix(
                prefix,
                (key, value) ->
                        value.length == 0 || roomIds.add(RoomId.read(new ByteReader(key, prefix.length, key.length))));
        return roomIds;
    }

    boolean isJoined(String userId, RoomId roomId) {
        byte[] value = store.get(createKey(userId, roomId));
        return value != null && value.length > 0;
    }

    /** Takes note of the row {@code key}, which the server log has returned, and returns its user ID. */
    String handleReturnedRow(byte[] key) {
        String userId = new ByteReader(key, 1, key.length).readString(key.length, "user ID");
        indexedCountsByUser.remove(userId);
        return userId;
    }

    /** Returns up to {@code maxCount} rooms. A room keeps its index on this disk, and a new or returned one is last. */
    List<RoomId> listRoomIds(String userId, int startIndex, int maxCount) {
        int roomCount = indexedCountsByUser.computeIfAbsent(userId, this::indexRooms);
        return startIndex < roomCount ? readIndexedRoomIds(userId, startIndex, startIndex + maxCount) : List.of();
    }

    /** Gives an index to each room of {@code userId} that has none, and returns the number of rooms. */
    private int indexRooms(String userId) {
        Set<RoomId> indexedIds = new HashSet<>(readIndexedRoomIds(userId, 0, Integer.MAX_VALUE));
        List<RoomId> roomIds = new ArrayList<>();
        byte[] prefix = Table.USER_ROOMS.startKey().writeString(userId).toByteArray();
        store.scanPrefix(prefix, (key, _) -> roomIds.add(RoomId.read(new ByteReader(key, prefix.length, key.length))));
        for (RoomId roomId : roomIds) {
            if (indexedIds.add(roomId)) {
                store.put(createIndexKey(userId, indexedIds.size() - 1), encodeRoomId(roomId));
            }
        }
        return indexedIds.size();
    }

    private List<RoomId> readIndexedRoomIds(String userId, int startIndex, int endIndex) {
        List<RoomId> roomIds = new ArrayList<>();
        store.scan(
                createIndexKey(userId, startIndex),
                createIndexKey(userId, endIndex),
                (_, value) -> roomIds.add(RoomId.read(new ByteReader(value))));
        return roomIds;
    }

    private static byte[] createKey(String userId, RoomId roomId) {
        return Table.USER_ROOMS
                .startKey()
                .writeString(userId)
                .writeBytes(encodeRoomId(roomId))
                .toByteArray();
    }

    private static byte[] createIndexKey(String userId, int index) {
        return Table.USER_ROOM_INDEXES
                .startKey()
                .writeString(userId)
                .writeInt(index)
                .toByteArray();
    }

    private static byte[] encodeRoomId(RoomId roomId) {
        ByteWriter writer = new ByteWriter();
        roomId.write(writer);
        return writer.toByteArray();
    }
}
