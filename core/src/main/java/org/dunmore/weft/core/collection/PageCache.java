package org.dunmore.weft.core.collection;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the heap of any number of {@link PagedIntArray}s: beyond a limit, the page that was loaded first moves to a {@link
 * SwapFile}. A page whose write fails stays in the heap. Deterministic and not thread-safe.
 */
public final class PageCache {
    /** About the limit of a server with the default heap. */
    public static final long DEFAULT_MAX_BYTES = 32 << 20;

    private static final int DEFAULT_PAGE_BYTES = 4096;
    private static final int NO_SLOT = -1;

    /** The base 2 logarithm of the number of integers in a page. */
    final int pageShift;

    /** Peers choose the keys of an {@link InternTable}. The seed affects only which pages it reads. */
    final long hashSeed;

    private final SwapFile swapFile;
    private final long maxBytes;
    private final long maxPageCount;
    private final ArrayDeque<Page> loadedPages = new ArrayDeque<>();
    private final IntArrayList freeSlots = new IntArrayList();
    private int slotCount;
    private long transferCount;

    /** All zero until it is written. */
    static final class Page {
        /** Null unless the page is loaded. A page that is shorter than the page length is never evicted. */
        int @Nullable [] values;

        boolean isDirty;
        private int slot = NO_SLOT;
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
        maxPageCount = maxBytes / pageBytes;
    }

    public long getMaxBytes() {
        return maxBytes;
    }

    /** Returns the number of pages that were read from or written to the swap file. */
    public long getTransferCount() {
        return transferCount;
    }

    int[] loadPage(Page page) {
        int[] values = evictPages();
        if (page.slot == NO_SLOT) {
            Arrays.fill(values, 0);
        } else {
            transferCount++;
            swapFile.readPage(page.slot, values);
        }
        page.values = values;
        loadedPages.add(page);
        return values;
    }

    /** Gives {@code page}, which is new or short, at least {@code minLength} values, or else the page length. */
    void growPage(Page page, long minLength) {
        int[] oldValues = page.values == null ? new int[0] : page.values;
        long length = Math.max(minLength, oldValues.length * 3L / 2);
        int[] values = length >= 1 << pageShift ? loadPage(page) : new int[(int) length];
        System.arraycopy(oldValues, 0, values, 0, oldValues.length);
        page.values = values;
        page.isDirty = true;
    }

    /** Frees the memory and the slot of {@code page}, which must not be used again. */
    void releasePage(Page page) {
        page.values = null;
        if (page.slot != NO_SLOT) {
            freeSlots.add(page.slot);
        }
    }

    /** Makes room for one page, and returns an array for it with arbitrary content. */
    private int[] evictPages() {
        int[] values = null;
        while (loadedPages.size() >= maxPageCount) {
            Page page = loadedPages.remove();
            if (page.values == null) {
                continue;
            }
            if (page.isDirty && !writePage(page)) {
                loadedPages.add(page);
                break;
            }
            values = page.values;
            page.values = null;
        }
        return values != null ? values : new int[1 << pageShift];
    }

    private boolean writePage(Page page) {
        if (page.slot == NO_SLOT) {
            page.slot = freeSlots.isEmpty() ? slotCount++ : freeSlots.popInt();
        }
        transferCount++;
        page.isDirty = !swapFile.writePage(page.slot, requireNonNull(page.values));
        return !page.isDirty;
    }
}
