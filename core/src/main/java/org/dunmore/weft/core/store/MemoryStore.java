package org.dunmore.weft.core.store;

import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.dunmore.weft.core.collection.MemorySwapFile;
import org.dunmore.weft.core.collection.PageCache;
import org.jspecify.annotations.Nullable;

/** A {@link KeyValueStore} in the heap, for tests and simulation. */
public final class MemoryStore implements KeyValueStore {
    private final NavigableMap<byte[], byte[]> entries = new TreeMap<>(Arrays::compareUnsigned);

    public MemoryStore copy() {
        MemoryStore copy = new MemoryStore();
        copy.entries.putAll(entries);
        return copy;
    }

    private long pageCacheBytes = PageCache.DEFAULT_MAX_BYTES;

    public void setPageCacheBytes(long maxBytes) {
        pageCacheBytes = maxBytes;
    }

    @Override
    public PageCache createPageCache() {
        return new PageCache(new MemorySwapFile(), pageCacheBytes, 0);
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        return entries.get(key);
    }

    @Override
    public void put(byte[] key, byte[] value) {
        entries.put(key, value);
    }

    @Override
    public void delete(byte[] key) {
        entries.remove(key);
    }

    @Override
    public void scan(byte[] startKey, byte[] endKey, Visitor visitor) {
        visitAll(entries.subMap(startKey, true, endKey, false), visitor);
    }

    @Override
    public void scanBackward(byte[] startKey, byte[] endKey, Visitor visitor) {
        visitAll(entries.subMap(startKey, true, endKey, false).descendingMap(), visitor);
    }

    private static void visitAll(Map<byte[], byte[]> range, Visitor visitor) {
        for (Map.Entry<byte[], byte[]> entry : range.entrySet()) {
            if (!visitor.visit(entry.getKey(), entry.getValue())) {
                return;
            }
        }
    }
}
