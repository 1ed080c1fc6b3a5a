package org.dunmore.weft.core.event;

/**
 * Sorts the parents of an event. IDs are uniformly distributed, so a counting sort by their first bits leaves little for
 * an insertion sort, whose mispredicted branches would otherwise cost more than the event's hash. Not thread-safe.
 */
final class IdSorter {
    private static final int MIN_DISTRIBUTED_COUNT = 8;

    // A key is the first 25 bits of an ID, then the 6 bits of its index in the input.
    private static final int INDEX_MASK = Event.MAX_PARENTS - 1;
    private static final int BUCKET_SHIFT = 24;
    private static final long ONE_IN_EACH_BYTE = 0x0101010101010101L;

    private final int[] unsortedKeys = new int[Event.MAX_PARENTS];
    private final int[] sortedKeys = new int[Event.MAX_PARENTS];

    /** One byte for each of 128 buckets, so that a multiplication sums eight of them. */
    private final long[] bucketOffsets = new long[16];

    /**
     * Returns the at most {@link Event#MAX_PARENTS} {@code references} from {@code startIndex} on, in the order of the
     * {@code ids} that they index. They are at the start of a buffer that the next call overwrites.
     */
    int[] sortReferences(IdTable ids, int[] references, int startIndex) {
        int count = references.length - startIndex;
        long[] leadingWords = ids.leadingWords;
        int[] keys = count < MIN_DISTRIBUTED_COUNT ? sortedKeys : unsortedKeys;
        for (int index = 0; index < count; index++) {
            keys[index] = ((int) (leadingWords[references[startIndex + index]] >>> 33) & ~INDEX_MASK) | index;
        }
        if (count >= MIN_DISTRIBUTED_COUNT) {
            distributeKeys(count);
            keys = sortedKeys;
        }
        int[] sorted = unsortedKeys;
        for (int index = 0; index < count; index++) {
            int key = keys[index];
            int reference = references[startIndex + (key & INDEX_MASK)];
            int prefix = key & ~INDEX_MASK;
            int slot = index;
            while (slot > 0
                    && keys[slot - 1] >= prefix
                    && (keys[slot - 1] > (prefix | INDEX_MASK) || ids.compareIds(sorted[slot - 1], reference) > 0)) {
                keys[slot] = keys[slot - 1];
                sorted[slot] = sorted[slot - 1];
                slot--;
            }
            keys[slot] = key;
            sorted[slot] = reference;
        }
        return sorted;
    }

    /** A shift of a long uses only the low six bits of its distance, which select the bucket's byte in its word. */
    private void distributeKeys(int count) {
        int[] input = unsortedKeys;
        int[] output = sortedKeys;
        long[] offsets = bucketOffsets;
        for (int word = 0; word < offsets.length; word++) {
            offsets[word] = 0;
        }
        for (int index = 0; index < count; index++) {
            int bucket = input[index] >>> BUCKET_SHIFT;
            offsets[bucket >>> 3] += 1L << (bucket << 3);
        }
        long endOffsets = 0;
        for (int word = 0; word < offsets.length; word++) {
            endOffsets = (offsets[word] + (endOffsets >>> 56)) * ONE_IN_EACH_BYTE;
            offsets[word] = endOffsets;
        }
        for (int index = 0; index < count; index++) {
            int key = input[index];
            int bucket = key >>> BUCKET_SHIFT;
            long remainingOffsets = offsets[bucket >>> 3] - (1L << (bucket << 3));
            offsets[bucket >>> 3] = remainingOffsets;
            output[(int) (remainingOffsets >>> (bucket << 3)) & 0xFF] = key;
        }
    }
}
