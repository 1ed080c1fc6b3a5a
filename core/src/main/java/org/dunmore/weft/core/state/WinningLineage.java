package org.dunmore.weft.core.state;

import static org.dunmore.weft.core.state.AuthGraph.NONE;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import org.jspecify.annotations.Nullable;

/**
 * How the events of a region relate to the lineage of one power levels event, with its canceled events. That depends on no
 * verdict, so the sweeps with the same winner share an instance.
 */
final class WinningLineage {
    /** The indexes of the events of the lineage that are in the region, oldest first. */
    final int[] indexes;

    private final AuthGraph graph;
    private final ReplayRegion region;
    private final WorkCounter work;
    private final int winner;

    /** By slot of a power levels event, and by index for those outside the region: see {@link #findSharedLevels}. */
    private final int[] sharedIndexes;

    private final Int2IntMap outsideSharedIndexes = new Int2IntOpenHashMap(0);

    /** By slot: the number of elements of {@link #indexes} that are descendants. Null until it is needed. */
    private int @Nullable [] descendantCounts;

    WinningLineage(AuthGraph graph, ReplayRegion region, int winner, WorkCounter work) {
        this.graph = graph;
        this.region = region;
        this.work = work;
        this.winner = winner;
        IntArrayList lineage = new IntArrayList();
        for (int index = winner; region.findSlot(index) != NONE; index = region.cache.getEvent(index).replacedIndex) {
            lineage.add(index);
        }
        indexes = IntArrays.reverse(lineage.toIntArray());
        sharedIndexes = new int[region.size()];
        int matchCount = 0;
        for (int slot : region.levelsSlots) {
            ReplayEvent levels = region.getEvent(slot);
            sharedIndexes[slot] = matchCount < indexes.length && indexes[matchCount] == levels.index
                    ? indexes[matchCount++]
                    : findSharedLevels(levels.replacedIndex);
        }
        work.addOperations(region.levelsSlots.length, 30);
    }

    /** Returns the newest event that this lineage shares with that of {@code levelsIndex}. Both may be NONE. */
    int findSharedLevels(int levelsIndex) {
        int slot = region.findSlot(levelsIndex);
        if (slot != NONE) {
            return sharedIndexes[slot];
        }
        if (!outsideSharedIndexes.containsKey(levelsIndex)) {
            StateEvent newest = graph.getEvent(winner);
            int length = EventOrder.countSharedLineage(newest, graph.findEvent(levelsIndex));
            outsideSharedIndexes.put(levelsIndex, length == 0 ? NONE : newest.findInLineage(length).index);
            work.addOperations(1, 300);
        }
        return outsideSharedIndexes.get(levelsIndex);
    }

    boolean containsLevels(int levelsIndex) {
        return levelsIndex != NONE && !isLost(levelsIndex);
    }

    /** Returns false for NONE. */
    boolean isLost(int levelsIndex) {
        return findSharedLevels(levelsIndex) != levelsIndex;
    }

    /** Returns how many elements of {@link #indexes}, which are its last ones, descend from the event of {@code slot}. */
    int countDescendants(int slot) {
        if (descendantCounts == null) {
            descendantCounts = computeDescendantCounts();
        }
        return descendantCounts[slot];
    }

    /** Searches the ancestors of each element, oldest first. No path between two events of a region leaves it. */
    private int[] computeDescendantCounts() {
        int[] counts = new int[region.size()];
        IntOpenHashSet visitedFrontiers = new IntOpenHashSet(0);
        IntArrayList stack = new IntArrayList();
        for (int offset = 0; offset < indexes.length; offset++) {
            stack.add(region.findSlot(indexes[offset]));
            while (!stack.isEmpty()) {
                int[] parents = region.listParents(stack.popInt(), visitedFrontiers);
                for (int parent : parents) {
                    int slot = region.findSlot(parent);
                    if (slot != NONE && counts[slot] == 0) {
                        counts[slot] = indexes.length - offset;
                        stack.add(slot);
                    }
                }
                work.addOperations(parents.length + 4L, 5);
            }
        }
        return counts;
    }
}
