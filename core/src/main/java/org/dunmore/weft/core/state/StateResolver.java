package org.dunmore.weft.core.state;

import static org.dunmore.weft.core.state.AuthGraph.NONE;
import static org.dunmore.weft.core.state.AuthGraph.ROLE_COUNT;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntHeapPriorityQueue;
import java.util.Arrays;
import java.util.function.IntFunction;
import org.dunmore.weft.core.auth.AuthRules;
import org.dunmore.weft.core.auth.StateChange;
import org.dunmore.weft.core.auth.StateKeyTable;
import org.dunmore.weft.core.collection.PersistentBitSet;

/** State resolution v2.1 (docs/permissions.md), in time proportional to the full conflicted set. */
final class StateResolver {
    private static final int FULL_CONFLICTED = 1;
    private static final int CONFLICTED = 2;
    private static final int REACHES_CONFLICTED = 4;
    private static final int POWER_PHASE = 8;

    private final AuthGraph graph;
    private final Mainlines mainlines;
    private final WorkCounter work;

    /** By event index. All zero between resolutions. */
    private byte[] flags = new byte[0];

    /** By event index: the event's index in the list that is being sorted. */
    private int[] listIndexes = new int[0];

    /** By key index: 1 plus the index of the event in the partially resolved state. All zero between resolutions. */
    private int[] partialState = new int[0];

    StateResolver(AuthGraph graph, Mainlines mainlines, WorkCounter work) {
        this.graph = graph;
        this.mainlines = mainlines;
        this.work = work;
    }

    /**
     * Returns the resolution of {@code base} and {@code otherCount} more states, which shares memory with {@code base}.
     * Fetches the others one at a time, because thousands may not fit in memory together.
     */
    RoomState resolveStates(RoomState base, int otherCount, IntFunction<RoomState> otherStates) {
        PersistentBitSet.DifferenceCollector authDifference = base.authChain.collectDifferences();
        PersistentBitSet.DifferenceCollector conflicted = base.eventIndexes.collectDifferences();
        for (int i = 0; i < otherCount; i++) {
            RoomState other = otherStates.apply(i);
            authDifference.addSet(other.authChain);
            conflicted.addSet(other.eventIndexes);
        }
        flags = ByteArrays.grow(flags, graph.size());
        listIndexes = IntArrays.grow(listIndexes, graph.size());
        partialState = IntArrays.grow(partialState, graph.keys.size());

        IntArrayList fullSet = findFullConflictedSet(authDifference.toList(), conflicted.toList(), base);
        IntArrayList powerEvents = selectPowerPhase(fullSet);
        applyInPowerOrder(powerEvents);
        applyInMainlineOrder(fullSet);
        IntArrayList toggledIndexes = findChanges(base, fullSet);
        for (int i = 0; i < fullSet.size(); i++) {
            flags[fullSet.getInt(i)] = 0;
            partialState[graph.getKeyIndex(fullSet.getInt(i))] = 0;
        }
        work.addOperations(fullSet.size() + 2L * otherCount + 7, 150);
        return base.toggleEvents(toggledIndexes, graph);
    }

    /** Extends {@code fullSet}, which holds the auth difference, to the full conflicted set, and returns it. */
    private IntArrayList findFullConflictedSet(IntArrayList fullSet, IntArrayList conflicted, RoomState base) {
        for (int i = 0; i < fullSet.size(); i++) {
            flags[fullSet.getInt(i)] = FULL_CONFLICTED;
        }
        IntArrayList commonEvents = new IntArrayList();
        for (int i = 0; i < conflicted.size(); i++) {
            int index = conflicted.getInt(i);
            if (flags[index] == 0) {
                commonEvents.add(index);
            }
            flags[index] = FULL_CONFLICTED | CONFLICTED;
        }
        fullSet.addAll(commonEvents);
        addConflictedSubgraph(fullSet, commonEvents, base.authChain);
        return fullSet;
    }

