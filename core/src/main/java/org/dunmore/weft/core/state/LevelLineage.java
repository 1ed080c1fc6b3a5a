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

    /** By element of {@link #events}: the first admitted event from it on. Ends with the oldest admitted event. */
    private final List<StateEvent> admittedEvents = new ArrayList<>();

    /** @param admitted the slots of the effective events and of the round's batch */
    LevelLineage(
            AuthGraph graph,
            ReplayRegion region,
            CausalOrder causalOrder,
            Verdicts verdicts,
            BitSet admitted,
            int winner,
            WorkCounter work) {
        this.graph = graph;
        this.causalOrder = causalOrder;
        this.work = work;
        for (int index = winner; region.findSlot(index) != NONE; ) {
            events.add(graph.getEvent(index));
            while (admitted.get(region.findSlot(index)) && admittedEvents.size() < events.size()) {
                admittedEvents.add(events.getLast());
            }
            index = verdicts.skipCanceledEvents(
                    AuthGraph.getIndex(events.getLast().getReplacedEvent()));
        }
    }

    /** Returns the winning levels that do not follow {@code event}, or null if it knows them or its sender wrote them. */
    @Nullable
    WinningLevels findWinningLevels(StateEvent event) {
        int low = 0;
        int high = admittedEvents.size();
        while (low < high) {
            // The newest event first: it decides for most events, and its past stays cached.
            int middle = low == 0 ? 0 : (low + high) >>> 1;
            if (causalOrder.isAncestor(event.index, events.get(middle).index)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        if (low == admittedEvents.size()) {
            return null;
        }
        StateEvent admitted = admittedEvents.get(low);
        StateEvent own = graph.findEvent(graph.getAuthIndex(event.index, POWER_LEVELS_ROLE));
        return admitted.getSender().equals(event.getSender()) || (own != null && own.hasInLineage(admitted))
                ? null
                : new WinningLevels(event, own, admitted, events.get(low));
    }

    /** The power levels <i>A</i>, <i>V</i> and <i>S</i> of docs/resolution.md for one event. */
    final class WinningLevels {
        private final StateEvent event;
        private final PowerLevels admittedLevels;
        private final PowerLevels newestLevels;
        private final PowerLevels sharedLevels;
        private final boolean hasLostLevels;

        private WinningLevels(StateEvent event, @Nullable StateEvent own, StateEvent admitted, StateEvent newest) {
            this.event = event;
            admittedLevels = admitted.change.powerLevels();
            newestLevels = newest.change.powerLevels();
            int sharedLength = EventOrder.countSharedLineage(admitted, own);
            sharedLevels = graph.getPowerLevels(sharedLength == 0 ? NONE : admitted.findInLineage(sharedLength).index);
            hasLostLevels = sharedLength != StateEvent.getLineageLength(own);
        }

        long getSenderLevel() {
            return Math.max(
                    admittedLevels.getUserLevel(event.change.sender()),
                    newestLevels.getUserLevel(event.change.sender()));
        }

        /** Returns whether the winning branch itself lowered the sender, or promoted the target, so that no witness is needed. */
        boolean restrictsEvent(long rank) {
            return (getSenderLevel() < sharedLevels.getUserLevel(event.change.sender()) && !hasOnlyLostEntry())
                    || (Restrictions.hasTarget(event) && promotesTarget(rank));
        }

        boolean forbidsEvent() {
            return isForbiddenBy(admittedLevels) && isForbiddenBy(newestLevels);
        }

        /** A lower {@code users_default} does not cover a sender who has an entry. */
        private boolean hasOnlyLostEntry() {
            String sender = event.getSender();
            return event.getLevelsBefore().listsUser(sender)
                    && !sharedLevels.listsUser(sender)
                    && !admittedLevels.listsUser(sender);
        }

        private boolean promotesTarget(long level) {
            return !exceedsTarget(level, admittedLevels) && exceedsTarget(level, sharedLevels);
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
