package org.dunmore.weft.core.collection;

import java.util.Arrays;

/** An unbounded array of integers that are 0 until they are set. It allocates only the pages that were written. */
public final class SparseIntArray {
    private static final int PAGE_SHIFT = 8;
    private static final int PAGE_MASK = (1 << PAGE_SHIFT) - 1;
    private static final int[] ZERO_PAGE = new int[PAGE_MASK + 1];

    private int[][] pages = {};

    /** Returns 0 for a negative {@code index}. */
    public int getInt(int index) {
        int pageIndex = index >>> PAGE_SHIFT;
        return pageIndex < pages.length ? pages[pageIndex][index & PAGE_MASK] : 0;
    }

    @SuppressWarnings("ReferenceEquality") // The shared page is identified by its instance.
    public void setInt(int index, int value) {
        int pageIndex = index >> PAGE_SHIFT;
        int pageCount = pages.length;
        if (pageIndex >= pageCount) {
            pages = Arrays.copyOf(pages, Math.max(pageIndex + 1, 2 * pageCount));
            Arrays.fill(pages, pageCount, pages.length, ZERO_PAGE);
        }
        if (pages[pageIndex] == ZERO_PAGE) {
            pages[pageIndex] = new int[ZERO_PAGE.length];
        }
        pages[pageIndex][index & PAGE_MASK] = value;
    }
}
