package org.dunmore.weft.core.state;

import static org.dunmore.weft.core.state.AuthGraph.NONE;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.function.IntFunction;
import org.dunmore.weft.core.collection.PersistentBitSet;

/** State resolution of {@link org.dunmore.weft.core.auth.RoomVersion#WEFT_1}, in time proportional to the region. */
final class RankedResolver {
    private final AuthGraph graph;
    private final CausalOrder causalOrder;
    private final WorkCounter work;
    private final ReplayRegion region;
    private final KeyWinners winners;

    RankedResolver(
            AuthGraph graph, FrontierTable table, FrontierMerger merger, CausalOrder causalOrder, WorkCounter work) {
        this.graph = graph;
        this.causalOrder = causalOrder;
        this.work = work;
        region = new ReplayRegion(graph, table, merger, work);
        winners = new KeyWinners(graph, causalOrder, work);
    }

    /** See {@link StateResolver#resolveFrontier}. */
    RoomState resolveFrontier(int frontier, int[] elements, IntFunction<RoomState> statesAfter) {
        RoomState base = statesAfter.apply(elements[0]);
        PersistentBitSet.DifferenceCollector disputed = base.marks.canceled().collectDifferences();
        PersistentBitSet.DifferenceCollector conflicted = base.eventIndexes.collectDifferences();
        EventMarks inputMarks = base.marks;
        // Oldest first, so that each rebuild can start from the states that the one before cached.
        for (int i = elements.length - 1; i > 0; i--) {
            RoomState other = statesAfter.apply(elements[i]);
            conflicted.addSet(other.eventIndexes);
            disputed.addSet(other.marks.canceled());
            inputMarks = inputMarks.addMarks(other.marks);
        }
        work.addOperations(elements.length + 3L, 300);
        region.collectEvents(frontier, elements, inputMarks.canceled());

        Int2ObjectMap<IntArrayList> candidatesByKey = new Int2ObjectOpenHashMap<>();
        conflicted.toList().forEach(index -> addCandidate(index, candidatesByKey));
        // An event that only some inputs have canceled may be live again, although no input holds it.
        IntArrayList disputedIndexes = disputed.toList();
        work.addOperations(disputedIndexes.size(), 20);
        disputedIndexes.forEach(index -> {
            StateEvent held = base.getByKeyIndex(graph.getKeyIndex(index));
            if (held != null && !candidatesByKey.containsKey(graph.getKeyIndex(index))) {
                addCandidate(held.index, candidatesByKey);
            }
        });
        BitSet fixedEvents = new BitSet();
        for (int slot = 0; slot < region.size(); slot++) {
            int index = region.getIndex(slot);
            int keyIndex = graph.getKeyIndex(index);
            if (candidatesByKey.containsKey(keyIndex) || base.getByKeyIndex(keyIndex) == null) {
                addCandidate(index, candidatesByKey);
            } else if (base.eventIndexes.contains(index)) {
                fixedEvents.set(slot);
            }
        }
        Verdicts verdicts = new RankedReplay(
                        graph,
                        region,
                        causalOrder,
                        inputMarks,
                        statesAfter,
                        (keyIndex, current) -> candidatesByKey.containsKey(keyIndex)
                                ? winners.selectWinner(candidatesByKey.get(keyIndex), current)
                                : AuthGraph.getIndex(base.getByKeyIndex(keyIndex)),
                        work)
                .replayEvents(fixedEvents);

        IntArrayList toggledIndexes = new IntArrayList();
        for (Int2ObjectMap.Entry<IntArrayList> entry : candidatesByKey.int2ObjectEntrySet()) {
            int oldIndex = AuthGraph.getIndex(base.getByKeyIndex(entry.getIntKey()));
            int newIndex = winners.selectWinner(entry.getValue(), verdicts);
            if (oldIndex != newIndex && oldIndex != NONE) {
                toggledIndexes.add(oldIndex);
            }
            if (oldIndex != newIndex && newIndex != NONE) {
                toggledIndexes.add(newIndex);
            }
        }
        work.addOperations(region.size(), 100);
        return base.toggleEvents(toggledIndexes, graph).replaceMarks(updateMarks(inputMarks, verdicts));
    }

    private void addCandidate(int index, Int2ObjectMap<IntArrayList> candidatesByKey) {
        candidatesByKey
                .computeIfAbsent(graph.getKeyIndex(index), _ -> new IntArrayList(4))
                .add(index);
    }

    private EventMarks updateMarks(EventMarks inputMarks, Verdicts verdicts) {
        IntArrayList markNumbers = new IntArrayList();
        for (int slot = 0; slot < region.size(); slot++) {
            inputMarks.listUpdate(region.getIndex(slot), verdicts.canceled.get(slot), markNumbers);
        }
        return inputMarks.toggleMarks(markNumbers);
    }
}
