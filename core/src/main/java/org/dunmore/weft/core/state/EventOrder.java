package org.dunmore.weft.core.state;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** The orderings of state resolution. */
final class EventOrder {
    private EventOrder() {}

    static int compareTimestampAndId(StateEvent left, StateEvent right) {
        int order = Long.compare(left.getTimestamp(), right.getTimestamp());
        return order != 0 ? order : left.getId().compareTo(right.getId());
    }

    /** Returns the selected events of {@code indexes} in the mainline order of {@code levelsIndex}, which may be NONE. */
    static StateEvent[] sortByMainline(
            AuthGraph graph, IntArrayList indexes, IntPredicate isSelected, int levelsIndex) {
        StateEvent[] events = new StateEvent[indexes.size()];
        int[] depths = new int[indexes.size()];
        Int2IntMap depthsByLevels = new Int2IntOpenHashMap(4);
        IntUnaryOperator computeDepth =
                cited -> countSharedLineage(graph.findEvent(cited), graph.findEvent(levelsIndex));
        int count = 0;
        for (int i = 0; i < indexes.size(); i++) {
            int index = indexes.getInt(i);
            if (isSelected.test(index)) {
                depths[count] = depthsByLevels.computeIfAbsent(
                        graph.getAuthIndex(index, AuthGraph.POWER_LEVELS_ROLE), computeDepth);
                events[count++] = graph.getEvent(index);
            }
        }
        return sortByDepth(events, depths, count);
    }

    /** Returns the number of events that the lineages of {@code left} and {@code right} share. */
    static int countSharedLineage(@Nullable StateEvent left, @Nullable StateEvent right) {
        while (left != null && right != null && left.index != right.index) {
            if (left.lineageLength > right.lineageLength) {
                left = stepTowardLength(left, right.lineageLength);
            } else if (right.lineageLength > left.lineageLength) {
                right = stepTowardLength(right, left.lineageLength);
            } else {
                boolean canJump =
                        AuthGraph.getIndex(left.getLineageJump()) != AuthGraph.getIndex(right.getLineageJump());
                left = canJump ? left.getLineageJump() : left.getReplacedEvent();
                right = canJump ? right.getLineageJump() : right.getReplacedEvent();
            }
        }
        return right == null ? 0 : StateEvent.getLineageLength(left);
    }

    private static @Nullable StateEvent stepTowardLength(StateEvent event, int lineageLength) {
        return StateEvent.getLineageLength(event.getLineageJump()) >= lineageLength
                ? event.getLineageJump()
                : event.getReplacedEvent();
    }

    /**
     * Returns the first {@code count} events by ascending depth, timestamp and ID.
     *
     * <p>Sorts primitive keys that hold the depth, as many high bits of the timestamp as fit, and the array index. Only
     * events whose keys tie are compared as objects.
     */
    private static StateEvent[] sortByDepth(StateEvent[] events, int[] depths, int count) {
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
