package org.dunmore.weft.core.state;

import static org.dunmore.weft.core.state.AuthGraph.NONE;
import static org.dunmore.weft.core.state.AuthGraph.ROLE_COUNT;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntHeapPriorityQueue;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import org.dunmore.weft.core.auth.StateKeyTable;

/** The two amendments that journal/causal-resolution.md compares. The property {@code weft.replay} selects one. */
final class CandidateReplay {
    private static final int POWER_PHASE = ConflictedSet.FIRST_REPLAY_FLAG;

    static final String RULE = System.getProperty("weft.replay", "");

    private final Map<Integer, IntArrayList> acceptedByKey = new HashMap<>();
    private final CausalOrder order;
    private final AuthGraph graph;
    private final ConflictedSet conflicts;

    /** By event index: the event's index in the list that is being sorted. */
    private int[] listIndexes = new int[0];

    CandidateReplay(AuthGraph graph, ConflictedSet conflicts, CausalOrder order) {
        this.order = order;
        this.graph = graph;
        this.conflicts = conflicts;
    }

    /** Builds the partial state of {@link #conflicts}. */
    void replayEvents() {
        listIndexes = IntArrays.grow(listIndexes, graph.size());
        acceptedByKey.clear();
        if (RULE.equals("past-first")) {
            applyPastsFirst();
        } else {
            applyInPowerOrder(selectPowerPhase(conflicts.events));
        }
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
                conflicts.flags[index] |= POWER_PHASE;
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
                if (authIndex != NONE && (conflicts.flags[authIndex] & POWER_PHASE) != 0) {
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

    private void applyPastsFirst() {
        conflicts
                .events
                .intStream()
                .mapToObj(graph::getEvent)
                .filter(event -> event.change.isPowerEvent())
                .sorted(Comparator.<StateEvent>comparingLong(event -> -event.senderLevel)
                        .thenComparing(EventOrder::compareTimestampAndId))
                .forEachOrdered(power -> conflicts
                        .events
                        .intStream()
                        .filter(index -> !conflicts.hasFlag(index, POWER_PHASE)
                                && (index == power.index || order.isAncestor(index, power.index)))
                        .mapToObj(graph::getEvent)
                        .sorted(Comparator.<StateEvent>comparingLong(event -> order.getLogicalTime(event.index))
                                .thenComparing(StateEvent::getId))
                        .forEachOrdered(event -> {
                            conflicts.flags[event.index] |= POWER_PHASE;
                            applyEvent(event);
                        }));
    }

    private void applyEvent(StateEvent event) {
        IntArrayList accepted = acceptedByKey.computeIfAbsent(graph.getKeyIndex(event.index), _ -> new IntArrayList());
        if (graph.isAuthorized(event, this::selectAuthEvent)
                && accepted.intStream().noneMatch(other -> order.isAncestor(event.index, other))) {
            accepted.add(event.index);
            conflicts.setPartialEvent(event.index);
        }
    }

    private int selectAuthEvent(int index, int keyIndex, int role) {
        IntArrayList accepted = acceptedByKey.getOrDefault(keyIndex, new IntArrayList());
        for (int i = accepted.size() - 1; i >= 0; i--) {
            if (RULE.equals("past-first") || !order.isAncestor(index, accepted.getInt(i))) {
                return accepted.getInt(i);
            }
        }
        return graph.getAuthIndex(index, role);
    }
}
