package org.dunmore.weft.server.client.room;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.ServerContext;

/**
 * One pass that deletes the rows from which evicted events get their {@code unsigned.transaction_id}. A client needs that only
 * for a local echo, so the latest of each device in each room stay. So do all rows by which {@link Transactions} finds a repeated send.
 */
public final class TransactionSweep {
    private static final int KEPT_COUNT = 256;
    private static final int ROWS_PER_SLICE = 512;

    private record Row(byte[] key, int position) {}

    private final ServerContext context;
    private final PriorityQueue<Row> latestRows = new PriorityQueue<>(Comparator.comparingInt(Row::position));
    private byte[] nextKey = Table.TRANSACTIONS.createKey();
    private long deviceNumber = -1;
    private int roomNumber;
    private int evictedEndPosition;

    public TransactionSweep(ServerContext context) {
        this.context = context;
    }

    /** Returns whether rows remain. */
    public boolean sweepSlice() {
        List<Row> rows = new ArrayList<>();
        context.store()
                .scan(
                        nextKey,
                        KeyValueStore.createEndKey(Table.TRANSACTIONS.createKey()),
                        (key, value) -> rows.add(new Row(key, new ByteReader(value).readVarint()))
                                && rows.size() < ROWS_PER_SLICE);
        for (Row row : rows) {
            visitRow(row);
            nextKey = Arrays.copyOf(row.key, row.key.length + 1);
        }
        return !rows.isEmpty();
    }

    private void visitRow(Row row) {
        ByteReader key = new ByteReader(row.key, 1, row.key.length);
        long rowDeviceNumber = key.readVarlong();
        int rowRoomNumber = key.readVarint();
        if (rowDeviceNumber != deviceNumber || rowRoomNumber != roomNumber) {
            deviceNumber = rowDeviceNumber;
            roomNumber = rowRoomNumber;
            Room room = context.rooms().findRoom(roomNumber);
            evictedEndPosition = room == null ? 0 : room.getEvictedHistory().getCursor();
            latestRows.clear();
        }
        if (!key.readTrustedString().equals(Transactions.CREATION_ENDPOINT)) {
            latestRows.add(row);
        }
        if (latestRows.size() > KEPT_COUNT) {
            Row oldest = latestRows.remove();
            byte[] echoKey = Table.EVENT_TRANSACTIONS.createKey(roomNumber, oldest.position);
            if (oldest.position < evictedEndPosition && context.store().get(echoKey) != null) {
                context.store().delete(echoKey);
            }
        }
    }
}
