package org.dunmore.weft.core.collection;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** An immutable set of non-negative integers, in fixed-size chunks that versions share. */
@SuppressWarnings("ReferenceEquality") // Identical chunks are skipped without a comparison of their words.
public final class PersistentBitSet {
    private static final int CHUNK_SHIFT = 9;
    private static final int CHUNK_WORDS = 1 << (CHUNK_SHIFT - 6);
    private static final int HEADER_BYTES = 16;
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

    public PersistentBitSet unite(PersistentBitSet other) {
        Editor union = edit();
        union.addAll(other);
        return union.build();
    }

    public PersistentBitSet intersect(PersistentBitSet other) {
        return applyMask(other, 0);
    }

    public PersistentBitSet subtract(PersistentBitSet other) {
        return applyMask(other, -1L);
    }

    /** Returns the number of leading words that equal those of {@code other}, or {@code maxCount} if that is less. */
    public int countEqualWords(PersistentBitSet other, int maxCount) {
        for (int chunkIndex = 0; this != other && chunkIndex * CHUNK_WORDS < maxCount; chunkIndex++) {
            long[] chunk = getChunk(chunks, chunkIndex);
            long[] otherChunk = getChunk(other.chunks, chunkIndex);
            for (int word = 0; chunk != otherChunk && word < CHUNK_WORDS; word++) {
                if (chunk[word] != otherChunk[word]) {
                    return Math.min(chunkIndex * CHUNK_WORDS + word, maxCount);
                }
            }
        }
        return maxCount;
    }

    /** Estimates the heap that this set takes in addition to {@code other}. */
    public long countUnsharedBytes(@Nullable PersistentBitSet other) {
        if (this == other) {
            return 0;
        }
        long byteCount = 2L * HEADER_BYTES + (long) Integer.BYTES * chunks.length;
        for (int chunkIndex = 0; chunkIndex < chunks.length; chunkIndex++) {
            long[] chunk = chunks[chunkIndex];
            if (chunk != EMPTY_CHUNK
                    && chunk != FULL_CHUNK
                    && (other == null || chunk != getChunk(other.chunks, chunkIndex))) {
                byteCount += HEADER_BYTES + CHUNK_WORDS * Long.BYTES;
            }
        }
        return byteCount;
    }

    /** Returns the elements, ascending. */
    public IntArrayList toList() {
        return EMPTY.collectDifferences().addSet(this).toList();
    }

    /** Keeps the bits that are set in the words of {@code mask} after an exclusive or with {@code inversion}, 0 or -1. */
    private PersistentBitSet applyMask(PersistentBitSet mask, long inversion) {
        long[] keepingChunk = inversion == 0 ? FULL_CHUNK : EMPTY_CHUNK;
        long[] clearingChunk = inversion == 0 ? EMPTY_CHUNK : FULL_CHUNK;
        long[][] result = chunks.clone();
        for (int chunkIndex = 0; chunkIndex < result.length; chunkIndex++) {
            long[] chunk = chunks[chunkIndex];
            long[] maskChunk = getChunk(mask.chunks, chunkIndex);
            if (maskChunk == clearingChunk || (maskChunk == chunk && inversion != 0)) {
                result[chunkIndex] = EMPTY_CHUNK;
            } else if (chunk != EMPTY_CHUNK && maskChunk != keepingChunk && maskChunk != chunk) {
                result[chunkIndex] = new long[CHUNK_WORDS];
                for (int word = 0; word < CHUNK_WORDS; word++) {
                    result[chunkIndex][word] = chunk[word] & (maskChunk[word] ^ inversion);
                }
            }
        }
        return new PersistentBitSet(result);
    }

    /** Returns the number of integers in only one of the sets, or some number above {@code maxCount} if there are more. */
    public int countDifferences(PersistentBitSet other, int maxCount) {
        int count = 0;
        for (int index = Math.max(chunks.length, other.chunks.length) - 1; index >= 0 && count <= maxCount; index--) {
            long[] chunk = getChunk(chunks, index);
            long[] otherChunk = getChunk(other.chunks, index);
            for (int word = 0; chunk != otherChunk && word < CHUNK_WORDS; word++) {
                count += Long.bitCount(chunk[word] ^ otherChunk[word]);
            }
        }
        return count;
    }

    public DifferenceCollector collectDifferences() {
        return new DifferenceCollector(chunks);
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

    /** Finds the integers that are in some but not all of several sets, and retains only the first set. */
    public static final class DifferenceCollector {
        private final long[][] firstChunks;
        private long[] @Nullable [] differingChunks;

        private DifferenceCollector(long[][] firstChunks) {
            this.firstChunks = firstChunks;
            differingChunks = new long[firstChunks.length][];
        }

        public DifferenceCollector addSet(PersistentBitSet set) {
            if (set.chunks.length > differingChunks.length) {
                differingChunks = Arrays.copyOf(differingChunks, set.chunks.length);
            }
            for (int chunkIndex = 0; chunkIndex < differingChunks.length; chunkIndex++) {
                long[] first = getChunk(firstChunks, chunkIndex);
                long[] chunk = getChunk(set.chunks, chunkIndex);
                if (chunk != first) {
                    long[] differing = differingChunks[chunkIndex];
                    if (differing == null) {
                        differing = new long[CHUNK_WORDS];
                        differingChunks[chunkIndex] = differing;
                    }
                    for (int word = 0; word < CHUNK_WORDS; word++) {
                        differing[word] |= first[word] ^ chunk[word];
                    }
                }
            }
            return this;
        }

        /** Returns the differences, ascending. */
        public IntArrayList toList() {
            IntArrayList differences = new IntArrayList();
            for (int chunkIndex = 0; chunkIndex < differingChunks.length; chunkIndex++) {
                long[] differing = differingChunks[chunkIndex];
                for (int word = 0; differing != null && word < CHUNK_WORDS; word++) {
                    int start = (chunkIndex << CHUNK_SHIFT) + word * Long.SIZE;
                    for (long bits = differing[word]; bits != 0; bits &= bits - 1) {
                        differences.add(start + Long.numberOfTrailingZeros(bits));
                    }
                }
            }
            return differences;
        }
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
