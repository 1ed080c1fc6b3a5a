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

/** For each pusher and room, the IDs of the events that its gateway has not accepted: the highlights, and the last other ones. */
final class PendingPushes {
    /** Older highlights are dropped. */
    private static final int MAX_HIGHLIGHTS_PER_ROOM = 32;

    /** Only the last one is sent. Its predecessor replaces it if it is redacted, read or muted first. */
    static final int MAX_OTHER_EVENTS_PER_ROOM = 8;

    private static final String HIGHLIGHT_IDS = "highlight_ids";
    private static final String OTHER_IDS = "other_ids";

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

    void addEvents(Pusher.Key key, RoomId roomId, List<String> highlightIds, List<String> otherIds) {
        JsonFields row = readRow(key, roomId);
        writeRow(
                key,
                roomId,
                appendIds(row.getStrings(HIGHLIGHT_IDS), highlightIds, MAX_HIGHLIGHTS_PER_ROOM),
                appendIds(row.getStrings(OTHER_IDS), otherIds, MAX_OTHER_EVENTS_PER_ROOM));
    }

    /** With {@code isSent}, an event that is no highlight also removes the earlier ones of its kind. */
    void removeEvent(Pusher.Key key, RoomId roomId, String eventId, boolean isSent) {
        JsonFields row = readRow(key, roomId);
        List<String> otherIds = row.getStrings(OTHER_IDS);
        writeRow(
                key,
                roomId,
                row.getStrings(HIGHLIGHT_IDS).stream().filter(id -> !id.equals(eventId)),
                otherIds.stream()
                        .skip(isSent ? otherIds.indexOf(eventId) + 1 : 0)
                        .filter(id -> !id.equals(eventId)));
    }

    @Nullable
    String findHighlightId(Pusher.Key key, RoomId roomId) {
        return readRow(key, roomId).object().path(HIGHLIGHT_IDS).path(0).stringValue(null);
    }

    @Nullable
    String findLastId(Pusher.Key key, RoomId roomId) {
        List<String> otherIds = readRow(key, roomId).getStrings(OTHER_IDS);
        return otherIds.isEmpty() ? null : otherIds.getLast();
    }

    void deleteEvents(Pusher.Key key) {
        store.streamKeys(rows.encodeKey(key.toParts())).forEach(store::delete);
    }

    private static Stream<String> appendIds(List<String> oldIds, List<String> newIds, int maxCount) {
        return Stream.concat(oldIds.stream(), newIds.stream())
                .skip(Math.max(0, oldIds.size() + newIds.size() - maxCount));
    }

    private JsonFields readRow(Pusher.Key key, RoomId roomId) {
        return new JsonFields(
                Objects.requireNonNullElseGet(rows.find(key.toParts(roomId.toString())), JsonFields::createObject));
    }

    private void writeRow(Pusher.Key key, RoomId roomId, Stream<String> highlightIds, Stream<String> otherIds) {
        ObjectNode row = JsonFields.createObject();
        otherIds.forEach(id -> row.withArrayProperty(OTHER_IDS).add(id));
        highlightIds.forEach(id -> row.withArrayProperty(HIGHLIGHT_IDS).add(id));
        if (row.isEmpty()) {
            rows.delete(key.toParts(roomId.toString()));
        } else {
            rows.put(row, key.toParts(roomId.toString()));
        }
    }
}
