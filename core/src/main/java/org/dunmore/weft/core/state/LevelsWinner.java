package org.dunmore.weft.core.state;

import static org.dunmore.weft.core.state.AuthGraph.NONE;

import it.unimi.dsi.fastutil.ints.Int2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectSortedMap;
import it.unimi.dsi.fastutil.ints.IntList;
import org.dunmore.weft.core.state.KeyWinners.RankedEvent;
import org.jspecify.annotations.Nullable;

/**
 * Selects the winner of the power levels in linear time. The lineages of the candidates form a tree, and the sort of
 * docs/spec/resolution.md amounts to taking, at each fork, the subtree with the best live event.
 */
final class LevelsWinner {
    private final ReplayRegion region;
    private final Verdicts verdicts;

    /** For each event, the best of the subtrees that follow it: by slot, and by index or NONE outside the region. */
    private final @Nullable Subtree[] subtrees;

    private final Int2ObjectSortedMap<Subtree> outsideSubtrees = new Int2ObjectAVLTreeMap<>();

    private static final class Subtree {
        // Both are NONE without a live event.
        int winner = NONE;
        int bestIndex = NONE;

        long bestRank = Long.MIN_VALUE;

        /** Adds the live event that precedes all others, and so has the shortest lineage. */
        void addRoot(int index, long rank) {
            winner = winner == NONE ? index : winner;
            if (rank >= bestRank) {
                bestIndex = index;
                bestRank = rank;
            }
        }
    }

    private LevelsWinner(ReplayRegion region, Verdicts verdicts) {
        this.region = region;
        this.verdicts = verdicts;
        subtrees = new Subtree[region.size()];
    }

    /** Returns the winner, or NONE, of the region's power levels and of {@code inputIndexes}. */
    static int selectWinner(ReplayRegion region, IntList inputIndexes, Verdicts verdicts) {
        return new LevelsWinner(region, verdicts).reduceTree(inputIndexes);
    }

    private int reduceTree(IntList inputIndexes) {
        for (int i = 0; i < inputIndexes.size(); i++) {
            if (region.findSlot(inputIndexes.getInt(i)) == NONE) {
                attachSubtree(inputIndexes.getInt(i), new Subtree());
            }
        }
        for (int i = region.levelsSlots.length - 1; i >= 0; i--) {
            int slot = region.levelsSlots[i];
            Subtree subtree = subtrees[slot];
            subtree = subtree == null ? new Subtree() : subtree;
            if (!verdicts.canceled.get(slot)) {
                subtree.addRoot(region.getIndex(slot), verdicts.getRank(slot));
            }
            attachSubtree(region.getEvent(slot).replacedIndex, subtree);
        }
        // The ancestors of an event outside the region are outside it too.
        while (outsideSubtrees.size() > 1) {
            ReplayEvent event = region.cache.getEvent(outsideSubtrees.lastIntKey());
            Subtree subtree = outsideSubtrees.remove(event.index);
            subtree.addRoot(event.index, event.senderLevel);
            attachSubtree(event.replacedIndex, subtree);
        }
        int root = outsideSubtrees.lastIntKey();
        int winner = outsideSubtrees.get(root).winner;
        return winner == NONE ? root : winner;
    }

    private void attachSubtree(int parent, Subtree subtree) {
        int slot = region.findSlot(parent);
        if (slot != NONE) {
            subtrees[slot] = selectBetter(subtrees[slot], subtree);
        } else {
            int liveParent = verdicts.skipCanceledEvents(parent);
            outsideSubtrees.put(liveParent, selectBetter(outsideSubtrees.get(liveParent), subtree));
        }
    }

    private Subtree selectBetter(@Nullable Subtree first, Subtree second) {
        if (first == null || first.winner == NONE) {
            return second;
        }
        return second.winner == NONE || KeyWinners.RANK_ORDER.compare(rankBest(first), rankBest(second)) < 0
                ? first
                : second;
    }

    private RankedEvent rankBest(Subtree subtree) {
        return verdicts.rankEvent(subtree.bestIndex);
    }
}
