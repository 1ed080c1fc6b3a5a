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
import org.dunmore.weft.core.auth.StateKeyTable;

/** Selects the event that a key maps to after a ranked replay (docs/spec/resolution.md). */
final class KeyWinners {
    static final Comparator<StateEvent> HEAD_ORDER =
            Comparator.comparingInt(KeyWinners::getStrength).thenComparing(EventOrder::compareTimestampAndId);
    static final Comparator<RankedEvent> RANK_ORDER = Comparator.comparingLong(RankedEvent::rank)
            .thenComparingInt(ranked -> -ranked.getDepth())
            .thenComparing(RankedEvent::hasDemotion)
            .thenComparing(RankedEvent::event, EventOrder::compareTimestampAndId)
            .reversed();

    private final AuthGraph graph;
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
        this.work = work;
        heads = new WrittenEvents(graph, causalOrder);
    }

    /**
     * Returns the index of the winner, or NONE.
     *
     * @param indexes the events of one key that the region or an input state holds
     */
    int selectWinner(IntArrayList indexes, ReplayRegion region, Verdicts verdicts) {
        work.addOperations(indexes.size(), 40);
        if (graph.getKeyIndex(indexes.getInt(0)) == StateKeyTable.POWER_LEVELS_INDEX) {
            return LevelsWinner.selectWinner(region, indexes, verdicts);
        }
        IntArrayList candidates = new IntArrayList();
        for (int i = 0; i < indexes.size(); i++) {
            int index = verdicts.skipCanceledEvents(indexes.getInt(i));
            // A live event of the region is itself in the list.
            if (index != NONE && (index == indexes.getInt(i) || region.findSlot(index) == NONE)) {
                candidates.add(index);
            }
        }
        if (candidates.isEmpty()) {
            return NONE;
        }
        candidates.sort(null);
        StateEvent newest = graph.getEvent(candidates.topInt());
        return newest.isPowerEvent() && newest.getMembership() == Membership.NONE
                ? selectSetting(candidates.toIntArray(), region.cache, verdicts)
                : selectHead(candidates.toIntArray(), region.cache);
    }

    /** Selects among join rules or seals. */
    private int selectSetting(int[] candidates, ReplayCache cache, Verdicts verdicts) {
        StateEvent newest = graph.getEvent(candidates[candidates.length - 1]);
        boolean isOneLineage = true;
        int sharedLength = newest.lineageLength;
        for (int index : candidates) {
            int length = EventOrder.countSharedLineage(newest, graph.getEvent(index));
            isOneLineage &= length == graph.getEvent(index).lineageLength;
            sharedLength = Math.min(sharedLength, length);
        }
        work.addOperations(candidates.length, 100);
        return isOneLineage ? newest.index : selectByRank(listLineages(candidates, sharedLength, verdicts), cache);
    }

    /** Returns the live events of the lineages of {@code candidates}, without the oldest {@code sharedLength} of each. */
    private List<RankedEvent> listLineages(int[] candidates, int sharedLength, Verdicts verdicts) {
        List<RankedEvent> events = new ArrayList<>();
        IntSet visited = new IntOpenHashSet();
        for (int index : candidates) {
            while (index != NONE && graph.getEvent(index).lineageLength > sharedLength && visited.add(index)) {
                StateEvent event = graph.getEvent(index);
                events.add(verdicts.rankEvent(index));
                index = verdicts.skipCanceledEvents(AuthGraph.getIndex(event.getReplacedEvent()));
            }
        }
        work.addOperations(events.size(), 300);
        return events;
    }

    private static int selectByRank(List<RankedEvent> events, ReplayCache cache) {
        events.sort(RANK_ORDER);
        StateEvent winner = events.getFirst().event;
        for (RankedEvent next : events) {
            winner = cache.isAncestor(winner.index, next.event.index) ? next.event : winner;
        }
        return winner.index;
    }

    private int selectHead(int[] candidates, ReplayCache cache) {
        StateEvent winner = graph.getEvent(candidates[candidates.length - 1]);
        int lastHead = NONE;
        CompactPast lastPast = null;
        for (int i = candidates.length - 1; i >= 0; i--) {
            int index = candidates[i];
            boolean isRepeated = i + 1 < candidates.length && candidates[i + 1] == index;
            // Two pasts decide for nearly all candidates of a split.
            if (isRepeated
                    || (lastPast != null
                            && (lastPast.contains(index)
                                    || cache.isAncestor(index, candidates[candidates.length - 1])))) {
                continue;
            }
            work.addOperations(1, 200);
            if (heads.addUnlessSuperseded(index, lastHead)) {
                StateEvent event = graph.getEvent(index);
                lastHead = index;
                lastPast = i == 0 ? null : cache.getPast(cache.getEvent(index));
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
