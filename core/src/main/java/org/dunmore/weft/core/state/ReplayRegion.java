package org.dunmore.weft.core.state;

import static org.dunmore.weft.core.state.AuthGraph.NONE;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import org.dunmore.weft.core.collection.PagedIntArray;
import org.dunmore.weft.core.collection.PersistentBitSet;

/**
 * The events that a ranked replay decides again (docs/resolution.md). An event's <em>slot</em> is its number in the region,
 * in the order of the indexes. One instance serves all resolutions of a room.
 */
final class ReplayRegion {
    private static final int MEMBER = 1;

    /** Marks a member that is open, or descends from an open member. */
    private static final int OPEN_ANCESTRY = 2;

    private final AuthGraph graph;
    private final FrontierTable table;
    private final FrontierMerger merger;
    private final WorkCounter work;
    private IntArrayList indexes = new IntArrayList();

    /** By event index: 1 plus the slot, or 0 outside the region. Holds flags while the region is collected. */
    private final PagedIntArray slots;

    ReplayRegion(AuthGraph graph, FrontierTable table, FrontierMerger merger, WorkCounter work) {
        this.graph = graph;
        slots = graph.createArray();
        this.table = table;
        this.merger = merger;
        this.work = work;
    }

    /** Replaces the region with that of {@code frontier}, whose input states have {@code canceled} events. */
    void collectEvents(int frontier, int[] elements, PersistentBitSet canceled) {
        for (int slot = 0; slot < size(); slot++) {
            slots.setInt(getIndex(slot), 0);
        }
        slots.ensureSize(graph.size());
        indexes = new IntArrayList();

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
                int parentFlags =
                        index == 0 ? 0 : slots.getInt(table.getNewestElement(graph.getEvent(index).frontierBefore));
                boolean isOpen = !common.contains(index) || canceled.contains(index);
                slots.setInt(index, MEMBER | parentFlags | (isOpen ? OPEN_ANCESTRY : 0));
                if (parentFlags == 0) {
                    oldest.add(index);
                }
                if (isOpen && (parentFlags & OPEN_ANCESTRY) == 0) {
                    oldestOpen.add(index);
                }
            }
            indexes.addAll(added);
            pastOfAll = intersectPasts(pastOfAll, oldest);
            PersistentBitSet narrowed = intersectPasts(outside, oldestOpen).subtract(canceled.subtract(pastOfAll));
            added = outside.subtract(narrowed).toList();
            outside = narrowed;
            work.addOperations(graph.size() / 64 + 100, 2);
        }
        indexes.sort(null);
        for (int slot = 0; slot < size(); slot++) {
            slots.setInt(getIndex(slot), slot + 1);
        }
        work.addOperations(size(), 50);
    }

    int size() {
        return indexes.size();
    }

    int getIndex(int slot) {
        return indexes.elements()[slot];
    }

    StateEvent getEvent(int slot) {
        return graph.getEvent(getIndex(slot));
    }

    /** Returns the slot of the event {@code index}, or NONE if that is NONE or outside the region. */
    int findSlot(int index) {
        return index == NONE ? NONE : slots.getInt(index) - 1;
    }

    /** Returns the elements of {@code events} that are ancestors of every event of {@code descendants}. */
    private PersistentBitSet intersectPasts(PersistentBitSet events, IntArrayList descendants) {
        IntSet frontiers = new IntOpenHashSet();
        for (int i = 0; i < descendants.size(); i++) {
            int index = descendants.getInt(i);
            if (frontiers.add(graph.getEvent(index).frontierBefore)) {
                events = events.intersect(merger.getPast(FrontierTable.getSingleton(index)));
                work.addOperations(graph.size() / 512 + 20, 3);
            }
        }
        return events;
    }
}
