package org.dunmore.weft.core.collection;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** A least-recently-used cache with a limit on the total size of its values. Deterministic and not thread-safe. */
public final class SizedCache<V> implements CacheBudget.Cache {
    private static final int ADMISSION_INTERVAL = 32;

    /** The key of a null value that follows the entries which have not been used since the last sweep. */
    private static final long SWEEP_MARKER = Long.MIN_VALUE;

    private final Long2ObjectLinkedOpenHashMap<V> values = new Long2ObjectLinkedOpenHashMap<>(0);
    private final ToIntFunction<V> sizeFunction;
    private final long maxBytes;
    private long totalBytes;
    private int overflowCount;

    public SizedCache(long maxBytes, ToIntFunction<V> sizeFunction) {
        this.maxBytes = maxBytes;
        this.sizeFunction = sizeFunction;
    }

    public @Nullable V get(int roomNumber, int position) {
        return values.getAndMoveToLast(toKey(roomNumber, position));
    }

    /** Like {@link #get}, but does not postpone the value's eviction. */
    public @Nullable V peek(int roomNumber, int position) {
        return values.get(toKey(roomNumber, position));
    }

    public void put(int roomNumber, int position, V value) {
        V replaced = values.putAndMoveToLast(toKey(roomNumber, position), value);
        totalBytes += sizeFunction.applyAsInt(value) - (replaced == null ? 0 : sizeFunction.applyAsInt(replaced));
        while (totalBytes > maxBytes) {
            evictOldest();
        }
    }

    /**
     * Like {@link #put}, but a full cache takes only one of {@link #ADMISSION_INTERVAL} values. A scan then evicts few entries,
     * and its values are collected young.
     */
    public void offerValue(int roomNumber, int position, V value) {
        if (totalBytes + sizeFunction.applyAsInt(value) <= maxBytes || ++overflowCount % ADMISSION_INTERVAL == 0) {
            put(roomNumber, position, value);
        }
    }

    public @Nullable V remove(int roomNumber, int position) {
        V removed = values.remove(toKey(roomNumber, position));
        totalBytes -= removed == null ? 0 : sizeFunction.applyAsInt(removed);
        return removed;
    }

    /** Removes the values of {@code roomNumber} that match {@code filter}. Visits every key of the cache. */
    public void removeIf(int roomNumber, Predicate<V> filter) {
        for (long key : values.keySet().toLongArray()) {
            if (key >>> 32 == roomNumber && filter.test(values.get(key))) {
                remove(roomNumber, (int) key);
            }
        }
    }

    public void clear() {
        values.clear();
        values.trim();
        totalBytes = 0;
    }

    @Override
    public long getRetainedBytes() {
        return totalBytes;
    }

    @Override
    public boolean evictIdleEntries() {
        while (values.containsKey(SWEEP_MARKER)) {
            evictOldest();
        }
        values.put(SWEEP_MARKER, null);
        return true;
    }

    private void evictOldest() {
        V oldest = values.removeFirst();
        totalBytes -= oldest == null ? 0 : sizeFunction.applyAsInt(oldest);
    }

    private static long toKey(int roomNumber, int position) {
        return (long) roomNumber << 32 | position;
    }
}
