package org.dunmore.weft.server.storage;

import java.util.Arrays;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;

/** Any writes up to {@code maxSequenceNumber} to the keys from {@code startKey} up to but excluding {@code endKey}. */
record WriteRange(byte[] startKey, byte[] endKey, long maxSequenceNumber) {
    static WriteRange coverAllKeys(long maxSequenceNumber) {
        return new WriteRange(new byte[0], new byte[] {(byte) 0xFF}, maxSequenceNumber);
    }

    /** Returns the least key that exceeds {@code key}. */
    static byte[] getSuccessor(byte[] key) {
        return Arrays.copyOf(key, key.length + 1);
    }

    boolean overlapsTable(Table table) {
        byte[] prefix = table.createKey();
        return Arrays.compareUnsigned(startKey, KeyValueStore.createEndKey(prefix)) < 0
                && Arrays.compareUnsigned(prefix, endKey) < 0;
    }

    /** Returns whether one of the writes can follow the write {@code sequenceNumber} to {@code key}. */
    boolean mayReplaceRow(byte[] key, long sequenceNumber) {
        return sequenceNumber < maxSequenceNumber
                && Arrays.compareUnsigned(startKey, key) <= 0
                && Arrays.compareUnsigned(key, endKey) < 0;
    }
}
