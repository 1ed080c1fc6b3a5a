package org.dunmore.weft.core.serverlog;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.jspecify.annotations.Nullable;

/** The version of each replicated row, by record ID. The values stay in their own tables. */
public final class LogIndex {
    /** The log keeps the records of this many of the latest deletions. */
    static final int MAX_DELETION_COUNT = 65_536;

    /** An upper bound on what a replica stores for a record beyond the encoded {@link LogRecord}. */
    private static final int RECORD_OVERHEAD_BYTES = 192;

    /**
     * What the index holds of a record.
     *
     * @param deletionNumber the position in {@link Table#LOG_DELETIONS}, or 0 if the row exists
     * @param authored whether this disk wrote the value, which otherwise was imported or has returned
     */
    record Entry(byte[] key, RowVersion version, long digest, int byteCount, long deletionNumber, boolean authored) {
        static Entry decodeEntry(byte[] bytes) {
            ByteReader in = new ByteReader(bytes);
            return new Entry(
                    in.readSizedBytes(bytes.length, "key length"),
                    RowVersion.read(in),
                    in.readLong(),
                    in.readVarint(),
                    in.readVarlong(),
                    in.readBoolean());
        }

        boolean isDeletion() {
            return deletionNumber != 0;
        }

        private byte[] encodeEntry() {
            return version.write(new ByteWriter().writeSizedBytes(key))
                    .writeLong(digest)
                    .writeVarint(byteCount)
                    .writeVarint(deletionNumber)
                    .writeBoolean(authored)
                    .toByteArray();
        }
    }

    private final KeyValueStore store;
    private final LogCipher cipher;
    private final Map<Table, Integer> uncopiedCounts = new EnumMap<>(Table.class);
    private Consumer<RecordId> changeListener = _ -> {};
    private long recordCount;
    private long byteCount;
    private long lastDeletionNumber;

    LogIndex(KeyValueStore store, LogCipher cipher) {
        this.store = store;
        this.cipher = cipher;
        byte[] totals = store.get(Table.LOG_TOTALS.createKey());
        if (totals != null) {
            ByteReader reader = new ByteReader(totals);
            recordCount = reader.readVarlong();
            byteCount = reader.readVarlong();
            lastDeletionNumber = reader.readVarlong();
        }
        store.scanPrefix(Table.LOG_UNCOPIED.createKey(), (_, tablePrefix) -> {
            addUncopiedCount(tablePrefix, 1);
            return true;
        });
    }

    /** Returns the entries in {@code store}, with the deletions last and in their order. */
    static List<Entry> listEntries(KeyValueStore store) {
        List<Entry> entries = new ArrayList<>();
        store.scanPrefix(Table.LOG_INDEX.createKey(), (_, value) -> entries.add(Entry.decodeEntry(value)));
        entries.sort(Comparator.comparingLong(Entry::deletionNumber));
        return entries;
    }

    /** Records in a restored backup that its writes need not follow any concurrent one. */
    public static void clearAuthorship(KeyValueStore store) {
        for (byte[] key : store.listKeys(Table.LOG_INDEX.createKey())) {
            Entry entry = Entry.decodeEntry(requireNonNull(store.get(key)));
            if (entry.authored) {
                store.put(
                        key,
                        new Entry(entry.key, entry.version, entry.digest, entry.byteCount, entry.deletionNumber, false)
                                .encodeEntry());
            }
        }
    }

    /** Sets the callback for each record that is added, replaced or removed. */
    public void setChangeListener(Consumer<RecordId> listener) {
        changeListener = listener;
    }

    public long getRecordCount() {
        return recordCount;
    }

    /** Returns an upper bound on the size of the log on a replica. */
    public long getByteCount() {
        return byteCount;
    }

    /** Returns the number of records that no replica has confirmed, for each table that has any. */
    public Map<Table, Integer> getUncopiedCounts() {
        return new EnumMap<>(uncopiedCounts);
    }

