package org.dunmore.weft.core.state;

import static org.dunmore.weft.core.state.AuthGraph.NONE;
import static org.dunmore.weft.core.state.AuthGraph.POWER_LEVELS_ROLE;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.auth.StateChange;
import org.jspecify.annotations.Nullable;

/** The live events of a region in the lineage of the winning power levels, at one point of a sweep. */
final class LevelLineage {
    private final AuthGraph graph;
    private final CausalOrder causalOrder;
    private final WorkCounter work;

    /** Newest first. */
    private final List<StateEvent> events = new ArrayList<>();

    /** By element of {@link #events}: the first active event from it on. Ends with the oldest active event. */
    private final List<StateEvent> activeEvents = new ArrayList<>();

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
            events.add(graph.getEvent(index));
            while (active.get(region.findSlot(index)) && activeEvents.size() < events.size()) {
                activeEvents.add(events.getLast());
            }
            index = verdicts.skipCanceledEvents(
                    AuthGraph.getIndex(events.getLast().getReplacedEvent()));
        }
    }

    /** Returns the winning levels that do not follow {@code event}, or null if it knows them or its sender wrote them. */
    @Nullable
    WinningLevels findWinningLevels(StateEvent event) {
        int low = 0;
        int high = activeEvents.size();
        while (low < high) {
            // The newest event first: it decides for most events, and its past stays cached.
            int middle = low == 0 ? 0 : (low + high) >>> 1;
            if (causalOrder.isAncestor(event.index, events.get(middle).index)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        if (low == activeEvents.size()) {
            return null;
        }
        StateEvent active = activeEvents.get(low);
        StateEvent own = graph.findEvent(graph.getAuthIndex(event.index, POWER_LEVELS_ROLE));
        return active.getSender().equals(event.getSender()) || (own != null && own.hasInLineage(active))
                ? null
                : new WinningLevels(event, own, active, events.get(low));
    }

    /** The power levels <i>A</i>, <i>V</i> and <i>S</i> of docs/resolution.md for one event. */
    final class WinningLevels {
        private final StateEvent event;
        private final PowerLevels activeLevels;
        private final PowerLevels newestLevels;
        private final PowerLevels sharedLevels;
        private final boolean hasLostLevels;

        private WinningLevels(StateEvent event, @Nullable StateEvent own, StateEvent active, StateEvent newest) {
            this.event = event;
            activeLevels = active.change.powerLevels();
            newestLevels = newest.change.powerLevels();
            int sharedLength = EventOrder.countSharedLineage(active, own);
            sharedLevels = graph.getPowerLevels(sharedLength == 0 ? NONE : active.findInLineage(sharedLength).index);
            hasLostLevels = sharedLength != StateEvent.getLineageLength(own);
        }

        long getSenderLevel() {
            return Math.max(
                    activeLevels.getUserLevel(event.change.sender()), newestLevels.getUserLevel(event.change.sender()));
        }

        /** Returns whether the winning branch itself lowered the sender, or promoted the target, so that no witness is needed. */
        boolean restrictsEvent(long rank) {
            long level = getSenderLevel();
            return level < sharedLevels.getUserLevel(event.change.sender())
                    || (Restrictions.hasTarget(event)
                            && (promotesTarget(rank) || (level < Long.MAX_VALUE && promotesTarget(level + 1))));
        }

        boolean forbidsEvent() {
            return isForbiddenBy(activeLevels) && isForbiddenBy(newestLevels);
        }

        private boolean promotesTarget(long level) {
            return !exceedsTarget(level, activeLevels) && exceedsTarget(level, sharedLevels);
        }

        private boolean isForbiddenBy(PowerLevels levels) {
            long level = levels.getUserLevel(event.change.sender());
            return level < Restrictions.computeNeed(event)
                    || level < Restrictions.computeThreshold(event, levels)
                    || (hasLostLevels
                            && Restrictions.hasTarget(event)
                            && !exceedsTarget(level, sharedLevels)
                            && !exceedsTarget(level, levels));
        }

        private boolean exceedsTarget(long level, PowerLevels levels) {
            if (event.change.kind() != StateChange.Kind.SERVER_SEAL) {
                return level > levels.getUserLevel(event.change.target());
            }
            work.addOperations(levels.getTable().getBytes().length, 1);
            return levels.exceedsServer(level, event.getStateKey().substring(StateChange.SERVER_SEAL_PREFIX.length()));
        }
    }
}
