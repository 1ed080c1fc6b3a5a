package org.dunmore.weft.core.serverlog;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Objects;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.jspecify.annotations.Nullable;

/** Makes the index agree with the tables at a start: after an upgrade, a change of the server's key, or a rebuilt store. */
final class LogImport {
    private LogImport() {}

    /** Returns the ID of the log that the index in {@code store} belongs to, or null if it has none. */
    static @Nullable Long findLogId(KeyValueStore store) {
        byte[] value = store.get(Table.LOG_ID.createKey());
        return value == null ? null : ByteReader.getLong(value, 0);
    }

    /** Returns the index, in which rows that had no valid entry have {@code importVersion}. */
    static LogIndex openIndex(KeyValueStore store, LogCipher cipher, RowVersion importVersion) {
        // The rebuild of a damaged store drops the totals and the markers, which are derived.
        boolean intact =
                Objects.equals(findLogId(store), cipher.getLogId()) && store.get(Table.LOG_TOTALS.createKey()) != null;
        LogIndex index = intact ? new LogIndex(store, cipher) : rebuildIndex(store, cipher);
        if (findLogId(store) == null && index.getRecordCount() == 0) {
            LogRecord manifest = ImportedCredentials.createManifest(store);
            if (manifest != null) {
                store.put(manifest.key(), requireNonNull(manifest.value()));
            }
        }
        for (Table table : ReplicatedStore.TABLES) {
            byte[] markerKey = Table.LOG_IMPORTED_TABLES
                    .startKey()
                    .writeBytes(table.createKey())
                    .toByteArray();
            if (store.get(markerKey) == null) {
                for (byte[] key : store.listKeys(table.createKey())) {
                    if (index.findEntry(key) == null) {
                        index.putEntry(new LogRecord(key, importVersion, store.get(key)), false);
                    }
                }
                store.put(markerKey, new byte[0]);
            }
        }
        if (!intact) {
            store.put(
                    Table.LOG_ID.createKey(),
                    new ByteWriter().writeLong(cipher.getLogId()).toByteArray());
        }
        return index;
    }

    /**
     * Returns the record of {@code entry}, or null if damage has left another value in its table.
     *
     * @param cipher null if the index belongs to another key, so that only the row's existence can be checked
     */
    static @Nullable LogRecord findIntactRecord(KeyValueStore store, LogIndex.Entry entry, @Nullable LogCipher cipher) {
        LogRecord record = new LogRecord(entry.key(), entry.version(), store.get(entry.key()));
        boolean intact = cipher == null
                ? entry.isDeletion() == (record.value() == null)
                : entry.digest() == cipher.computeDigest(record.encodeRecord());
        return intact ? record : null;
    }

    /** Returns {@code cipher} if the index in {@code store} belongs to it, and otherwise null. */
    static @Nullable LogCipher findIndexCipher(KeyValueStore store, LogCipher cipher) {
        return Objects.equals(findLogId(store), cipher.getLogId()) ? cipher : null;
    }

    private static LogIndex rebuildIndex(KeyValueStore store, LogCipher cipher) {
        List<LogIndex.Entry> entries = LogIndex.listEntries(store);
        for (Table table : List.of(
                Table.LOG_INDEX,
                Table.LOG_UNCOPIED,
                Table.LOG_DELETIONS,
                Table.LOG_TOTALS,
                Table.LOG_IMPORTED_TABLES)) {
            store.listKeys(table.createKey()).forEach(store::delete);
        }
        LogCipher indexCipher = findIndexCipher(store, cipher);
        LogIndex index = new LogIndex(store, cipher);
        for (LogIndex.Entry entry : entries) {
            LogRecord record = findIntactRecord(store, entry, indexCipher);
            if (record != null) {
                index.putEntry(record, entry.authored());
            }
        }
        return index;
    }
}
