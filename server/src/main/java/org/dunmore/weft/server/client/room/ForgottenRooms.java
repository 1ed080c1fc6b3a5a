package org.dunmore.weft.server.client.room;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.ReplicatedTable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The rooms that users have forgotten. A row names the user's member event of that time. */
final class ForgottenRooms {
    private static final String EVENT_ID = "event_id";

    private final ReplicatedTable table;

    ForgottenRooms(ServerContext context) {
        table = new ReplicatedTable(context, Table.FORGOTTEN_ROOMS);
        convertFormat6Rows(context);
    }

    /** Data format 6 and earlier stored the length of the log, which another copy of the room does not share. */
    private void convertFormat6Rows(ServerContext context) {
        List<Runnable> conversions = new ArrayList<>();
        context.store().scanPrefix(Table.FORGOTTEN_ROOMS.createKey(), (key, value) -> {
            JsonNode roomLength = Json.MAPPER.readTree(value).get("room_length");
            ByteReader reader = new ByteReader(key, 1, key.length);
            String userId = reader.readString(key.length, "user ID");
            Room room = roomLength == null
                    ? null
                    : context.rooms().findRoom(RoomId.parse(reader.readString(key.length, "room ID")));
            if (room != null) {
                conversions.add(
                        () -> room.getStateGraph().listEventsOfKey(EventTypes.MEMBER, userId).reversed().stream()
                                .filter(event -> event.getPosition() < roomLength.intValue())
                                .findFirst()
                                .ifPresent(event -> storeRow(room, event)));
            }
            return true;
        });
        conversions.forEach(Runnable::run);
    }

    /** Hides the memberships that the user has had so far. The room's state must have a member event of the user. */
    void markForgotten(Room room, String userId) {
        storeRow(
                room,
                room.getStateGraph().listEventsOfKey(EventTypes.MEMBER, userId).getLast());
    }

    /** Returns whether the user has forgotten the room and has not been invited or joined since. */
    boolean isForgotten(String userId, Room room) {
        StateEvent member = room.getCurrentState().get(EventTypes.MEMBER, userId);
        ObjectNode row = member == null || Memberships.isPresent(member.getMembership())
                ? null
                : table.findLocal(userId, room.getId().toString());
        if (row == null) {
            return false;
        }
        int position = row.has(EVENT_ID)
                ? room.findPosition(EventId.parse(row.get(EVENT_ID).stringValue()))
                : -1;
        // While that event is lost, the log has none that followed it.
        return position < 0
                || Stream.iterate(
                                member,
                                event -> event != null && event.getPosition() > position,
                                StateEvent::getReplacedEvent)
                        .noneMatch(event -> Memberships.isPresent(event.getMembership()));
    }

    private void storeRow(Room room, StateEvent member) {
        table.put(
                JsonFields.createObject().put(EVENT_ID, member.getId().toString()),
                member.getStateKey(),
                room.getId().toString());
    }
}
