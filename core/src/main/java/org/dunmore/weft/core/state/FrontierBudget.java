package org.dunmore.weft.core.state;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.lang.ref.WeakReference;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.dunmore.weft.core.collection.CacheBudget;

/**
 * Limits the entries that all {@link FrontierCache}s of a store hold beyond their minimum capacity. At the limit, the cache
 * that was written least recently shrinks to that capacity. So does each that is not written between two sweeps.
 */
final class FrontierBudget implements CacheBudget.Cache {
    /** Exceeds the capacities of one room's caches, so that they never evict each other. */
    private static final int MIN_ENTRY_COUNT = 4096;

    /** An entry takes about half of this in a room with 500 members. */
    private static final int BYTES_PER_ENTRY = 2048;

    /** The references are weak, so that they retain no deleted room. */
    private final SequencedMap<WeakReference<? extends Int2ObjectLinkedOpenHashMap<?>>, Integer> countsByCache =
            new LinkedHashMap<>();

    /** Follows the caches that have not been written since the last sweep. */
    private final WeakReference<Int2ObjectLinkedOpenHashMap<?>> sweepMarker = new WeakReference<>(null);

    private final long maxEntryCount;
    private long entryCount;

    FrontierBudget(long maxBytes) {
        maxEntryCount = Math.max(MIN_ENTRY_COUNT, maxBytes / BYTES_PER_ENTRY);
    }

    /** Records that a write has left {@code entries} with {@code excessCount} beyond the minimum capacity. */
    void chargeCache(WeakReference<? extends Int2ObjectLinkedOpenHashMap<?>> entries, int excessCount) {
        Integer previousCount = countsByCache.putLast(entries, excessCount);
        entryCount += excessCount - (previousCount == null ? 0 : previousCount);
        while (entryCount > maxEntryCount) {
            shrinkOldestCache();
        }
    }

    @Override
    public long getRetainedBytes() {
        return entryCount * BYTES_PER_ENTRY / 2;
    }

    @Override
    public boolean evictIdleEntries() {
        while (countsByCache.containsKey(sweepMarker)) {
            shrinkOldestCache();
        }
        countsByCache.putLast(sweepMarker, 0);
        return true;
    }

    private void shrinkOldestCache() {
        Map.Entry<WeakReference<? extends Int2ObjectLinkedOpenHashMap<?>>, Integer> oldest =
                countsByCache.pollFirstEntry();
        entryCount -= oldest.getValue();
        Int2ObjectLinkedOpenHashMap<?> oldestEntries = oldest.getKey().get();
        if (oldestEntries != null) {
            while (oldestEntries.size() > FrontierCache.MIN_CAPACITY) {
                oldestEntries.removeFirst();
            }
            oldestEntries.trim();
        }
    }
}
