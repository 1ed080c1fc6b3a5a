package org.dunmore.weft.core.collection;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the heap of any number of {@link PagedIntArray}s: beyond a limit, the page that was loaded first moves to a {@link
 * SwapFile}. A page whose write fails stays in the heap. Deterministic and not thread-safe.
 */
public final class PageCache implements CacheBudget.Cache {
    /** About the limit of a server with the default heap. */
    public static final long DEFAULT_MAX_BYTES = 32 << 20;

    private static final int DEFAULT_PAGE_BYTES = 4096;
    private static final int NO_SLOT = -1;
    private static final int MAX_WRITES_PER_SLICE = 256;

    /** A page that has changed since its last eviction stays for this many sweeps, which limits the wear of a flash device. */
    private static final int REWRITE_DELAY_SWEEP_COUNT = 30;

    /** The base 2 logarithm of the number of integers in a page. */
    final int pageShift;

    /** Peers choose the keys of an {@link InternTable}. The seed affects only which pages it reads. */
    final long hashSeed;

    private final SwapFile swapFile;
    private final long maxBytes;
    private final ArrayDeque<Page> loadedPages = new ArrayDeque<>();

    /** By {@link #getSizeClass}. */
    private final Int2ObjectMap<IntArrayList> freeSlots = new Int2ObjectArrayMap<>();

    private long loadedBytes;
    private int slotCount;
    private long transferCount;

    /** How many pages the running sweep has yet to visit. */
    private int unsweptCount;

    /** All zero until it is written. */
    static final class Page {
        /** Null unless the page is loaded. */
        int @Nullable [] values;

        boolean isDirty;

        /** The sweeps that have visited the page since its last use. */
        byte sweepCount;

        /** The first page of a small array is shorter than the page length. */
        int length;

        private int slot = NO_SLOT;

        Page(int length) {
            this.length = length;
        }
    }

    public PageCache(SwapFile swapFile, long maxBytes, long hashSeed) {
        this(swapFile, maxBytes, hashSeed, DEFAULT_PAGE_BYTES);
    }

    /** {@code pageBytes} is a power of two from 4 to {@code maxBytes}. */
    public PageCache(SwapFile swapFile, long maxBytes, long hashSeed, int pageBytes) {
        this.swapFile = swapFile;
        this.maxBytes = maxBytes;
        this.hashSeed = hashSeed;
        pageShift = Integer.numberOfTrailingZeros(pageBytes / Integer.BYTES);
    }

    public long getMaxBytes() {
        return maxBytes;
    }

    /** Returns the number of pages that were read from or written to the swap file. */
    public long getTransferCount() {
        return transferCount;
    }

    @Override
    public long getRetainedBytes() {
        return loadedBytes;
    }

    @Override
    public boolean evictIdleEntries() {
        unsweptCount = unsweptCount == 0 ? loadedPages.size() : Math.min(unsweptCount, loadedPages.size());
        long endTransferCount = transferCount + MAX_WRITES_PER_SLICE;
        for (; unsweptCount > 0 && transferCount < endTransferCount; unsweptCount--) {
            Page page = loadedPages.remove();
            if (page.sweepCount < (page.isDirty && page.slot != NO_SLOT ? REWRITE_DELAY_SWEEP_COUNT : 1)) {
                page.sweepCount++;
                loadedPages.add(page);
            } else if (!tryEvictPage(page)) {
                unsweptCount = 0;
                break;
            }
        }
        return unsweptCount == 0;
    }

    int[] loadPage(Page page) {
        int[] evicted = evictPages(page.length);
        int[] values = evicted != null && evicted.length == page.length ? evicted : new int[page.length];
        if (page.slot == NO_SLOT) {
            Arrays.fill(values, 0);
        } else {
            transferCount++;
            swapFile.readPage(page.slot, values);
        }
        page.values = values;
        loadedPages.add(page);
        loadedBytes += (long) Integer.BYTES * page.length;
        return values;
    }

    /** Gives the short {@code page} at least {@code minLength} values, or else the page length. */
    void growPage(Page page, long minLength) {
        int length = (int) Math.min(Math.max(minLength, page.length * 3L / 2), 1 << pageShift);
        evictPages(page.values == null ? length : length - page.length);
        if (page.values != null || page.slot != NO_SLOT) {
            page.values = Arrays.copyOf(page.values != null ? page.values : loadPage(page), length);
            loadedBytes += (long) Integer.BYTES * (length - page.length);
            page.isDirty = true;
            freeSlot(page);
        }
        page.length = length;
    }

    /** Frees the memory and the slot of {@code page}, which must not be used again. */
    void releasePage(Page page) {
        page.values = null;
        freeSlot(page);
    }

    private void freeSlot(Page page) {
        if (page.slot != NO_SLOT) {
            getFreeSlots(page).add(page.slot);
            page.slot = NO_SLOT;
        }
    }

    private IntArrayList getFreeSlots(Page page) {
        return freeSlots.computeIfAbsent(getSizeClass(page), _ -> new IntArrayList());
    }

    /** Returns the number of slots that {@code page} occupies, which is a power of two. */
    private static int getSizeClass(Page page) {
        return HashCommon.nextPowerOfTwo(Math.ceilDiv(page.length, SwapFile.SLOT_LENGTH));
    }

    /** Frees the heap for {@code valueCount} more values, and returns the array of the last evicted page, if any. */
    private int @Nullable [] evictPages(int valueCount) {
        int[] values = null;
        while (loadedBytes + (long) Integer.BYTES * valueCount > maxBytes) {
            Page page = loadedPages.remove();
            int[] pageValues = page.values;
            if (!tryEvictPage(page)) {
                break;
            }
            values = pageValues;
        }
        return values;
    }

    /** Returns {@code page} to {@link #loadedPages}, from which the caller has removed it, if its write fails. */
    private boolean tryEvictPage(Page page) {
        if (page.values != null && page.isDirty && !writePage(page)) {
            loadedPages.add(page);
            return false;
        }
        // A released page counts until here, which bounds the queue.
        loadedBytes -= (long) Integer.BYTES * page.length;
        page.values = null;
        return true;
    }

    private boolean writePage(Page page) {
        if (page.slot == NO_SLOT) {
            page.slot = allocateSlot(page);
        }
        transferCount++;
        page.isDirty = !swapFile.writePage(page.slot, requireNonNull(page.values));
        return !page.isDirty;
    }

    /** Divides the space of a full page among pages of one size class, so that no page spans two blocks of the device. */
    private int allocateSlot(Page page) {
        IntArrayList slots = getFreeSlots(page);
        if (slots.isEmpty()) {
            int blockEnd = slotCount + Math.ceilDiv(1 << pageShift, SwapFile.SLOT_LENGTH);
            for (; slotCount < blockEnd; slotCount += getSizeClass(page)) {
                slots.add(slotCount);
            }
        }
        return slots.popInt();
    }
}
