package org.dunmore.weft.core.graph;

import org.dunmore.weft.core.codec.ByteWriter;

/**
 * The caches and buffers that all rooms share, which bound the heap that history takes.
 *
 * @param rows single rows at the ends of chains, which later events cite
 * @param signedPositions the positions of the latest signed events, by 31 bits of the ID
 * @param pasts the causal pasts of state events, as the highest sequence of each branch
 */
record RoomCaches(
        SegmentCache segments,
        SizedCache<byte[]> rows,
        SizedCache<Integer> signedPositions,
        SizedCache<int[]> pasts,
        RowWriter rowWriter,
        ByteWriter blockBuffer) {
    private static final int ROW_BYTES = 2 << 20;
    private static final int SIGNED_POSITION_BYTES = 1 << 20;
    private static final int PAST_BYTES = 1 << 20;
    private static final int ENTRY_OVERHEAD_BYTES = 64;

    RoomCaches() {
        this(
                new SegmentCache(),
                new SizedCache<>(ROW_BYTES, row -> ENTRY_OVERHEAD_BYTES + row.length),
                new SizedCache<>(SIGNED_POSITION_BYTES, _ -> ENTRY_OVERHEAD_BYTES),
                new SizedCache<>(PAST_BYTES, sequences -> ENTRY_OVERHEAD_BYTES + Integer.BYTES * sequences.length),
                new RowWriter(),
                new ByteWriter());
    }
}
