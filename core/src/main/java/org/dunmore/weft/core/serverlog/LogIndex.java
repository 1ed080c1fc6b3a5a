package org.dunmore.weft.core.serverlog;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.jspecify.annotations.Nullable;

/** The version of each replicated row, by record ID. The values stay in their own tables. */
public final class LogIndex {
    /** The log keeps at least this many of the latest deletions. Older ones can move to {@link Table#EXPIRED_DELETIONS}, on this disk alone. */
    static final int MAX_DELETION_COUNT = 65_536;

    /** The deletions of these tables stay in the log. After the loss of this disk, a returned credential would work, and a returned tombstone would discard a room. */
    private static final Set<Table> PERMANENT_DELETION_TABLES = EnumSet.of(
            Table.DEVICES, Table.ACCESS_TOKENS, Table.REGISTRATION_TOKENS, Table.DEVICE_KEYS, Table.ROOM_TOMBSTONES);

    /** The server itself deletes these rows all the time, and a returned one does no harm. */
    private static final Set<Table> TRANSIENT_TABLES =
            EnumSet.of(Table.LOG_REPLICAS, Table.KEY_CLAIMS, Table.CREATED_ROOMS, Table.FILTERS);

    /** An upper bound on what a replica stores for a record beyond the encoded {@link LogRecord}. */
    private static final int RECORD_OVERHEAD_BYTES = 192;

    private static final byte[] DELETED_UPLOAD_BYTES_KEY = Table.PURGE_SCHEDULE.createKey(1);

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
    private final LogQuota quota;
    private Consumer<RecordId> changeListener = _ -> {};
    private long recordCount;
    private long byteCount;
    private long uploadBytes;
    private long queuedBytes;
    private long lastDeletionNumber;

    LogIndex(KeyValueStore store, LogCipher cipher) {
        this.store = store;
        this.cipher = cipher;
        quota = new LogQuota(store, this);
        byte[] totals = store.get(Table.LOG_TOTALS.createKey());
        if (totals != null) {
            ByteReader reader = new ByteReader(totals);
            recordCount = reader.readVarlong();
            byteCount = reader.readVarlong();
            lastDeletionNumber = reader.readVarlong();
            if (reader.getRemaining() > 0) {
                uploadBytes = reader.readVarlong();
                queuedBytes = reader.readVarlong();
            } else {
                // Data format 7 stored no subtotals.
                store.scanPrefix(Table.LOG_INDEX.createKey(), (_, value) -> {
                    addToSubtotals(Entry.decodeEntry(value), 1);
                    return true;
                });
            }
        }
        store.scanPrefix(Table.LOG_UNCOPIED.createKey(), (_, tablePrefix) -> {
            addUncopiedCount(tablePrefix, 1);
            return true;
        });
    }

    /** Moves each intact entry to its ID under {@code cipher}, deletes the others, and computes the derived tables. */
    static LogIndex rebuildIndex(KeyValueStore store, LogCipher cipher) {
        store.delete(Table.LOG_TOTALS.createKey());
        LogImport.updateRows(store, Table.LOG_UNCOPIED.createKey(), store::delete);
        LogImport.updateRows(store, Table.LOG_DELETIONS.createKey(), store::delete);
        LogIndex index = new LogIndex(store, cipher);
        // The first pass can visit a moved entry again, so only the second one counts.
        LogImport.updateRows(store, Table.LOG_INDEX.createKey(), index::moveEntry);
        LogImport.updateRows(store, Table.LOG_INDEX.createKey(), index::countEntry);
        return index;
    }

    /**
     * Returns the record of the entry at {@code indexKey}, or null if damage has left another value in its table. If the
     * entry belongs to another key than {@code cipher}, only the row's existence can be checked.
     */
    static @Nullable LogRecord findIntactRecord(KeyValueStore store, byte[] indexKey, LogCipher cipher) {
        Entry entry = readEntry(store, indexKey);
        LogRecord record = new LogRecord(entry.key, entry.version, store.get(entry.key));
        boolean intact = readId(indexKey).equals(cipher.computeRecordId(entry.key))
                ? entry.digest == cipher.computeDigest(record.encodeRecord())
                : entry.isDeletion() == (record.value() == null);
        return intact ? record : null;
    }

