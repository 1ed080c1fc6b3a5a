package org.dunmore.weft.core.state;

import static org.dunmore.weft.core.state.AuthGraph.NONE;

import it.unimi.dsi.fastutil.objects.ObjectArrays;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.dunmore.weft.core.collection.PersistentBitSet;
import org.dunmore.weft.core.state.ReplayEvent.Restriction;

/**
 * Finds the events of a region whose use of a right conflicts with a restriction that they <em>ignore</em>: one that is
 * concurrent, or is canceled in the state before them. Each pair is tested with the past of its later event, 64 pairs in
 * one operation.
 */
final class ConflictSearch {
    /** Bounds the memory for power levels events that change thousands of entries each. A <em>pass</em> tests that many. */
    private static final int MAX_PENDING_RESTRICTIONS = 1 << 16;

    private final ReplayRegion region;
    private final ReplayCache cache;
    private final PersistentBitSet everCanceled;
    private final IntFunction<RoomState> statesAfter;
    private final BitSet skippedSlots;
    private final UseSource useSource;
    private final WorkCounter work;
    private final Map<Right, Integer> groupNumbers = new HashMap<>();
    private final List<Entry> pendingRestrictions = new ArrayList<>();
    private Group[] groups = {};
    private long passId;

    /** A bit for each event index. */
    private long[] conflicting = {};

    interface UseSource {
        /** Calls {@link #testUses} for the event of {@code slot}. */
        void visitUses(int slot, ConflictSearch search);
    }

    /** The restrictions and the uses of one right that the pass has reached. The uses have complemented values. */
    private final class Group {
        final ValuedEventSet restrictions = new ValuedEventSet(work);
        final ValuedEventSet uses = new ValuedEventSet(work);
        boolean hasEverCanceledRestriction;

        // Over all restrictions of the pass.
        long minValue = Long.MAX_VALUE;
        int lastIndex;
    }

    private record Entry(ReplayEvent event, Group group, long value) {}

    /** @param skippedSlots the events that {@code useSource} is not asked for */
    ConflictSearch(
            ReplayRegion region,
            PersistentBitSet everCanceled,
            IntFunction<RoomState> statesAfter,
            BitSet skippedSlots,
            UseSource useSource,
            WorkCounter work) {
        this.region = region;
        this.everCanceled = everCanceled;
        this.statesAfter = statesAfter;
        this.skippedSlots = skippedSlots;
        this.useSource = useSource;
        this.work = work;
        cache = region.cache;
        passId = cache.createPassId();
    }

    /** The calls must be in the order of the events' indexes. */
    void addRestriction(ReplayEvent event, Restriction restriction) {
        Right right = restriction.right();
        if (findGroupNumber(right) == NONE) {
            right.groupNumber = groupNumbers.size();
            groupNumbers.put(right, right.groupNumber);
            groups = ObjectArrays.grow(groups, groupNumbers.size());
            groups[right.groupNumber] = new Group();
            work.addOperations(1, 200);
        }
        Group group = groups[right.groupNumber];
        group.minValue = Math.min(group.minValue, restriction.value());
        group.lastIndex = event.index;
        pendingRestrictions.add(new Entry(event, group, restriction.value()));
        if (pendingRestrictions.size() == MAX_PENDING_RESTRICTIONS) {
            runPass();
        }
    }

    /** Returns the indexes of the conflicting events. */
    BitSet findConflicts() {
        if (!pendingRestrictions.isEmpty()) {
            runPass();
        }
        return BitSet.valueOf(conflicting);
    }

    /** Tests the use of each of {@code rights} with {@code value} by {@code event}. */
    void testUses(ReplayEvent event, Right[] rights, long value) {
        int index = event.index;
        for (Right right : rights) {
            int groupNumber = findGroupNumber(right);
            if (groupNumber == NONE
                    || groups[groupNumber].minValue >= value
                    || (conflicting[index >>> 6] & 1L << index) != 0) {
                continue;
            }
            Group group = groups[groupNumber];
            if (ignoresRestriction(event, group, value)) {
                conflicting[index >>> 6] |= 1L << index;
            } else if (index < group.lastIndex) {
                group.uses.addEvent(index, ~value);
            }
        }
    }

    private int findGroupNumber(Right right) {
        return right.passId == passId ? right.groupNumber : lookUpGroup(right);
    }

    private int lookUpGroup(Right right) {
        right.passId = passId;
        right.groupNumber = groupNumbers.getOrDefault(right, NONE);
        return right.groupNumber;
    }

    private void runPass() {
        if (conflicting.length == 0) {
            conflicting = new long[region.getIndex(region.size() - 1) / Long.SIZE + 1];
        }
        Entry[] entries = pendingRestrictions.toArray(new Entry[0]);
        int markedCount = 0;
        int addedCount = 0;
        for (int slot = skippedSlots.nextClearBit(0);
                slot < region.size();
                slot = skippedSlots.nextClearBit(slot + 1)) {
            // The uses of an event do not meet its own restrictions.
            int index = region.getIndex(slot);
            while (markedCount < entries.length && entries[markedCount].event.index <= index) {
                markConcurrentUses(entries[markedCount++]);
            }
            while (addedCount < markedCount && entries[addedCount].event.index < index) {
                Entry entry = entries[addedCount++];
                entry.group.restrictions.addEvent(entry.event.index, entry.value);
                entry.group.hasEverCanceledRestriction |= everCanceled.contains(entry.event.index);
            }
            useSource.visitUses(slot, this);
            work.finishStep(1, 90);
        }
        while (markedCount < entries.length) {
            markConcurrentUses(entries[markedCount++]);
        }
        groupNumbers.clear();
        pendingRestrictions.clear();
        passId = cache.createPassId();
        work.finishStep(entries.length, 90);
    }

    private void markConcurrentUses(Entry restriction) {
        ValuedEventSet uses = restriction.group.uses;
        if (uses.hasValueBelow(~restriction.value)) {
            ReplayEvent event = restriction.event;
            uses.markEventsOutside(event.index, cache.getPast(event), ~restriction.value, conflicting);
        }
    }

    private boolean ignoresRestriction(ReplayEvent event, Group group, long useValue) {
        return group.restrictions.hasValueBelow(useValue)
                && group.restrictions.hasIgnoredEvent(
                        event.index,
                        cache.getPast(event),
                        group.hasEverCanceledRestriction
                                ? cache.getCanceledBefore(event, statesAfter)
                                : PersistentBitSet.EMPTY,
                        useValue);
    }
}
