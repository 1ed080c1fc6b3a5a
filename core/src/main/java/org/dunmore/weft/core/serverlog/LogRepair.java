package org.dunmore.weft.core.serverlog;

import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.dunmore.weft.core.crypto.SigningKey;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;

/**
 * Compares the replicated rows of a store that has lost writes with their index entries. A key is <em>uncertain</em> if a
 * lost write may have been its last. A row and its entry are written together, so either one that is certain decides.
 */
public final class LogRepair {
    private final KeyValueStore store;
    private final LogCipher cipher;
    private final LogIndex index;
    private final Predicate<byte[]> isUncertain;
    private final long writerId;

    /** {@code writerId} is a random number. No {@link ReplicatedStore} may have {@code store} open. */
    public LogRepair(KeyValueStore store, SigningKey serverKey, Predicate<byte[]> isUncertain, long writerId) {
        this.store = store;
        this.isUncertain = isUncertain;
        this.writerId = writerId;
        cipher = LogCipher.fromServerKey(serverKey);
        index = new LogIndex(store, cipher);
    }

    /** Repairs a store that has lost its last writes, so that every key is uncertain. */
    public static void withholdAllRows(KeyValueStore store) {
        listEntries(store).forEach(entry -> withholdRow(store, entry.key(), entry.version(), entry.isDeletion()));
        // The remaining rows have no version.
        WithheldRows.TABLES.stream()
                .flatMap(table -> store.listKeys(table.createKey()).stream())
                .forEach(key -> withholdRow(store, key, RowVersion.SALVAGED, false));
        invalidateIndex(store);
    }

    /** Keeps the rows that {@code replaced} withholds out of a {@code restored} backup, unless that has a later version. */
    static void copyWithheldRows(KeyValueStore replaced, KeyValueStore restored) {
        Map<byte[], LogRecord> recordsByKey = new TreeMap<>(Arrays::compareUnsigned);
        WithheldRows.listRecords(replaced, new byte[0]).forEach(record -> recordsByKey.put(record.key(), record));
        if (recordsByKey.isEmpty()) {
            return;
        }
        for (LogIndex.Entry entry : listEntries(restored)) {
            LogRecord record = recordsByKey.get(entry.key());
            if (record != null
                    && !record.version().equals(RowVersion.SALVAGED)
                    && entry.version().isAfter(record.version())) {
                recordsByKey.remove(entry.key());
            } else if (record != null
                    && record.value() == null
                    && entry.version().equals(record.version())) {
                recordsByKey.put(entry.key(), new LogRecord(entry.key(), entry.version(), restored.get(entry.key())));
            }
        }
        recordsByKey.forEach((key, record) -> {
            restored.put(WithheldRows.createKey(key), record.encodeRecord());
            restored.delete(key);
        });
        invalidateIndex(restored);
    }

    /**
     * Repairs a rebuilt store.
     *
     * @param writtenKeys the keys of replicated tables that have a readable write, which may be a deletion
     */
    public void repairRows(Collection<byte[]> writtenKeys) {
        Set<byte[]> unindexedKeys = new TreeSet<>(Arrays::compareUnsigned);
        unindexedKeys.addAll(writtenKeys);
        List<byte[]> entryKeys = store.listKeys(Table.LOG_INDEX.createKey());
        for (byte[] entryKey : entryKeys) {
            LogIndex.Entry entry = LogIndex.readEntry(store, entryKey);
            unindexedKeys.remove(entry.key());
            if (!LogRecord.isChunk(entry.key())) {
                repairIndexedRow(entryKey, entry);
                store.commitWritesIfLarge();
            }
        }
        unindexedKeys.removeIf(LogRecord::isChunk);
        boolean hasIndex = !entryKeys.isEmpty() || LogImport.findLogId(store) != null;
        for (byte[] key : unindexedKeys) {
            if (isUncertain.test(key)) {
                withholdRow(store, key, RowVersion.SALVAGED, store.get(key) == null);
            } else if (hasIndex && isUncertain.test(createEntryKey(key))) {
                renewEntry(key, RowVersion.SALVAGED);
            }
            store.commitWritesIfLarge();
        }
        invalidateIndex(store);
    }

    /** Lets the replicas return every queued message that a rebuilt store lacks, if {@code mayLackRows} holds for a table of them. */
    public void repairQueues(Predicate<Table> mayLackRows) {
        if (Stream.concat(
                        Stream.of(Table.DEVICE_INBOXES, Table.MAILBOX_PAYLOADS),
                        ChunkTable.OVERFLOW_TABLES.values().stream())
                .anyMatch(mayLackRows)) {
            new ConsumedChunks(store).deleteLastNumbers();
        }
    }

    private void repairIndexedRow(byte[] entryKey, LogIndex.Entry entry) {
        byte[] key = entry.key();
        // The digests of an index that belongs to a replaced server key cannot be checked.
        boolean hasDigest = Arrays.equals(entryKey, createEntryKey(key));
        boolean matches = LogIndex.findIntactRecord(store, entryKey, cipher) != null;
        boolean isEntryCertain = !isUncertain.test(entryKey);
        if (isEntryCertain && !matches) {
            store.delete(key);
            withholdRow(store, key, entry.version(), entry.isDeletion());
        } else if (isUncertain.test(key) && !(isEntryCertain && hasDigest)) {
            withholdRow(store, key, entry.version(), entry.isDeletion());
        } else if (!matches) {
            store.delete(entryKey);
            renewEntry(key, entry.version());
        }
    }

    /** Gives a current row whose version is lost a new one, so that no older record of a replica replaces it. */
    private void renewEntry(byte[] key, RowVersion earlierVersion) {
        if (store.get(WithheldRows.createKey(key)) == null) {
            RowVersion version = earlierVersion.createSuccessor(earlierVersion, writerId);
            index.putEntry(new LogRecord(key, version, store.get(key)), true);
        }
    }

    private static void withholdRow(KeyValueStore store, byte[] key, RowVersion version, boolean isDeletion) {
        if (!WithheldRows.TABLES.contains(ReplicatedStore.findReplicatedTable(key))) {
            return;
        }
        RowVersion withheldVersion = WithheldRows.readVersion(store, key);
        boolean isAlreadyWithheld =
                withheldVersion != null && (version.equals(RowVersion.SALVAGED) || version.equals(withheldVersion));
        if (!isDeletion && !isAlreadyWithheld) {
            store.put(WithheldRows.createKey(key), new LogRecord(key, version, store.get(key)).encodeRecord());
        }
        store.delete(key);
    }

    /** Returns the entries of {@link WithheldRows#TABLES}. */
    private static List<LogIndex.Entry> listEntries(KeyValueStore store) {
        return store.streamKeys(Table.LOG_INDEX.createKey())
                .map(entryKey -> LogIndex.readEntry(store, entryKey))
                .filter(entry -> WithheldRows.TABLES.contains(ReplicatedStore.findReplicatedTable(entry.key())))
                .toList();
    }

    private byte[] createEntryKey(byte[] key) {
        return cipher.computeRecordId(key).write(Table.LOG_INDEX.startKey()).toByteArray();
    }

    /** Makes the next start drop the entries of the deleted rows. */
    static void invalidateIndex(KeyValueStore store) {
        store.delete(Table.LOG_TOTALS.createKey());
    }
}