    private void moveEntry(byte[] indexKey) {
        LogRecord record = findIntactRecord(store, indexKey, cipher);
        if (record == null) {
            store.delete(indexKey);
            return;
        }
        byte[] targetKey = createKey(Table.LOG_INDEX, cipher.computeRecordId(record.key()));
        if (!Arrays.equals(indexKey, targetKey)) {
            Entry entry = readEntry(store, indexKey);
            store.delete(indexKey);
            store.put(
                    targetKey,
                    createEntry(record, entry.deletionNumber, entry.authored).encodeEntry());
        }
    }

    private void countEntry(byte[] indexKey) {
        Entry entry = readEntry(store, indexKey);
        if (entry.isDeletion()) {
            store.put(createDeletionKey(entry.deletionNumber), Arrays.copyOfRange(indexKey, 1, indexKey.length));
            lastDeletionNumber = Math.max(lastDeletionNumber, entry.deletionNumber);
        }
        addToTotals(readId(indexKey), entry);
        storeTotals();
    }

    /** Records in a restored backup that its writes need not follow any concurrent one, unless the row's key passes {@code followsLoss}. */
    public static void clearAuthorship(KeyValueStore store, Predicate<byte[]> followsLoss) {
        LogImport.updateRows(store, Table.LOG_INDEX.createKey(), key -> {
            Entry entry = readEntry(store, key);
            if (entry.authored && !followsLoss.test(entry.key)) {
                store.put(
                        key,
                        new Entry(entry.key, entry.version, entry.digest, entry.byteCount, entry.deletionNumber, false)
                                .encodeEntry());
            }
        });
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

    /** Returns the part of {@link #getByteCount} that the chunks of uploads take. They have a quota of their own. */
    public long getUploadBytes() {
        return uploadBytes;
    }

    /** Returns the bytes of the deleted chunks of uploads that the database's files may still hold. */
    public long getDeletedUploadBytes() {
        byte[] value = store.get(DELETED_UPLOAD_BYTES_KEY);
        return value == null ? 0 : ByteReader.getLong(value, 0);
    }

    /** {@code byteCount} is negative after a purge. */
    public void addDeletedUploadBytes(long byteCount) {
        store.put(
                DELETED_UPLOAD_BYTES_KEY,
                new ByteWriter().writeLong(getDeletedUploadBytes() + byteCount).toByteArray());
    }

    public long getBytesWithoutUploads() {
        return byteCount - uploadBytes;
    }

    /** Returns the part of {@link #getByteCount} that queued to-device messages take. */
    long getQueuedBytes() {
        return queuedBytes;
    }

    public LogQuota getQuota() {
        return quota;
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

    /** Returns the entry of the row {@code key}, which may be an expired deletion. */
    @Nullable
    Entry findEntry(byte[] key) {
        Entry entry = findEntry(cipher.computeRecordId(key));
        byte[] expired = entry == null ? store.get(createExpiredKey(key)) : null;
        return expired == null ? entry : Entry.decodeEntry(expired);
    }

    /** Returns the deletions that have left the log of {@code store}. */
    static Stream<LogRecord> streamExpiredDeletions(KeyValueStore store) {
        return store.streamKeys(Table.EXPIRED_DELETIONS.createKey())
                .map(key -> readEntry(store, key))
                .map(entry -> new LogRecord(entry.key, entry.version, null));
    }

    /** Adds the digests from {@code startId} up to but excluding {@code endId}, until {@code digests} has {@code maxCount}. */
    void collectDigests(RecordId startId, RecordId endId, int maxCount, Map<RecordId, Long> digests) {
        store.scan(createKey(Table.LOG_INDEX, startId), createKey(Table.LOG_INDEX, endId), (key, value) -> {
            digests.put(readId(key), Entry.decodeEntry(value).digest);
            return digests.size() < maxCount;
        });
    }

    void putEntry(LogRecord record, boolean authored) {
        RecordId id = cipher.computeRecordId(record.key());
        if (store.get(createExpiredKey(record.key())) != null) {
            store.delete(createExpiredKey(record.key()));
        }
        replaceEntry(id, createEntry(record, record.value() == null ? appendDeletion(id) : 0, authored));
    }

    private Entry createEntry(LogRecord record, long deletionNumber, boolean authored) {
        byte[] encoded = record.encodeRecord();
        return new Entry(
                record.key(),
                record.version(),
                cipher.computeDigest(encoded),
                encoded.length + RECORD_OVERHEAD_BYTES,
                deletionNumber,
                authored);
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
            addToSubtotals(replaced, -1);
            markCopied(id);
        }
        if (entry == null) {
            store.delete(createKey(Table.LOG_INDEX, id));
        } else {
            store.put(createKey(Table.LOG_INDEX, id), entry.encodeEntry());
            addToTotals(id, entry);
        }
        storeTotals();
        changeListener.accept(id);
    }

    private void addToTotals(RecordId id, Entry entry) {
        recordCount++;
        byteCount += entry.byteCount;
        addToSubtotals(entry, 1);
        store.put(createKey(Table.LOG_UNCOPIED, id), Arrays.copyOf(entry.key, 1));
        addUncopiedCount(entry.key, 1);
    }

    private void addToSubtotals(Entry entry, long sign) {
        if (Table.UPLOAD_CHUNKS.containsKey(entry.key)) {
            uploadBytes += sign * entry.byteCount;
            if (sign < 0) {
                addDeletedUploadBytes(entry.byteCount);
            }
        } else if (ConsumedChunks.isQueuedMessage(entry.key)) {
            queuedBytes += sign * entry.byteCount;
        }
    }

    private void storeTotals() {
        store.put(
                Table.LOG_TOTALS.createKey(),
                new ByteWriter()
                        .writeVarint(recordCount)
                        .writeVarint(byteCount)
                        .writeVarint(lastDeletionNumber)
                        .writeVarint(uploadBytes)
                        .writeVarint(queuedBytes)
                        .toByteArray());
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
            if (expired != null && expired.deletionNumber == expiredNumber && !staysInLog(expired)) {
                store.put(createExpiredKey(expired.key), expired.encodeEntry());
                removeEntry(expired.key);
            }
        }
        return lastDeletionNumber;
    }

