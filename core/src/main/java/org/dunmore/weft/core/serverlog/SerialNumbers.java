package org.dunmore.weft.core.serverlog;

import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.store.Table;

/**
 * Positive numbers that increase on one disk. Their low bits are random, so a restored disk repeats none. It also continues
 * above the lost numbers unless its clock was set back, so callers may rely on that only for their order of delivery.
 */
public final class SerialNumbers {
    private static final int RANDOM_BITS = 20;
    private static final byte[] KEY =
            Table.COUNTERS.startKey().writeString("serial").toByteArray();

    private SerialNumbers() {}

    public static long createNumber(ReplicatedStore store, long wallMillis) {
        long number = Math.max(readLastNumber(store), wallMillis << RANDOM_BITS)
                + 1
                + (store.createUniqueNumber() >>> (Long.SIZE - RANDOM_BITS));
        store.put(KEY, new ByteWriter().writeVarint(number).toByteArray());
        return number;
    }

    /** Returns the time at which {@code number} was created, or a later one. */
    public static long getWallMillis(long number) {
        return number >>> RANDOM_BITS;
    }

    private static long readLastNumber(ReplicatedStore store) {
        byte[] value = store.get(KEY);
        return value == null ? 0 : new ByteReader(value).readVarlong();
    }
}
