package org.dunmore.weft.core.state;

import static org.dunmore.weft.core.state.AuthGraph.NONE;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.StateChange;

/** Selects the event that a key maps to after a ranked replay (docs/resolution.md). */
final class KeyWinners {
    static final Comparator<StateEvent> HEAD_ORDER =
            Comparator.comparingInt(KeyWinners::getStrength).thenComparing(EventOrder::compareTimestampAndId);
    static final Comparator<RankedEvent> RANK_ORDER = Comparator.comparingLong(RankedEvent::rank)
            .thenComparingInt(ranked -> -ranked.getDepth())
            .thenComparing(RankedEvent::hasDemotion)
            .thenComparing(RankedEvent::event, EventOrder::compareTimestampAndId)
            .reversed();

    private final AuthGraph graph;
    private final CausalOrder causalOrder;
    private final WrittenEvents heads;
    private final WorkCounter work;

    record RankedEvent(StateEvent event, long rank, boolean hasDemotion) {
        /** Deeper power levels of the same rank must not reverse a conflict, or a user could restore their lost promotion. */
        int getDepth() {
            return event.change.kind() == StateChange.Kind.POWER_LEVELS ? event.lineageLength : 0;
        }
    }

    KeyWinners(AuthGraph graph, CausalOrder causalOrder, WorkCounter work) {
        this.graph = graph;
        this.causalOrder = causalOrder;
        this.work = work;
        heads = new WrittenEvents(graph, causalOrder);
    }

    /**
     * Returns the index of the winner, or NONE.
     *
     * @param indexes the events of one key that the region or an input state holds
     */
    int selectWinner(IntArrayList indexes, Verdicts verdicts) {
        int[] candidates = indexes.intStream()
                .map(verdicts::skipCanceledEvents)
                .filter(index -> index != NONE)
                .sorted()
                .toArray();
        if (candidates.length == 0) {
            return NONE;
        }
        StateEvent newest = graph.getEvent(candidates[candidates.length - 1]);
        boolean isOneLineage = true;
        int sharedLength = newest.lineageLength;
        for (int index : candidates) {
            int length = EventOrder.countSharedLineage(newest, graph.getEvent(index));
            isOneLineage &= length == graph.getEvent(index).lineageLength;
            sharedLength = Math.min(sharedLength, length);
        }
        work.addOperations(candidates.length, 100);
        if (isOneLineage) {
            return newest.index;
        }
        return newest.isPowerEvent() && newest.getMembership() == Membership.NONE
                ? selectByRank(listLineages(candidates, sharedLength, verdicts))
                : selectHead(candidates);
    }

    /** Returns the live events of the lineages of {@code candidates}, without the oldest {@code sharedLength} of each. */
    private List<RankedEvent> listLineages(int[] candidates, int sharedLength, Verdicts verdicts) {
        List<RankedEvent> events = new ArrayList<>();
        IntSet visited = new IntOpenHashSet();
        for (int index : candidates) {
            while (index != NONE && graph.getEvent(index).lineageLength > sharedLength && visited.add(index)) {
                StateEvent event = graph.getEvent(index);
                events.add(rankEvent(event, verdicts, work));
                index = verdicts.skipCanceledEvents(AuthGraph.getIndex(event.getReplacedEvent()));
            }
        }
        work.addOperations(events.size(), 300);
        return events;
    }

    static RankedEvent rankEvent(StateEvent event, Verdicts verdicts, WorkCounter work) {
        boolean hasDemotion = Restrictions.listLevelChanges(event, work).stream()
                .anyMatch(change -> Restrictions.isDemotion(event, change));
        return new RankedEvent(event, verdicts.findRank(event), hasDemotion);
    }

    private int selectByRank(List<RankedEvent> events) {
        events.sort(RANK_ORDER);
        StateEvent winner = events.getFirst().event;
        for (RankedEvent next : events) {
            boolean isSuccessor = winner.change.kind() == StateChange.Kind.POWER_LEVELS
                    ? next.event.hasInLineage(winner)
                    : causalOrder.isAncestor(winner.index, next.event.index);
            winner = isSuccessor ? next.event : winner;
        }
        return winner.index;
    }

    private int selectHead(int[] candidates) {
        StateEvent winner = graph.getEvent(candidates[candidates.length - 1]);
        int lastHead = NONE;
        for (int i = candidates.length - 1; i >= 0; i--) {
            StateEvent event = graph.getEvent(candidates[i]);
            if (event.index != lastHead && heads.addUnlessSuperseded(event.index, lastHead)) {
                lastHead = event.index;
                winner = HEAD_ORDER.compare(event, winner) > 0 ? event : winner;
            }
        }
        heads.releasePasts();
        return winner.index;
    }

    private static int getStrength(StateEvent event) {
        if (Restrictions.isRemoval(event)) {
            return event.getMembership() == Membership.BAN ? 3 : 2;
        }
        return Restrictions.isOwnMembership(event) && event.getMembership() != Membership.KNOCK ? 1 : 0;
    }
}
