package org.dunmore.weft.federation.reconcile;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import org.dunmore.weft.federation.catchup.ChainVector;
import org.dunmore.weft.federation.wire.Message.ChainLength;
import org.dunmore.weft.federation.wire.Message.RangeAction;

/** The ranges of a room whose events are not all stored, in the order of their import: each may cite all earlier ones. */
final class OpenRanges {
    /** The events up to {@code end} that no earlier range has. */
    static final class Range {
        List<ChainLength> end;

        /** How many events of the gap had been assigned with this range. */
        final long endOffset;

        InboundStream stream;
        long assignedMillis;
        int reassignmentCount;

        /** The range has arrived once its source has delivered this many events. */
        long finalDeliveredCount;

        Range(
                List<ChainLength> end,
                long endOffset,
                InboundStream stream,
                long assignedMillis,
                long finalDeliveredCount) {
            this.end = end;
            this.endOffset = endOffset;
            this.stream = stream;
            this.assignedMillis = assignedMillis;
            this.finalDeliveredCount = finalDeliveredCount;
        }
    }

    private final LocalRoom local;
    private final List<Range> ranges = new ArrayList<>(0);

    OpenRanges(LocalRoom local) {
        this.local = local;
    }

    /** Returns the modifiable list. */
    List<Range> getRanges() {
        return ranges;
    }

    /** Removes the ranges whose events are all stored or in earlier ranges. */
    void removeEmptyRanges() {
        ChainVector start = ChainVector.fromRoom(local.room());
        for (Iterator<Range> iterator = ranges.iterator(); iterator.hasNext(); ) {
            Range range = iterator.next();
            if (start.countMissing(range.end) == 0) {
                iterator.remove();
            }
            start.addChains(range.end);
        }
    }

    /** Joins the neighbors that both meet {@code condition}. Separate requests would repeat the events at their boundary. */
    void mergeAdjacentRanges(Predicate<Range> condition) {
        for (int index = ranges.size() - 1; index > 0; index--) {
            Range range = ranges.get(index);
            if (condition.test(range) && condition.test(ranges.get(index - 1))) {
                ChainVector end = ChainVector.fromList(ranges.remove(index - 1).end);
                end.addChains(range.end);
                range.end = end.toList();
            }
        }
    }

    /** Returns the events that are stored or in a range. */
    ChainVector computeAssignedEvents() {
        return computeStart(ranges.size());
    }

    /** Returns whether the packs of {@code stream} may cite events that are still to come. */
    boolean awaitsOtherSource(InboundStream stream) {
        return ranges.stream().anyMatch(range -> range.reassignmentCount > 0 || !range.stream.equals(stream));
    }

    /** Requests {@code range} from {@code stream}, which sends it ahead of its other ranges. */
    void reassignRange(Range range, InboundStream stream) {
        range.stream = stream;
        range.assignedMillis = local.getNow();
        range.reassignmentCount++;
        range.finalDeliveredCount = Long.MAX_VALUE;
        stream.requestRange(
                RangeAction.REASSIGN, 0, computeStart(ranges.indexOf(range)).toList(), range.end);
    }

    long countEvents(Range range) {
        return computeStart(ranges.indexOf(range)).countMissing(range.end);
    }

    private ChainVector computeStart(int index) {
        ChainVector start = ChainVector.fromRoom(local.room());
        ranges.subList(0, index).forEach(range -> start.addChains(range.end));
        return start;
    }
}
