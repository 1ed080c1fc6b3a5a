package org.dunmore.weft.core.state;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.lang.ref.WeakReference;
import java.util.function.BiFunction;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Least-recently-used values by frontier ID, with checkpoints from which evicted values are rebuilt. The capacity grows
 * with the room, so small rooms retain little, and a {@link FrontierBudget} limits the sum over all rooms.
 *
 * <p>Every frontier but the empty one has a <em>base</em>: for a singleton the frontier before its event, otherwise the
 * singleton of its newest element.
 */
final class FrontierCache<V> {
    static final int MIN_CAPACITY = 16;

    private static final int STATE_EVENTS_PER_ENTRY = 8;

    /** Limits the entries, and separately the checkpoints, even if a hostile history lets no two values share memory. */
    private static final int MAX_UNSHARED_BYTES = 32 << 20;

    /** Kept whatever their size. Without an entry, each event of a very large room would rebuild from the root. */
    private static final int MIN_ENTRY_COUNT = 4;

    private static final int MAX_CHECKPOINTS = 32;

    /** A rebuild keeps checkpoints this many steps before its target, and at powers of this distance. */
    private static final int CHECKPOINT_DISTANCE = 8;

    // Each map is null before its first value. A room has ten, of which most stay empty.
    private @Nullable Int2ObjectLinkedOpenHashMap<V> entries;
    private @Nullable Int2ObjectLinkedOpenHashMap<V> checkpoints;

    /** The key of {@link #entries} in the budget. Null until they exceed {@link #MIN_CAPACITY}. */
    private @Nullable WeakReference<Int2ObjectLinkedOpenHashMap<V>> budgetKey;

    private final AuthGraph graph;
    private final FrontierTable table;
    private final int maxCapacity;
    private final IntSupplier maxValueBytes;
    private final V emptyValue;

    FrontierCache(AuthGraph graph, FrontierTable table, int maxCapacity, IntSupplier maxValueBytes, V emptyValue) {
        this.maxValueBytes = maxValueBytes;
        this.graph = graph;
        this.table = table;
        this.maxCapacity = maxCapacity;
        this.emptyValue = emptyValue;
    }

    @Nullable
    V get(int frontier) {
        V value = frontier == StateGraph.EMPTY_FRONTIER ? emptyValue : findValue(entries, frontier);
        return value != null ? value : findValue(checkpoints, frontier);
    }

    void put(int frontier, V value) {
        entries = putAndEvict(entries, frontier, value, maxCapacity);
        if (entries.size() > MIN_CAPACITY) {
            budgetKey = budgetKey != null ? budgetKey : new WeakReference<>(entries);
            graph.frontierBudget.chargeCache(budgetKey, entries.size() - MIN_CAPACITY);
        }
    }

    /**
     * Returns the value of {@code frontier}, which it rebuilds along the chain of bases if necessary.
     *
     * @param advance maps the value of the base of a segment's last frontier to the value of its first frontier
     */
    V getOrRebuild(int frontier, BiFunction<V, IntList, V> advance) {
        V value = get(frontier);
        if (value != null) {
            return value;
        }
        IntArrayList path = new IntArrayList();
        for (int step = frontier; value == null; value = get(step)) {
            path.add(step);
            int newest = table.getNewestElement(step);
            step = FrontierTable.isSingleton(step)
                    ? graph.getFrontierBefore(newest)
                    : FrontierTable.getSingleton(newest);
        }
        int distance = 1;
        while (distance * CHECKPOINT_DISTANCE < path.size()) {
            distance *= CHECKPOINT_DISTANCE;
        }
        int end = path.size();
        for (; distance > 1; distance /= CHECKPOINT_DISTANCE) {
            value = advance.apply(value, path.subList(distance, end));
            checkpoints = putAndEvict(checkpoints, path.getInt(distance), value, MAX_CHECKPOINTS);
            end = distance;
        }
        value = advance.apply(value, path.subList(0, end));
        put(frontier, value);
        return value;
    }

    void removeIf(IntPredicate isRemovedFrontier) {
        if (entries != null) {
            entries.keySet().removeIf(isRemovedFrontier);
        }
        if (checkpoints != null) {
            checkpoints.keySet().removeIf(isRemovedFrontier);
        }
    }

    private @Nullable V findValue(@Nullable Int2ObjectLinkedOpenHashMap<V> map, int frontier) {
        return map == null ? null : map.getAndMoveToLast(frontier);
    }

    /** Returns {@code existingMap}, or a new map if that is null. */
    private Int2ObjectLinkedOpenHashMap<V> putAndEvict(
            @Nullable Int2ObjectLinkedOpenHashMap<V> existingMap, int frontier, V value, int capacity) {
        Int2ObjectLinkedOpenHashMap<V> map = existingMap != null ? existingMap : new Int2ObjectLinkedOpenHashMap<>(0);
        map.putAndMoveToLast(frontier, value);
        int maxCount = Math.min(capacity, MIN_CAPACITY + graph.size() / STATE_EVENTS_PER_ENTRY);
        while (map.size() > maxCount
                || (map.size() > MIN_ENTRY_COUNT
                        && (long) map.size() * maxValueBytes.getAsInt() > MAX_UNSHARED_BYTES)) {
            map.removeFirst();
        }
        return map;
    }
}