    /**
     * Adds the part of the conflicted subgraph that is in every auth chain; the auth difference holds the rest. Such an
     * event reaches one of {@code commonEvents}, the conflicted events that are in every auth chain. Searching from
     * those along inbound edges stays local, whereas a search along auth edges would pass every power levels event.
     */
    private void addConflictedSubgraph(IntArrayList fullSet, IntArrayList commonEvents, PersistentBitSet authChain) {
        int conflictedCount = commonEvents.size();
        int edgeCount = 0;
        for (int i = 0; i < commonEvents.size(); i++) {
            int edge = graph.getFirstInboundEdge(commonEvents.getInt(i));
            for (; edge != NONE; edge = graph.getNextInboundEdge(edge)) {
                int citing = edge / ROLE_COUNT;
                if (flags[citing] == 0 && authChain.contains(citing)) {
                    flags[citing] = REACHES_CONFLICTED;
                    commonEvents.add(citing);
                }
                edgeCount++;
            }
        }
        work.addOperations(edgeCount, 10);
        if (commonEvents.size() > conflictedCount) {
            addAuthEvents(fullSet, REACHES_CONFLICTED, FULL_CONFLICTED);
        }
        for (int i = conflictedCount; i < commonEvents.size(); i++) {
            flags[commonEvents.getInt(i)] &= FULL_CONFLICTED;
        }
    }

    /** Returns the power events of {@code fullSet} and the events of their auth chains that are in it. */
    private IntArrayList selectPowerPhase(IntArrayList fullSet) {
        IntArrayList selected = new IntArrayList();
        for (int i = 0; i < fullSet.size(); i++) {
            int index = fullSet.getInt(i);
            if (graph.getEvent(index).change.isPowerEvent()) {
                flags[index] |= POWER_PHASE;
                selected.add(index);
            }
        }
        // Every auth path between two events of the full conflicted set lies inside that set.
        addAuthEvents(selected, FULL_CONFLICTED, POWER_PHASE);
        return selected;
    }

    /** Closes {@code events} under auth edges to events with {@code requiredFlag}. Members have {@code memberFlag}. */
    private void addAuthEvents(IntArrayList events, int requiredFlag, int memberFlag) {
        for (int i = 0; i < events.size(); i++) {
            for (int role = 0; role < ROLE_COUNT; role++) {
                int authIndex = graph.getAuthIndex(events.getInt(i), role);
                if (authIndex != NONE && (flags[authIndex] & (requiredFlag | memberFlag)) == requiredFlag) {
                    flags[authIndex] |= (byte) memberFlag;
                    events.add(authIndex);
                }
            }
        }
    }

    /** Applies {@code events} in reverse topological power order, by Kahn's algorithm. */
    private void applyInPowerOrder(IntArrayList events) {
        int count = events.size();
        StateEvent[] nodes = new StateEvent[count];
        for (int node = 0; node < count; node++) {
            nodes[node] = graph.getEvent(events.getInt(node));
            listIndexes[events.getInt(node)] = node;
        }
        int[] pendingCounts = new int[count];
        int[] firstEdges = new int[count];
        Arrays.fill(firstEdges, NONE);
        int[] nextEdges = new int[count * ROLE_COUNT];
        IntHeapPriorityQueue ready = new IntHeapPriorityQueue(count, (left, right) -> {
            int order = Long.compare(nodes[right].senderLevel, nodes[left].senderLevel);
            return order != 0 ? order : EventOrder.compareTimestampAndId(nodes[left], nodes[right]);
        });
        for (int node = 0; node < count; node++) {
            for (int role = 0; role < ROLE_COUNT; role++) {
                int authIndex = graph.getAuthIndex(events.getInt(node), role);
                if (authIndex != NONE && (flags[authIndex] & POWER_PHASE) != 0) {
                    int edge = node * ROLE_COUNT + role;
                    nextEdges[edge] = firstEdges[listIndexes[authIndex]];
                    firstEdges[listIndexes[authIndex]] = edge;
                    pendingCounts[node]++;
                }
            }
            if (pendingCounts[node] == 0) {
                ready.enqueue(node);
            }
        }
        while (!ready.isEmpty()) {
            int node = ready.dequeueInt();
            applyEvent(nodes[node]);
            for (int edge = firstEdges[node]; edge != NONE; edge = nextEdges[edge]) {
                if (--pendingCounts[edge / ROLE_COUNT] == 0) {
                    ready.enqueue(edge / ROLE_COUNT);
                }
            }
        }
    }

