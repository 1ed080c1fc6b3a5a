package org.dunmore.weft.federation.wire;

import java.util.Arrays;
import java.util.BitSet;

/**
 * Predicts the parents of a pack's entries, in order. An origin cites its tips, so no parent is an ancestor of another or
 * of the origin's previous event, and origins that have received the same packs cite the same events.
 */
final class ParentModel {
    static final int CONTEXT_COUNT = 1 << 11;

    /** The greatest distance of a candidate, which bounds the decisions for one entry. */
    private static final int MAX_DISTANCE = 1024;

    /** Encodes or decodes whether the entry at {@code candidateIndex} is a parent. */
    interface DecisionCoder {
        boolean codeDecision(int context, int candidateIndex);
    }

    /** For each entry, the indexes of itself and its ancestors. */
    private final BitSet[] causalPasts;

    private final BitSet[] parentDistances;
    private final int[] lastChildIndexes;
    private final int[] lastIndexesByOrigin;

    /** The last two decisions on each entry. */
    private final int[] decisionHistories;

    private int decisionCount;

    ParentModel(int eventCount) {
        causalPasts = new BitSet[eventCount];
        parentDistances = new BitSet[eventCount];
        decisionHistories = new int[eventCount];
        lastChildIndexes = new int[eventCount];
        Arrays.fill(lastChildIndexes, -1);
        lastIndexesByOrigin = lastChildIndexes.clone();
    }

    int getDecisionCount() {
        return decisionCount;
    }

    /** Calls {@code coder} for each entry before {@code index} that is not yet a known ancestor, the nearest first. */
    void codeParents(int index, int originIndex, DecisionCoder coder) {
        BitSet past = new BitSet(index + 1);
        BitSet distances = new BitSet();
        if (lastIndexesByOrigin[originIndex] >= 0) {
            past.or(causalPasts[lastIndexesByOrigin[originIndex]]);
        }
        // The latest earlier entry that also cites this entry's last coded parent.
        int siblingIndex = -1;
        int minIndex = Math.max(0, index - MAX_DISTANCE);
        for (int candidate = past.previousClearBit(index - 1);
                candidate >= minIndex;
                candidate = past.previousClearBit(candidate - 1)) {
            int context = decisionHistories[candidate];
            context = appendBit(context, lastChildIndexes[candidate] >= 0);
            context = appendBit(context, distances.isEmpty());
            context = appendBit(context, past.get(candidate + 1));
            context = appendBit(context, past.get(candidate + 2));
            context = appendBit(context, candidate > 0 && past.get(candidate - 1));
            context = appendBit(context, causalPasts[index - 1].get(candidate));
            context = appendBit(context, siblingIndex >= 0);
            context = appendBit(context, siblingIndex >= 0 && causalPasts[siblingIndex].get(candidate));
            context = appendBit(
                    context, siblingIndex >= 0 && parentDistances[siblingIndex].get(siblingIndex - candidate));
            boolean cited = coder.codeDecision(context, candidate);
            decisionCount++;
            decisionHistories[candidate] = appendBit(decisionHistories[candidate], cited) & 3;
            if (cited) {
                past.or(causalPasts[candidate]);
                distances.set(index - candidate);
                siblingIndex = lastChildIndexes[candidate];
                lastChildIndexes[candidate] = index;
            }
        }
        past.set(index);
        causalPasts[index] = past;
        parentDistances[index] = distances;
        lastIndexesByOrigin[originIndex] = index;
    }

    private static int appendBit(int bits, boolean bit) {
        return 2 * bits + (bit ? 1 : 0);
    }
}
