package org.dunmore.weft.federation.reconcile;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.graph.Branch;
import org.dunmore.weft.core.graph.EventSet;
import org.dunmore.weft.core.graph.Origin;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.federation.catchup.ChainVector;
import org.dunmore.weft.federation.catchup.RangeScheduler;
import org.dunmore.weft.federation.wire.Message.Announce;
import org.dunmore.weft.federation.wire.Message.ChainLength;
import org.dunmore.weft.federation.wire.Message.RangeRequest;
import org.jspecify.annotations.Nullable;

/** The ranges that a subscriber has requested from one stream. Each is a part of the log, less what other sources send. */
final class OutboundRanges {
    /** Bounds the time of one request. */
    private static final int MAX_SCANNED_ROWS = 2 * RangeRequest.MAX_EVENTS;

    private static final int ROWS_PER_COST = 8;

    /** The events that {@code held} lacks in some runs of the log. The current run ends at {@code endPosition}. */
    static final class Range {
        final EventSet held;
        private final BitSet runs;
        int position;
        int endPosition;
        int unsentCount;

        Range(EventSet held, BitSet runs, int unsentCount) {
            this.held = held;
            this.runs = runs;
            this.unsentCount = unsentCount;
            seekPosition(0);
        }

        private void seekPosition(int minPosition) {
            position = runs.nextSetBit(minPosition);
            endPosition = position < 0 ? position : runs.nextClearBit(position);
        }
    }

    private final LocalRoom local;
    private final Room room;

    /** Includes the events of each range from the time of its request. */
    private final PeerHoldings holdings;

    private final ArrayDeque<Range> ranges = new ArrayDeque<>();

    /** How many events reassigned ranges may still have: twice those that were skipped for other sources. */
    private long reassignableCount;

    /** The positions of the events of all ranges, which a reassigned range need not repeat. */
    private final BitSet promisedPositions = new BitSet();

    private long scannedRowCount;

    OutboundRanges(LocalRoom local, PeerHoldings holdings) {
        this.local = local;
        this.holdings = holdings;
        room = local.room();
    }

    /** Applies {@code request}, and returns the cost. */
    long handleRequest(RangeRequest request) {
        int formerMissingCount = holdings.getEvents().countMissing();
        holdings.addChainLengths(request.start());
        reassignableCount += 2L * (formerMissingCount - holdings.getEvents().countMissing());
        scannedRowCount = 0;
        switch (request.action()) {
            case NEXT -> addNextRange(request.eventCount());
            case REASSIGN ->
                addReassignedRange(ChainVector.fromList(request.start()), ChainVector.fromList(request.end()));
            case PAUSE -> {
                ranges.clear();
                promisedPositions.clear();
            }
            case FOLLOW -> {}
        }
        ranges.removeIf(range -> range.unsentCount == 0);
        if (ranges.size() > 2 * RangeScheduler.MAX_OPEN_RANGES) {
            throw new MalformedDataException(ranges.size() + " ranges are open on one stream");
        }
        return scannedRowCount / ROWS_PER_COST + room.getChains().getBranchCount();
    }

    @Nullable
    Range getFirstRange() {
        return ranges.peek();
    }

    /** Records that {@code eventCount} events of the first range are in a pack, and that it continues at {@code position}. */
    void advanceFirstRange(int position, int eventCount) {
        Range range = ranges.element();
        range.seekPosition(position);
        range.unsentCount -= eventCount;
        if (range.position < 0 || range.unsentCount <= 0) {
            ranges.remove();
        }
    }

    int getUnsentCount() {
        return ranges.stream().mapToInt(range -> range.unsentCount).sum();
    }

    /** Returns the chains that the subscriber will hold beyond {@code start} after all ranges. */
    List<ChainLength> listEnd(ChainVector start) {
        List<ChainLength> end = new ArrayList<>();
        for (Origin origin : holdings.listUnforkedOrigins()) {
            Branch branch = origin.getLatestBranch();
            int length = Math.min(branch.getHeadSequence(), holdings.getEvents().getMaxSequence(branch.getIndex()));
            if (length > start.getLength(origin) && end.size() < Announce.MAX_CHAIN_LENGTHS) {
                end.add(new ChainLength(ChainVector.getKeyPrefix(origin), length));
            }
        }
        return end;
    }

    private void addNextRange(int eventCount) {
        EventSet target = new EventSet(room);
        for (int index = 0; index < room.getChains().getBranchCount(); index++) {
            target.addPrefix(index, room.getChains().getBranch(index).getHeadSequence());
        }
        ranges.add(scanRange(holdings.getEvents().createCopy(), target, eventCount));
    }

    private void addReassignedRange(ChainVector start, ChainVector end) {
        EventSet held = reassignableCount > 0
                ? holdings.copyEventsWithin(start)
                : holdings.getEvents().createCopy();
        int maxCount = reassignableCount > 0 ? (int) Math.min(reassignableCount, MAX_SCANNED_ROWS) : MAX_SCANNED_ROWS;
        EventSet target = held.createCopy();
        for (Origin origin : holdings.listUnforkedOrigins()) {
            target.addPrefix(origin.getLatestBranch().getIndex(), end.getLength(origin));
        }
        Range range = scanRange(held, target, Math.clamp(held.countMissing() - target.countMissing(), 0, maxCount));
        reassignableCount -= Math.min(reassignableCount, range.unsentCount);
        ranges.addFirst(range);
    }

    /** Returns the range up to the first cut point after {@code eventCount} events of {@code target} that {@code held} lacks. */
    private Range scanRange(EventSet held, EventSet target, int eventCount) {
        int limit = local.sendLimit().getSendableLength();
        int position = held.findFirstGapBound();
        BitSet runs = new BitSet();
        int selectedCount = 0;
        int remainingCount = eventCount;
        while (position < limit && remainingCount > 0 && scannedRowCount < MAX_SCANNED_ROWS) {
            // The rows between two cut points share their signatures, so they are sent or omitted together.
            int startPosition = position;
            int missingCount = 0;
            boolean allPromised = true;
            StoredEvent event;
            do {
                event = room.getEvent(position);
                if (!held.contains(event)) {
                    allPromised &= promisedPositions.get(position);
                    promisedPositions.set(position);
                    holdings.getEvents().add(event);
                    missingCount++;
                    remainingCount -= target.contains(event) ? 1 : 0;
                }
                position++;
            } while (position < limit && !event.isCutPoint());
            scannedRowCount += position - startPosition;
            if (!allPromised || (missingCount == 0 && selectedCount > 0)) {
                runs.set(startPosition, position);
                selectedCount += missingCount;
            }
        }
        return new Range(held, runs, selectedCount);
    }
}
