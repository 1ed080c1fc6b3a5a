package org.dunmore.weft.server.client.userdata;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.client.common.JsonTable;
import tools.jackson.databind.node.ObjectNode;

/** The receipts of one room from a store that a rebuild or a restore has replaced. Each waits until the room has its event. */
final class SalvagedReceipts {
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

    private void loadRows(JsonTable table, String... keyPrefix) {
        Iterator<byte[]> keys = store.listKeys(table.encodeKey(keyPrefix)).iterator();
        if (keys.hasNext()) {
            table.forEach(receipt -> rows.add(new Row(keys.next(), receipt)), keyPrefix);
        }
    }
}
