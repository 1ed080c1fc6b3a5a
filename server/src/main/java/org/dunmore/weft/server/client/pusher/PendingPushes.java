package org.dunmore.weft.server.client.pusher;

import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.JsonTable;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** For each pusher and room, the IDs of the events that its gateway has not accepted: the highlights, and the last other one. */
final class PendingPushes {
    /** Older highlights are dropped. */
    private static final int MAX_HIGHLIGHTS_PER_ROOM = 32;

    private static final String HIGHLIGHT_IDS = "highlight_ids";
    private static final String LAST_ID = "last_id";

    private final KeyValueStore store;
    private final JsonTable rows;

    PendingPushes(KeyValueStore store) {
        this.store = store;
        rows = new JsonTable(store, Table.PENDING_PUSHES);
    }

    void visitRooms(BiConsumer<Pusher.Key, RoomId> visitor) {
        store.streamKeys(rows.encodeKey())
                .map(JsonTable::decodeKey)
                .forEach(key -> visitor.accept(new Pusher.Key(key[0], key[1], key[2]), RoomId.parse(key[3])));
    }

    void addEvents(Pusher.Key key, RoomId roomId, List<String> highlightIds, @Nullable String lastId) {
        JsonFields row = readRow(key, roomId);
        List<String> allIds = Stream.concat(row.getStrings(HIGHLIGHT_IDS).stream(), highlightIds.stream())
                .toList();
        writeRow(
                key,
                roomId,
                allIds.stream().skip(Math.max(0, allIds.size() - MAX_HIGHLIGHTS_PER_ROOM)),
                lastId != null ? lastId : row.findString(LAST_ID));
    }

    void removeEvent(Pusher.Key key, RoomId roomId, String eventId) {
        JsonFields row = readRow(key, roomId);
        writeRow(
                key,
                roomId,
                row.getStrings(HIGHLIGHT_IDS).stream().filter(id -> !id.equals(eventId)),
                eventId.equals(row.findString(LAST_ID)) ? null : row.findString(LAST_ID));
    }

    @Nullable
    String findHighlightId(Pusher.Key key, RoomId roomId) {
        return readRow(key, roomId).object().path(HIGHLIGHT_IDS).path(0).stringValue(null);
    }

    @Nullable
    String findLastId(Pusher.Key key, RoomId roomId) {
        return readRow(key, roomId).findString(LAST_ID);
    }

    void deleteEvents(Pusher.Key key) {
        store.streamKeys(rows.encodeKey(key.toParts())).forEach(store::delete);
    }

    private JsonFields readRow(Pusher.Key key, RoomId roomId) {
        return new JsonFields(
                Objects.requireNonNullElseGet(rows.find(key.toParts(roomId.toString())), JsonFields::createObject));
    }

    private void writeRow(Pusher.Key key, RoomId roomId, Stream<String> highlightIds, @Nullable String lastId) {
        ObjectNode row = JsonFields.createObject().put(LAST_ID, lastId).removeNulls();
        highlightIds.forEach(id -> row.withArrayProperty(HIGHLIGHT_IDS).add(id));
        if (row.isEmpty()) {
            rows.delete(key.toParts(roomId.toString()));
        } else {
            rows.put(row, key.toParts(roomId.toString()));
        }
    }
}
