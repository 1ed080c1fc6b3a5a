package org.dunmore.weft.core.view;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.dunmore.weft.core.collection.CacheBudget;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;

/**
 * The single history order of a room: the topological order that always takes the ready event with the least
 * (timestamp, ID). See docs/spec/history.md and journal/history-order.md.
 *
 * <p>The order is a stored list of blocks, and a stored map from log position to block. A new event goes after its
 * last-ordered parent and before the first later event with a greater key, so its cost does not depend on the
 * timestamp or the parents that its origin chose. The index trails the log until {@link #indexSlice} is called.
 */
public final class HistoryOrder {
    /** As an anchor: before the first event when reading forward, after the last when reading backward. */
    public static final int NO_ANCHOR = -1;

    private static final int SLICE_EVENT_COUNT = 4096;
    private static final int SLICE_PAGE_COUNT = 128;
    private static final int LOCATIONS_PER_PAGE = 512;
    private static final int MAX_CROSSING_COUNT = 8;

    private final KeyValueStore store;
    private final Room room;
    private final RelationIndex relations;
    private final PageTable<OrderBlock> blocks;
    private final PageTable<int[]> locations;
    private final List<BlockSummary> summariesById = new ArrayList<>();
    private final List<BlockSummary> summariesByRank = new ArrayList<>();
    private final IntSet dirtySummaryIds;
    private int indexedLength;

    /** The pages of all rooms' orders. The caches hold 2 MiB of blocks and 0.5 MiB of locations. Only one room at a time has dirty entries. */
    record Tables(
            KeyValueStore store, PageTable<OrderBlock> blocks, PageTable<int[]> locations, IntSet dirtySummaryIds) {
        Tables(KeyValueStore store, CacheBudget budget) {
            this(
                    store,
                    new PageTable<>(store, Table.ORDER_BLOCKS, budget, 8 << 10, OrderBlock::decode, OrderBlock::encode),
                    new PageTable<>(
                            store,
                            Table.ORDER_LOCATIONS,
                            budget,
                            Integer.BYTES * LOCATIONS_PER_PAGE,
                            Tables::decodeLocations,
                            Tables::encodeLocations),
                    new IntLinkedOpenHashSet());
        }

        private static int[] decodeLocations(byte[] bytes) {
            int[] blockIds = new int[LOCATIONS_PER_PAGE];
            ByteBuffer.wrap(bytes).asIntBuffer().get(blockIds, 0, bytes.length / Integer.BYTES);
            return blockIds;
        }

        private static byte[] encodeLocations(int[] blockIds) {
            ByteBuffer buffer = ByteBuffer.allocate(LOCATIONS_PER_PAGE * Integer.BYTES);
            buffer.asIntBuffer().put(blockIds);
            return buffer.array();
        }
    }

    HistoryOrder(Tables tables, Room room) {
        this.store = tables.store;
        this.blocks = tables.blocks;
        this.locations = tables.locations;
        this.dirtySummaryIds = tables.dirtySummaryIds;
        this.room = room;
        relations = new RelationIndex(store, room);
        store.scanPrefix(
                Table.ORDER_SUMMARIES.createKey(room.getNumber()),
                (_, value) -> summariesById.add(BlockSummary.decode(summariesById.size(), value)));
        if (summariesById.isEmpty()) {
            summariesById.add(new BlockSummary(0));
        }
        int id = 0;
        while (id != BlockSummary.NO_BLOCK) {
            BlockSummary summary = summariesById.get(id);
            summary.rank = summariesByRank.size();
            summariesByRank.add(summary);
            indexedLength = Math.max(indexedLength, summary.maxPosition + 1);
            id = summary.nextId;
        }
    }

    /** Returns the number of stored events that the index lacks. */
    public int getBacklog() {
        return room.getLength() - indexedLength;
    }

    /** Returns the highest timestamp of the indexed events. A new event with a higher one is the last in the order. */
    public long getMaxTimestamp() {
        return summariesById.stream()
                .mapToLong(summary -> summary.maxKey.timestamp())
                .max()
                .orElseThrow();
    }

    /** Indexes a few milliseconds' worth of events, and returns whether the index now holds the whole log. */
    public boolean indexSlice() {
        int endPosition = Math.min(room.getLength(), indexedLength + SLICE_EVENT_COUNT);
        flushPages();
        while (indexedLength < endPosition && blocks.getAccessCount() + locations.getAccessCount() < SLICE_PAGE_COUNT) {
            insertEvent(room.getEvent(indexedLength++));
        }
        flushPages();
        // While the same segments of the log are cached.
        return relations.indexSlice(indexedLength) && getBacklog() == 0;
    }

    /** Returns the relations of indexed events: all of them, once {@link #indexSlice} has returned true. */
    public RelationIndex getRelations() {
        return relations;
    }

    /**
     * Returns the log positions of up to {@code maxCount} indexed events that follow the anchor in the direction.
     *
     * @param anchorPosition the position of an indexed event, which is not returned, or {@link #NO_ANCHOR}
     * @param minPosition events at lower positions are skipped
     * @param endPosition events at this position and above are skipped
     */
    public IntList readPositions(int anchorPosition, boolean backward, int minPosition, int endPosition, int maxCount) {
        IntList positions = new IntArrayList();
        int step = backward ? -1 : 1;
        BlockSummary anchorSummary = anchorPosition == NO_ANCHOR ? null : locateBlock(anchorPosition);
        int firstRank = anchorSummary != null ? anchorSummary.rank : backward ? summariesByRank.size() - 1 : 0;
        for (int rank = firstRank;
                rank >= 0 && rank < summariesByRank.size() && positions.size() < maxCount;
                rank += step) {
            BlockSummary summary = summariesByRank.get(rank);
            if (summary.maxPosition < minPosition || summary.minPosition >= endPosition) {
                continue;
            }
            OrderBlock block = getBlock(summary);
            int index = anchorSummary != null && rank == firstRank
                    ? block.findIndexAfter(anchorPosition) - 1 + step
                    : backward ? block.size - 1 : 0;
            for (; index >= 0 && index < block.size && positions.size() < maxCount; index += step) {
                if (block.positions[index] >= minPosition && block.positions[index] < endPosition) {
                    positions.add(block.positions[index]);
                }
            }
        }
        return positions;
    }

