package org.dunmore.weft.core.collection;

/** Holds the pages that a {@link PageCache} has evicted. They need not survive the process. */
public interface SwapFile {
    /** The integers in a slot. A longer page also occupies the following slots. */
    int SLOT_LENGTH = 16;

    /** Returns false if the write failed, which leaves the content of {@code slot} undefined. */
    boolean writePage(int slot, int[] values);

    /** Fills {@code values} with the last page that was written to {@code slot}, which had the same length, or throws. */
    void readPage(int slot, int[] values);
}
