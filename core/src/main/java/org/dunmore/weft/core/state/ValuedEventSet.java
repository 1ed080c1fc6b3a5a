package org.dunmore.weft.core.state;

import java.util.Arrays;
import org.dunmore.weft.core.collection.PersistentBitSet;

/**
 * A set of event indexes, each with a value, that finds the members which an event ignores.
 *
 * <p>A scan leaves a <em>checkpoint</em>: its event, and the least value that it ignores. A descendant of that event ignores
 * no other members, so its scan can usually skip the words that existed then. Each side of a split is thus linear.
 */
final class ValuedEventSet {
    private static final int WORD_NANOSECONDS = 8;

    private final WorkCounter work;
    private final SparseEventSet events = new SparseEventSet();

    /** By word number: its first element of {@link #values}. One more element ends the last word. */
    private int[] wordStarts = new int[4];

    // Within a word: the values in ascending order, and for each the bits of the events up to it.
    private long[] values = new long[4];
    private long[] prefixMasks = new long[4];

    private int size;
    private long minValue = Long.MAX_VALUE;

    private int checkpointIndex;
    private int checkpointWordCount;
    private long checkpointMinValue = Long.MAX_VALUE;
    private PersistentBitSet checkpointCanceled = PersistentBitSet.EMPTY;

    /** The word number at which {@link #hasIgnoredEvent} last succeeded. */
    private int lastMatch;

    ValuedEventSet(WorkCounter work) {
        this.work = work;
    }

    /** Adds an event whose {@code index} is not below any in the set. */
    void addEvent(int index, long value) {
        events.addEvent(index);
        int wordCount = events.getWordCount();
        if (wordCount == wordStarts.length) {
            wordStarts = Arrays.copyOf(wordStarts, 2 * wordCount);
        }
        if (size == values.length) {
            values = Arrays.copyOf(values, 2 * size);
            prefixMasks = Arrays.copyOf(prefixMasks, 2 * size);
        }
        int start = wordStarts[wordCount - 1];
        int offset = size++;
        for (; offset > start && values[offset - 1] > value; offset--) {
            values[offset] = values[offset - 1];
            prefixMasks[offset] = prefixMasks[offset - 1] | 1L << index;
        }
        values[offset] = value;
        prefixMasks[offset] = (offset == start ? 0 : prefixMasks[offset - 1]) | 1L << index;
        wordStarts[wordCount] = size;
        minValue = Math.min(minValue, value);
    }

    boolean hasValueBelow(long limit) {
        return minValue < limit;
    }

    /**
     * Sets, in the words {@code marks}, the members whose value is below {@code limit} and that are outside {@code past}, the
     * past of the event {@code index}. All calls must pass the same {@code marks}, and none may clear a bit of it.
     */
    void markEventsOutside(int index, CompactPast past, long limit, long[] marks) {
        int start = findScanStart(past, PersistentBitSet.EMPTY, limit);
        long minOutside = start == 0 ? Long.MAX_VALUE : checkpointMinValue;
        for (int wordNumber = start; wordNumber < events.getWordCount(); wordNumber++) {
            int wordIndex = events.getWordIndex(wordNumber);
            long bits = events.getWord(wordNumber) & ~marks[wordIndex];
            bits = bits == 0 ? 0 : bits & ~past.getWord(wordIndex);
            if (bits != 0) {
                int end = findEnd(wordNumber, limit);
                long marked = bits & getMaskBefore(wordNumber, end);
                marks[wordIndex] |= marked;
                minOutside = marked == bits ? minOutside : Math.min(minOutside, values[end]);
            }
        }
        setCheckpoint(index, PersistentBitSet.EMPTY, minOutside, start);
    }

    /**
     * Returns whether a member whose value is below {@code limit} is in {@code canceled} or outside {@code past}, the past of
     * the event {@code index}. One set serves either this method or {@link #markEventsOutside}.
     */
    boolean hasIgnoredEvent(int index, CompactPast past, PersistentBitSet canceled, long limit) {
        long lastBits = selectIgnored(lastMatch, past, canceled);
        if (lastBits != 0 && (lastBits & getMaskBefore(lastMatch, findEnd(lastMatch, limit))) != 0) {
            return true;
        }
        int start = findScanStart(past, canceled, limit);
        long minIgnored = start == 0 ? Long.MAX_VALUE : checkpointMinValue;
        for (int wordNumber = events.getWordCount() - 1; wordNumber >= start; wordNumber--) {
            long bits = selectIgnored(wordNumber, past, canceled);
            if (bits != 0) {
                int end = findEnd(wordNumber, limit);
                if ((bits & getMaskBefore(wordNumber, end)) != 0) {
                    work.addOperations(events.getWordCount() - wordNumber, WORD_NANOSECONDS);
                    lastMatch = wordNumber;
                    return true;
                }
                minIgnored = Math.min(minIgnored, values[end]);
            }
        }
        setCheckpoint(index, canceled, minIgnored, start);
        return false;
    }

    private long selectIgnored(int wordNumber, CompactPast past, PersistentBitSet canceled) {
        int wordIndex = events.getWordIndex(wordNumber);
        return events.getWord(wordNumber) & (~past.getWord(wordIndex) | canceled.getWord(wordIndex));
    }

    @SuppressWarnings("ReferenceEquality") // Two equal instances only cost a full scan.
    private int findScanStart(CompactPast past, PersistentBitSet canceled, long limit) {
        return checkpointMinValue >= limit && canceled == checkpointCanceled && past.contains(checkpointIndex)
                ? checkpointWordCount
                : 0;
    }

    private void setCheckpoint(int index, PersistentBitSet canceled, long minIgnored, int scanStart) {
        checkpointIndex = index;
        checkpointCanceled = canceled;
        checkpointMinValue = minIgnored;
        // The last word can still grow.
        checkpointWordCount = Math.max(0, events.getWordCount() - 1);
        work.addOperations(events.getWordCount() - scanStart, WORD_NANOSECONDS);
    }

    private long getMaskBefore(int wordNumber, int offset) {
        return offset == wordStarts[wordNumber] ? 0 : prefixMasks[offset - 1];
    }

    /** Returns the offset of the word's first value that is not below {@code limit}, or of its end. */
    private int findEnd(int wordNumber, long limit) {
        int low = wordStarts[wordNumber];
        int high = wordStarts[wordNumber + 1];
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (values[middle] < limit) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
