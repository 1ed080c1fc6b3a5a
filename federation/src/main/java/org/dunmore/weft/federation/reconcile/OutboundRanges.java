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
    /** A range includes the rest of the backlog if that has at most this many events, which are not worth a request. */
    static final int MAX_REMAINDER_COUNT = 64;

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

    /** Twice the events that were skipped for other sources, less the reassigned ones. At 0 or less, no event is repeated. */
    private long reassignableCount;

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
            case PAUSE -> ranges.clear();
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
        EventSet held = holdings.getEvents().createCopy();
        int missingCount = held.countMissing();
        ranges.add(
                selectRange(held, target, missingCount - eventCount > MAX_REMAINDER_COUNT ? eventCount : missingCount));
    }

    private void addReassignedRange(ChainVector start, ChainVector end) {
        EventSet held = reassignableCount > 0
                ? holdings.copyEventsWithin(start)
                : holdings.getEvents().createCopy();
        EventSet target = held.createCopy();
        for (Origin origin : holdings.listUnforkedOrigins()) {
            target.addPrefix(origin.getLatestBranch().getIndex(), end.getLength(origin));
        }
        Range range = selectRange(held, target, held.countMissing() - target.countMissing());
        reassignableCount -= reassignableCount > 0 ? range.unsentCount : 0;
        ranges.addFirst(range);
    }

    /**
     * Returns a range with the first {@code eventCount} events of {@code target} that {@code held} lacks. The rows between
     * two cut points share their signatures, so it can have further events. It has all their ancestors too, even those of
     * another range: the subscriber imports whole packs, so two ranges that cited each other would wait forever.
     */
    private Range selectRange(EventSet held, EventSet target, int eventCount) {
        int startPosition = held.findFirstGapBound();
        BitSet citedOffsets = new BitSet();
        BitSet runs = new BitSet();
        int selectedCount = 0;
        List<StoredEvent> missingEvents = new ArrayList<>();
        int runEndPosition = findEndPosition(held, target, startPosition, eventCount);
        for (int position = runEndPosition - 1; position >= startPosition; position--) {
            StoredEvent event = room.getEvent(position);
            if (!held.contains(event)) {
                missingEvents.add(event);
            }
            if (missingEvents.isEmpty()
                    || (position > startPosition && !room.getEvent(position - 1).isCutPoint())) {
                continue;
            }
            if (missingEvents.stream()
                    .anyMatch(missing ->
                            target.contains(missing) || citedOffsets.get(missing.getPosition() - startPosition))) {
                runs.set(position, runEndPosition);
                selectedCount += missingEvents.size();
                for (StoredEvent missing : missingEvents) {
                    holdings.getEvents().add(missing);
                    for (int parentPosition : missing.getParentPositions()) {
                        if (parentPosition >= startPosition) {
                            citedOffsets.set(parentPosition - startPosition);
                        }
                    }
                }
            }
            missingEvents.clear();
            runEndPosition = position;
        }
        return new Range(held, runs, selectedCount);
    }

    /** Returns the position after the first cut point that follows {@code eventCount} events of {@code target} that {@code held} lacks. */
    private int findEndPosition(EventSet held, EventSet target, int startPosition, int eventCount) {
        int limit = local.sendLimit().getSendableLength();
        int position = startPosition;
        int remainingCount = eventCount;
        boolean followsCutPoint = true;
        while (position < limit
                && (!followsCutPoint || (remainingCount > 0 && position - startPosition < MAX_SCANNED_ROWS))) {
            StoredEvent event = room.getEvent(position++);
            remainingCount -= !held.contains(event) && target.contains(event) ? 1 : 0;
            followsCutPoint = event.isCutPoint();
        }
        scannedRowCount += 2L * (position - startPosition);
        return position;
    }
}
