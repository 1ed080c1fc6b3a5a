package org.dunmore.weft.federation.recovery;

import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.serverlog.LogInbox;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.jspecify.annotations.Nullable;

/**
 * The stored fact that a data directory lacks data which it once held. It is deleted when the recovery ends.
 *
 * @param wallMillis when the loss was detected
 */
public record DataLoss(Cause cause, long wallMillis) {
    /** How the server knows. The names are stored. */
    public enum Cause {
        /** {@code weft restore} made the data directory from a backup. */
        RESTORED_BACKUP,
        /** The write-ahead log ends before a write that was confirmed. */
        DAMAGED_LOG,
        /** The store was rebuilt from the readable parts of damaged files. */
        DAMAGED_STORE,
        /** The data directory was empty, although the server had started before. */
        EMPTY_DIRECTORY,
        /** A peer showed an event that this server signed and does not hold. */
        MISSING_OWN_EVENTS
    }

    public static @Nullable DataLoss readFrom(KeyValueStore store) {
        byte[] value = store.get(Table.DATA_LOSS.createKey());
        if (value == null) {
            return null;
        }
        ByteReader in = new ByteReader(value);
        return new DataLoss(Cause.valueOf(in.readString(value.length, "cause length")), in.readLong());
    }

    /** Returns false if there is no loss, or data format 6 or earlier stored it, and so may have served clients since. */
    public static boolean isStoredSinceUpgrade(KeyValueStore store) {
        byte[] value = store.get(Table.DATA_LOSS.createKey());
        if (value == null) {
            return false;
        }
        ByteReader in = new ByteReader(value);
        in.readTrustedString();
        return in.getRemaining() > Long.BYTES;
    }

    /** Also discards the progress of an earlier recovery, which a backup may hold. */
    public void writeTo(KeyValueStore store) {
        UncomparedPeers.deleteFrom(store);
        LostDirectory.deleteIfKept(store);
        LogInbox.setStartedEmpty(store, cause == Cause.EMPTY_DIRECTORY);
        store.put(
                Table.DATA_LOSS.createKey(),
                new ByteWriter(32)
                        .writeString(cause.name())
                        .writeLong(wallMillis)
                        .writeBoolean(true)
                        .toByteArray());
    }

    static void deleteFrom(KeyValueStore store) {
        store.delete(Table.DATA_LOSS.createKey());
    }
}
