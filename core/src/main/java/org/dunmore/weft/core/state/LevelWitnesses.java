package org.dunmore.weft.core.state;

import static org.dunmore.weft.core.state.AuthGraph.NONE;
import static org.dunmore.weft.core.state.AuthGraph.POWER_LEVELS_ROLE;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import org.dunmore.weft.core.collection.PersistentBitSet;
import org.jspecify.annotations.Nullable;

/** Decides whether an event ignores a witness of the loss of its power levels, in one sweep (docs/resolution.md). */
final class LevelWitnesses {
    private final AuthGraph graph;
    private final ReplayRegion region;
    private final CausalOrder causalOrder;
    private final Verdicts verdicts;
    private final StateEvent winner;
    private final long roundRank;
    private final WorkCounter work;
    private final int[] witnessIndexes;

    /** By the index of lost power levels: the result of {@link #findLostLevels}. */
    private final Int2IntMap lostLevels = new Int2IntOpenHashMap(0);

    /** The sorted indexes of the 64-bit words that hold lost power levels or an event under them. */
    private int[] wordIndexes = new int[0];

    /** By element of {@link #wordIndexes}, then by binary digit: for 64 events, the number of witnesses that follow each. */
    private long[][] countDigits = new long[0][];

    /** @param initialWinner power levels whose lineage counts like that of {@code winner} for the levels of a witness */
    LevelWitnesses(
            AuthGraph graph,
            ReplayRegion region,
            CausalOrder causalOrder,
            Verdicts verdicts,
            BitSet candidates,
            StateEvent winner,
            @Nullable StateEvent initialWinner,
            long roundRank,
            WorkCounter work) {
        this.graph = graph;
        this.region = region;
        this.causalOrder = causalOrder;
        this.verdicts = verdicts;
        this.winner = winner;
        this.roundRank = roundRank;
        this.work = work;
        witnessIndexes = candidates.stream()
                .filter(slot -> verdicts.getRank(slot) >= roundRank)
                .map(region::getIndex)
                .filter(index -> citesLineage(index, winner) || citesLineage(index, initialWinner))
                .toArray();
    }

    /** Returns whether {@code event} has live, lost power levels and ignores no witness. Its ancestors must be decided. */
    boolean lacksWitness(StateEvent event) {
        int lost = findLostLevels(getLevelsIndex(event.index));
        if (lost == NONE) {
            return false;
        }
        if (wordIndexes.length == 0) {
            countWitnesses();
        }
        // Every witness that follows the event also follows its power levels.
        return getWitnessCount(lost) == getWitnessCount(event.index);
    }

    /** Returns the newest live, lost event of a lineage with at least the round's rank, or else the oldest, or NONE. */
    private int findLostLevels(int startIndex) {
        IntArrayList path = new IntArrayList();
        int index = startIndex;
        for (; !lostLevels.containsKey(index) && isLost(index); index = getLevelsIndex(index)) {
            path.add(index);
        }
        int result = lostLevels.getOrDefault(index, NONE);
        while (!path.isEmpty()) {
            index = path.popInt();
            if (!verdicts.isCanceled(index)
                    && (result == NONE || verdicts.findRank(graph.getEvent(index)) >= roundRank)) {
                result = index;
            }
            lostLevels.put(index, result);
            work.addOperations(1, 100);
        }
        return result;
    }

    private void countWitnesses() {
        BitSet counted = new BitSet();
        for (int slot = 0; slot < region.size(); slot++) {
            int levels = getLevelsIndex(region.getIndex(slot));
            if (isLost(levels)) {
                counted.set(region.getIndex(slot));
            }
            for (; isLost(levels) && !counted.get(levels); levels = getLevelsIndex(levels)) {
                counted.set(levels);
            }
        }
        wordIndexes =
                counted.stream().map(index -> index / Long.SIZE).distinct().toArray();
        countDigits = new long[wordIndexes.length][Integer.SIZE - Integer.numberOfLeadingZeros(witnessIndexes.length)];
        for (int witness : witnessIndexes) {
            PersistentBitSet past = causalOrder.getPast(witness);
            for (int wordNumber = 0; wordNumber < wordIndexes.length; wordNumber++) {
                incrementCounts(countDigits[wordNumber], past.getWord(wordIndexes[wordNumber]));
            }
            work.addOperations(wordIndexes.length, 6);
        }
        work.addOperations(region.size(), 50);
    }

    private static void incrementCounts(long[] digits, long events) {
        long carry = events;
        for (int digit = 0; carry != 0; digit++) {
            digits[digit] ^= carry;
            carry &= ~digits[digit];
        }
    }

    private int getWitnessCount(int index) {
        long[] digits = countDigits[Arrays.binarySearch(wordIndexes, index / Long.SIZE)];
        int count = 0;
        for (int digit = 0; digit < digits.length; digit++) {
            count |= (int) (digits[digit] >>> index & 1) << digit;
        }
        return count;
    }

    private int getLevelsIndex(int index) {
        return graph.getAuthIndex(index, POWER_LEVELS_ROLE);
    }

    private boolean citesLineage(int index, @Nullable StateEvent newestLevels) {
        StateEvent levels = graph.findEvent(getLevelsIndex(index));
        return levels != null && newestLevels != null && newestLevels.hasInLineage(levels);
    }

    private boolean isLost(int levelsIndex) {
        return levelsIndex != NONE && !winner.hasInLineage(graph.getEvent(levelsIndex));
    }
}