    /** Records that a replica holds the current version of the record {@code id}. */
    public void markCopied(RecordId id) {
        byte[] key = createKey(Table.LOG_UNCOPIED, id);
        byte[] tablePrefix = uncopiedCounts.isEmpty() ? null : store.get(key);
        if (tablePrefix != null) {
            store.delete(key);
            addUncopiedCount(tablePrefix, -1);
        }
    }

    @Nullable
    Entry findEntry(RecordId id) {
        byte[] value = store.get(createKey(Table.LOG_INDEX, id));
        return value == null ? null : Entry.decodeEntry(value);
    }

    @Nullable
    Entry findEntry(byte[] key) {
        return findEntry(cipher.computeRecordId(key));
    }

    /** Adds the digests from {@code startId} up to but excluding {@code endId}, until {@code digests} has {@code maxCount}. */
    void collectDigests(RecordId startId, RecordId endId, int maxCount, Map<RecordId, Long> digests) {
        store.scan(createKey(Table.LOG_INDEX, startId), createKey(Table.LOG_INDEX, endId), (key, value) -> {
            digests.put(RecordId.read(new ByteReader(key, 1, key.length)), Entry.decodeEntry(value).digest);
            return digests.size() < maxCount;
        });
    }

    void putEntry(LogRecord record, boolean authored) {
        RecordId id = cipher.computeRecordId(record.key());
        byte[] encoded = record.encodeRecord();
        long deletionNumber = record.value() == null ? appendDeletion(id) : 0;
        replaceEntry(
                id,
                new Entry(
                        record.key(),
                        record.version(),
                        cipher.computeDigest(encoded),
                        encoded.length + RECORD_OVERHEAD_BYTES,
                        deletionNumber,
                        authored));
    }

    /** Removes the record of {@code key}, and leaves no record of a deletion. */
    void removeEntry(byte[] key) {
        replaceEntry(cipher.computeRecordId(key), null);
    }

    private void replaceEntry(RecordId id, @Nullable Entry entry) {
        Entry replaced = findEntry(id);
        if (replaced != null) {
            recordCount--;
            byteCount -= replaced.byteCount;
            markCopied(id);
        }
        if (entry == null) {
            store.delete(createKey(Table.LOG_INDEX, id));
        } else {
            recordCount++;
            byteCount += entry.byteCount;
            store.put(createKey(Table.LOG_INDEX, id), entry.encodeEntry());
            store.put(createKey(Table.LOG_UNCOPIED, id), Arrays.copyOf(entry.key, 1));
            addUncopiedCount(entry.key, 1);
        }
        store.put(
                Table.LOG_TOTALS.createKey(),
                new ByteWriter()
                        .writeVarint(recordCount)
                        .writeVarint(byteCount)
                        .writeVarint(lastDeletionNumber)
                        .toByteArray());
        changeListener.accept(id);
    }

    private long appendDeletion(RecordId id) {
        store.put(
                createDeletionKey(++lastDeletionNumber),
                id.write(new ByteWriter()).toByteArray());
        long expiredNumber = lastDeletionNumber - MAX_DELETION_COUNT;
        byte[] expiredId = store.get(createDeletionKey(expiredNumber));
        if (expiredId != null) {
            store.delete(createDeletionKey(expiredNumber));
            Entry expired = findEntry(RecordId.read(new ByteReader(expiredId)));
            if (expired != null && expired.deletionNumber == expiredNumber) {
                removeEntry(expired.key);
            }
        }
        return lastDeletionNumber;
    }

    private void addUncopiedCount(byte[] key, int difference) {
        Table table = ReplicatedStore.findReplicatedTable(key);
        if (table != null && uncopiedCounts.merge(table, difference, Integer::sum) == 0) {
            uncopiedCounts.remove(table);
        }
    }

    private static byte[] createDeletionKey(long number) {
        return Table.LOG_DELETIONS.startKey().writeLong(number).toByteArray();
    }

    private static byte[] createKey(Table table, RecordId id) {
        return id.write(table.startKey()).toByteArray();
    }
}
