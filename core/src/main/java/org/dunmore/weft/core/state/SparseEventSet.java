package org.dunmore.weft.core.state;

import java.util.Arrays;

/**
 * A set of event indexes, as the words of a bit set that are not zero, so that one operation compares 64 events with a
 * causal past. A <em>word number</em> counts those words.
 */
final class SparseEventSet {
    private int[] wordIndexes = new int[4];
    private long[] words = new long[4];
    private int wordCount;

    /** Adds an event whose {@code index} is not below any in the set. */
    void addEvent(int index) {
        if (wordCount == 0 || wordIndexes[wordCount - 1] != index >>> 6) {
            if (wordCount == words.length) {
                wordIndexes = Arrays.copyOf(wordIndexes, 2 * wordCount);
                words = Arrays.copyOf(words, 2 * wordCount);
            }
            wordIndexes[wordCount++] = index >>> 6;
        }
        words[wordCount - 1] |= 1L << index;
    }

    int getWordCount() {
        return wordCount;
    }

    int getWordIndex(int wordNumber) {
        return wordIndexes[wordNumber];
    }

    long getWord(int wordNumber) {
        return words[wordNumber];
    }
}
