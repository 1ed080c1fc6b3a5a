package org.dunmore.weft.core.state;

import static org.dunmore.weft.core.state.AuthGraph.NONE;
import static org.dunmore.weft.core.state.AuthGraph.ROLE_COUNT;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntHeapPriorityQueue;
import java.util.Arrays;
import org.dunmore.weft.core.auth.StateKeyTable;
import org.dunmore.weft.core.collection.PagedIntArray;

/** The replay of unamended state resolution v2.1, which decides the verdicts of legacy events (docs/spec/resolution.md). */
final class LegacyReplay {
    private static final int POWER_PHASE = ConflictedSet.FIRST_REPLAY_FLAG;

    private final AuthGraph graph;
    private final ConflictedSet conflicts;

    /** By event index: the event's index in the list that is being sorted. */
    private final PagedIntArray listIndexes;

    LegacyReplay(AuthGraph graph, ConflictedSet conflicts) {
        this.graph = graph;
        listIndexes = graph.createArray();
        this.conflicts = conflicts;
    }

    /** Builds the partial state of {@link #conflicts}. */
    void replayEvents() {
        listIndexes.ensureSize(graph.size());
        applyInPowerOrder(selectPowerPhase(conflicts.events));
        for (StateEvent event : EventOrder.sortByMainline(
                graph,
                conflicts.events,
                index -> !conflicts.hasFlag(index, POWER_PHASE),
                conflicts.getPartialEvent(StateKeyTable.POWER_LEVELS_INDEX))) {
            applyEvent(event);
        }
    }

    /** Returns the power events of {@code fullSet} and the events of their auth chains that are in it. */
    private IntArrayList selectPowerPhase(IntArrayList fullSet) {
        IntArrayList selected = new IntArrayList();
        for (int i = 0; i < fullSet.size(); i++) {
            int index = fullSet.getInt(i);
            if (graph.getEvent(index).change.isPowerEvent()) {
                conflicts.flags.setInt(index, conflicts.flags.getInt(index) | POWER_PHASE);
                selected.add(index);
            }
        }
        // Every auth path between two events of the full conflicted set lies inside that set.
        conflicts.addAuthEvents(selected, ConflictedSet.FULL_CONFLICTED, POWER_PHASE);
        return selected;
    }

    /** Applies {@code events} in reverse topological power order, by Kahn's algorithm. */
    private void applyInPowerOrder(IntArrayList events) {
        int count = events.size();
        StateEvent[] nodes = new StateEvent[count];
        for (int node = 0; node < count; node++) {
            nodes[node] = graph.getEvent(events.getInt(node));
            listIndexes.setInt(events.getInt(node), node);
        }
        int[] pendingCounts = new int[count];
        int[] firstEdges = new int[count];
        Arrays.fill(firstEdges, NONE);
        int[] nextEdges = new int[count * ROLE_COUNT];
        IntHeapPriorityQueue ready = new IntHeapPriorityQueue(count, (left, right) -> {
            int order = Long.compare(nodes[right].getSenderLevel(), nodes[left].getSenderLevel());
            return order != 0 ? order : EventOrder.compareTimestampAndId(nodes[left], nodes[right]);
        });
        for (int node = 0; node < count; node++) {
            for (int role = 0; role < ROLE_COUNT; role++) {
                int authIndex = graph.getAuthIndex(events.getInt(node), role);
                if (authIndex != NONE && (conflicts.flags.getInt(authIndex) & POWER_PHASE) != 0) {
                    int edge = node * ROLE_COUNT + role;
                    nextEdges[edge] = firstEdges[listIndexes.getInt(authIndex)];
                    firstEdges[listIndexes.getInt(authIndex)] = edge;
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

    private void applyEvent(StateEvent event) {
        if (graph.isAuthorized(event, this::selectAuthEvent)) {
            conflicts.setPartialEvent(event.index);
        }
    }

    private int selectAuthEvent(int index, int keyIndex, int role) {
        int partialEvent = conflicts.getPartialEvent(keyIndex);
        return partialEvent != NONE ? partialEvent : graph.getAuthIndex(index, role);
    }
}
