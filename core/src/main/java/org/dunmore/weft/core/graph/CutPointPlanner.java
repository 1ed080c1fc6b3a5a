package org.dunmore.weft.core.graph;

import java.util.BitSet;

/**
 * Finds the cut points that a log loses if some rows lose their signatures. A member returns only the last signature of each
 * chain in a pack. The rows between two remaining cut points must fit into one pack, or the log could not be sent.
 */
final class CutPointPlanner {
    /** Exceeds what a content's form adds to its text. */
    private static final int MAX_FORM_BYTES = 32;

    /** The cut points at which a chain ends in an unsigned row. */
    final BitSet clearedPositions = new BitSet();

    /** The rows that must keep their signatures. */
    final BitSet requiredPositions = new BitSet();

    private final Room room;

    /** The ends of the chains so far that have no signature. */
    private final BitSet uncoveredPositions = new BitSet();

    CutPointPlanner(Room room) {
        this.room = room;
    }

    void planCutPoints(BitSet unsignedPositions) {
        if (unsignedPositions.isEmpty()) {
            return;
        }
        Chains chains = room.getChains();
        if (chains.getBranchCount() - chains.getOrigins().size() > Pack.MAX_FORK_TIPS) {
            requiredPositions.or(unsignedPositions);
            return;
        }
        int mergedStart = 0;
        long mergedWeight = 0;
        for (int start = 0; start < unsignedPositions.length() || !uncoveredPositions.isEmpty(); ) {
            int end = start;
            long weight = 0;
            StoredEvent event;
            do {
                event = room.getEvent(end++);
                weight += estimateWeight(event);
            } while (!event.isCutPoint());
            if (end - mergedStart > Pack.MAX_EVENTS || mergedWeight + weight > Pack.MAX_WEIGHT) {
                requireCutPoint(start);
                mergedStart = start;
                mergedWeight = 0;
            }
            mergedWeight += weight;
            trackCoverage(start, end, unsignedPositions);
            clearedPositions.set(end - 1, !uncoveredPositions.isEmpty());
            if (!uncoveredPositions.isEmpty() && end == room.getLength()) {
                requireCutPoint(end);
            }
            if (uncoveredPositions.isEmpty()) {
                mergedStart = end;
                mergedWeight = 0;
            }
            start = end;
        }
    }

    private void trackCoverage(int start, int end, BitSet unsignedPositions) {
        for (int position = start; position < end; position++) {
            StoredEvent event = room.getEvent(position);
            uncoveredPositions.set(position, !event.hasSignature() || unsignedPositions.get(position));
            if (event.getSequence() > 1) {
                uncoveredPositions.clear(event.getParentPositions()[0]);
            }
        }
    }

    /** Keeps the cut point before {@code end}. */
    private void requireCutPoint(int end) {
        requiredPositions.or(uncoveredPositions);
        uncoveredPositions.clear();
        clearedPositions.clear(end - 1);
    }

    /** Returns an upper bound that needs no evicted content. */
    private static int estimateWeight(StoredEvent event) {
        return Pack.Entry.computeWeight(
                        event.getSequence(), event.getParentPositions().length, event.getLocalPackedBody())
                + (event.isEvicted() ? event.getTextLength() + MAX_FORM_BYTES : 0);
    }
}