    /** A user's logouts must not take the log to the size at which replicas refuse every change. */
    private boolean staysInLog(Entry deletion) {
        Table table = ReplicatedStore.findReplicatedTable(deletion.key);
        return PERMANENT_DELETION_TABLES.contains(table)
                ? quota.getFreeBytes() > 0
                : !TRANSIENT_TABLES.contains(table) && !quota.isHalfFull();
    }

    private void addUncopiedCount(byte[] key, int difference) {
        Table table = ReplicatedStore.findReplicatedTable(key);
        if (table != null && uncopiedCounts.merge(table, difference, Integer::sum) == 0) {
            uncopiedCounts.remove(table);
        }
    }

    static Entry readEntry(KeyValueStore store, byte[] indexKey) {
        return Entry.decodeEntry(requireNonNull(store.get(indexKey)));
    }

    private static RecordId readId(byte[] indexKey) {
        return RecordId.read(new ByteReader(indexKey, 1, indexKey.length));
    }

    private static byte[] createExpiredKey(byte[] key) {
        return Table.EXPIRED_DELETIONS.startKey().writeBytes(Sha256.hash(key)).toByteArray();
    }

    private static byte[] createDeletionKey(long number) {
        return Table.LOG_DELETIONS.startKey().writeLong(number).toByteArray();
    }

    private static byte[] createKey(Table table, RecordId id) {
        return id.write(table.startKey()).toByteArray();
    }
}
