package org.dunmore.weft.core.state;

import static org.dunmore.weft.core.state.AuthGraph.NONE;
import static org.dunmore.weft.core.state.AuthGraph.ROLE_COUNT;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.IntFunction;
import org.dunmore.weft.core.auth.StateKeyTable;
import org.dunmore.weft.core.collection.PagedIntArray;
import org.dunmore.weft.core.collection.PersistentBitSet;

/** The events that one resolution replays, and its partial state. One instance serves all resolutions of a room. */
final class ConflictedSet {
    static final int FULL_CONFLICTED = 1;

    /** The lowest bit of {@link #flags} that a replay may use. */
    static final int FIRST_REPLAY_FLAG = 8;

    private static final int CONFLICTED = 2;
    private static final int REACHES_CONFLICTED = 4;

    /** The indexes of the events of the full conflicted set. */
    IntArrayList events = new IntArrayList();

    /** By event index. Zero outside {@link #events}. */
    final PagedIntArray flags;

    private final AuthGraph graph;
    private final WorkCounter work;
    private RoomState base = RoomState.EMPTY;

    /** By key index: the events of {@link #base} that nearly every replayed event reads. */
    private final int[] baseSettings = new int[StateKeyTable.JOIN_RULES_INDEX + 1];

    /** By key index: 1 plus the index of the event in the partial state. Zero for the keys outside {@link #events}. */
    private final PagedIntArray partialState;

    /** The keys of the partial state. A rollback may remove their events before they are cleared. */
    private IntArrayList writtenKeys = new IntArrayList();

    ConflictedSet(AuthGraph graph, WorkCounter work) {
        this.graph = graph;
        flags = graph.createArray();
        partialState = graph.createArray();
        this.work = work;
    }

    /**
     * Starts the resolution of {@code base} and {@code otherCount} more states. Fetches the others one at a time, because
     * thousands may not fit in memory together.
     */
    void collectConflicts(RoomState base, int otherCount, IntFunction<RoomState> otherStates) {
        PersistentBitSet.DifferenceCollector authDifference = base.authChain.collectDifferences();
        PersistentBitSet.DifferenceCollector conflicted = base.eventIndexes.collectDifferences();
        for (int i = 0; i < otherCount; i++) {
            RoomState other = otherStates.apply(i);
            authDifference.addSet(other.authChain);
            conflicted.addSet(other.eventIndexes);
        }

        startResolution(base, authDifference.toList());
        addConflictedEvents(conflicted.toList());
        work.finishStep(6L * otherCount + events.size(), 50);
    }

    /** Starts a resolution in which all of {@code eventIndexes}, a superset of {@code base}, are conflicted. */
    void collectAll(RoomState base, IntArrayList eventIndexes) {
        startResolution(base, eventIndexes);
        addConflictedEvents(eventIndexes);
    }

    /** Discards the results of a replay, and adds {@code eventIndexes} to {@link #events}. The unconflicted keys stay. */
    void restartReplay(IntArrayList eventIndexes) {
        for (int i = 0; i < events.size(); i++) {
            flags.setInt(events.getInt(i), flags.getInt(events.getInt(i)) & (FIRST_REPLAY_FLAG - 1));
            partialState.setInt(graph.getKeyIndex(events.getInt(i)), 0);
        }
        eventIndexes.forEach(this::addEvent);
    }

    boolean hasFlag(int index, int flag) {
        return index != NONE && (flags.getInt(index) & flag) != 0;
    }

    IntArrayList listEvents(int keyIndex) {
        IntArrayList indexes = new IntArrayList();
        for (int i = 0; i < events.size(); i++) {
            if (graph.getKeyIndex(events.getInt(i)) == keyIndex) {
                indexes.add(events.getInt(i));
            }
        }
        return indexes;
    }

    void addEvent(int index) {
        if (flags.getInt(index) == 0) {
            flags.setInt(index, FULL_CONFLICTED);
            events.add(index);
        }
    }

    /** Returns the index of the partial state's event for {@code keyIndex}, or NONE. */
    int getPartialEvent(int keyIndex) {
        return partialState.getInt(keyIndex) - 1;
    }

    void setPartialEvent(int index) {
        int keyIndex = graph.getKeyIndex(index);
        if (partialState.getInt(keyIndex) == 0) {
            writtenKeys.add(keyIndex);
        }
        partialState.setInt(keyIndex, index + 1);
    }

    /** Returns the index of the event that every input state has for {@code keyIndex}, or NONE. */
    int getUnconflictedEvent(int keyIndex) {
        int index = keyIndex < baseSettings.length
                ? baseSettings[keyIndex]
                : AuthGraph.getIndex(base.getByKeyIndex(keyIndex));
        return hasFlag(index, CONFLICTED) ? NONE : index;
    }

