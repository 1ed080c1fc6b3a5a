package org.dunmore.weft.server.client.sync;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.core.view.Contents;
import org.dunmore.weft.server.ServerContext;
import tools.jackson.databind.JsonNode;

/** The {@code type} of each room's create event. It is stored, so that a filter of a room list reads no log. */
final class RoomTypes {
    private static final int MAX_LENGTH = 255;

    private final KeyValueStore store;
    private final Int2ObjectMap<String> typesByRoomNumber = new Int2ObjectOpenHashMap<>();

    RoomTypes(ServerContext context) {
        store = context.store();
        store.scanPrefix(Table.ROOM_TYPES.createKey(), (key, value) -> {
            typesByRoomNumber.put(Table.getKeyPart(key, 0), new String(value, UTF_8));
            return true;
        });
        context.feed().addStateListener(this::getType);
        context.rooms().addDeletionListener(room -> typesByRoomNumber.remove(room.getNumber()));
    }

    static String parseType(EventBody create) {
        JsonNode value = Contents.parseContent(create).path("type");
        String type = value.isString() ? value.stringValue() : "";
        return type.substring(0, Math.min(type.length(), MAX_LENGTH));
    }

    /** Returns an empty string for a room without a type. */
    String getType(Room room) {
        return typesByRoomNumber.computeIfAbsent(room.getNumber(), (int roomNumber) -> {
            String type = parseType(room.getEvent(0).getBody());
            store.put(Table.ROOM_TYPES.createKey(roomNumber), type.getBytes(UTF_8));
            return type;
        });
    }
}
