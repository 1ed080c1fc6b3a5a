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
 * message that another disk wrote needs a row.
 */
record ConsumedChunks(KeyValueStore store) {
    // The sections of Table.CONSUMED_CHUNKS.
    private static final int LAST_NUMBERS = 0;
    private static final int DELETED_KEYS = 1;

    /** Data format 7 stored the hash of a deleted chunk's key in one of this many slots. */
    private static final int FORMAT_7_SLOT_COUNT = 1 << 20;

    static boolean isQueuedMessage(byte[] key) {
        return Table.DEVICE_INBOXES.containsKey(key) || Table.MAILBOX_PAYLOADS.containsKey(key);
    }

    /** Returns the version of the next message that the run {@code writerId} writes. */
    RowVersion createVersion(long writerId) {
        long number = getLastNumber(writerId) + 1;
        store.put(createWriterKey(writerId), new ByteWriter().writeLong(number).toByteArray());
        return new RowVersion(List.of(new RowVersion.Write(writerId, number)), 0, 0);
    }

    void recordDeletion(byte[] key, RowVersion version) {
        if (!isIssued(version)) {
            store.put(createDeletionKey(key), new byte[0]);
        }
    }

    /** Returns whether this disk has deleted the row of {@code record}, for which it has no entry. */
    boolean isDeleted(LogRecord record) {
        return (isQueuedMessage(record.key())
                        && (isIssued(record.version()) || store.get(createDeletionKey(record.key())) != null))
                || (record.version().equals(RowVersion.SALVAGED) && hasFormat7Deletion(record.key()));
    }

    private boolean isIssued(RowVersion version) {
        return version.writes().stream().limit(1).anyMatch(write -> write.counter() <= getLastNumber(write.writerId()));
    }

    private long getLastNumber(long writerId) {
        byte[] value = store.get(createWriterKey(writerId));
        return value == null ? 0 : ByteReader.getLong(value, 0);
    }

    private boolean hasFormat7Deletion(byte[] key) {
        byte[] hash = Arrays.copyOf(Sha256.hash(key), Long.BYTES);
        byte[] slotKey = Table.COUNTERS
                .startKey()
                .writeString("deleted")
                .writeInt(Math.floorMod(ByteReader.getLong(hash, 0), FORMAT_7_SLOT_COUNT))
                .toByteArray();
        return Arrays.equals(store.get(slotKey), hash);
    }

    private static byte[] createWriterKey(long writerId) {
        return Table.CONSUMED_CHUNKS
                .startKey()
                .writeInt(LAST_NUMBERS)
                .writeLong(writerId)
                .toByteArray();
    }

    private static byte[] createDeletionKey(byte[] key) {
        return Table.CONSUMED_CHUNKS
                .startKey()
                .writeInt(DELETED_KEYS)
                .writeBytes(key)
                .toByteArray();
    }
}
