package org.dunmore.weft.core.state;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;

/** Saves the searches in tables of levels that a replay repeats for many events. A levels index may be NONE. */
final class LevelCache {
    static final int MAX_BYTES = 256 << 10;

    private static final int MAX_ENTRY_COUNT = MAX_BYTES / 32;

    /** No level and no threshold has this value. */
    private static final long ABSENT = Long.MIN_VALUE + 1;

    private final AuthGraph graph;
    private final WorkCounter work;

    /** By levels index, and the key index of a user or the complement of a threshold class. */
    private final Long2LongOpenHashMap values = new Long2LongOpenHashMap(0);

    LevelCache(AuthGraph graph, WorkCounter work) {
        this.graph = graph;
        this.work = work;
        values.defaultReturnValue(ABSENT);
    }

    long getUserLevel(int levelsIndex, int userIndex) {
        long key = createKey(levelsIndex, userIndex);
        long level = values.get(key);
        return level != ABSENT
                ? level
                : putValue(key, graph.getPowerLevels(levelsIndex).getUserLevel(graph.keys.getKey(userIndex)));
    }

    /** See {@link Restrictions#computeThreshold}. */
    long getThreshold(int levelsIndex, ReplayEvent event) {
        long key = createKey(levelsIndex, ~event.thresholdClass);
        long level = values.get(key);
        return level != ABSENT
                ? level
                : putValue(key, Restrictions.computeThreshold(event.event, graph.getPowerLevels(levelsIndex)));
    }

    private long putValue(long key, long value) {
        if (values.size() == MAX_ENTRY_COUNT) {
            values.clear();
        }
        values.put(key, value);
        work.addOperations(1, 300);
        return value;
    }

    private static long createKey(int levelsIndex, int entry) {
        return (long) levelsIndex << Integer.SIZE | Integer.toUnsignedLong(entry);
    }
}
