package org.dunmore.weft.server.client.search;

import static org.dunmore.weft.server.client.search.BlockFilters.BLOCK_EVENT_COUNT;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.stream.IntStream;
import org.dunmore.weft.core.graph.Room;

/**
 * The unread blocks of one room for one page of a search, by descending greatest timestamp. Blocks without {@link BlockTimes}
 * come first, and those whose events are all newer than the page last.
 */
final class BlockQueue {
    /** The rank of a block that only adds to the count of matches. */
    static final long COUNT_ONLY = Long.MIN_VALUE;

    private final Room room;
    private final int length;
    private final long[] ranks;
    private final int[] blockIndexes;
    private int nextIndex;

    /** The page has no timestamp above {@code maxMillis}. */
    BlockQueue(Room room, BlockTimes times, long maxMillis) {
        this.room = room;
        length = room.getLength();
        long[] bounds = times.loadBounds(room);
        int blockCount = Math.ceilDiv(length, BLOCK_EVENT_COUNT);
        ranks = IntStream.range(0, blockCount)
                .mapToLong(index -> 2 * index >= bounds.length
                        ? Long.MAX_VALUE
                        : bounds[2 * index] > maxMillis ? COUNT_ONLY : Math.max(bounds[2 * index + 1], COUNT_ONLY + 1))
                .toArray();
        blockIndexes = IntStream.range(0, blockCount)
                .map(index -> blockCount - 1 - index)
                .toArray();
        IntArrays.mergeSort(blockIndexes, (first, second) -> Long.compare(ranks[second], ranks[first]));
    }

    static long estimateBytes(Room room) {
        return (long) (Long.BYTES + Integer.BYTES) * (room.getLength() / BLOCK_EVENT_COUNT);
    }

    Room getRoom() {
        return room;
    }

    boolean isEmpty() {
        return nextIndex == blockIndexes.length;
    }

    /** Returns {@link #COUNT_ONLY}, or a timestamp that no event of the next block exceeds. */
    long getRank() {
        return ranks[blockIndexes[nextIndex]];
    }

    int getStartPosition() {
        return blockIndexes[nextIndex] * BLOCK_EVENT_COUNT;
    }

    int getEndPosition() {
        return Math.min(length, getStartPosition() + BLOCK_EVENT_COUNT);
    }

    void removeBlock() {
        nextIndex++;
    }
}
