package org.dunmore.weft.core.state;

import org.dunmore.weft.core.collection.PersistentBitSet;

/**
 * The ancestors of one event, as a bit set by event index. Events with nearly equal indexes mostly differ only in their
 * last two words, so they share the others.
 *
 * @param prefix holds the words before those two. Its other words are arbitrary.
 * @param lastWordIndex the word that holds the event's own index
 */
record CompactPast(PersistentBitSet prefix, int lastWordIndex, long previousWord, long lastWord) {
    boolean contains(int index) {
        return (getWord(index >>> 6) & (1L << index)) != 0;
    }

    long getWord(int wordIndex) {
        return wordIndex < lastWordIndex - 1 ? prefix.getWord(wordIndex) : getOwnWord(wordIndex);
    }

    /** Returns a word index below which this set equals {@code older}, the past of an event with a lower index. */
    int countSharedWords(CompactPast older) {
        return prefix.countEqualWords(older.prefix, older.lastWordIndex - 1);
    }

    private long getOwnWord(int wordIndex) {
        if (wordIndex == lastWordIndex) {
            return lastWord;
        }
        return wordIndex < lastWordIndex ? previousWord : 0;
    }
}
