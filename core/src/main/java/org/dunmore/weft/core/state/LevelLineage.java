package org.dunmore.weft.core.state;

import static org.dunmore.weft.core.state.AuthGraph.NONE;
import static org.dunmore.weft.core.state.AuthGraph.POWER_LEVELS_ROLE;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.auth.StateChange;
import org.jspecify.annotations.Nullable;

/** The live, active events of a region in the lineage of the winning power levels, at one point of a sweep. */
final class LevelLineage {
    private final AuthGraph graph;
    private final CausalOrder causalOrder;
    private final WorkCounter work;

    /** Newest first. */
    private final List<StateEvent> events = new ArrayList<>();

    /** @param active the slots of the events whose restrictions apply */
    LevelLineage(
            AuthGraph graph,
            ReplayRegion region,
            CausalOrder causalOrder,
            Verdicts verdicts,
            BitSet active,
            int winner,
            WorkCounter work) {
        this.graph = graph;
        this.causalOrder = causalOrder;
        this.work = work;
        for (int index = winner; region.findSlot(index) != NONE; ) {
            if (active.get(region.findSlot(index))) {
                events.add(graph.getEvent(index));
            }
            index = verdicts.skipCanceledEvents(
                    AuthGraph.getIndex(graph.getEvent(index).getReplacedEvent()));
        }
    }

    /**
     * Returns the newest of these events that is no descendant of {@code event}. Returns null if there is none, or it is
     * {@code event} or in the lineage of the power levels before that.
     */
    @Nullable
    StateEvent findOverridingLevels(StateEvent event) {
        int low = 0;
        int high = events.size();
        while (low < high) {
            // The newest event first: it decides for most events, and its past stays cached.
            int middle = low == 0 ? 0 : (low + high) >>> 1;
            if (causalOrder.isAncestor(event.index, events.get(middle).index)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        if (low == events.size()) {
            return null;
        }
        StateEvent newest = events.get(low);
        StateEvent own = graph.findEvent(graph.getAuthIndex(event.index, POWER_LEVELS_ROLE));
        return newest.index == event.index || (own != null && own.hasInLineage(newest)) ? null : newest;
    }

    /** Returns whether the power levels event {@code overriding} denies the sender of {@code event} the level for it. */
    boolean forbidsEvent(StateEvent overriding, StateEvent event) {
        PowerLevels levels = overriding.change.powerLevels();
        long level = levels.getUserLevel(event.change.sender());
        return level < Restrictions.computeNeed(event)
                || level < Restrictions.computeThreshold(event, levels)
                || (Restrictions.hasTarget(event) && needsLostDemotion(overriding, event, level));
    }

    private boolean needsLostDemotion(StateEvent overriding, StateEvent event, long level) {
        StateEvent own = graph.findEvent(graph.getAuthIndex(event.index, POWER_LEVELS_ROLE));
        int sharedLength = EventOrder.countSharedLineage(overriding, own);
        // Without lost levels the need has decided, which saves the search of two tables for a seal of a server.
        if (sharedLength == StateEvent.getLineageLength(own)) {
            return false;
        }
        int shared = sharedLength == 0 ? NONE : overriding.findInLineage(sharedLength).index;
        return !exceedsTarget(level, event, graph.getPowerLevels(shared))
                && !exceedsTarget(level, event, overriding.change.powerLevels());
    }

    private boolean exceedsTarget(long level, StateEvent event, PowerLevels levels) {
        if (event.change.kind() != StateChange.Kind.SERVER_SEAL) {
            return level > levels.getUserLevel(event.change.target());
        }
        work.addOperations(levels.getTable().getBytes().length, 1);
        return levels.exceedsServer(level, event.getStateKey().substring(StateChange.SERVER_SEAL_PREFIX.length()));
    }
}
