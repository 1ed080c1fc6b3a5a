package org.dunmore.weft.core.state;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.dunmore.weft.core.collection.PersistentBitSet;

/**
 * A set of event indexes, each with a value. It is stored as the words of a bit set that are not zero, so that one
 * operation compares 64 events with a causal past. A <em>word number</em> counts those words.
 */
final class ValuedEventSet {
    private static final int WORD_NANOSECONDS = 3;
    private static final int SEARCH_NANOSECONDS = 15;

    private final WorkCounter work;

    // By word number.
    private final IntArrayList wordIndexes = new IntArrayList(1);
    private final IntArrayList wordStarts = new IntArrayList(1);
    private final LongArrayList words = new LongArrayList(1);
    private final LongArrayList minValues = new LongArrayList(1);

    // Within a word: the values in ascending order, and for each the bits of the events up to it.
    private final LongArrayList values = new LongArrayList(1);
    private final LongArrayList prefixMasks = new LongArrayList(1);

    private long minValue = Long.MAX_VALUE;

    ValuedEventSet(WorkCounter work) {
        this.work = work;
    }

    /** Adds an event whose {@code index} is not below any in the set. */
    void addEvent(int index, long value) {
        if (wordIndexes.isEmpty() || wordIndexes.topInt() != index / Long.SIZE) {
            wordIndexes.add(index / Long.SIZE);
            wordStarts.add(values.size());
            words.add(0);
            minValues.add(value);
        }
        int wordNumber = getWordCount() - 1;
        words.elements()[wordNumber] |= 1L << index;
        minValues.set(wordNumber, Math.min(value, minValues.getLong(wordNumber)));
        minValue = Math.min(minValue, value);
        // After equal values, which are the common case and then need no shift.
        int offset = value == Long.MAX_VALUE ? values.size() : findEnd(wordNumber, value + 1);
        values.add(offset, value);
        prefixMasks.add(offset, offset == wordStarts.topInt() ? 0 : prefixMasks.getLong(offset - 1));
        for (; offset < values.size(); offset++) {
            prefixMasks.elements()[offset] |= 1L << index;
        }
    }

    boolean hasValueBelow(long limit) {
        return minValue < limit;
    }

    int getWordCount() {
        return wordIndexes.size();
    }

    int getWordIndex(int wordNumber) {
        return wordIndexes.getInt(wordNumber);
    }

    long getWord(int wordNumber) {
        return words.getLong(wordNumber);
    }

    /** Sets, in the words {@code marks}, the events outside {@code past} whose value is below {@code limit}. */
    void markEventsOutside(PersistentBitSet past, long limit, long[] marks) {
        // These loops use elements(), because C1 does not inline getInt().
        for (int wordNumber = getWordCount() - 1; wordNumber >= 0; wordNumber--) {
            int wordIndex = wordIndexes.elements()[wordNumber];
            long bits = words.elements()[wordNumber] & ~marks[wordIndex];
            if (bits != 0 && minValues.elements()[wordNumber] < limit) {
                marks[wordIndex] |= selectBelow(wordNumber, bits & ~past.getWord(wordIndex), limit);
            }
        }
        work.addOperations(getWordCount(), WORD_NANOSECONDS);
    }

    /** Returns whether an event whose value is below {@code limit} is outside {@code past} or in {@code canceled}. */
    boolean hasIgnoredEvent(PersistentBitSet past, PersistentBitSet canceled, long limit) {
        int wordNumber = getWordCount() - 1;
        for (; wordNumber >= 0; wordNumber--) {
            int wordIndex = wordIndexes.elements()[wordNumber];
            long bits = words.elements()[wordNumber] & (~past.getWord(wordIndex) | canceled.getWord(wordIndex));
            if (minValues.elements()[wordNumber] < limit && selectBelow(wordNumber, bits, limit) != 0) {
                break;
            }
        }
        work.addOperations(getWordCount() - wordNumber, WORD_NANOSECONDS);
        return wordNumber >= 0;
    }

    /** Returns those {@code bits} of a word whose value is below {@code limit}, which must exceed its least value. */
    private long selectBelow(int wordNumber, long bits, long limit) {
        return bits == 0 ? 0 : bits & prefixMasks.getLong(findEnd(wordNumber, limit) - 1);
    }

    private int findEnd(int wordNumber, long limit) {
        work.addOperations(1, SEARCH_NANOSECONDS);
        int low = wordStarts.getInt(wordNumber);
        int high = wordNumber + 1 < getWordCount() ? wordStarts.getInt(wordNumber + 1) : values.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (values.elements()[middle] < limit) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
