package org.dunmore.weft.server.client.timeline;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.RoomRegistry;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.core.view.Memberships;

/** The local joins in the rooms that restores have removed. A sync token names no room, so only these rows can. */
public final class LostJoins {
    private LostJoins() {}

    /**
     * Replaces the rows in {@code target}, a restored store, with the joins in the rooms that only {@code source} has, and
     * with the rows of {@code source} for the rooms that it lacks: a client may not have synced since the earlier restore.
     */
    public static void recordJoins(KeyValueStore source, Supplier<RoomRegistry> sourceRooms, KeyValueStore target) {
        List<byte[]> oldKeys = new ArrayList<>();
        target.scanPrefix(Table.LOST_JOINS.createKey(), (key, _) -> oldKeys.add(key));
        oldKeys.forEach(target::delete);
        Set<RoomId> lostRoomIds = readRoomIds(source);
        source.scanPrefix(Table.LOST_JOINS.createKey(), (key, value) -> {
            ByteReader reader = new ByteReader(key, 1, key.length);
            reader.readString(Identifiers.MAX_BYTES, "user ID length");
            if (!lostRoomIds.contains(RoomId.read(reader))) {
                target.put(key, value);
            }
            return true;
        });
        lostRoomIds.removeAll(readRoomIds(target));
        if (lostRoomIds.isEmpty()) {
            return;
        }
        RoomRegistry rooms = sourceRooms.get();
        for (Room room : rooms.getRooms()) {
            if (lostRoomIds.contains(room.getId())) {
                recordRoom(room, rooms.getServerName(), target);
            }
        }
    }

    private static void recordRoom(Room room, String serverName, KeyValueStore target) {
        boolean mayReturn = room.getServers().getJoinedServers().stream().anyMatch(name -> !name.equals(serverName));
        room.getCurrentState().forEach(event -> {
            if (event.getMembership() == Membership.JOIN
                    && Identifiers.isUserOfServer(event.getStateKey(), serverName)) {
                StateEvent join = Memberships.findFirstJoin(event);
                ByteWriter key = Table.LOST_JOINS.startKey().writeString(event.getStateKey());
                room.getId().write(key);
                target.put(
                        key.toByteArray(),
                        new ByteWriter()
                                .writeLong(join.getTimestamp())
                                .writeBoolean(mayReturn)
                                .toByteArray());
            }
        });
    }

    /**
     * Returns the removed rooms that {@code userId} had joined by {@code maxTimestamp}. It omits those that another member
     * may hold and for which {@code mayLackEvents} holds.
     */
    static List<RoomId> listRoomIds(
            KeyValueStore store, String userId, long maxTimestamp, Predicate<RoomId> mayLackEvents) {
        List<RoomId> roomIds = new ArrayList<>();
        byte[] prefix = Table.LOST_JOINS.startKey().writeString(userId).toByteArray();
        store.scanPrefix(prefix, (key, value) -> {
            RoomId roomId = RoomId.read(new ByteReader(key, prefix.length, key.length));
            ByteReader reader = new ByteReader(value);
            if (reader.readLong() <= maxTimestamp && !(reader.readBoolean() && mayLackEvents.test(roomId))) {
                roomIds.add(roomId);
            }
            return true;
        });
        return roomIds;
    }

    private static Set<RoomId> readRoomIds(KeyValueStore store) {
        Set<RoomId> roomIds = new HashSet<>();
        store.scanPrefix(Table.ROOMS.createKey(), (_, value) -> {
            roomIds.add(RoomId.read(new ByteReader(value)));
            return true;
        });
        return roomIds;
    }
}
