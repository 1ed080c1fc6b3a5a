package org.dunmore.weft.server.storage;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.storage.Database.Write;
import org.rocksdb.RocksDBException;

/** Writes the current values of the older {@link ValueLog} files again, and deletes each file before it copies the next. */
final class ValueMover {
    /** Bounds the time for which a batch delays commits. */
    private static final int BATCH_BYTES = 2 * ValueLog.MIN_BATCH_BYTES;

    /** A deletion costs a flush, so small files share one until this much is copied. */
    private static final int MIN_STEP_BYTES = 16 << 20;

    /** The heap for the keys of one scan, which covers at least 1 GiB of values. */
    private static final int MAX_KEY_BYTES = 4 << 20;

    private final Database database;
    private final NavigableMap<Integer, ByteWriter> keysByFile = new TreeMap<>();
    private int keyByteCount;

    /** {@link #keysByFile} covers the files below this number. */
    private int listedEndNumber;

    ValueMover(Database database) {
        this.database = database;
    }

    /** Replaces the files below {@code endFileNumber}, to which nothing is appended any more. */
    void replaceFiles(int endFileNumber) throws IOException, RocksDBException {
        do {
            listKeys(endFileNumber);
            long copiedBytes = 0;
            while (!keysByFile.isEmpty()) {
                Map.Entry<Integer, ByteWriter> file = keysByFile.pollFirstEntry();
                ByteReader keys = new ByteReader(file.getValue().toByteArray());
                while (keys.getRemaining() > 0) {
                    database.checkPurgeConditions();
                    copiedBytes += rewriteBatch(keys);
                }
                if (copiedBytes >= MIN_STEP_BYTES && !keysByFile.isEmpty()) {
                    database.deleteValueFiles(file.getKey() + 1);
                    copiedBytes = 0;
                }
            }
            database.deleteValueFiles(listedEndNumber);
        } while (listedEndNumber < endFileNumber);
    }

    private void listKeys(int endFileNumber) throws IOException {
        listedEndNumber = endFileNumber;
        keyByteCount = 0;
        for (Table table : ValueReference.TABLES) {
            List<byte[]> startKeys = new ArrayList<>(List.of(table.createKey()));
            // An open iterator keeps obsolete files on the disk, so each reads only one batch.
            while (!startKeys.isEmpty()) {
                database.checkPurgeConditions();
                int[] byteCount = {0};
                // The room number -1 sorts after all others.
                database.scanStoredValues(startKeys.removeLast(), table.createKey(-1), true, (key, stored) -> {
                    if (byteCount[0] >= BATCH_BYTES) {
                        return !startKeys.add(key);
                    }
                    byteCount[0] += stored.length;
                    addKey(key, stored);
                    return true;
                });
            }
        }
    }

    private void addKey(byte[] key, byte[] stored) {
        ValueReference reference = ValueReference.decode(key, stored);
        if (reference == null || reference.fileNumber() >= listedEndNumber) {
            return;
        }
        keysByFile
                .computeIfAbsent(reference.fileNumber(), _ -> new ByteWriter())
                .writeByte(key.length)
                .writeBytes(key);
        keyByteCount += 1 + key.length;
        if (keyByteCount > MAX_KEY_BYTES && keysByFile.size() > 1) {
            listedEndNumber = keysByFile.lastKey();
            keyByteCount -= keysByFile.pollLastEntry().getValue().size();
        }
    }

    /** Rewrites the values of the next {@code keys}, and returns their size. */
    private int rewriteBatch(ByteReader keys) {
        List<Write> writes = new ArrayList<>();
        int byteCount = 0;
        // A commit between the reads and the write would be undone.
        synchronized (database) {
            while (keys.getRemaining() > 0 && byteCount < BATCH_BYTES) {
                byte[] key = keys.readBytes(keys.readByte());
                byte[] value = database.get(key);
                if (value != null) {
                    writes.add(new Write(key, value));
                    byteCount += value.length;
                }
            }
            database.writeBatch(writes, false);
        }
        return byteCount;
    }
}
