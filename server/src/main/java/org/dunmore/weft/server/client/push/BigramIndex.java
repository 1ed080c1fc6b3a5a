package org.dunmore.weft.server.client.push;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Finds the texts that can match a {@link Glob} in any script, in a time that does not grow with their length. */
final class BigramIndex {
    private static final int BUCKET_BITS = 12;

    /** By the hash of two adjacent characters, the numbers of the texts that have them. */
    private final @Nullable BitSet[] numbersByBucket = new BitSet[1 << BUCKET_BITS];

    private final BitSet indexedNumbers = new BitSet();

    /** Returns the numbers of the added texts. The caller must not modify the set. */
    BitSet getIndexedNumbers() {
        return indexedNumbers;
    }

    void addText(int number, String lowerCaseText) {
        indexedNumbers.set(number);
        for (int index = 1; index < lowerCaseText.length(); index++) {
            int bucket = hashBigram(lowerCaseText, index);
            BitSet numbers = numbersByBucket[bucket];
            if (numbers == null) {
                numbers = new BitSet(number + 1);
                numbersByBucket[bucket] = numbers;
            }
            numbers.set(number);
        }
    }

    /** Removes the texts that cannot match {@code glob} from {@code candidates}, all of which have been added. */
    void retainCandidates(Glob glob, BitSet candidates) {
        String pattern = glob.pattern();
        for (int index = 1; index < pattern.length() && !candidates.isEmpty(); index++) {
            if (!Glob.isWildcard(pattern.charAt(index - 1)) && !Glob.isWildcard(pattern.charAt(index))) {
                BitSet numbers = numbersByBucket[hashBigram(pattern, index)];
                if (numbers == null) {
                    candidates.clear();
                } else {
                    candidates.and(numbers);
                }
            }
        }
    }

    private static int hashBigram(String text, int lastIndex) {
        return ((text.charAt(lastIndex - 1) << Character.SIZE | text.charAt(lastIndex)) * 0x9E3779B1)
                >>> (Integer.SIZE - BUCKET_BITS);
    }
}