    /** Returns the partial state overwritten with the unconflicted keys. It shares memory with {@code base}. */
    RoomState finishResolution() {
        IntArrayList changes = findChanges();
        work.finishStep(events.size() + 7L, 150);
        clearEvents();
        return base.toggleEvents(changes, graph);
    }

    /** Discards what the last resolution left, which may have been abandoned. */
    private void clearEvents() {
        for (int i = 0; i < events.size(); i++) {
            flags.setInt(events.getInt(i), 0);
        }
        for (int i = 0; i < writtenKeys.size(); i++) {
            partialState.setInt(writtenKeys.getInt(i), 0);
        }
        events = new IntArrayList();
        writtenKeys = new IntArrayList();
    }

    private void startResolution(RoomState base, IntArrayList initialEvents) {
        clearEvents();
        this.base = base;
        for (int keyIndex = 0; keyIndex < baseSettings.length; keyIndex++) {
            baseSettings[keyIndex] = AuthGraph.getIndex(base.getByKeyIndex(keyIndex));
        }
        events = initialEvents;
        flags.ensureSize(graph.size());
        partialState.ensureSize(graph.keys.size());
        for (int i = 0; i < events.size(); i++) {
            flags.setInt(events.getInt(i), FULL_CONFLICTED);
        }
    }

    /** Extends {@link #events}, which holds the auth difference, to the full conflicted set. */
    private void addConflictedEvents(IntArrayList conflicted) {
        IntArrayList commonEvents = new IntArrayList();
        for (int i = 0; i < conflicted.size(); i++) {
            int index = conflicted.getInt(i);
            if (flags.getInt(index) == 0) {
                commonEvents.add(index);
            }
            flags.setInt(index, FULL_CONFLICTED | CONFLICTED);
        }
        events.addAll(commonEvents);
        addConflictedSubgraph(commonEvents, base.authChain);
    }

    /**
     * Adds the part of the conflicted subgraph that is in every auth chain; the auth difference holds the rest. Such an
     * event reaches one of {@code commonEvents}, the conflicted events that are in every auth chain. Searching from
     * those along inbound edges stays local, whereas a search along auth edges would pass every power levels event.
     */
    private void addConflictedSubgraph(IntArrayList commonEvents, PersistentBitSet authChain) {
        int conflictedCount = commonEvents.size();
        int edgeCount = 0;
        for (int i = 0; i < commonEvents.size(); i++) {
            int edge = graph.getFirstInboundEdge(commonEvents.getInt(i));
            for (; edge != NONE; edge = graph.getNextInboundEdge(edge)) {
                int citing = edge / ROLE_COUNT;
                if (flags.getInt(citing) == 0 && authChain.contains(citing)) {
                    flags.setInt(citing, REACHES_CONFLICTED);
                    commonEvents.add(citing);
                }
                edgeCount++;
            }
        }
        work.addOperations(edgeCount, 10);
        if (commonEvents.size() > conflictedCount) {
            addAuthEvents(events, REACHES_CONFLICTED, FULL_CONFLICTED);
        }
        for (int i = conflictedCount; i < commonEvents.size(); i++) {
            flags.setInt(commonEvents.getInt(i), flags.getInt(commonEvents.getInt(i)) & FULL_CONFLICTED);
        }
    }

    /** Closes {@code members} under auth edges to events with {@code requiredFlag}. Members have {@code memberFlag}. */
    void addAuthEvents(IntArrayList members, int requiredFlag, int memberFlag) {
        for (int i = 0; i < members.size(); i++) {
            for (int role = 0; role < ROLE_COUNT; role++) {
                int authIndex = graph.getAuthIndex(members.getInt(i), role);
                if (authIndex != NONE && (flags.getInt(authIndex) & (requiredFlag | memberFlag)) == requiredFlag) {
                    flags.setInt(authIndex, flags.getInt(authIndex) | memberFlag);
                    members.add(authIndex);
                }
            }
        }
    }

    /** Returns the events that are in exactly one of {@code base} and the resolved state. */
    private IntArrayList findChanges() {
        IntArrayList toggledIndexes = new IntArrayList();
        for (int i = 0; i < events.size(); i++) {
            int index = events.getInt(i);
            int keyIndex = graph.getKeyIndex(index);
            boolean isSelected = partialState.getInt(keyIndex) == index + 1;
            if (base.eventIndexes.contains(index)) {
                if (!isSelected && (flags.getInt(index) & CONFLICTED) != 0) {
                    toggledIndexes.add(index);
                }
            } else if (isSelected
                    && ((flags.getInt(index) & CONFLICTED) != 0 || getUnconflictedEvent(keyIndex) == NONE)) {
                toggledIndexes.add(index);
            }
        }
        return toggledIndexes;
    }
}
