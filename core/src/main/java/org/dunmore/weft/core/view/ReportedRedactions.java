package org.dunmore.weft.core.view;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import java.util.Arrays;
import java.util.Objects;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;

/** The events of a room without a local member that other servers report as redacted (docs/spec/erasure.md). One row for each source. */
public final class ReportedRedactions {
    private final KeyValueStore store;
    private final int roomNumber;
    private final Runnable changeListener;
    private IntSet positions;

    ReportedRedactions(KeyValueStore store, int roomNumber, Runnable changeListener) {
        this.store = store;
        this.roomNumber = roomNumber;
        this.changeListener = changeListener;
        positions = readPositions();
    }

    public boolean isEmpty() {
        return positions.isEmpty();
    }

    public boolean containsPosition(int position) {
        return positions.contains(position);
    }

    /** Replaces the report of {@code sourceName}, so that an event whose redaction was canceled is shown again. */
    public void replaceReport(String sourceName, IntSortedSet reportedPositions) {
        byte[] key = Table.REPORTED_REDACTIONS
                .startKey()
                .writeInt(roomNumber)
                .writeString(sourceName)
                .toByteArray();
        ByteWriter value = new ByteWriter();
        reportedPositions.forEach(value::writeInt);
        if (!Arrays.equals(value.toByteArray(), Objects.requireNonNullElse(store.get(key), new byte[0]))) {
            store.put(key, value.toByteArray());
            reloadPositions();
        }
    }

    public void deleteReports() {
        store.listKeys(Table.REPORTED_REDACTIONS.createKey(roomNumber)).forEach(store::delete);
        reloadPositions();
    }

    private void reloadPositions() {
        positions = readPositions();
        changeListener.run();
    }

    private IntSet readPositions() {
        IntSet storedPositions = new IntOpenHashSet(0);
        store.scanPrefix(Table.REPORTED_REDACTIONS.createKey(roomNumber), (_, value) -> {
            for (ByteReader reader = new ByteReader(value); reader.getRemaining() > 0; ) {
                storedPositions.add(reader.readInt());
            }
            return true;
        });
        return storedPositions;
    }
}
