package org.dunmore.weft.core.serverlog;

import java.util.Arrays;
import java.util.List;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;

/**
 * Recognizes the queued messages that this disk has deleted, which are too many for records of deletions. Each run numbers
 * the messages that it writes, so an absent message whose number this disk has issued was deleted. Only the deletion of a
 * message that another disk wrote needs a row. The overflow rows of a {@link ChunkTable} are numbered in the same way.
 */
record ConsumedChunks(KeyValueStore store) {
    // The sections of Table.CONSUMED_CHUNKS.
    private static final int LAST_NUMBERS = 0;
    private static final int DELETED_KEYS = 1;
    private static final int OVERFLOW_VERSIONS = 2;

    /** Data format 7 stored the hash of a deleted chunk's key in one of this many slots. */
    private static final int FORMAT_7_SLOT_COUNT = 1 << 20;

    static boolean isQueuedMessage(byte[] key) {
        return Table.DEVICE_INBOXES.containsKey(key) || Table.MAILBOX_PAYLOADS.containsKey(key);
    }

    /** Returns the version of the next message that the run {@code writerId} writes. */
    RowVersion createVersion(long writerId) {
        long number = getLastNumber(writerId) + 1;
        store.put(createWriterKey(writerId), new ByteWriter().writeLong(number).toByteArray());
        return new RowVersion(List.of(new RowWrite(writerId, number)), 0, 0);
    }

    void recordDeletion(byte[] key, RowVersion version) {
        if (!isIssued(version)) {
            store.put(createDeletionKey(key), new byte[0]);
        }
    }

    /** Numbers the overflow row that stands for the row {@code key} of a replicated table. */
    void addOverflowRow(byte[] key, long writerId) {
        store.put(
                createSectionKey(OVERFLOW_VERSIONS, key),
                createVersion(writerId).write(new ByteWriter()).toByteArray());
    }

    void removeOverflowRow(byte[] key) {
        recordDeletion(key, getOverflowVersion(key));
        store.delete(createSectionKey(OVERFLOW_VERSIONS, key));
    }

    /** A row that another disk or an earlier release wrote has a version without a number. */
    RowVersion getOverflowVersion(byte[] key) {
        byte[] value = store.get(createSectionKey(OVERFLOW_VERSIONS, key));
        return value == null ? RowVersion.SALVAGED : RowVersion.read(new ByteReader(value));
    }

    /** Call it if damage may have removed a numbered row, whose absence then proves no deletion. */
    void deleteLastNumbers() {
        store.listKeys(Table.CONSUMED_CHUNKS.createKey(LAST_NUMBERS)).forEach(store::delete);
    }

    /** Returns whether this disk has deleted that {@code version} of the row {@code key}, which it lacks. */
    boolean hasDeletion(byte[] key, RowVersion version, boolean isNumbered) {
        return (isNumbered && (isIssued(version) || store.get(createDeletionKey(key)) != null))
                || (version.equals(RowVersion.SALVAGED) && hasFormat7Deletion(key));
    }

    /** Keeps a replica from returning the row {@code key}, which {@code source} has deleted. */
    void copyDeletion(ConsumedChunks source, byte[] key, RowVersion version) {
        if (isQueuedMessage(key)) {
            recordDeletion(key, version);
        } else if (source.hasFormat7Deletion(key)) {
            store.put(createSlotKey(hashKey(key)), hashKey(key));
        }
    }

    /** Returns whether this disk has deleted the row of {@code record}, for which it has no entry. */
    boolean isDeleted(LogRecord record) {
        return hasDeletion(record.key(), record.version(), isQueuedMessage(record.key()));
    }

    private boolean isIssued(RowVersion version) {
        return version.writes().stream().limit(1).anyMatch(write -> write.counter() <= getLastNumber(write.writerId()));
    }

    private long getLastNumber(long writerId) {
        byte[] value = store.get(createWriterKey(writerId));
        return value == null ? 0 : ByteReader.getLong(value, 0);
    }

    private boolean hasFormat7Deletion(byte[] key) {
        byte[] hash = hashKey(key);
        return Arrays.equals(store.get(createSlotKey(hash)), hash);
    }

    private static byte[] hashKey(byte[] key) {
        return Arrays.copyOf(Sha256.hash(key), Long.BYTES);
    }

    private static byte[] createSlotKey(byte[] hash) {
        return Table.COUNTERS
                .startKey()
                .writeString("deleted")
                .writeInt(Math.floorMod(ByteReader.getLong(hash, 0), FORMAT_7_SLOT_COUNT))
                .toByteArray();
    }

    private static byte[] createWriterKey(long writerId) {
        return Table.CONSUMED_CHUNKS
                .startKey()
                .writeInt(LAST_NUMBERS)
                .writeLong(writerId)
                .toByteArray();
    }

    private static byte[] createDeletionKey(byte[] key) {
        return createSectionKey(DELETED_KEYS, key);
    }

    private static byte[] createSectionKey(int section, byte[] key) {
        return Table.CONSUMED_CHUNKS
                .startKey()
                .writeInt(section)
                .writeBytes(key)
                .toByteArray();
    }
}
