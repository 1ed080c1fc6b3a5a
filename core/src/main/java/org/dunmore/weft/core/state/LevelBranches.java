package org.dunmore.weft.core.state;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Comparator;
import java.util.function.BinaryOperator;
import org.dunmore.weft.core.state.KeyWinners.RankedEvent;
import org.jspecify.annotations.Nullable;

/**
 * Compares two power levels events as {@link KeyWinners} does, without a walk over their lineages for each comparison.
 * The verdicts of those lineages must not change while an instance is in use.
 */
final class LevelBranches {
    private static final Comparator<@Nullable RankedEvent> ORDER = Comparator.nullsLast(KeyWinners.RANK_ORDER);

    private final Verdicts verdicts;
    private final WorkCounter work;

    /** A Fenwick tree, by event index: the best of the newest {@code lowestOneBit(lineageLength)} events of its lineage. */
    private final Int2ObjectMap<@Nullable RankedEvent> bestInBlock = new Int2ObjectOpenHashMap<>(0);

    /** By event index: the result of {@link #rankEvent}. */
    private final Int2ObjectMap<RankedEvent> rankedEvents = new Int2ObjectOpenHashMap<>(0);

    LevelBranches(Verdicts verdicts, WorkCounter work) {
        this.verdicts = verdicts;
        this.work = work;
    }

    /** Returns a positive number if {@code first} wins against {@code second}, and a negative one if it loses. */
    int compareBranches(StateEvent first, StateEvent second) {
        int sharedLength = EventOrder.countSharedLineage(first, second);
        return ORDER.compare(findBestEvent(second, sharedLength), findBestEvent(first, sharedLength));
    }

    /** Returns the best live event of the lineage of {@code newest} without its oldest {@code skippedLength}, or null. */
    private @Nullable RankedEvent findBestEvent(StateEvent newest, int skippedLength) {
        RankedEvent best = null;
        for (int length = newest.lineageLength; length > skippedLength; ) {
            StateEvent event = newest.findInLineage(length);
            int blockStart = length - Integer.lowestOneBit(length);
            boolean usesBlock = blockStart >= skippedLength;
            best = selectBetter(best, usesBlock ? findBestInBlock(event, blockStart) : rankEvent(event));
            length = usesBlock ? blockStart : length - 1;
            work.addOperations(1, 20);
        }
        return best;
    }

    private @Nullable RankedEvent findBestInBlock(StateEvent newest, int blockStart) {
        if (!bestInBlock.containsKey(newest.index)) {
            StateEvent replaced = newest.getReplacedEvent();
            RankedEvent older = replaced == null ? null : findBestEvent(replaced, blockStart);
            bestInBlock.put(newest.index, selectBetter(rankEvent(newest), older));
        }
        return bestInBlock.get(newest.index);
    }

    /** Returns null if {@code event} is canceled. */
    private @Nullable RankedEvent rankEvent(StateEvent event) {
        return verdicts.isCanceled(event.index)
                ? null
                : rankedEvents.computeIfAbsent(event.index, _ -> verdicts.rankEvent(event.index));
    }

    private static @Nullable RankedEvent selectBetter(@Nullable RankedEvent first, @Nullable RankedEvent second) {
        return BinaryOperator.minBy(ORDER).apply(first, second);
    }
}
