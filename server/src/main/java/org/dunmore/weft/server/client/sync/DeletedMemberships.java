package org.dunmore.weft.server.client.sync;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.state.StateGraph;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;

/** The deleted rooms that each user had joined. A device that has not synced since the user's leave still lists them. */
final class DeletedMemberships {
    /** {@code changeNumber} is that of the room's last change. */
    private record DeletedRoom(int roomNumber, long changeNumber, RoomId roomId) {}

    private final KeyValueStore store;
    private final Map<String, List<DeletedRoom>> roomsByUser = new HashMap<>();

    DeletedMemberships(KeyValueStore store) {
        this.store = store;
    }

    void addRoom(Room room, String serverName, long changeNumber) {
        ByteWriter value = new ByteWriter().writeLong(changeNumber);
        room.getId().write(value);
        // A client may list a room by a join that a merge has since canceled, so the current state does not suffice.
        StateGraph graph = room.getStateGraph();
        IntStream.range(0, graph.getCommittedEventCount())
                .mapToObj(graph::getEvent)
                .filter(event -> event.getMembership() == Membership.JOIN)
                .map(StateEvent::getStateKey)
                .filter(userId -> Identifiers.isUserOfServer(userId, serverName))
                .distinct()
                .forEach(userId -> {
                    store.put(startKey(userId).writeInt(room.getNumber()).toByteArray(), value.toByteArray());
                    roomsByUser.remove(userId);
                });
    }

    /** Returns the deleted rooms that the client with {@code token} has not read to their end. */
    List<RoomId> listUnreadRoomIds(String userId, SyncToken token) {
        List<DeletedRoom> rooms = roomsByUser.computeIfAbsent(userId, this::readRooms);
        return rooms.isEmpty() || token.changeNumber() == SyncToken.INITIAL_NUMBER
                ? List.of()
                : rooms.stream()
                        .filter(room -> room.changeNumber > token.changeNumber()
                                || token.pendingRooms().containsKey(room.roomNumber))
                        .map(DeletedRoom::roomId)
                        .toList();
    }

    private List<DeletedRoom> readRooms(String userId) {
        List<DeletedRoom> rooms = new ArrayList<>(0);
        store.scanPrefix(startKey(userId).toByteArray(), (key, value) -> {
            ByteReader reader = new ByteReader(value);
            return rooms.add(new DeletedRoom(
                    ByteReader.getInt(key, key.length - Integer.BYTES), reader.readLong(), RoomId.read(reader)));
        });
        return rooms;
    }

    private static ByteWriter startKey(String userId) {
        return Table.DELETED_MEMBERSHIPS.startKey().writeString(userId);
    }
}
