package org.dunmore.weft.core.event;

/**
 * Sorts the parents of an event. IDs are uniformly distributed, so a counting sort by their first bits leaves little for
 * an insertion sort, whose mispredicted branches would otherwise cost more than the event's hash. Not thread-safe.
 */
final class IdSorter {
    private static final int BUCKET_BITS = 6;
    private static final int BUCKET_SHIFT = Long.SIZE - BUCKET_BITS;
    private static final int MIN_DISTRIBUTED_COUNT = 8;
    private static final int[] EMPTY_BUCKETS = new int[1 << BUCKET_BITS];

    private final EventId[] unsorted = new EventId[Event.MAX_PARENTS];
    private final int[] bucketOffsets = new int[1 << BUCKET_BITS];

    /** Sorts at most {@link Event#MAX_PARENTS} IDs in place. */
    void sortIds(EventId[] ids) {
        if (ids.length >= MIN_DISTRIBUTED_COUNT) {
            distributeIds(ids);
        }
        for (int index = 1; index < ids.length; index++) {
            EventId id = ids[index];
            int slot = index;
            for (; slot > 0 && ids[slot - 1].compareTo(id) > 0; slot--) {
                ids[slot] = ids[slot - 1];
            }
            if (slot < index) {
                ids[slot] = id;
            }
        }
    }

    private void distributeIds(EventId[] ids) {
        int[] offsets = bucketOffsets;
        // C1 compiles Arrays.fill to a loop, and a copy to vector instructions.
        System.arraycopy(EMPTY_BUCKETS, 0, offsets, 0, offsets.length);
        System.arraycopy(ids, 0, unsorted, 0, ids.length);
        for (EventId id : ids) {
            offsets[(int) (id.getLeadingWord() >>> BUCKET_SHIFT)]++;
        }
        int endOffset = 0;
        for (int bucket = 0; bucket < offsets.length; bucket++) {
            endOffset += offsets[bucket];
            offsets[bucket] = endOffset;
        }
        for (int index = 0; index < ids.length; index++) {
            EventId id = unsorted[index];
            ids[--offsets[(int) (id.getLeadingWord() >>> BUCKET_SHIFT)]] = id;
        }
    }
}
