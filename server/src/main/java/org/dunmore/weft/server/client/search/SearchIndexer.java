package org.dunmore.weft.server.client.search;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.RoomGateway;
import org.dunmore.weft.server.ServerContext;

/** Builds the missing {@link BlockFilters} outside catch-ups, and deletes those that describe erased text. */
public final class SearchIndexer {
    private static final int PERIOD_SECONDS = 2;

    /** The periods without work after a start or a catch-up, in which the server relays the gap and its clients read it. */
    private static final int DELAY_PERIOD_COUNT = 10;

    /** More new events in a period show a catch-up, even one that has ended within it. */
    private static final int MAX_LIVE_GROWTH = 24_000;

    /** Limits the work to a fifth of the event loop, at which the loop does not yet batch its polls. */
    private static final int PAUSE_FACTOR = 4;

    private final ServerContext context;

    private final BlockFilters filters;

    /** For each room, the blocks that are known to have a filter. */
    private final Map<Room, BitSet> indexedBlocks = new HashMap<>();

    private final ArrayDeque<Room> pendingRooms = new ArrayDeque<>();
    private boolean running;
    private int remainingDelayPeriods = DELAY_PERIOD_COUNT;
    private long lastEventCount;

    private SearchIndexer(ServerContext context) {
        this.context = context;

        filters = new BlockFilters(context.store());
    }

    public static void startIndexing(ServerContext context) {
        SearchIndexer indexer = new SearchIndexer(context);
        context.rooms().addDeletionListener(room -> {
            indexer.indexedBlocks.remove(room);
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
        pendingRooms.clear();
        if (remainingDelayPeriods == 0 && context.commitGate().isStorageAvailable()) {
            context.rooms().getRooms().stream().filter(this::hasUnindexedBlock).forEach(pendingRooms::add);
            if (!running) {
                indexNextBlock();
            }
        }
    }

    private void indexNextBlock() {
        Room room = pendingRooms.peek();
        running = false;
        boolean loopIsBusy = context.pollInterval().getNanos() > 0;
        if (room == null || loopIsBusy || context.gateway().getCatchUpState() != RoomGateway.CatchUpState.NONE) {
            return;
        }
        long startNanos = System.nanoTime();
        int blockIndex = getIndexedBlocks(room).nextClearBit(0);
        filters.storeMissingFilter(room, blockIndex);
        getIndexedBlocks(room).set(blockIndex);
        if (!hasUnindexedBlock(room)) {
            pendingRooms.remove();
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

    private boolean hasUnindexedBlock(Room room) {
        int blockCount = room.getLength() / BlockFilters.BLOCK_EVENT_COUNT;
        return blockCount > 0 && getIndexedBlocks(room).nextClearBit(0) < blockCount;
    }

    private BitSet getIndexedBlocks(Room room) {
        return indexedBlocks.computeIfAbsent(room, _ -> new BitSet());
    }
}
