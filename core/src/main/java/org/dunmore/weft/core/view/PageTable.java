package org.dunmore.weft.core.view;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.function.Function;
import org.dunmore.weft.core.collection.CacheBudget;
import org.dunmore.weft.core.collection.SizedCache;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.jspecify.annotations.Nullable;

/** Numbered mutable pages of every room in one table, behind a cache. Changes reach the store at {@link #flushPages}. */
final class PageTable<P> {
    private static final int CACHED_PAGE_COUNT = 256;

    private final KeyValueStore store;
    private final Table table;
    private final Function<byte[], P> decoder;
    private final Function<P, byte[]> encoder;
    private final SizedCache<P> cache;

    /** The changed pages of the one room that is being updated. */
    private final Int2ObjectMap<P> dirtyPages = new Int2ObjectLinkedOpenHashMap<>();

    /** The page that was changed last, which the next access nearly always names. */
    private @Nullable P lastDirtyPage;

    private int lastDirtyNumber;
    private int readCount;

    /** {@code decoder} receives an empty array for a page that was never stored. */
    PageTable(
            KeyValueStore store,
            Table table,
            CacheBudget budget,
            int pageBytes,
            Function<byte[], P> decoder,
            Function<P, byte[]> encoder) {
        this.store = store;
        this.table = table;
        this.decoder = decoder;
        this.encoder = encoder;
        cache = budget.addCache(new SizedCache<>((long) CACHED_PAGE_COUNT * pageBytes, _ -> pageBytes));
    }

    P getPage(int roomNumber, int pageNumber) {
        P page = lastDirtyPage != null && pageNumber == lastDirtyNumber ? lastDirtyPage : dirtyPages.get(pageNumber);
        if (page == null) {
            page = cache.get(roomNumber, pageNumber);
        }
        if (page == null) {
            byte[] bytes = store.get(table.createKey(roomNumber, pageNumber));
            page = decoder.apply(bytes == null ? new byte[0] : bytes);
            cache.put(roomNumber, pageNumber, page);
            readCount++;
        }
        return page;
    }

    void markDirty(int pageNumber, P page) {
        if (lastDirtyPage == null || pageNumber != lastDirtyNumber) {
            dirtyPages.put(pageNumber, page);
            lastDirtyPage = page;
            lastDirtyNumber = pageNumber;
        }
    }

    /** Returns the number of pages that were read from the store or changed since the last flush. */
    int getAccessCount() {
        return readCount + dirtyPages.size();
    }

    void flushPages(int roomNumber) {
        dirtyPages.forEach((pageNumber, page) -> {
            store.put(table.createKey(roomNumber, pageNumber), encoder.apply(page));
            cache.put(roomNumber, pageNumber, page);
        });
        dirtyPages.clear();
        lastDirtyPage = null;
        readCount = 0;
    }
}
