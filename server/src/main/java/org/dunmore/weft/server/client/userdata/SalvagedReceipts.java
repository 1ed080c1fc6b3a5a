package org.dunmore.weft.server.client.userdata;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.wire.ReadReceipt.ReadRange;
import org.dunmore.weft.server.client.common.JsonTable;
import org.dunmore.weft.server.client.render.ReadMarker;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** The receipts of one room from a store that a rebuild or a restore has replaced. Each waits until the room has its event. */
final class SalvagedReceipts {
    private static final String EVENT_ID = "event_id";

    /** The heads of the replaced log up to {@link ReadMarker#position}. Data format 7 stored none. */
    private static final String LOG_HEADS = "log_heads";

    /** The heads of the replaced log below {@link ReadMarker#orderLength}. */
    private static final String ORDER_HEADS = "order_heads";

    /** Only in the heap: how many of those events the room held at the last conversion. */
    private static final String HELD_COUNT = "held_count";

    private record Row(byte[] key, ObjectNode receipt) {}

    private final KeyValueStore store;
    private final List<Row> rows = new ArrayList<>();
    private int lastRoomLength;

    SalvagedReceipts(KeyValueStore store, RoomId roomId) {
        this.store = store;
        JsonTable table = new JsonTable(store, Table.SALVAGED_RECEIPTS);
        loadRows(table, Receipts.ARCHIVE_PREFIX, roomId.toString());
        loadRows(table, roomId.toString());
        rows.sort(Comparator.comparingLong(row -> row.receipt.get("position").longValue()));
        // These rows hold only positions. The account data has their events.
        store.listKeys(table.encodeKey(Receipts.FULLY_READ_PREFIX, roomId.toString()))
                .forEach(store::delete);
    }

    static Set<RoomId> listRoomIds(KeyValueStore store) {
        return store.streamKeys(Table.SALVAGED_RECEIPTS.createKey())
                .map(JsonTable::decodeKey)
                .map(key -> key[0].equals(Receipts.ARCHIVE_PREFIX) || key[0].equals(Receipts.FULLY_READ_PREFIX)
                        ? key[1]
                        : key[0])
                .map(RoomId::parse)
                .collect(Collectors.toCollection(HashSet::new));
    }

    boolean isEmpty() {
        return rows.isEmpty();
    }

    /** Offers the receipts to {@code importer}, oldest first and once for each {@code roomLength}, and deletes those it accepts. */
    void importReceipts(int roomLength, Predicate<ObjectNode> importer) {
        if (roomLength != lastRoomLength) {
            lastRoomLength = roomLength;
            rows.removeIf(row -> {
                boolean isImported = importer.test(row.receipt);
                if (isImported) {
                    store.delete(row.key);
                }
                return isImported;
            });
        }
    }

    /**
     * Returns the marker of {@code receipt} in the room's log, which must hold its event. It covers the messages that were read and no other,
     * whatever the order of that log. Returns null if the room has gained none of the receipt's events since the last call.
     */
    static @Nullable ReadMarker convertMarker(Room room, int threadRoot, ObjectNode receipt) {
        List<EventId> logHeads = listHeldIds(room, receipt, EVENT_ID, LOG_HEADS);
        List<EventId> orderHeads = listHeldIds(room, receipt, EVENT_ID, LOG_HEADS, ORDER_HEADS);
        if (receipt.path(HELD_COUNT).intValue(0) == orderHeads.size()) {
            return null;
        }
        receipt.put(HELD_COUNT, orderHeads.size());
        int position = findPrefixEnd(room, logHeads);
        int orderLength = receipt.has(ORDER_HEADS) ? findPrefixEnd(room, orderHeads) + 1 : 0;
        int anchorPosition = listHeldIds(room, receipt, "anchor_id").stream()
                .mapToInt(room::findPosition)
                .findFirst()
                .orElse(-1);
        boolean coversLaterEvents = orderLength > position + 1 && anchorPosition >= 0 && anchorPosition < orderLength;
        return new ReadMarker(
                threadRoot,
                position,
                anchorPosition,
                coversLaterEvents ? orderLength : 0,
                logHeads.stream().map(room::findPosition).toList());
    }

    static boolean hasAllEvents(Room room, ObjectNode receipt) {
        return streamIds(receipt, LOG_HEADS, ORDER_HEADS).allMatch(id -> room.findPosition(id) >= 0);
    }

    private static int findPrefixEnd(Room room, List<EventId> heads) {
        return ReadPrefix.fromRange(room, new ReadRange(1, true, heads)).position();
    }

    private static List<EventId> listHeldIds(Room room, ObjectNode receipt, String... names) {
        return streamIds(receipt, names)
                .filter(id -> room.findPosition(id) >= 0)
                .toList();
    }

    /** Each of {@code names} is absent, or has an event ID or an array of them. */
    private static Stream<EventId> streamIds(ObjectNode receipt, String... names) {
        return Stream.of(names)
                .map(receipt::path)
                .flatMap(value -> value.isString() ? Stream.of(value) : value.valueStream())
                .map(id -> EventId.parse(id.stringValue()));
    }

    private void loadRows(JsonTable table, String... keyPrefix) {
        Iterator<byte[]> keys = store.listKeys(table.encodeKey(keyPrefix)).iterator();
        if (keys.hasNext()) {
            table.forEach(receipt -> rows.add(new Row(keys.next(), receipt)), keyPrefix);
        }
    }
}
