package org.dunmore.weft.core.graph;

import java.util.List;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.collection.CacheBudget;
import org.dunmore.weft.core.collection.PageCache;
import org.dunmore.weft.core.collection.SizedCache;
import org.dunmore.weft.core.state.StateCaches;

/**
 * The caches and buffers that all rooms share, which bound the heap that history takes.
 *
 * @param tails the tail of each {@link EventLog}, at position 0
 * @param rows single rows at the ends of chains, which later events cite
 * @param textBlocks decompressed blocks of {@link TextStore}, by position
 * @param textPages the parts of those that were read
 * @param idTables the hash tables of the latest full generations of each {@link IdIndex}
 * @param pasts the causal pasts of state events, as the highest sequence of each branch
 */
record RoomCaches(
        PageCache pages,
        SegmentCache segments,
        SizedCache<Segment> tails,
        SizedCache<byte[]> rows,
        SizedCache<byte[]> textBlocks,
        SizedCache<byte[]> textPages,
        SizedCache<int[]> idTables,
        SizedCache<int[]> pasts,
        StateCaches state,
        FetchedChunks fetchedChunks,
        RowWriter rowWriter,
        ByteWriter blockBuffer) {
    /** Holds the buffer of the largest segment. */
    private static final int MIN_TAIL_BYTES = 2 << 20;

    private static final int ROW_BYTES = 2 << 20;
    private static final int TEXT_PAGE_BYTES = 768 << 10;
    private static final int ID_TABLE_BYTES = 4 << 20;
    private static final int PAST_BYTES = 1 << 20;
    private static final int ENTRY_OVERHEAD_BYTES = 64;

    RoomCaches(PageCache pages) {
        this(
                pages,
                new SegmentCache(),
                new SizedCache<>(
                        Math.max(MIN_TAIL_BYTES, pages.getMaxBytes() / 8),
                        tail -> 2 * ENTRY_OVERHEAD_BYTES + tail.getRetainedBytes()),
                new SizedCache<>(ROW_BYTES, row -> ENTRY_OVERHEAD_BYTES + row.length),
                new SizedCache<>(TextStore.MAX_BLOCK_BYTES, block -> block.length),
                new SizedCache<>(TEXT_PAGE_BYTES, page -> ENTRY_OVERHEAD_BYTES + page.length),
                new SizedCache<>(ID_TABLE_BYTES, table -> Integer.BYTES * table.length),
                new SizedCache<>(PAST_BYTES, sequences -> ENTRY_OVERHEAD_BYTES + Integer.BYTES * sequences.length),
                new StateCaches(pages),
                new FetchedChunks(),
                new RowWriter(),
                new ByteWriter());
    }

    /** Returns a budget that has these caches. Its limit is half of the maximum of {@link #pages}. */
    CacheBudget createBudget() {
        CacheBudget budget = new CacheBudget(pages.getMaxBytes() / 2);
        List.of(tails, rows, textBlocks, textPages, idTables, pasts).forEach(budget::addCache);
        segments.joinBudget(budget);
        state.joinBudget(budget);
        return budget;
    }
}
