package org.dunmore.weft.core.state;

import java.util.Arrays;

/** The orderings of state resolution. */
final class EventOrder {
    private EventOrder() {}

    static int compareTimestampAndId(StateEvent left, StateEvent right) {
        int order = Long.compare(left.getTimestamp(), right.getTimestamp());
        return order != 0 ? order : left.getId().compareTo(right.getId());
    }

    /**
     * Returns the first {@code count} events by ascending depth, timestamp and ID.
     *
     * <p>Sorts primitive keys that hold the depth, as many high bits of the timestamp as fit, and the array index. Only
     * events whose keys tie are compared as objects.
     */
    static StateEvent[] sortByDepth(StateEvent[] events, int[] depths, int count) {
        long minTimestamp = Long.MAX_VALUE;
        long maxTimestamp = 0;
        int maxDepth = 0;
        for (int i = 0; i < count; i++) {
            minTimestamp = Math.min(minTimestamp, events[i].getTimestamp());
            maxTimestamp = Math.max(maxTimestamp, events[i].getTimestamp());
            maxDepth = Math.max(maxDepth, depths[i]);
        }
        int indexBits = countBits(count);
        int timestampBits = Long.SIZE - 1 - countBits(maxDepth) - indexBits;
        int droppedBits = Math.max(0, countBits(maxTimestamp - minTimestamp) - timestampBits);
        long[] sortKeys = new long[count];
        for (int i = 0; i < count; i++) {
            long coarseTimestamp = (events[i].getTimestamp() - minTimestamp) >>> droppedBits;
            sortKeys[i] = ((((long) depths[i] << timestampBits) | coarseTimestamp) << indexBits) | i;
        }
        Arrays.sort(sortKeys);
        StateEvent[] sorted = new StateEvent[count];
        int tieStart = 0;
        for (int i = 0; i < count; i++) {
            sorted[i] = events[(int) (sortKeys[i] & ((1L << indexBits) - 1))];
            if (i + 1 == count || sortKeys[i + 1] >>> indexBits != sortKeys[i] >>> indexBits) {
                if (i > tieStart) {
                    Arrays.sort(sorted, tieStart, i + 1, EventOrder::compareTimestampAndId);
                }
                tieStart = i + 1;
            }
        }
        return sorted;
    }

    private static int countBits(long value) {
        return Long.SIZE - Long.numberOfLeadingZeros(value);
    }
}
