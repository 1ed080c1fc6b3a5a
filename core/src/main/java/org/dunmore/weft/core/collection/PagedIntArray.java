package org.dunmore.weft.core.collection;

import it.unimi.dsi.fastutil.objects.ObjectArrays;
import java.util.Arrays;
import org.dunmore.weft.core.collection.PageCache.Page;

/** A resizable array of integers whose pages a {@link PageCache} can move out of the heap. New elements are 0. */
public final class PagedIntArray {
    private static final Page[] NO_PAGES = {};

    private final PageCache cache;
    private final int pageShift;
    private final int offsetMask;
    private Page[] pages = NO_PAGES;
    private int pageCount;
    private long size;

    public PagedIntArray(PageCache cache) {
        this.cache = cache;
        pageShift = cache.pageShift;
        offsetMask = (1 << pageShift) - 1;
    }

    public long getSize() {
        return size;
    }

    public int getInt(long index) {
        return getValues(getPage(index))[(int) index & offsetMask];
    }

    public void setInt(long index, int value) {
        Page page = getPage(index);
        getValues(page)[(int) index & offsetMask] = value;
        page.isDirty = true;
    }

    public void addInt(int value) {
        ensureSize(size + 1);
        setInt(size - 1, value);
    }

    /** Reads the elements {@code index} and {@code index + 1}. */
    public long getLong(long index) {
        return (long) getInt(index) << Integer.SIZE | Integer.toUnsignedLong(getInt(index + 1));
    }

    /** Writes the elements {@code index} and {@code index + 1}. */
    public void setLong(long index, long value) {
        setInt(index, (int) (value >>> Integer.SIZE));
        setInt(index + 1, (int) value);
    }

    public void addLong(long value) {
        ensureSize(size + 2);
        setLong(size - 2, value);
    }

    public int[] toArray() {
        int[] copy = new int[Math.toIntExact(size)];
        for (int start = 0; start < copy.length; start += offsetMask + 1) {
            System.arraycopy(getValues(getPage(start)), 0, copy, start, Math.min(copy.length - start, offsetMask + 1));
        }
        return copy;
    }

    public void fillZeros() {
        for (int pageIndex = 0; pageIndex < pageCount; pageIndex++) {
            Arrays.fill(getValues(pages[pageIndex]), 0);
            pages[pageIndex].isDirty = true;
        }
    }

    public void ensureSize(long minSize) {
        if (minSize <= size) {
            return;
        }
        size = minSize;
        int minPageCount = countPages(size);
        pages = ObjectArrays.grow(pages, minPageCount);
        for (; pageCount < minPageCount; pageCount++) {
            // The first page starts short, so that a small array takes little heap.
            pages[pageCount] = new Page(pageCount == 0 ? 0 : offsetMask + 1);
        }
        if (pages[0].length < Math.min(size, offsetMask + 1)) {
            cache.growPage(pages[0], size);
        }
    }

    /** Removes the elements from {@code maxSize} on. */
    public void truncate(long maxSize) {
        if (maxSize >= size) {
            return;
        }
        int keptPageCount = countPages(maxSize);
        for (long index = maxSize; index < Math.min(size, (long) keptPageCount << pageShift); index++) {
            setInt(index, 0);
        }
        while (pageCount > keptPageCount) {
            cache.releasePage(pages[--pageCount]);
        }
        size = maxSize;
    }

    private int[] getValues(Page page) {
        int[] values = page.values;
        page.sweepCount = 0;
        return values != null ? values : cache.loadPage(page);
    }

    private int countPages(long elementCount) {
        return (int) ((elementCount + offsetMask) >>> pageShift);
    }

    private Page getPage(long index) {
        if (index >= size) {
            throw createIndexException(index);
        }
        return pages[(int) (index >> pageShift)];
    }

    private IndexOutOfBoundsException createIndexException(long index) {
        return new IndexOutOfBoundsException("index " + index + " is not below size " + size);
    }
}
