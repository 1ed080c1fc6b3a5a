package org.dunmore.weft.core.state;

import static org.dunmore.weft.core.state.AuthGraph.NONE;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import org.dunmore.weft.core.collection.PagedIntArray;
import org.dunmore.weft.core.collection.PersistentBitSet;

/** The events that one replay has written to each key of the partial state, so that no ancestor overwrites them. */
final class WrittenEvents {
    /** A longer list of one key's events is replaced by the union of their pasts. */
    private static final int MAX_LIST_LENGTH = 16;

    private final AuthGraph graph;
    private final CausalOrder causalOrder;
    private final Int2ObjectOpenHashMap<PersistentBitSet.Editor> pastsByKey = new Int2ObjectOpenHashMap<>(0);

    /** By event index: the event written to its key before it, or NONE if {@link #pastsByKey} covers all those. */
    private final PagedIntArray previousEvents;

    // By key index: the maxima over the written events. No ancestor of one reaches either.
    private final PagedIntArray maxIndexes;
    private final PagedIntArray maxLogicalTimes;

    WrittenEvents(AuthGraph graph, CausalOrder causalOrder) {
        this.graph = graph;
        previousEvents = graph.createArray();
        maxIndexes = graph.createArray();
        maxLogicalTimes = graph.createArray();
        this.causalOrder = causalOrder;
    }

    /**
     * Adds the event {@code index} and returns true, unless a descendant of it was written to its key.
     *
     * @param lastWritten the last event of that key that this replay added, or NONE
     */
    boolean addUnlessSuperseded(int index, int lastWritten) {
        previousEvents.ensureSize(graph.size());
        maxIndexes.ensureSize(graph.keys.size());
        maxLogicalTimes.ensureSize(2L * graph.keys.size());
        int keyIndex = graph.getKeyIndex(index);
        long logicalTime = causalOrder.getLogicalTime(index);
        int maxIndex = lastWritten == NONE ? index : maxIndexes.getInt(keyIndex);
        long maxLogicalTime = lastWritten == NONE ? logicalTime : maxLogicalTimes.getLong(2L * keyIndex);
        if (index < maxIndex && logicalTime < maxLogicalTime && hasWrittenDescendant(index, lastWritten)) {
            return false;
        }
        previousEvents.setInt(index, lastWritten);
        maxIndexes.setInt(keyIndex, Math.max(index, maxIndex));
        maxLogicalTimes.setLong(2L * keyIndex, Math.max(logicalTime, maxLogicalTime));
        return true;
    }

    /** Must be called at the end of each replay. */
    void releasePasts() {
        pastsByKey.clear();
    }

    private boolean hasWrittenDescendant(int index, int lastWritten) {
        int listLength = 0;
        for (int written = lastWritten; written != NONE; written = previousEvents.getInt(written)) {
            if (causalOrder.isAncestor(index, written)) {
                return true;
            }
            if (++listLength > MAX_LIST_LENGTH) {
                compactList(lastWritten);
                break;
            }
        }
        PersistentBitSet.Editor past = pastsByKey.get(graph.getKeyIndex(index));
        return past != null && past.contains(index);
    }

    private void compactList(int lastWritten) {
        PersistentBitSet.Editor past = pastsByKey.computeIfAbsent(
                graph.getKeyIndex(lastWritten),
                _ -> causalOrder.getPast(lastWritten).edit());
        for (int written = lastWritten; written != NONE; written = previousEvents.getInt(written)) {
            causalOrder.addPast(past, written);
        }
        previousEvents.setInt(lastWritten, NONE);
    }
}
