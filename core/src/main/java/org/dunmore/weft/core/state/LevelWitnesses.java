package org.dunmore.weft.core.state;

import static org.dunmore.weft.core.state.AuthGraph.NONE;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import org.dunmore.weft.core.auth.StateKeyTable;

/** Decides whether an event ignores a witness of the loss of its power levels, in one sweep (docs/spec/resolution.md). */
final class LevelWitnesses {
    private final ReplayRegion region;
    private final ReplayCache cache;
    private final Verdicts verdicts;
    private final WinningLineage winner;
    private final WinningLineage initialWinner;
    private final long roundRank;
    private final WorkCounter work;

    /** The slots of the admitted events that had the round's rank at the start of the step. */
    private final BitSet candidates;

    /** By the index of lost power levels: the result of {@link #findLostLevels}. */
    private final Int2IntMap lostLevels = new Int2IntOpenHashMap(0);

    /** The sorted indexes of the 64-bit words that hold lost power levels or an event under them. */
    private int[] wordIndexes = new int[0];

    /** By element of {@link #wordIndexes}, then by binary digit: for 64 events, the number of witnesses that follow each. */
    private long[][] countDigits = new long[0][];

    /** @param initialWinner power levels whose lineage counts like that of {@code winner} for the levels of a witness */
    LevelWitnesses(
            ReplayRegion region,
            Verdicts verdicts,
            BitSet admitted,
            WinningLineage winner,
            WinningLineage initialWinner,
            long roundRank,
            WorkCounter work) {
        this.region = region;
        this.verdicts = verdicts;
        this.winner = winner;
        this.initialWinner = initialWinner;
        this.roundRank = roundRank;
        this.work = work;
        cache = region.cache;
        candidates = verdicts.selectByRank(admitted, roundRank);
    }

    /** Returns whether {@code event} has live, lost power levels and ignores no witness. Its ancestors must be decided. */
    boolean lacksWitness(ReplayEvent event) {
        int lost = winner.isLost(event.levelsIndex) ? findLostLevels(event.levelsIndex) : NONE;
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
        if (lostLevels.containsKey(startIndex)) {
            return lostLevels.get(startIndex);
        }
        IntArrayList path = new IntArrayList();
        int index = startIndex;
        for (; !lostLevels.containsKey(index) && winner.isLost(index); index = getLevelsIndex(index)) {
            path.add(index);
        }
        int result = lostLevels.getOrDefault(index, NONE);
        while (!path.isEmpty()) {
            index = path.popInt();
            if (!verdicts.isCanceled(index)
                    && (result == NONE || verdicts.findRank(cache.getEvent(index).event) >= roundRank)) {
                result = index;
            }
            lostLevels.put(index, result);
            work.addOperations(1, 100);
        }
        return result;
    }

    private void countWitnesses() {
        BitSet countedWords = new BitSet();
        BitSet countedLevels = new BitSet();
        for (int slot = 0; slot < region.size(); slot++) {
            int levels = region.getEvent(slot).levelsIndex;
            if (!verdicts.canceled.get(slot) && winner.isLost(levels)) {
                countedWords.set(region.getIndex(slot) / Long.SIZE);
                for (; winner.isLost(levels) && !countedLevels.get(levels); levels = getLevelsIndex(levels)) {
                    countedLevels.set(levels);
                    countedWords.set(levels / Long.SIZE);
                }
            }
        }
        wordIndexes = countedWords.stream().toArray();
        int[] witnessSlots = listFirstWitnesses();
        countDigits = new long[wordIndexes.length][Integer.SIZE - Integer.numberOfLeadingZeros(witnessSlots.length)];
        for (int slot : witnessSlots) {
            CompactPast past = cache.getPast(region.getEvent(slot));
            for (int wordNumber = 0; wordNumber < wordIndexes.length; wordNumber++) {
                incrementCounts(countDigits[wordNumber], past.getWord(wordIndexes[wordNumber]));
            }
            work.finishStep(wordIndexes.length, 6);
        }
        work.finishStep(region.size(), 30);
    }

    /**
     * Returns the slots of the witnesses, except some to which every path from lost power levels passes another witness. An
     * event that ignores such a witness also ignores the other one.
     */
    private int[] listFirstWitnesses() {
        IntArrayList witnessSlots = new IntArrayList();
        // By slot: whether every path from lost power levels to a child through this event passes a witness.
        boolean[] isWitnessed = new boolean[region.size()];
        for (int slot = 0; slot < region.size(); slot++) {
            ReplayEvent event = region.getEvent(slot);
            boolean followsWitnesses = areParentsWitnessed(event, isWitnessed);
            if (!followsWitnesses
                    && candidates.get(slot)
                    && (winner.containsLevels(event.levelsIndex) || initialWinner.containsLevels(event.levelsIndex))) {
                witnessSlots.add(slot);
                followsWitnesses = true;
            }
            isWitnessed[slot] = followsWitnesses
                    && !(event.keyIndex == StateKeyTable.POWER_LEVELS_INDEX && winner.isLost(event.index));
        }
        return witnessSlots.toIntArray();
    }

    private boolean areParentsWitnessed(ReplayEvent event, boolean[] isWitnessed) {
        if (event.parentIndexes == null) {
            return false;
        }
        for (int parent : event.parentIndexes) {
            int slot = region.findSlot(parent);
            if (slot == NONE || !isWitnessed[slot]) {
                return false;
            }
        }
        return true;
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
        return cache.getEvent(index).levelsIndex;
    }
}