    /**
     * Returns the positions of the indexed events that are nearest to {@code timestamp} in the direction, the nearest first. It
     * reads the blocks on both sides of each point at which the order crosses {@code timestamp}; wrong clocks cause several.
     */
    public IntStream streamNearestPositions(long timestamp, boolean backward) {
        Comparator<OrderKey> order =
                Comparator.comparingLong(OrderKey::timestamp).thenComparingInt(OrderKey::position);
        int blockCount = summariesByRank.size();
        IntPredicate reachesTimestamp = rank -> rank == blockCount
                || (rank >= 0 && summariesByRank.get(rank).maxKey.timestamp() >= timestamp);
        return IntStream.rangeClosed(0, blockCount)
                .filter(rank -> reachesTimestamp.test(rank) && !reachesTimestamp.test(rank - 1))
                .limit(MAX_CROSSING_COUNT)
                .flatMap(rank -> IntStream.range(Math.max(0, rank - 1), Math.min(blockCount, rank + 2)))
                .distinct()
                .mapToObj(rank -> getBlock(summariesByRank.get(rank)))
                .flatMap(block -> IntStream.range(0, block.size).mapToObj(block::getKey))
                .filter(key -> backward ? key.timestamp() <= timestamp : key.timestamp() >= timestamp)
                .sorted(backward ? order.reversed() : order)
                .mapToInt(OrderKey::position);
    }

    /** Compares two indexed events by their index in the order. */
    public int comparePositions(int firstPosition, int secondPosition) {
        return Long.compare(findLocation(firstPosition), findLocation(secondPosition));
    }

    private void insertEvent(StoredEvent event) {
        OrderKey key = OrderKey.fromEvent(event);
        int[] parentPositions = event.getParentPositions();
        int rank = 0;
        for (int parentPosition : parentPositions) {
            rank = Math.max(rank, locateBlock(parentPosition).rank);
        }
        OrderBlock block = getBlock(summariesByRank.get(rank));
        int index = block.findGreaterIndex(block.findIndexAfter(parentPositions), key, room);
        int lastRank = summariesByRank.size() - 1;
        if (index == block.size && rank < lastRank) {
            do {
                rank++;
            } while (rank < lastRank && !key.isLessThan(summariesByRank.get(rank).maxKey, room));
            block = getBlock(summariesByRank.get(rank));
            index = block.findGreaterIndex(0, key, room);
        }
        if (block.size == OrderBlock.CAPACITY) {
            // Only the last block is appended to, and splitting it at its end leaves full blocks behind.
            int splitIndex = index == block.size ? index : block.size / 2;
            OrderBlock successor = splitBlock(summariesByRank.get(rank), block, splitIndex);
            if (index >= splitIndex) {
                block = successor;
                index -= splitIndex;
                rank++;
            }
        }
        BlockSummary summary = summariesByRank.get(rank);
        block.insertKey(index, key);
        summary.addKey(key, room);
        markDirty(summary, block);
        setLocation(key.position(), summary);
    }

    private OrderBlock splitBlock(BlockSummary summary, OrderBlock block, int splitIndex) {
        OrderBlock successor = block.splitAt(splitIndex);
        BlockSummary successorSummary = new BlockSummary(summariesById.size());
        successorSummary.nextId = summary.nextId;
        summary.nextId = successorSummary.id;
        summary.recomputeBounds(block, room);
        successorSummary.recomputeBounds(successor, room);
        summariesById.add(successorSummary);
        summariesByRank.add(summary.rank + 1, successorSummary);
        for (int rank = summary.rank + 1; rank < summariesByRank.size(); rank++) {
            summariesByRank.get(rank).rank = rank;
        }
        for (int index = 0; index < successor.size; index++) {
            setLocation(successor.positions[index], successorSummary);
        }
        markDirty(summary, block);
        markDirty(successorSummary, successor);
        return successor;
    }

    private long findLocation(int position) {
        BlockSummary summary = locateBlock(position);
        return (long) summary.rank * OrderBlock.CAPACITY + getBlock(summary).findIndexAfter(position);
    }

    private OrderBlock getBlock(BlockSummary summary) {
        return blocks.getPage(room.getNumber(), summary.id);
    }

    private BlockSummary locateBlock(int position) {
        return summariesById.get(
                locations.getPage(room.getNumber(), position / LOCATIONS_PER_PAGE)[position % LOCATIONS_PER_PAGE]);
    }

    private void setLocation(int position, BlockSummary summary) {
        int[] blockIds = locations.getPage(room.getNumber(), position / LOCATIONS_PER_PAGE);
        blockIds[position % LOCATIONS_PER_PAGE] = summary.id;
        locations.markDirty(position / LOCATIONS_PER_PAGE, blockIds);
    }

    private void markDirty(BlockSummary summary, OrderBlock block) {
        blocks.markDirty(summary.id, block);
        dirtySummaryIds.add(summary.id);
    }

    private void flushPages() {
        blocks.flushPages(room.getNumber());
        locations.flushPages(room.getNumber());
        dirtySummaryIds.forEach(id -> store.put(
                Table.ORDER_SUMMARIES.createKey(room.getNumber(), id),
                summariesById.get(id).encode()));
        dirtySummaryIds.clear();
    }
}
