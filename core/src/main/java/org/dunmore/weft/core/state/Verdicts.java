package org.dunmore.weft.core.state;

import static org.dunmore.weft.core.state.AuthGraph.NONE;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.BitSet;
import org.dunmore.weft.core.collection.PersistentBitSet;

/** The canceled events and the ranks at one point of a ranked replay. Events are only ever canceled, and ranks lowered. */
final class Verdicts {
    /** By slot of the region. */
    final BitSet canceled;

    /** How often this instance has lowered a rank. */
    int loweringCount;

    private final long[] ranks;
    private final AuthGraph graph;
    private final ReplayRegion region;
    private final PersistentBitSet canceledInInputs;

    /** By the index of a canceled event: an older event of its lineage, with only canceled events between them. */
    private final Int2IntMap fallbacks = new Int2IntOpenHashMap(0);

    Verdicts(AuthGraph graph, ReplayRegion region, PersistentBitSet canceledInInputs) {
        this.graph = graph;
        this.region = region;
        this.canceledInInputs = canceledInInputs;
        canceled = new BitSet();
        ranks = new long[region.size()];
        for (int slot = 0; slot < ranks.length; slot++) {
            ranks[slot] = region.getEvent(slot).getSenderLevel();
        }
    }

    Verdicts(Verdicts original) {
        graph = original.graph;
        region = original.region;
        canceledInInputs = original.canceledInInputs;
        canceled = (BitSet) original.canceled.clone();
        ranks = original.ranks.clone();
    }

    long getRank(int slot) {
        return ranks[slot];
    }

    /** Like {@link #getRank}, also for an event outside the region. */
    long findRank(StateEvent event) {
        int slot = region.findSlot(event.index);
        return slot == NONE ? event.getSenderLevel() : ranks[slot];
    }

    void lowerRank(int slot, long level) {
        if (level < ranks[slot]) {
            ranks[slot] = level;
            loweringCount++;
        }
    }

    /** Returns the elements of {@code slots} that are not canceled and have at least {@code minRank}. */
    BitSet selectLiveEvents(BitSet slots, long minRank) {
        BitSet selected = new BitSet();
        for (int slot = slots.nextSetBit(0); slot >= 0; slot = slots.nextSetBit(slot + 1)) {
            if (!canceled.get(slot) && ranks[slot] >= minRank) {
                selected.set(slot);
            }
        }
        return selected;
    }

    /** Returns the first event of the lineage of {@code startIndex} that is not canceled, or NONE, with path compression. */
    int skipCanceledEvents(int startIndex) {
        int result = startIndex;
        while (result != NONE && isCanceled(result)) {
            result = getFallback(result);
        }
        for (int index = startIndex; index != result; ) {
            int next = getFallback(index);
            fallbacks.put(index, result);
            index = next;
        }
        return result;
    }

    private int getFallback(int index) {
        return fallbacks.getOrDefault(
                index, AuthGraph.getIndex(graph.getEvent(index).getReplacedEvent()));
    }

    boolean isCanceled(int index) {
        int slot = region.findSlot(index);
        return slot == NONE ? canceledInInputs.contains(index) : canceled.get(slot);
    }
}
