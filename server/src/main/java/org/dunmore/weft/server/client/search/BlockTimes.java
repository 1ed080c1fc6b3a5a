package org.dunmore.weft.server.client.search;

import static java.util.Objects.requireNonNullElse;
import static org.dunmore.weft.server.client.search.BlockFilters.BLOCK_EVENT_COUNT;

import java.nio.ByteBuffer;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;

/** The least and the greatest timestamp of each of a room's first blocks, by which a search reads the newest blocks first. */
record BlockTimes(KeyValueStore store) {
    /** The second key part of these rows. That of a filter is the index of its block. */
    private static final int ROW_KIND = -1;

    private static final int BLOCKS_PER_ROW = 32;
    private static final int BLOCK_BYTES = 2 * Long.BYTES;

    /** Returns the least and the greatest timestamp of block 0, then those of block 1, and so on. */
    long[] loadBounds(Room room) {
        ByteWriter bytes = new ByteWriter();
        store.scanPrefix(Table.SEARCH_FILTERS.createKey(room.getNumber(), ROW_KIND), (_, value) -> {
            bytes.writeBytes(value);
            return true;
        });
        long[] bounds = new long[bytes.size() / Long.BYTES];
        ByteBuffer.wrap(bytes.toByteArray()).asLongBuffer().get(bounds);
        return bounds;
    }

    int countBlocks(Room room) {
        return loadBounds(room).length / 2;
    }

    /** {@code blockIndex} must equal {@link #countBlocks}, and the block must be full. */
    void appendBlock(Room room, int blockIndex) {
        long minMillis = Long.MAX_VALUE;
        long maxMillis = Long.MIN_VALUE;
        for (int offset = 0; offset < BLOCK_EVENT_COUNT; offset++) {
            long timestamp =
                    room.getEvent(blockIndex * BLOCK_EVENT_COUNT + offset).getTimestamp();
            minMillis = Math.min(minMillis, timestamp);
            maxMillis = Math.max(maxMillis, timestamp);
        }
        byte[] key = Table.SEARCH_FILTERS.createKey(room.getNumber(), ROW_KIND, blockIndex / BLOCKS_PER_ROW);
        store.put(
                key,
                new ByteWriter()
                        .writeBytes(
                                requireNonNullElse(store.get(key), new byte[0]),
                                0,
                                blockIndex % BLOCKS_PER_ROW * BLOCK_BYTES)
                        .writeLong(minMillis)
                        .writeLong(maxMillis)
                        .toByteArray());
    }
}
