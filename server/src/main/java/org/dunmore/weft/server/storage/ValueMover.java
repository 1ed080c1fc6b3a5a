package org.dunmore.weft.server.storage;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.storage.Database.Write;

/** Writes the current values of the older {@link ValueLog} files again, so that a purge can delete those files. */
final class ValueMover {
    /** Bounds the time for which a step delays commits. */
    private static final int STEP_BYTES = 1 << 20;

    private final Database database;
    private final int endFileNumber;
    private final ArrayDeque<Table> tables = new ArrayDeque<>(ValueReference.TABLES);
    private byte[] nextKey = tables.element().createKey();

    /** Moves the values of the files below {@code endFileNumber}, to which nothing is appended any more. */
    ValueMover(Database database, int endFileNumber) {
        this.database = database;
        this.endFileNumber = endFileNumber;
    }

    /** Moves about {@link #STEP_BYTES}, and returns whether values may remain. */
    boolean runStep() {
        List<byte[]> keys = listNextKeys();
        if (!keys.isEmpty()) {
            rewriteValues(keys);
            nextKey = Arrays.copyOf(keys.getLast(), keys.getLast().length + 1);
            return true;
        }
        tables.remove();
        if (!tables.isEmpty()) {
            nextKey = tables.element().createKey();
        }
        return !tables.isEmpty();
    }

    private List<byte[]> listNextKeys() {
        List<byte[]> keys = new ArrayList<>();
        int[] byteCount = {0};
        // The room number -1 sorts after all others.
        database.scanStoredValues(nextKey, tables.element().createKey(-1), true, (key, stored) -> {
            ValueReference reference = ValueReference.decode(key, stored);
            if (reference != null && reference.fileNumber() < endFileNumber) {
                keys.add(key);
                byteCount[0] += reference.length();
            }
            return byteCount[0] < STEP_BYTES;
        });
        return keys;
    }

    private void rewriteValues(List<byte[]> keys) {
        // A commit between the reads and the write would be undone.
        synchronized (database) {
            database.writeBatch(
                    keys.stream().map(key -> new Write(key, database.get(key))).toList(), false);
        }
    }
}
