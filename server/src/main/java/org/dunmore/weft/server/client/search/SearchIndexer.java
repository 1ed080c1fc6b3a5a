package org.dunmore.weft.server.client.search;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.RoomGateway;
import org.dunmore.weft.server.ServerContext;

/** Builds the missing {@link BlockTimes} and {@link BlockFilters} outside catch-ups, and deletes those that describe erased text. */
public final class SearchIndexer {
    private static final int PERIOD_SECONDS = 2;

    /** The periods without work after a start or a catch-up, in which the server relays the gap and its clients read it. */
    private static final int DELAY_PERIOD_COUNT = 10;

    /** More new events in a period show a catch-up, even one that has ended within it. */
    private static final int MAX_LIVE_GROWTH = 24_000;

    /** Limits the work to a fifth of the event loop, at which the loop does not yet batch its polls. */
    private static final int PAUSE_FACTOR = 4;

    /** The blocks whose times one task stores, in about 3 ms. */
    private static final int TIMED_BLOCKS_PER_TASK = 8;

    private final ServerContext context;

    private final BlockFilters filters;

    /** For each room, the blocks that are known to have a filter. */
    private final Map<Room, BitSet> indexedBlocks = new HashMap<>();

    private final BlockTimes times;
    private final Map<Room, Integer> timedBlockCounts = new HashMap<>();
    private final ArrayDeque<Room> untimedRooms = new ArrayDeque<>();
    private final ArrayDeque<Room> pendingRooms = new ArrayDeque<>();
    private boolean running;
    private int remainingDelayPeriods = DELAY_PERIOD_COUNT;
    private long lastEventCount;

    private SearchIndexer(ServerContext context) {
        this.context = context;
        times = new BlockTimes(context.store());
        filters = new BlockFilters(context.store());
    }

    public static void startIndexing(ServerContext context) {
        SearchIndexer indexer = new SearchIndexer(context);
        context.rooms().addDeletionListener(room -> {
            indexer.indexedBlocks.remove(room);
            indexer.timedBlockCounts.remove(room);
            indexer.untimedRooms.remove(room);
            indexer.pendingRooms.remove(room);
        });
        context.rooms().addErasureListener((room, position, _) -> indexer.invalidateBlock(room, position));
        var _ = context.eventLoop()
                .scheduleWithFixedDelay(indexer::selectRooms, PERIOD_SECONDS, PERIOD_SECONDS, TimeUnit.SECONDS);
    }

    private void invalidateBlock(Room room, int position) {
        int blockIndex = position / BlockFilters.BLOCK_EVENT_COUNT;
        filters.deleteFilter(room, blockIndex);
        getIndexedBlocks(room).clear(blockIndex);
    }

    private void selectRooms() {
        long eventCount =
                context.rooms().getRooms().stream().mapToLong(Room::getLength).sum();
        boolean catchingUp = eventCount - lastEventCount > MAX_LIVE_GROWTH
                || context.gateway().getCatchUpState() != RoomGateway.CatchUpState.NONE;
        lastEventCount = eventCount;
        remainingDelayPeriods = catchingUp ? DELAY_PERIOD_COUNT : Math.max(0, remainingDelayPeriods - 1);
        untimedRooms.clear();
        pendingRooms.clear();
        if (remainingDelayPeriods == 0 && context.commitGate().isStorageAvailable()) {
            context.rooms().getRooms().stream().filter(this::hasUntimedBlock).forEach(untimedRooms::add);
            context.rooms().getRooms().stream().filter(this::hasUnindexedBlock).forEach(pendingRooms::add);
            if (!running) {
                indexNextBlock();
            }
        }
    }

    private void indexNextBlock() {
        running = false;
        // Times are much cheaper than a filter, and bound a search's first page, so a busy loop stores them too.
        boolean hasWork = !untimedRooms.isEmpty()
                || (!pendingRooms.isEmpty() && context.pollInterval().getNanos() == 0);
        if (!hasWork || context.gateway().getCatchUpState() != RoomGateway.CatchUpState.NONE) {
            return;
        }
        long startNanos = System.nanoTime();
        if (untimedRooms.isEmpty()) {
            storeNextFilter(pendingRooms.element());
        } else {
            storeNextTimes(untimedRooms.element());
        }
        running = true;
        var _ = context.eventLoop()
                .schedule(
                        this::indexNextBlock,
                        Math.min(
                                PAUSE_FACTOR * (System.nanoTime() - startNanos),
                                TimeUnit.SECONDS.toNanos(PERIOD_SECONDS)),
                        TimeUnit.NANOSECONDS);
    }

    private void storeNextFilter(Room room) {
        int blockIndex = getIndexedBlocks(room).nextClearBit(0);
        filters.storeMissingFilter(room, blockIndex);
        getIndexedBlocks(room).set(blockIndex);
        if (!hasUnindexedBlock(room)) {
            pendingRooms.remove();
        }
    }

    private void storeNextTimes(Room room) {
        for (int count = 0; count < TIMED_BLOCKS_PER_TASK && hasUntimedBlock(room); count++) {
            times.appendBlock(room, timedBlockCounts.merge(room, 1, Integer::sum) - 1);
        }
        if (!hasUntimedBlock(room)) {
            untimedRooms.remove();
        }
    }

    private boolean hasUntimedBlock(Room room) {
        int blockCount = room.getLength() / BlockFilters.BLOCK_EVENT_COUNT;
        return blockCount > 0 && timedBlockCounts.computeIfAbsent(room, times::countBlocks) < blockCount;
    }

    private boolean hasUnindexedBlock(Room room) {
        int blockCount = room.getLength() / BlockFilters.BLOCK_EVENT_COUNT;
        return blockCount > 0 && getIndexedBlocks(room).nextClearBit(0) < blockCount;
    }

    private BitSet getIndexedBlocks(Room room) {
        return indexedBlocks.computeIfAbsent(room, _ -> new BitSet());
    }
}