    private void applyInMainlineOrder(IntArrayList fullSet) {
        int resolvedLevels = partialState[StateKeyTable.POWER_LEVELS_INDEX] - 1;
        StateEvent[] events = new StateEvent[fullSet.size()];
        int[] depths = new int[fullSet.size()];
        int count = 0;
        for (int i = 0; i < fullSet.size(); i++) {
            int index = fullSet.getInt(i);
            if ((flags[index] & POWER_PHASE) == 0) {
                int citedLevels = graph.getAuthIndex(index, AuthGraph.POWER_LEVELS_ROLE);
                depths[count] = resolvedLevels == NONE ? 0 : mainlines.countSharedEvents(citedLevels, resolvedLevels);
                events[count++] = graph.getEvent(index);
            }
        }
        for (StateEvent event : EventOrder.sortByDepth(events, depths, count)) {
            applyEvent(event);
        }
    }

    /** Performs one step of the iterative auth checks. */
    private void applyEvent(StateEvent event) {
        StateChange change = event.change;
        int levels = selectAuthIndex(event, StateKeyTable.POWER_LEVELS_INDEX, AuthGraph.POWER_LEVELS_ROLE);
        int joinRules = selectAuthIndex(event, StateKeyTable.JOIN_RULES_INDEX, AuthGraph.JOIN_RULES_ROLE);
        int sender = selectAuthIndex(event, change.sender().index(), AuthGraph.SENDER_ROLE);
        int target = change.target().index() == change.sender().index()
                ? sender
                : selectAuthIndex(event, change.target().index(), AuthGraph.TARGET_ROLE);
        String violation = AuthRules.findStateViolation(
                change,
                graph.getPowerLevels(levels),
                StateEvent.getJoinRule(graph.findEvent(joinRules)),
                StateEvent.getMembershipOrNone(graph.findEvent(sender)),
                StateEvent.getMembershipOrNone(graph.findEvent(target)));
        if (violation == null) {
            partialState[change.key().index()] = event.index + 1;
        }
    }

    private int selectAuthIndex(StateEvent event, int keyIndex, int role) {
        return partialState[keyIndex] != 0 ? partialState[keyIndex] - 1 : graph.getAuthIndex(event.index, role);
    }

    /** Returns the events that are in exactly one of {@code base} and the resolved state. */
    private IntArrayList findChanges(RoomState base, IntArrayList fullSet) {
        IntArrayList toggledIndexes = new IntArrayList();
        for (int i = 0; i < fullSet.size(); i++) {
            int index = fullSet.getInt(i);
            int keyIndex = graph.getKeyIndex(index);
            boolean isSelected = partialState[keyIndex] == index + 1;
            if (base.eventIndexes.contains(index)) {
                if (!isSelected && (flags[index] & CONFLICTED) != 0) {
                    toggledIndexes.add(index);
                }
            } else if (isSelected && ((flags[index] & CONFLICTED) != 0 || !isUnconflicted(base, keyIndex))) {
                toggledIndexes.add(index);
            }
        }
        return toggledIndexes;
    }

    private boolean isUnconflicted(RoomState base, int keyIndex) {
        StateEvent event = base.getByKeyIndex(keyIndex);
        return event != null && (flags[event.index] & CONFLICTED) == 0;
    }
}
