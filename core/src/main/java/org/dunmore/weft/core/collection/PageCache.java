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
    private final ArrayDeque<Page> loadedPages = new ArrayDeque<>();
    private final IntArrayList freeSlots = new IntArrayList();

    /** Pads a short page to the length that the swap file takes. */
    private final int[] transferBuffer;

    private long loadedBytes;
    private int slotCount;
    private long transferCount;

    /** All zero until it is written. */
    static final class Page {
        /** Null unless the page is loaded. */
        int @Nullable [] values;

        boolean isDirty;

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
        transferBuffer = new int[1 << pageShift];
    }

    public long getMaxBytes() {
        return maxBytes;
    }

    /** Returns the number of pages that were read from or written to the swap file. */
    public long getTransferCount() {
        return transferCount;
    }

    int[] loadPage(Page page) {
        int[] evicted = evictPages(page.length);
        int[] values = evicted != null && evicted.length == page.length ? evicted : new int[page.length];
        if (page.slot == NO_SLOT) {
            Arrays.fill(values, 0);
        } else {
            transferCount++;
            swapFile.readPage(page.slot, transferBuffer);
            System.arraycopy(transferBuffer, 0, values, 0, values.length);
        }
        page.values = values;
        loadedPages.add(page);
        loadedBytes += (long) Integer.BYTES * page.length;
        return values;
    }

    /** Gives the short {@code page} at least {@code minLength} values, or else the page length. */
    void growPage(Page page, long minLength) {
        int length = (int) Math.min(Math.max(minLength, page.length * 3L / 2), 1 << pageShift);
        evictPages(length - page.length);
        if (page.values != null) {
            page.values = Arrays.copyOf(page.values, length);
            loadedBytes += (long) Integer.BYTES * (length - page.length);
        }
        page.length = length;
    }

    /** Frees the memory and the slot of {@code page}, which must not be used again. */
    void releasePage(Page page) {
        page.values = null;
        if (page.slot != NO_SLOT) {
            freeSlots.add(page.slot);
        }
    }

    /** Frees the heap for {@code valueCount} more values, and returns the array of the last evicted page, if any. */
    private int @Nullable [] evictPages(int valueCount) {
        int[] values = null;
        while (loadedBytes + (long) Integer.BYTES * valueCount > maxBytes) {
            Page page = loadedPages.remove();
            if (page.values != null && page.isDirty && !writePage(page)) {
                loadedPages.add(page);
                break;
            }
            // A released page counts until here, which bounds the queue.
            loadedBytes -= (long) Integer.BYTES * page.length;
            values = page.values;
            page.values = null;
        }
        return values;
    }

    private boolean writePage(Page page) {
        if (page.slot == NO_SLOT) {
            page.slot = freeSlots.isEmpty() ? slotCount++ : freeSlots.popInt();
        }
        transferCount++;
        System.arraycopy(requireNonNull(page.values), 0, transferBuffer, 0, page.length);
        Arrays.fill(transferBuffer, page.length, transferBuffer.length, 0);
        page.isDirty = !swapFile.writePage(page.slot, transferBuffer);
        return !page.isDirty;
    }
}
