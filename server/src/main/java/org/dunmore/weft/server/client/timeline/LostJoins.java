package org.dunmore.weft.server.client.timeline;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.RoomRegistry;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;

/** The local joins that restores have lost. A sync token names no room, so only these rows can. */
public final class LostJoins {
    /** In a row's value, the optional event ID follows a timestamp and a boolean. */
    private static final int EVENT_ID_OFFSET = Long.BYTES + 1;

    private LostJoins() {}

    /**
     * Replaces the rows in {@code target}, a restored store, with the joins that only {@code source} has, and with the rows
     * of {@code source}: a client may not have synced since the earlier restore. The rooms of the two stores are loaded one
     * after the other, so that they need not fit the heap together.
     */
    public static void recordJoins(
            KeyValueStore source,
            Supplier<RoomRegistry> sourceRooms,
            KeyValueStore target,
            Supplier<RoomRegistry> targetRooms) {
        Set<EventId> keptEventIds = new HashSet<>();
        forEachLocalMember(targetRooms.get(), (_, member) -> keptEventIds.add(member.getId()));
        List<byte[]> oldKeys = new ArrayList<>();
        target.scanPrefix(Table.LOST_JOINS.createKey(), (key, _) -> oldKeys.add(key));
        oldKeys.forEach(target::delete);
        source.copyPrefix(Table.LOST_JOINS.createKey(), target);
        forEachLocalMember(sourceRooms.get(), (room, member) -> recordMember(room, member, keptEventIds, target));
    }

    private static void forEachLocalMember(RoomRegistry rooms, BiConsumer<Room, StateEvent> action) {
        for (Room room : rooms.getRooms()) {
            room.getCurrentState().forEach(event -> {
                if (event.getType().equals(EventTypes.MEMBER)
                        && Identifiers.isUserOfServer(event.getStateKey(), rooms.getServerName())) {
                    action.accept(room, event);
                }
            });
        }
    }

    /** Records the user's first lost join, even if it has ended: a client may have missed that end. */
    private static void recordMember(Room room, StateEvent member, Set<EventId> keptEventIds, KeyValueStore target) {
        StateEvent join = null;
        for (StateEvent event = member;
                event != null && !keptEventIds.contains(event.getId());
                event = event.getReplacedEvent()) {
            join = event.getMembership() == Membership.JOIN ? event : join;
        }
        if (join != null) {
            byte[] key = createKey(member.getStateKey(), room.getId());
            byte[] oldValue = target.get(key);
            long oldTimestamp = oldValue == null ? Long.MAX_VALUE : new ByteReader(oldValue).readLong();
            boolean mayReturn = room.getServers().getJoinedServers().stream()
                    .anyMatch(name -> !Identifiers.isUserOfServer(member.getStateKey(), name));
            ByteWriter valueWriter = new ByteWriter()
                    .writeLong(Math.min(join.getTimestamp(), oldTimestamp))
                    .writeBoolean(mayReturn);
            member.getId().write(valueWriter);
            target.put(key, valueWriter.toByteArray());
        }
    }

    private static byte[] createKey(String userId, RoomId roomId) {
        ByteWriter keyWriter = Table.LOST_JOINS.startKey().writeString(userId);
        roomId.write(keyWriter);
        return keyWriter.toByteArray();
    }

    /** Returns whether {@code room} holds the last member event of {@code userId} that a restore lost. */
    static boolean hasReturned(KeyValueStore store, String userId, Room room) {
        byte[] value = store.get(createKey(userId, room.getId()));
        return value != null
                && value.length > EVENT_ID_OFFSET
                && room.findPosition(EventId.read(new ByteReader(value, EVENT_ID_OFFSET, value.length))) >= 0;
    }

    /**
     * Returns the rooms with a lost join of {@code userId} up to {@code maxTimestamp}. It omits those that another member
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
}
