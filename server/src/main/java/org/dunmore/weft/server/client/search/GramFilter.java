package org.dunmore.weft.server.client.search;

import java.util.BitSet;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * A Bloom filter with one hash function over the n-grams of folded texts. Those that end in a syllable or an ideograph
 * have one or two characters, and the others three or four. Stored filters depend on this class and {@link TextFolding}.
 */
final class GramFilter {
    private static final int MAX_BYTES = 64 << 10;
    private static final char FIRST_SYLLABIC_CHARACTER = 0x1200;
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    /** The encoding has 2 to 4 bits for each set bit, so an absent n-gram passes with a probability of 22% to 39%. */
    private static final int MIN_BITS_PER_GRAM = 2;

    private final byte[] bits = new byte[MAX_BYTES];

    /** Passes the hash of each n-gram of {@code foldedText} to {@code consumer}. A substring has a subset of them. */
    static void forEachHash(String foldedText, IntConsumer consumer) {
        long lastCharacters = 0;
        for (int index = 0; index < foldedText.length(); index++) {
            char character = foldedText.charAt(index);
            lastCharacters = (lastCharacters << Character.SIZE) | character;
            int minLength = character >= FIRST_SYLLABIC_CHARACTER ? 1 : 3;
            for (int length = minLength; length <= Math.min(minLength, index) + 1; length++) {
                long gram = lastCharacters & (-1L >>> (Long.SIZE - Character.SIZE * length));
                consumer.accept((int) (((gram ^ (gram >>> 31)) * HASH_MULTIPLIER) >>> 40));
            }
        }
    }

    /** Returns false only if the texts of {@code encodedFilter} lack one of the n-grams with these {@code hashes}. */
    static boolean mayContainAll(byte[] encodedFilter, int[] hashes) {
        return IntStream.of(hashes)
                .allMatch(hash -> (encodedFilter[(hash >> 3) & (encodedFilter.length - 1)] & (1 << (hash & 7))) != 0);
    }

    /** Returns the encoding of a filter that contains everything. */
    static byte[] encodeFullFilter() {
        return new byte[] {-1};
    }

    void addText(String foldedText) {
        forEachHash(foldedText, hash -> bits[(hash >> 3) & (MAX_BYTES - 1)] |= (byte) (1 << (hash & 7)));
    }

    /** Returns the filter in a power of two of bytes. */
    byte[] encode() {
        int minBytes = BitSet.valueOf(bits).cardinality() * MIN_BITS_PER_GRAM / Byte.SIZE;
        return foldFilter(bits, Math.clamp(2L * Integer.highestOneBit(minBytes), 1, MAX_BYTES));
    }

    /** Returns a filter of {@code byteCount} bytes, a power of two that is at most the length of {@code filter}, that contains all that it does. */
    static byte[] foldFilter(byte[] filter, int byteCount) {
        byte[] folded = new byte[byteCount];
        for (int index = 0; index < filter.length; index++) {
            folded[index & (byteCount - 1)] |= filter[index];
        }
        return folded;
    }
}
