package org.dunmore.weft.core.state;

import it.unimi.dsi.fastutil.ints.Int2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectSortedMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.dunmore.weft.core.collection.PersistentBitSet;
import org.dunmore.weft.core.state.Restrictions.Subject;

/**
 * Finds the events of a region whose use of a right conflicts with a restriction that they <em>ignore</em>: one that is
 * concurrent, or is canceled in the state before them. Each pair is tested with the past of its later event, 64 pairs in
 * one operation, and the pasts are needed in causal order.
 */
final class ConflictSearch {
    /** Bounds the memory for power levels events that change thousands of entries each. */
    private static final int MAX_PENDING_RESTRICTIONS = 1 << 16;

    private final ReplayRegion region;
    private final CausalOrder causalOrder;
    private final PersistentBitSet everCanceled;
    private final IntFunction<PersistentBitSet> canceledBefore;
    private final UseSource useSource;
    private final WorkCounter work;
    private final Map<Subject, Map<String, Group>> groups = new EnumMap<>(Subject.class);
    private final Int2ObjectSortedMap<List<Entry>> restrictionsByIndex = new Int2ObjectAVLTreeMap<>();
    private int pendingCount;

    /** A bit for each event index. */
    private final long[] conflicting;

    interface UseSource {
        void visitUses(int slot, Restrictions.Visitor visitor);
    }

    /** The restrictions and the uses of one subject and name that the search has passed. The uses have complemented values. */
    private final class Group {
        final ValuedEventSet restrictions = new ValuedEventSet(work);
        final ValuedEventSet uses = new ValuedEventSet(work);
        boolean hasEverCanceledRestriction;
    }

    private record Entry(Group group, long value) {}

    /** @param canceledBefore maps the index of an event to the events that are canceled in the state before it */
    ConflictSearch(
            ReplayRegion region,
            CausalOrder causalOrder,
            PersistentBitSet everCanceled,
            IntFunction<PersistentBitSet> canceledBefore,
            UseSource useSource,
            WorkCounter work) {
        this.region = region;
        this.causalOrder = causalOrder;
        this.everCanceled = everCanceled;
        this.canceledBefore = canceledBefore;
        this.useSource = useSource;
        this.work = work;
        conflicting = new long[region.getIndex(region.size() - 1) / Long.SIZE + 1];
    }

    void addRestriction(int index, Subject subject, String name, long value) {
        Group group = groups.computeIfAbsent(subject, _ -> new HashMap<>()).computeIfAbsent(name, _ -> new Group());
        restrictionsByIndex.computeIfAbsent(index, _ -> new ArrayList<>(1)).add(new Entry(group, value));
        work.addOperations(1, 200);
        if (++pendingCount == MAX_PENDING_RESTRICTIONS) {
            searchPending();
        }
    }

    /** Returns the indexes of the conflicting events. */
    BitSet findConflicts() {
        if (pendingCount > 0) {
            searchPending();
        }
        return BitSet.valueOf(conflicting);
    }

    private void searchPending() {
        for (int slot = 0; slot < region.size(); slot++) {
            int index = region.getIndex(slot);
            List<Entry> restrictions = restrictionsByIndex.getOrDefault(index, List.of());
            restrictions.forEach(entry -> markConcurrentUses(index, entry));
            useSource.visitUses(slot, (subject, name, value) -> {
                Group group = groups.getOrDefault(subject, Map.of()).get(name);
                if (group != null && ignoresRestriction(index, group, value)) {
                    conflicting[index / Long.SIZE] |= 1L << index;
                } else if (group != null) {
                    group.uses.addEvent(index, ~value);
                }
            });
            for (Entry entry : restrictions) {
                entry.group.restrictions.addEvent(index, entry.value);
                entry.group.hasEverCanceledRestriction |= everCanceled.contains(index);
            }
        }
        work.addOperations(region.size(), 100);
        groups.clear();
        restrictionsByIndex.clear();
        pendingCount = 0;
    }

    private void markConcurrentUses(int index, Entry restriction) {
        ValuedEventSet uses = restriction.group.uses;
        if (uses.hasValueBelow(~restriction.value)) {
            uses.markEventsOutside(causalOrder.getPast(index), ~restriction.value, conflicting);
        }
    }

    private boolean ignoresRestriction(int index, Group group, long useValue) {
        return group.restrictions.hasValueBelow(useValue)
                && group.restrictions.hasIgnoredEvent(
                        causalOrder.getPast(index),
                        group.hasEverCanceledRestriction ? canceledBefore.apply(index) : PersistentBitSet.EMPTY,
                        useValue);
    }
}
