package org.dunmore.weft.core.state;

import static org.dunmore.weft.core.state.AuthGraph.NONE;

import java.util.BitSet;
import org.dunmore.weft.core.collection.PersistentBitSet;
import org.dunmore.weft.core.collection.SparseIntArray;
import org.dunmore.weft.core.state.KeyWinners.RankedEvent;

/** The canceled events and the ranks at one point of a ranked replay. Events are only ever canceled, and ranks lowered. */
final class Verdicts {
    /** By slot of the region. */
    final BitSet canceled;

    /** The slots that were active in a sweep that led to these verdicts. Their removals cancel nothing more. */
    final BitSet applied;

    /** How often this instance has lowered a rank. */
    int loweringCount;

    private final long[] ranks;
    private final ReplayRegion region;
    private final PersistentBitSet canceledInInputs;

    /** By the index of a canceled event: the distance to an older one of its lineage, with only canceled events between them. */
    private final SparseIntArray shortcuts = new SparseIntArray();

    Verdicts(ReplayRegion region, PersistentBitSet canceledInInputs) {
        this.region = region;
        this.canceledInInputs = canceledInInputs;
        canceled = new BitSet();
        applied = new BitSet();
        ranks = new long[region.size()];
        for (int slot = 0; slot < ranks.length; slot++) {
            ranks[slot] = region.getEvent(slot).senderLevel;
        }
    }

    Verdicts(Verdicts original) {
        region = original.region;
        canceledInInputs = original.canceledInInputs;
        canceled = (BitSet) original.canceled.clone();
        applied = (BitSet) original.applied.clone();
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

    RankedEvent rankEvent(int index) {
        ReplayEvent event = region.cache.getEvent(index);
        return new RankedEvent(event.event, findRank(event.event), region.cache.hasDemotion(event));
    }

    void lowerRank(int slot, long level) {
        if (level < ranks[slot]) {
            ranks[slot] = level;
            loweringCount++;
        }
    }

    /** Returns the elements of {@code slots} that are not canceled and have at least {@code minRank}. */
    BitSet selectLiveEvents(BitSet slots, long minRank) {
        BitSet live = (BitSet) slots.clone();
        live.andNot(canceled);
        return selectByRank(live, minRank);
    }

    /** Returns the elements of {@code slots} that have at least {@code minRank}. */
    BitSet selectByRank(BitSet slots, long minRank) {
        long[] words = slots.toLongArray();
        for (int wordIndex = 0; wordIndex < words.length; wordIndex++) {
            for (long bits = words[wordIndex]; bits != 0; bits &= bits - 1) {
                if (ranks[wordIndex * Long.SIZE + Long.numberOfTrailingZeros(bits)] < minRank) {
                    words[wordIndex] ^= Long.lowestOneBit(bits);
                }
            }
        }
        return BitSet.valueOf(words);
    }

    /** Returns the first event of the lineage of {@code startIndex} that is not canceled, or NONE. */
    int skipCanceledEvents(int startIndex) {
        return isCanceled(startIndex) ? findOldestCanceled(startIndex).replacedIndex : startIndex;
    }

    /** Returns the last of the canceled events with which the lineage of {@code startIndex} begins, with path compression. */
    ReplayEvent findOldestCanceled(int startIndex) {
        ReplayEvent oldest = followShortcut(startIndex);
        while (isCanceled(oldest.replacedIndex)) {
            oldest = followShortcut(oldest.replacedIndex);
        }
        for (int index = startIndex; index > oldest.index; ) {
            int next = followShortcut(index).replacedIndex;
            shortcuts.setInt(index, index - oldest.index);
            index = next;
        }
        return oldest;
    }

    /** Returns false for NONE. */
    boolean isCanceled(int index) {
        int slot = region.findSlot(index);
        return slot == NONE ? index != NONE && canceledInInputs.contains(index) : canceled.get(slot);
    }

    private ReplayEvent followShortcut(int index) {
        return region.cache.getEvent(index - shortcuts.getInt(index));
    }
}
