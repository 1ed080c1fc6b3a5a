package org.dunmore.weft.server.client.common;

import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;

/** A persistent number that starts at 0 and only increases. */
public final class Counter {
    private final KeyValueStore store;
    private final byte[] key;
    private long value;

    public Counter(KeyValueStore store, String name) {
        this.store = store;
        key = Table.COUNTERS.startKey().writeString(name).toByteArray();
        byte[] storedValue = store.get(key);
        value = storedValue == null ? 0 : new ByteReader(storedValue).readVarlong();
    }

    public long getValue() {
        return value;
    }

    public long incrementAndGet() {
        raiseValue(value + 1);
        return value;
    }

    public void raiseValue(long minValue) {
        value = Math.max(value, minValue);
        store.put(key, new ByteWriter(10).writeVarint(value).toByteArray());
    }
}
