package org.dunmore.weft.core.state;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.IntFunction;

/** State resolution (docs/spec/resolution.md), in time proportional to the full conflicted set. */
final class StateResolver {
    private final AuthGraph graph;
    private final FrontierTable table;
    private final FrontierMerger merger;
    private final ConflictedSet conflicts;
    private final CausalReplay causalReplay;
    private final LegacyReplay legacyReplay;
    private final RankedResolver rankedResolver;

    StateResolver(
            AuthGraph graph,
            FrontierTable table,
            FrontierMerger merger,
            CausalOrder causalOrder,
            WorkCounter work,
            StateCaches caches,
            int roomNumber) {
        this.graph = graph;
        this.table = table;
        this.merger = merger;
        conflicts = new ConflictedSet(graph, work);
        causalReplay = new CausalReplay(graph, conflicts, causalOrder, work);
        legacyReplay = new LegacyReplay(graph, conflicts);
        rankedResolver = new RankedResolver(graph, table, merger, causalOrder, work, caches, roomNumber);
    }

    /**
     * Returns the state of {@code frontier}.
     *
     * @param statesAfter maps the index of an element, or of an ancestor, to the state after it
     */
    RoomState resolveFrontier(int frontier, IntFunction<RoomState> statesAfter) {
        int[] elements = merger.getElements(frontier);
        if (graph.isRanked()) {
            return rankedResolver.resolveFrontier(frontier, elements, statesAfter);
        }
        RoomState base = statesAfter.apply(elements[0]);
        boolean isFullReplay = requiresFullReplay(table, frontier, elements);
        if (isFullReplay) {
            conflicts.collectAll(base, listHistory(frontier, elements));
        } else {
            int oldest = elements.length - 1;
            // Oldest first, so that each rebuild can start from the states that the one before cached.
            conflicts.collectConflicts(base, oldest, i -> statesAfter.apply(elements[oldest - i]));
        }
        if (table.isLegacy(frontier)) {
            legacyReplay.replayEvents();
        } else {

            causalReplay.replayEvents();
            // The auth events and lineage of a legacy event can omit ancestors that a full replay
            // restored.
            if (!isFullReplay && causalReplay.hasRejectedLegacyEvent()) {
                conflicts.restartReplay(listHistory(frontier, elements));
                causalReplay.replayEvents();
            }
        }
        return conflicts.finishResolution();
    }

    private IntArrayList listHistory(int frontier, int[] elements) {
        IntArrayList history = merger.getPast(frontier).toList();
        history.addElements(history.size(), elements);
        return history;
    }

    /**
     * Returns whether the state of {@code frontier} is a replay of its whole past. The state after a legacy event is no
     * input of a causal resolution, because its origin can choose parents for which v2.1 drops a ban.
     */
    static boolean requiresFullReplay(FrontierTable table, int frontier, int[] elements) {
        for (int element : elements) {
            if (table.isLegacy(FrontierTable.getSingleton(element))) {
                return !table.isLegacy(frontier);
            }
        }
        return false;
    }
}
