package org.dunmore.weft.core.collection;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * The common limit of a server's caches. While they exceed it together, a sweep evicts from each the entries that have not been
 * used since the previous sweep. Entries in use stay, up to each cache's own maximum. See journal/idle-cache-entries.md.
 */
public final class CacheBudget {
    public interface Cache {
        long getRetainedBytes();

        /** Evicts entries that have not been used since the previous sweep. Returns false if this sweep needs another call. */
        boolean evictIdleEntries();
    }

    private final long limitBytes;
    private final List<Cache> caches = new ArrayList<>();
    private final Queue<Cache> unsweptCaches = new ArrayDeque<>();

    public CacheBudget(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    /** Retains {@code cache} for the lifetime of the budget, and returns it. */
    public <C extends Cache> C addCache(C cache) {
        caches.add(cache);
        return cache;
    }

    public long getRetainedBytes() {
        return caches.stream().mapToLong(Cache::getRetainedBytes).sum();
    }

    /** Starts or continues a sweep, for a few milliseconds at most. Returns whether the sweep is unfinished. */
    public boolean runSweepSlice() {
        if (unsweptCaches.isEmpty() && getRetainedBytes() > limitBytes) {
            unsweptCaches.addAll(caches);
        }
        if (!unsweptCaches.isEmpty() && unsweptCaches.element().evictIdleEntries()) {
            unsweptCaches.remove();
        }
        return !unsweptCaches.isEmpty();
    }
}
