package org.dunmore.weft.core.collection;

/** Holds the pages that a {@link PageCache} has evicted. Its pages have one length, and need not survive the process. */
public interface SwapFile {
    /** Returns false if the write failed, which leaves the content of {@code slot} undefined. */
    boolean writePage(int slot, int[] values);

    /** Fills {@code values} with the last page that was written to {@code slot}, or throws. */
    void readPage(int slot, int[] values);
}
