package org.dunmore.weft.core.state;

import static org.dunmore.weft.core.state.AuthGraph.NONE;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.StateChange;

/**
 * Finds what an event reads in place of a canceled auth event, in one sweep. The lineage alone would not do: a canceled
 * event can have won its key against a live ban or demotion, which the lineage then omits.
 */
final class LiveAncestors {
    /** The result of {@link #findReplacement} for more than {@link #MAX_HEADS} heads. */
    static final int AMBIGUOUS = -2;

    private static final int MAX_HEADS = 16;

    private final ReplayRegion region;
    private final ReplayCache cache;
    private final Verdicts verdicts;
    private final WorkCounter work;
    private final LevelBranches levelBranches;

    /** By key index: the live events among the first {@link #indexedSlotCount} of the region. */
    private final Int2ObjectMap<SparseEventSet> eventsByKey = new Int2ObjectOpenHashMap<>(0);

    private final List<ReplayEvent> heads = new ArrayList<>();
    private final List<CompactPast> headPasts = new ArrayList<>();
    private int indexedSlotCount;

    LiveAncestors(ReplayRegion region, Verdicts verdicts, WorkCounter work) {
        this.region = region;
        cache = region.cache;
        this.verdicts = verdicts;
        this.work = work;
        levelBranches = new LevelBranches(verdicts, work);
    }

    /** Returns an event index, NONE or AMBIGUOUS. The sweep must have decided all events before {@code slot}. */
    int findReplacement(int slot, int authIndex) {
        indexLiveEvents(slot);
        // In the state before this event, its ancestors with the key had lost to the fallback or were canceled.
        ReplayEvent oldestCanceled = verdicts.findOldestCanceled(authIndex);
        int fallback = oldestCanceled.replacedIndex;
        SparseEventSet events = eventsByKey.get(oldestCanceled.keyIndex);
        heads.clear();
        headPasts.clear();
        if (events != null) {
            collectHeads(events, cache.getPast(region.getEvent(slot)), cache.getPast(oldestCanceled));
        }
        if (heads.isEmpty()) {
            return fallback;
        }
        if (fallback != NONE && (uniteHeadPasts(fallback >>> 6) & 1L << fallback) == 0) {
            heads.add(cache.getEvent(fallback));
        }
        if (heads.size() == 1) {
            return heads.getFirst().index;
        }
        Comparator<StateEvent> order = selectHeadOrder(cache.getEvent(authIndex).event);
        return heads.size() > MAX_HEADS
                ? AMBIGUOUS
                : heads.stream().map(head -> head.event).max(order).orElseThrow().index;
    }

    private void indexLiveEvents(int endSlot) {
        BitSet canceled = verdicts.canceled;
        for (int slot = canceled.nextClearBit(indexedSlotCount);
                slot < endSlot;
                slot = canceled.nextClearBit(slot + 1)) {
            ReplayEvent event = region.getEvent(slot);
            eventsByKey
                    .computeIfAbsent(event.keyIndex, _ -> new SparseEventSet())
                    .addEvent(event.index);
        }
        indexedSlotCount = endSlot;
    }

    private Comparator<StateEvent> selectHeadOrder(StateEvent authEvent) {
        if (authEvent.change.kind() == StateChange.Kind.POWER_LEVELS) {
            return levelBranches::compareBranches;
        }
        return authEvent.getMembership() == Membership.NONE
                ? Comparator.comparingLong(verdicts::findRank).thenComparing(KeyWinners.HEAD_ORDER)
                : KeyWinners.HEAD_ORDER;
    }

    /** Collects the maximal {@code events} that are in {@code past} and not in {@code excluded}, or more than MAX_HEADS of them. */
    private void collectHeads(SparseEventSet events, CompactPast past, CompactPast excluded) {
        int sharedWordCount = past.countSharedWords(excluded);
        int wordNumber = events.getWordCount() - 1;
        for (; wordNumber >= 0 && events.getWordIndex(wordNumber) >= sharedWordCount; wordNumber--) {
            int wordIndex = events.getWordIndex(wordNumber);
            long bits = events.getWord(wordNumber) & past.getWord(wordIndex);
            bits = bits == 0 ? 0 : bits & ~excluded.getWord(wordIndex);
            bits = bits == 0 ? 0 : bits & ~uniteHeadPasts(wordIndex);
            while (bits != 0 && heads.size() <= MAX_HEADS) {
                heads.add(cache.getEvent(wordIndex * Long.SIZE + Long.SIZE - 1 - Long.numberOfLeadingZeros(bits)));
                headPasts.add(cache.getPast(heads.getLast()));
                bits &= ~Long.highestOneBit(bits) & ~headPasts.getLast().getWord(wordIndex);
            }
        }
        work.addOperations((events.getWordCount() - wordNumber + 20L) * (heads.size() + 1), 5);
    }

    private long uniteHeadPasts(int wordIndex) {
        long word = 0;
        for (CompactPast past : headPasts) {
            word |= past.getWord(wordIndex);
        }
        return word;
    }
}
