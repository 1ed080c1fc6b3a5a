package org.dunmore.weft.core.state;

import static org.dunmore.weft.core.state.AuthGraph.NONE;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.function.IntFunction;
import org.dunmore.weft.core.collection.PersistentBitSet;
import org.dunmore.weft.core.state.StateCaches.SizedReplayCache;

/** State resolution of {@link org.dunmore.weft.core.auth.RoomVersion#WEFT_1}, in time proportional to the region. */
final class RankedResolver {
    /** A smaller region is cheap without the facts of earlier resolutions. */
    private static final int MIN_CACHED_REGION_SIZE = 128;

    /** After this many smaller regions in a row, a heal has ended and its cache is released. */
    private static final int MAX_SMALL_REGION_COUNT = 256;

    private final AuthGraph graph;
    private final FrontierTable table;
    private final FrontierMerger merger;
    private final CausalOrder causalOrder;
    private final WorkCounter work;
    private final StateCaches caches;
    private final int roomNumber;
    private final KeyWinners winners;
    private int smallRegionCount = MAX_SMALL_REGION_COUNT;

    RankedResolver(
            AuthGraph graph,
            FrontierTable table,
            FrontierMerger merger,
            CausalOrder causalOrder,
            WorkCounter work,
            StateCaches caches,
            int roomNumber) {
        this.graph = graph;
        this.table = table;
        this.merger = merger;
        this.causalOrder = causalOrder;
        this.work = work;
        this.caches = caches;
        this.roomNumber = roomNumber;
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
        SizedReplayCache retained = caches.replays.get(roomNumber, 0);
        ReplayCache cache = retained != null
                ? retained.cache()
                : new ReplayCache(graph, table, causalOrder, work, caches.getMaxReplayBytes());
        ReplayRegion region = new ReplayRegion(graph, table, merger, cache, work, frontier, inputMarks.canceled());

        Int2ObjectMap<IntArrayList> candidatesByKey = new Int2ObjectOpenHashMap<>();
        conflicted.toList().forEach(index -> addCandidate(index, candidatesByKey));
        // An event that only some inputs have canceled may be live again, although no input holds it.
        IntArrayList disputedIndexes = disputed.toList();
        work.addOperations(disputedIndexes.size(), 20);
        disputedIndexes.forEach(index -> {
            int keyIndex = graph.getKeyIndex(index);
            StateEvent held = candidatesByKey.containsKey(keyIndex) ? null : base.getByKeyIndex(keyIndex);
            if (held != null) {
                addCandidate(held.index, candidatesByKey);
            }
        });
        work.finishStep(region.size(), 80);
        BitSet fixedEvents = new BitSet();
        for (int slot = 0; slot < region.size(); slot++) {
            int index = region.getIndex(slot);
            int keyIndex = region.getEvent(slot).keyIndex;
            IntArrayList candidates = candidatesByKey.get(keyIndex);
            if (candidates != null) {
                candidates.add(index);
            } else if (base.getByKeyIndex(keyIndex) == null) {
                addCandidate(index, candidatesByKey);
            } else if (base.eventIndexes.contains(index)) {
                fixedEvents.set(slot);
            }
        }
        Verdicts verdicts = new RankedReplay(
                        graph,
                        region,
                        inputMarks,
                        statesAfter,
                        (keyIndex, current) -> candidatesByKey.containsKey(keyIndex)
                                ? winners.selectWinner(candidatesByKey.get(keyIndex), region, current)
                                : AuthGraph.getIndex(base.getByKeyIndex(keyIndex)),
                        work)
                .replayEvents(fixedEvents);

        IntArrayList toggledIndexes = new IntArrayList();
        for (Int2ObjectMap.Entry<IntArrayList> entry : candidatesByKey.int2ObjectEntrySet()) {
            int oldIndex = AuthGraph.getIndex(base.getByKeyIndex(entry.getIntKey()));
            int newIndex = winners.selectWinner(entry.getValue(), region, verdicts);
            work.finishStep(1, 200);
            if (oldIndex != newIndex && oldIndex != NONE) {
                toggledIndexes.add(oldIndex);
            }
            if (oldIndex != newIndex && newIndex != NONE) {
                toggledIndexes.add(newIndex);
            }
        }
        work.addOperations(region.size(), 100);
        retainCache(region);
        return base.toggleEvents(toggledIndexes, graph).replaceMarks(updateMarks(region, inputMarks, verdicts));
    }

    /** A full cache is released too, because it may be full of events that have left the region. */
    private void retainCache(ReplayRegion region) {
        smallRegionCount =
                region.size() < MIN_CACHED_REGION_SIZE ? Math.min(smallRegionCount + 1, MAX_SMALL_REGION_COUNT) : 0;
        if (smallRegionCount == MAX_SMALL_REGION_COUNT || region.cache.isFull()) {
            caches.replays.remove(roomNumber, 0);
        } else {
            caches.replays.put(roomNumber, 0, new SizedReplayCache(region.cache, region.cache.getByteCount()));
        }
    }

    private void addCandidate(int index, Int2ObjectMap<IntArrayList> candidatesByKey) {
        candidatesByKey
                .computeIfAbsent(graph.getKeyIndex(index), _ -> new IntArrayList(4))
                .add(index);
    }

    private static EventMarks updateMarks(ReplayRegion region, EventMarks inputMarks, Verdicts verdicts) {
        IntArrayList markNumbers = new IntArrayList();
        for (int slot = 0; slot < region.size(); slot++) {
            inputMarks.listUpdate(region.getIndex(slot), verdicts.canceled.get(slot), markNumbers);
        }
        return inputMarks.toggleMarks(markNumbers);
    }
}
