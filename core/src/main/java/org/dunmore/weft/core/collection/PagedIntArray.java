package org.dunmore.weft.core.collection;

import it.unimi.dsi.fastutil.objects.ObjectArrays;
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
        Page page = getPage(index);
        int[] values = page.values;
        return (values != null ? values : cache.loadPage(page))[(int) index & offsetMask];
    }

    public void setInt(long index, int value) {
        Page page = getPage(index);
        int[] values = page.values;
        (values != null ? values : cache.loadPage(page))[(int) index & offsetMask] = value;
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

    public void ensureSize(long minSize) {
        if (minSize <= size) {
            return;
        }
        boolean wasEmpty = size == 0;
        size = minSize;
        int minPageCount = countPages(size);
        pages = ObjectArrays.grow(pages, minPageCount);
        while (pageCount < minPageCount) {
            pages[pageCount++] = new Page();
        }
        // The first page starts short, so that a small array takes little heap.
        int[] firstValues = pages[0].values;
        if (firstValues == null ? wasEmpty : firstValues.length < Math.min(size, offsetMask + 1)) {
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
