package org.dunmore.weft.core.state;

import static org.dunmore.weft.core.state.AuthGraph.NONE;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.StateChange;
import org.dunmore.weft.core.collection.PersistentBitSet;

/**
 * Finds what an event reads in place of a canceled auth event, in one sweep. The lineage alone would not do: a canceled
 * event can have won its key against a live ban or demotion, which the lineage then omits.
 */
final class LiveAncestors {
    /** The result of {@link #findReplacement} for more than {@link #MAX_HEADS} heads. */
    static final int AMBIGUOUS = -2;

    private static final int MAX_HEADS = 16;

    private final AuthGraph graph;
    private final ReplayRegion region;
    private final CausalOrder causalOrder;
    private final Verdicts verdicts;
    private final WorkCounter work;
    private final LevelBranches levelBranches;

    /** By key index: the live events among the first {@link #indexedSlotCount} of the region. */
    private final Int2ObjectMap<ValuedEventSet> eventsByKey = new Int2ObjectOpenHashMap<>(0);

    private int indexedSlotCount;

    LiveAncestors(AuthGraph graph, ReplayRegion region, CausalOrder causalOrder, Verdicts verdicts, WorkCounter work) {
        this.graph = graph;
        this.region = region;
        this.causalOrder = causalOrder;
        this.verdicts = verdicts;
        this.work = work;
        levelBranches = new LevelBranches(verdicts, work);
    }

    /** Returns an event index, NONE or AMBIGUOUS. The sweep must have decided all events before {@code slot}. */
    int findReplacement(int slot, int authIndex) {
        for (; indexedSlotCount < slot; indexedSlotCount++) {
            if (!verdicts.canceled.get(indexedSlotCount)) {
                int index = region.getIndex(indexedSlotCount);
                eventsByKey
                        .computeIfAbsent(graph.getKeyIndex(index), _ -> new ValuedEventSet(work))
                        .addEvent(index, 0);
            }
        }
        ValuedEventSet events = eventsByKey.get(graph.getKeyIndex(authIndex));
        int fallback = verdicts.skipCanceledEvents(authIndex);
        // In the state before this event, its ancestors with the key had lost to the fallback or were canceled.
        StateEvent oldestCanceled =
                graph.getEvent(authIndex).findInLineage(StateEvent.getLineageLength(graph.findEvent(fallback)) + 1);
        List<StateEvent> heads =
                events == null ? new ArrayList<>() : listHeads(events, region.getIndex(slot), oldestCanceled.index);
        if (fallback != NONE && heads.stream().noneMatch(head -> causalOrder.isAncestor(fallback, head.index))) {
            heads.add(graph.getEvent(fallback));
        }
        Comparator<StateEvent> order = selectHeadOrder(graph.getEvent(authIndex));
        return heads.size() > MAX_HEADS
                ? AMBIGUOUS
                : AuthGraph.getIndex(heads.stream().max(order).orElse(null));
    }

    private Comparator<StateEvent> selectHeadOrder(StateEvent authEvent) {
        if (authEvent.change.kind() == StateChange.Kind.POWER_LEVELS) {
            return levelBranches::compareBranches;
        }
        return authEvent.getMembership() == Membership.NONE
                ? Comparator.comparingLong(verdicts::findRank).thenComparing(KeyWinners.HEAD_ORDER)
                : KeyWinners.HEAD_ORDER;
    }

    /**
     * Returns the maximal elements of {@code events} that are ancestors of the event {@code index} and not of the event
     * {@code excludingIndex}, or more than MAX_HEADS of them.
     */
    private List<StateEvent> listHeads(ValuedEventSet events, int index, int excludingIndex) {
        List<StateEvent> heads = new ArrayList<>();
        List<PersistentBitSet> headPasts = new ArrayList<>();
        PersistentBitSet excluded = causalOrder.getPast(excludingIndex);
        PersistentBitSet past = causalOrder.getPast(index);
        for (int wordNumber = events.getWordCount() - 1; wordNumber >= 0; wordNumber--) {
            int wordIndex = events.getWordIndex(wordNumber);
            long bits = events.getWord(wordNumber) & past.getWord(wordIndex) & ~excluded.getWord(wordIndex);
            for (PersistentBitSet headPast : headPasts) {
                bits &= ~headPast.getWord(wordIndex);
            }
            while (bits != 0 && heads.size() <= MAX_HEADS) {
                int head = wordIndex * Long.SIZE + Long.SIZE - 1 - Long.numberOfLeadingZeros(bits);
                heads.add(graph.getEvent(head));
                headPasts.add(causalOrder.getPast(head));
                bits &= ~Long.highestOneBit(bits) & ~headPasts.getLast().getWord(wordIndex);
            }
        }
        work.addOperations((events.getWordCount() + 30L) * (heads.size() + 1), 3);
        return heads;
    }
}
