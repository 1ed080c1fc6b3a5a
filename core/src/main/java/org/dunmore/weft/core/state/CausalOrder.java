package org.dunmore.weft.core.state;

import org.dunmore.weft.core.collection.PagedIntArray;
import org.dunmore.weft.core.collection.PersistentBitSet;

/**
 * Answers whether one accepted state event is an ancestor of another.
 *
 * <p>An event's <em>logical time</em> is its timestamp, raised above the logical times of its ancestors. It decides most
 * negative answers without the event's past, which may have left the cache. It never affects an answer.
 */
final class CausalOrder {
    private static final int LANDMARK_BLOCK_LENGTH = 1024;

    private final AuthGraph graph;
    private final FrontierTable table;
    private final FrontierMerger merger;
    private final WorkCounter work;

    /** By event index, a long. Extended on demand. */
    private final PagedIntArray eventTimes;

    /** By event index: an ancestor in an earlier block of indexes, or NONE. Few are distinct, so their pasts stay cached. */
    private final PagedIntArray landmarks;

    /** At each even frontier ID, a long: the greatest logical time of its elements. Extended on demand. */
    private final PagedIntArray frontierTimes;

    CausalOrder(AuthGraph graph, FrontierTable table, FrontierMerger merger, WorkCounter work) {
        this.graph = graph;
        this.table = table;
        this.merger = merger;
        this.work = work;
        eventTimes = graph.createArray();
        landmarks = graph.createArray();
        frontierTimes = graph.createArray();
        frontierTimes.addLong(0);
    }

    /** Returns whether the event {@code ancestor} is a proper ancestor of the event {@code descendant}. */
    boolean isAncestor(int ancestor, int descendant) {
        if (!mayBeAncestor(ancestor, descendant)) {
            return false;
        }
        int landmark = landmarks.getInt(descendant);
        return isInLineage(ancestor, descendant)
                || (mayBeAncestor(ancestor, landmark) && getPast(landmark).contains(ancestor))
                || getPast(descendant).contains(ancestor);
    }

    /**
     * Returns the first event of the lineage of {@code startIndex} that is neither {@code ancestor} nor a descendant of it,
     * or NONE. Takes a logarithmic number of steps.
     *
     * @param likelyResult NONE, or an ancestor of {@code ancestor} with the key of the lineage
     */
    int skipDescendants(int startIndex, int ancestor, int likelyResult) {
        if (ancestor != startIndex && !mayBeAncestor(ancestor, startIndex)) {
            return startIndex;
        }
        int successor = graph.findInLineage(startIndex, graph.getLineageLength(likelyResult) + 1);
        if (graph.getReplacedIndex(successor) == likelyResult
                && (successor == ancestor || isAncestor(ancestor, successor))) {
            return likelyResult;
        }
        if (isInLineage(ancestor, startIndex)) {
            return AuthGraph.getIndex(graph.getEvent(ancestor).getReplacedEvent());
        }
        if (!isAncestor(ancestor, startIndex)) {
            return startIndex;
        }
        StateEvent descendant = findEarlyDescendant(graph.getEvent(startIndex), ancestor);
        StateEvent result = descendant.findOldestInLineage(event -> isAncestor(ancestor, event.index));
        return AuthGraph.getIndex(result.getReplacedEvent());
    }

    PersistentBitSet getPast(int index) {
        work.addOperations(1, 20);
        return merger.getPast(FrontierTable.getSingleton(index));
    }

    /** Adds the ancestors of the event {@code index} to {@code past}, which holds the ancestors of each of its events. */
    void addPast(PersistentBitSet.Editor past, int index) {
        merger.addPast(past, FrontierTable.getSingleton(index));
    }

    long getLogicalTime(int index) {
        while (landmarks.getSize() <= index) {
            indexNextEvent();
        }
        return eventTimes.getLong(2L * index);
    }

    /** Discards the events and frontiers that a rollback removed. */
    void truncateIndex() {
        eventTimes.truncate(2L * graph.size());
        landmarks.truncate(graph.size());
        frontierTimes.truncate(2L * (table.size() + 1));
    }

    private boolean isInLineage(int index, int startIndex) {
        return graph.getKeyIndex(index) == graph.getKeyIndex(startIndex)
                && graph.getEvent(startIndex).hasInLineage(graph.getEvent(index));
    }

    private boolean mayBeAncestor(int ancestor, int descendant) {
        return ancestor < descendant && getLogicalTime(ancestor) < getLogicalTime(descendant);
    }

    /**
     * Returns {@code start} or an older descendant of {@code ancestor} in its lineage, by exponential search from the old
     * end. A replay then needs the pasts in nearly causal order, in which they are cached or cheap to rebuild.
     */
    private StateEvent findEarlyDescendant(StateEvent start, int ancestor) {
        int minLength = start.findOldestInLineage(event -> mayBeAncestor(ancestor, event.index)).lineageLength;
        for (int distance = 0; minLength + distance < start.lineageLength; distance = 4 * distance + 3) {
            StateEvent candidate = start.findInLineage(minLength + distance);
            if (isAncestor(ancestor, candidate.index)) {
                return candidate;
            }
        }
        return start;
    }

    private void indexNextEvent() {
        StateEvent event = graph.getEvent((int) landmarks.getSize());
        // A record refers only to events and records that existed before it.
        while (!FrontierTable.isSingleton(event.frontierBefore) && frontierTimes.getSize() <= event.frontierBefore) {
            frontierTimes.addLong(computeRecordTime((int) frontierTimes.getSize()));
        }
        eventTimes.addLong(Math.max(event.getTimestamp(), getFrontierTime(event.frontierBefore) + 1));
        int parent = event.index == 0 ? AuthGraph.NONE : table.getNewestElement(event.frontierBefore);
        boolean isSameBlock = parent >= event.index - event.index % LANDMARK_BLOCK_LENGTH;
        landmarks.addInt(isSameBlock ? landmarks.getInt(parent) : parent);
    }

    private long computeRecordTime(int frontier) {
        if (table.isWide(frontier)) {
            return table.getInputs(frontier)
                    .intStream()
                    .mapToLong(this::getFrontierTime)
                    .max()
                    .orElseThrow();
        }
        long time = 0;
        for (int element : table.getListedElements(frontier)) {
            time = Math.max(time, eventTimes.getLong(2L * element));
        }
        return time;
    }

    private long getFrontierTime(int frontier) {
        return (FrontierTable.isSingleton(frontier) ? eventTimes : frontierTimes).getLong(frontier & ~1);
    }
}
