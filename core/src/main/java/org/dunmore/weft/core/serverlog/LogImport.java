package org.dunmore.weft.core.serverlog;

import static java.util.Objects.requireNonNull;

import java.util.Objects;
import java.util.function.Consumer;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.jspecify.annotations.Nullable;

/**
 * Makes the index agree with the tables at a start: after an upgrade, a change of the server's key, or a rebuilt store. It
 * commits in batches and stores the log's ID last, so the next start repeats an interrupted import.
 */
final class LogImport {
    private LogImport() {}

    /** Returns the ID of the log that the index in {@code store} belongs to, or null if it has none. */
    static @Nullable Long findLogId(KeyValueStore store) {
        byte[] value = store.get(Table.LOG_ID.createKey());
        return value == null ? null : ByteReader.getLong(value, 0);
    }

    /** Returns the index, in which rows that had no valid entry have the rank of {@code importVersion}. */
    static LogIndex openIndex(KeyValueStore store, LogCipher cipher, RowVersion importVersion) {
        // The rebuild of a damaged store drops the totals and the markers, which are derived.
        byte[] unfinishedKey = Table.LOG_TOTALS.createKey(0);
        boolean intact = Objects.equals(findLogId(store), cipher.getLogId())
                && store.get(Table.LOG_TOTALS.createKey()) != null
                && store.get(unfinishedKey) == null;
        if (!intact) {
            store.put(unfinishedKey, new byte[0]);
            store.listKeys(Table.LOG_IMPORTED_TABLES.createKey()).forEach(store::delete);
        }
        LogIndex index = intact ? new LogIndex(store, cipher) : LogIndex.rebuildIndex(store, cipher);
        if (findLogId(store) == null && index.getRecordCount() == 0) {
            LogRecord manifest = ImportedCredentials.createManifest(store);
            if (manifest != null) {
                store.put(manifest.key(), requireNonNull(manifest.value()));
            }
        }
        ReplicatedStore.TABLES.forEach(table -> importTable(store, index, table, importVersion));
        if (!intact) {
            store.delete(unfinishedKey);
            store.put(
                    Table.LOG_ID.createKey(),
                    new ByteWriter().writeLong(cipher.getLogId()).toByteArray());
        }
        return index;
    }

    private static void importTable(KeyValueStore store, LogIndex index, Table table, RowVersion importVersion) {
        byte[] markerKey = Table.LOG_IMPORTED_TABLES
                .startKey()
                .writeBytes(table.createKey())
                .toByteArray();
        if (store.get(markerKey) == null) {
            updateRows(store, table.createKey(), key -> {
                if (index.findEntry(key) == null) {
                    index.putEntry(LogRecord.createImport(key, importVersion.importRank(), store.get(key)), false);
                }
            });
            store.put(markerKey, new byte[0]);
        }
    }

    /** Applies {@code update} to each key that starts with {@code prefix}. The store may commit after each. */
    static void updateRows(KeyValueStore store, byte[] prefix, Consumer<byte[]> update) {
        store.streamKeys(prefix).forEach(update.andThen(_ -> store.commitWritesIfLarge()));
    }
}
