package org.dunmore.weft.core.collection;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/** An immutable set of non-negative integers, in fixed-size chunks that versions share. */
@SuppressWarnings("ReferenceEquality") // Identical chunks are skipped without a comparison of their words.
public final class PersistentBitSet {
    private static final int CHUNK_SHIFT = 11;
    private static final int CHUNK_WORDS = 1 << (CHUNK_SHIFT - 6);
    private static final long[] EMPTY_CHUNK = new long[CHUNK_WORDS];
    private static final long[] FULL_CHUNK = new long[CHUNK_WORDS];

    public static final PersistentBitSet EMPTY = new PersistentBitSet(new long[0][]);

    static {
        Arrays.fill(FULL_CHUNK, -1L);
    }

    private final long[][] chunks;

    private PersistentBitSet(long[][] chunks) {
        this.chunks = chunks;
    }

    public boolean contains(int index) {
        return containsBit(chunks, index);
    }

    /** Returns the 64 bits from index {@code 64 * wordIndex} on. */
    public long getWord(int wordIndex) {
        return readWord(chunks, wordIndex);
    }

    public Editor edit() {
        return new Editor(chunks);
    }

    /** Returns, ascending, the integers that are in some but not all of {@code sets}. */
    public static IntArrayList findDifferences(PersistentBitSet... sets) {
        int chunkCount = 0;
        for (PersistentBitSet set : sets) {
            chunkCount = Math.max(chunkCount, set.chunks.length);
        }
        IntArrayList differences = new IntArrayList();
        long[] differingWords = new long[CHUNK_WORDS];
        for (int chunkIndex = 0; chunkIndex < chunkCount; chunkIndex++) {
            long[] first = getChunk(sets[0].chunks, chunkIndex);
            long[] previous = first;
            for (PersistentBitSet set : sets) {
                long[] chunk = getChunk(set.chunks, chunkIndex);
                if (chunk != first && chunk != previous) {
                    previous = chunk;
                    for (int word = 0; word < CHUNK_WORDS; word++) {
                        differingWords[word] |= first[word] ^ chunk[word];
                    }
                }
            }
            if (previous != first) {
                drainBits(differingWords, chunkIndex << CHUNK_SHIFT, differences);
            }
        }
        return differences;
    }

    private static void drainBits(long[] words, int start, IntArrayList output) {
        for (int word = 0; word < CHUNK_WORDS; word++) {
            for (long bits = words[word]; bits != 0; bits &= bits - 1) {
                output.add(start + word * Long.SIZE + Long.numberOfTrailingZeros(bits));
            }
            words[word] = 0;
        }
    }

    private static boolean containsBit(long[][] chunks, int index) {
        return (readWord(chunks, index >>> 6) & (1L << index)) != 0;
    }

    private static long readWord(long[][] chunks, int wordIndex) {
        return getChunk(chunks, wordIndex >>> (CHUNK_SHIFT - 6))[wordIndex & (CHUNK_WORDS - 1)];
    }

    private static long[] getChunk(long[][] chunks, int chunkIndex) {
        return chunkIndex < chunks.length ? chunks[chunkIndex] : EMPTY_CHUNK;
    }

    /** Builds one new version and copies each chunk at most once. Must not be used after {@link #build}. */
    public static final class Editor {
        private long[][] chunks;
        private boolean[] isCopied;

        private Editor(long[][] originalChunks) {
            chunks = originalChunks.clone();
            isCopied = new boolean[chunks.length];
        }

        public boolean contains(int index) {
            return containsBit(chunks, index);
        }

        /** Returns whether {@code index} was absent. */
        public boolean add(int index) {
            if (contains(index)) {
                return false;
            }
            flip(index);
            return true;
        }

        public void flip(int index) {
            getWritableChunk(index >>> CHUNK_SHIFT)[(index >>> 6) & (CHUNK_WORDS - 1)] ^= 1L << index;
        }

        public void addAll(PersistentBitSet other) {
            ensureChunkCount(other.chunks.length);
            for (int chunkIndex = 0; chunkIndex < other.chunks.length; chunkIndex++) {
                long[] source = other.chunks[chunkIndex];
                long[] current = chunks[chunkIndex];
                if (source == current || source == EMPTY_CHUNK || current == FULL_CHUNK) {
                    continue;
                }
                if (source == FULL_CHUNK || current == EMPTY_CHUNK) {
                    chunks[chunkIndex] = source;
                    isCopied[chunkIndex] = false;
                } else if (isCopied[chunkIndex] || !Arrays.equals(source, current)) {
                    // Equal chunks are not copied, so that related sets converge on one instance.
                    long[] target = getWritableChunk(chunkIndex);
                    for (int word = 0; word < CHUNK_WORDS; word++) {
                        target[word] |= source[word];
                    }
                }
            }
        }

        public PersistentBitSet build() {
            for (int chunkIndex = 0; chunkIndex < chunks.length; chunkIndex++) {
                if (isCopied[chunkIndex] && Arrays.equals(chunks[chunkIndex], FULL_CHUNK)) {
                    chunks[chunkIndex] = FULL_CHUNK;
                }
            }
            return new PersistentBitSet(chunks);
        }

        private long[] getWritableChunk(int chunkIndex) {
            ensureChunkCount(chunkIndex + 1);
            if (!isCopied[chunkIndex]) {
                isCopied[chunkIndex] = true;
                chunks[chunkIndex] = chunks[chunkIndex].clone();
            }
            return chunks[chunkIndex];
        }

        private void ensureChunkCount(int chunkCount) {
            int oldCount = chunks.length;
            if (chunkCount > oldCount) {
                chunks = Arrays.copyOf(chunks, chunkCount);
                Arrays.fill(chunks, oldCount, chunkCount, EMPTY_CHUNK);
                isCopied = Arrays.copyOf(isCopied, chunkCount);
            }
        }
    }
}
