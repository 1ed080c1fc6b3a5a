package org.dunmore.weft.core.state;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** A least-recently-used cache by frontier ID. Its capacity grows with the room, so small rooms retain little. */
final class FrontierCache<V> {
    private static final int MIN_CAPACITY = 16;
    private static final int STATE_EVENTS_PER_ENTRY = 8;

    private final Int2ObjectLinkedOpenHashMap<V> entries = new Int2ObjectLinkedOpenHashMap<>();
    private final AuthGraph graph;
    private final int maxCapacity;

    FrontierCache(AuthGraph graph, int maxCapacity) {
        this.graph = graph;
        this.maxCapacity = maxCapacity;
    }

    @Nullable
    V get(int frontier) {
        return entries.getAndMoveToLast(frontier);
    }

    void put(int frontier, V value) {
        entries.putAndMoveToLast(frontier, value);
        if (entries.size() > Math.min(maxCapacity, MIN_CAPACITY + graph.size() / STATE_EVENTS_PER_ENTRY)) {
            entries.removeFirst();
        }
    }

    void removeIf(IntPredicate isRemovedFrontier) {
        entries.keySet().removeIf(isRemovedFrontier);
    }
}
