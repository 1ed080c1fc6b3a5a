package org.dunmore.weft.core.state;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import org.dunmore.weft.core.auth.StateKeyTable;
import org.dunmore.weft.core.collection.PersistentBitSet;
import org.dunmore.weft.core.collection.SparseIntArray;
import org.jspecify.annotations.Nullable;

/**
 * The events that a ranked replay decides again (docs/spec/resolution.md). An event's <em>slot</em> is its number in the region,
 * in the order of the indexes. A region holds the descendants of each of its events.
 */
final class ReplayRegion {
    private static final int MEMBER = 1;

    /** Marks a member that is open, or descends from an open member. */
    private static final int OPEN_ANCESTRY = 2;

    final ReplayCache cache;

    /** The slots of the power levels events, ascending. */
    final int[] levelsSlots;

    private final AuthGraph graph;
    private final FrontierTable table;
    private final FrontierMerger merger;
    private final WorkCounter work;
    private final int[] indexes;

    /** By slot. Null for an event that the cache has no space for. */
    private final @Nullable ReplayEvent[] events;

    /** By event index: 1 plus the slot, or 0 outside the region. Holds flags while the region is collected. */
    private final SparseIntArray slots = new SparseIntArray();

    /** Collects the region of {@code frontier}, whose input states have {@code canceled} events. */
    ReplayRegion(
            AuthGraph graph,
            FrontierTable table,
            FrontierMerger merger,
            ReplayCache cache,
            WorkCounter work,
            int frontier,
            PersistentBitSet canceled) {
        this.graph = graph;
        this.table = table;
        this.merger = merger;
        this.cache = cache;
        this.work = work;
        indexes = collectIndexes(frontier, canceled);
        events = new ReplayEvent[indexes.length];
        IntArrayList levels = new IntArrayList();
        for (int slot = 0; slot < size(); slot++) {
            slots.setInt(indexes[slot], slot + 1);
            if (cache.getEvent(indexes[slot]).keyIndex == StateKeyTable.POWER_LEVELS_INDEX) {
                levels.add(slot);
            }
            events[slot] = cache.findCachedEvent(indexes[slot]);
            work.finishStep(1, 30);
        }
        levelsSlots = levels.toIntArray();
    }

    private int[] collectIndexes(int frontier, PersistentBitSet canceled) {
        int[] elements = merger.getElements(frontier);
        IntArrayList members = new IntArrayList();
        PersistentBitSet common = intersectPasts(merger.getPast(frontier), IntArrayList.wrap(elements));
        IntArrayList added = merger.getPast(frontier).subtract(common).toList();
        added.addElements(added.size(), elements);
        added.sort(null);
        PersistentBitSet outside = common;
        PersistentBitSet pastOfAll = common;
        while (!added.isEmpty()) {
            // The past of an event holds the pasts of its ancestors, so only the oldest events can narrow a set.
            IntArrayList oldest = new IntArrayList();
            IntArrayList oldestOpen = new IntArrayList();
            for (int i = 0; i < added.size(); i++) {
                int index = added.getInt(i);
                int parentFlags = index == 0 ? 0 : slots.getInt(table.getNewestElement(graph.getFrontierBefore(index)));
                boolean isOpen = !common.contains(index) || canceled.contains(index);
                slots.setInt(index, MEMBER | parentFlags | (isOpen ? OPEN_ANCESTRY : 0));
                if (parentFlags == 0) {
                    oldest.add(index);
                }
                if (isOpen && (parentFlags & OPEN_ANCESTRY) == 0) {
                    oldestOpen.add(index);
                }
            }
            members.addAll(added);
            work.finishStep(added.size(), 120);
            pastOfAll = intersectPasts(pastOfAll, oldest);
            PersistentBitSet narrowed = intersectPasts(outside, oldestOpen).subtract(canceled.subtract(pastOfAll));
            added = outside.subtract(narrowed).toList();
            outside = narrowed;
            work.addOperations(graph.size() / 64 + 100, 2);
        }
        members.sort(null);
        return members.toIntArray();
    }

    int size() {
        return indexes.length;
    }

    int getIndex(int slot) {
        return indexes[slot];
    }

    ReplayEvent getEvent(int slot) {
        ReplayEvent event = events[slot];
        return event != null ? event : cache.getEvent(indexes[slot]);
    }

    /**
     * Returns the elements of the frontier before the event of {@code slot}. For a wide frontier the result may also hold
     * their ancestors, and omits what an earlier call with the same {@code visitedFrontiers} returned.
     */
    int[] listParents(int slot, IntOpenHashSet visitedFrontiers) {
        ReplayEvent event = getEvent(slot);
        if (event.parentIndexes != null) {
            return event.parentIndexes;
        }
        IntArrayList parents = new IntArrayList();
        merger.visitInputElements(event.event.frontierBefore, visitedFrontiers, parents::add);
        return parents.toIntArray();
    }

    /** Returns the slot of the event {@code index}, or NONE if that is NONE or outside the region. */
    int findSlot(int index) {
        return slots.getInt(index) - 1;
    }

    /** Returns the elements of {@code events} that are ancestors of every event of {@code descendants}. */
    private PersistentBitSet intersectPasts(PersistentBitSet events, IntArrayList descendants) {
        IntSet frontiers = new IntOpenHashSet();
        for (int i = 0; i < descendants.size(); i++) {
            int index = descendants.getInt(i);
            if (frontiers.add(graph.getFrontierBefore(index))) {
                events = events.intersect(merger.getPast(FrontierTable.getSingleton(index)));
                work.addOperations(graph.size() / 512 + 20, 3);
            }
        }
        return events;
    }
}
