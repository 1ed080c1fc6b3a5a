package org.dunmore.weft.core.graph;

import static java.util.Objects.requireNonNull;

import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.jspecify.annotations.Nullable;

/** The rows of one room's log in a store that may lack any of them. */
final class ReadableRows {
    private static final int MAX_CACHED_SEGMENTS = 32;

    private final KeyValueStore store;
    private final int roomNumber;
    private final RowContext context;
    private final BitSet positions = new BitSet();
    private final Map<Integer, byte[]> tailRowsByPosition = new HashMap<>();
    private final LinkedHashMap<Integer, Segment> segmentsByPosition = new LinkedHashMap<>(16, 0.75f, true);

    ReadableRows(KeyValueStore store, int roomNumber, RowContext context) {
        this.store = store;
        this.roomNumber = roomNumber;
        this.context = context;
        store.scanPrefix(Table.SEGMENTS.createKey(roomNumber), (key, _) -> {
            positions.set(Table.getKeyPart(key, 1), Table.getKeyPart(key, 1) + Segment.ROW_COUNT);
            return true;
        });
        store.scanPrefix(Table.TAIL_ROWS.createKey(roomNumber), (_, value) -> {
            addTailRows(new ByteReader(value));
            return true;
        });
    }

    /** Returns the first readable position from {@code position} on, or -1. */
    int findNextPosition(int position) {
        return positions.nextSetBit(position);
    }

    /** Counts only the rows before the last readable one. */
    int countMissingRows() {
        return positions.length() - positions.cardinality();
    }

    @Nullable
    StoredEvent findRow(int position) {
        byte[] tailRow = tailRowsByPosition.get(position);
        if (tailRow != null || !positions.get(position)) {
            return tailRow == null ? null : new StoredEvent(context, tailRow, 0, position);
        }
        int rowIndex = position % Segment.ROW_COUNT;
        Segment segment = segmentsByPosition.computeIfAbsent(
                position - rowIndex,
                start -> Segment.decode(requireNonNull(store.get(Table.SEGMENTS.createKey(roomNumber, start)))));
        if (segmentsByPosition.size() > MAX_CACHED_SEGMENTS) {
            segmentsByPosition.pollFirstEntry();
        }
        return new StoredEvent(context, segment.copyRow(rowIndex), 0, position);
    }

    /** A value with a lower key is the newer one. Superseded values can hold the rows of a lost segment. */
    private void addTailRows(ByteReader value) {
        int startPosition = value.readVarint();
        for (int position = startPosition; value.getRemaining() > 0; position++) {
            byte[] row = value.readBytes(value.readVarint());
            if (!positions.get(position)) {
                positions.set(position);
                tailRowsByPosition.put(position, row);
            }
        }
    }
}
