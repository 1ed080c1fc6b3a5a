package org.dunmore.weft.server.storage;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.storage.Database.Write;
import org.rocksdb.RocksDBException;

/** Replaces the {@link ValueLog} files that hold a dead value. It copies the fewest live bytes first, which frees space soonest. */
final class ValueMover {
    /** Bounds the time for which a batch delays commits. */
    static final int BATCH_BYTES = 2 * ValueLog.MIN_BATCH_BYTES;

    /** Each start and each purge begins a file, so files below this size are merged. */
    private static final int MIN_KEPT_FILE_BYTES = 1 << 20;

    /** A deletion costs a flush, so small files share one until this much is copied. */
    private static final int MIN_STEP_BYTES = 8 << 20;

    /** One scan lists the keys of this many bytes of values, which take at most 4 MiB of heap. */
    private static final long MAX_LISTED_BYTES = 1L << 30;

    private final Database database;
    private final Map<Integer, Long> liveBytesByFile = new HashMap<>();
    private final ArrayDeque<Integer> staleNumbers = new ArrayDeque<>();

    /** Selects among the files of {@code lengthsByNumber}, to which nothing is appended any more. */
    ValueMover(Database database, Map<Integer, Long> lengthsByNumber) throws IOException {
        this.database = database;
        if (!lengthsByNumber.isEmpty()) {
            scanReferences((_, reference) ->
                    liveBytesByFile.merge(reference.fileNumber(), (long) reference.length(), Long::sum));
        }
        lengthsByNumber.entrySet().stream()
                .filter(file -> getLiveBytes(file.getKey()) < Math.max(file.getValue(), MIN_KEPT_FILE_BYTES))
                .map(Map.Entry::getKey)
                .sorted(Comparator.comparingLong(this::getLiveBytes))
                .forEach(staleNumbers::add);
    }

    /** Returns the size of the next file's live values, or 0 if no file remains. */
    long getRequiredBytes() {
        return staleNumbers.isEmpty() ? 0 : getLiveBytes(staleNumbers.element());
    }

    /** Replaces files until none remains or the next does not fit, and flushes the write-ahead log. */
    void replaceFiles() throws IOException, RocksDBException {
        Map<Integer, ByteWriter> keysByFile = Map.of();
        do {
            Set<Integer> copiedNumbers = new HashSet<>();
            for (long copiedBytes = 0; copiedBytes < MIN_STEP_BYTES && canCopyNextFile(); ) {
                if (getRequiredBytes() > 0 && !keysByFile.containsKey(staleNumbers.element())) {
                    keysByFile = listKeys();
                }
                copiedBytes += getRequiredBytes();
                copyValues(keysByFile.getOrDefault(staleNumbers.element(), new ByteWriter()));
                copiedNumbers.add(staleNumbers.remove());
            }
            database.deleteValueFiles(copiedNumbers);
        } while (canCopyNextFile());
    }

    private boolean canCopyNextFile() {
        return !staleNumbers.isEmpty() && getRequiredBytes() <= database.getPurgeSpareBytes();
    }

    private long getLiveBytes(int fileNumber) {
        return liveBytesByFile.getOrDefault(fileNumber, 0L);
    }

    private Map<Integer, ByteWriter> listKeys() throws IOException {
        Map<Integer, ByteWriter> keysByFile = new LinkedHashMap<>();
        long byteCount = 0;
        for (int number : staleNumbers) {
            if (byteCount < MAX_LISTED_BYTES) {
                keysByFile.put(number, new ByteWriter());
                byteCount += getLiveBytes(number);
            }
        }
        scanReferences((key, reference) -> keysByFile.computeIfPresent(
                reference.fileNumber(), (_, keys) -> keys.writeByte(key.length).writeBytes(key)));
        return keysByFile;
    }

    private void scanReferences(BiConsumer<byte[], ValueReference> consumer) throws IOException {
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
                    ValueReference reference = ValueReference.decode(key, stored);
                    if (reference != null) {
                        consumer.accept(key, reference);
                    }
                    return true;
                });
            }
        }
    }

    private void copyValues(ByteWriter encodedKeys) throws IOException {
        ByteReader keys = new ByteReader(encodedKeys.toByteArray());
        while (keys.getRemaining() > 0) {
            database.checkPurgeConditions();
            List<Write> writes = new ArrayList<>();
            for (int byteCount = 0; keys.getRemaining() > 0 && byteCount < BATCH_BYTES; ) {
                byte[] key = keys.readBytes(keys.readByte());
                byte[] value = database.get(key);
                if (value != null) {
                    writes.add(new Write(key, value));
                    byteCount += value.length;
                }
            }
            database.rewriteCurrentValues(writes);
        }
    }
}
