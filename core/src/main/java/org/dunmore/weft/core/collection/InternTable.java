package org.dunmore.weft.core.collection;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;

/** Numbers byte strings densely, and finds a string's number in a hash table. Both are in the pages of a {@link PageCache}. */
public final class InternTable {
    public static final int ABSENT = -1;

    private final PageCache cache;
    private final ByteStringList strings;

    /** For linear probing. A bucket is a long: a string's hash and then its number plus 1, or 0 if it is free. */
    private PagedIntArray buckets;

    private int bucketBits = 3;
    private int indexedCount;

    public InternTable(PageCache cache) {
        this.cache = cache;
        strings = new ByteStringList(cache);
        buckets = createBuckets();
    }

    public int getSize() {
        return strings.getSize();
    }

    public byte[] getBytes(int number) {
        return strings.getBytes(number);
    }

    /** Returns the number of {@code bytes} if {@link #indexString} has added it, and otherwise {@link #ABSENT}. */
    public int findNumber(byte[] bytes) {
        return getNumber(getEntry(findBucket(bytes, computeHash(bytes))));
    }

    /** Appends {@code bytes} and returns its number. */
    public int addString(byte[] bytes) {
        strings.addBytes(bytes);
        return getSize() - 1;
    }

    /** Lets {@link #findNumber} find the string {@code number}, which is {@code bytes}, unless it finds an equal one. */
    public void indexString(int number, byte[] bytes) {
        int hash = computeHash(bytes);
        int bucket = findBucket(bytes, hash);
        if (getEntry(bucket) == 0) {
            setEntry(bucket, (long) hash << Integer.SIZE | (number + 1));
            if (++indexedCount > 3L << (bucketBits - 2)) {
                growBuckets();
            }
        }
    }

    /** Removes the strings from the number {@code maxSize} on. */
    public void truncate(int maxSize) {
        for (int number = maxSize; number < getSize(); number++) {
            byte[] bytes = getBytes(number);
            int bucket = findBucket(bytes, computeHash(bytes));
            if (getNumber(getEntry(bucket)) == number) {
                freeBucket(bucket);
            }
        }
        strings.truncate(maxSize);
    }

    /** Returns the bucket of {@code bytes}, or else a free bucket. */
    private int findBucket(byte[] bytes, int hash) {
        for (int bucket = getHomeBucket(hash); ; bucket = wrapBucket(bucket + 1)) {
            long entry = getEntry(bucket);
            if (entry == 0 || (getHash(entry) == hash && Arrays.equals(bytes, getBytes(getNumber(entry))))) {
                return bucket;
            }
        }
    }

    /** Moves back each later entry whose probe sequence passes the freed bucket. */
    private void freeBucket(int firstBucket) {
        int free = firstBucket;
        for (int bucket = wrapBucket(free + 1); getEntry(bucket) != 0; bucket = wrapBucket(bucket + 1)) {
            long entry = getEntry(bucket);
            if (wrapBucket(bucket - getHomeBucket(getHash(entry))) >= wrapBucket(bucket - free)) {
                setEntry(free, entry);
                free = bucket;
            }
        }
        setEntry(free, 0);
        indexedCount--;
    }

    /** The high bits of a hash select its bucket, so this visits the pages of both tables in ascending order. */
    private void growBuckets() {
        PagedIntArray oldBuckets = buckets;
        bucketBits++;
        buckets = createBuckets();
        for (long offset = 0; offset < oldBuckets.getSize(); offset += 2) {
            long entry = oldBuckets.getLong(offset);
            if (entry != 0) {
                int bucket = getHomeBucket(getHash(entry));
                while (getEntry(bucket) != 0) {
                    bucket = wrapBucket(bucket + 1);
                }
                setEntry(bucket, entry);
            }
        }
        oldBuckets.truncate(0);
    }

    private PagedIntArray createBuckets() {
        PagedIntArray array = new PagedIntArray(cache);
        array.ensureSize(2L << bucketBits);
        return array;
    }

    private int computeHash(byte[] bytes) {
        long hash = cache.hashSeed + bytes.length;
        for (byte value : bytes) {
            hash = HashCommon.mix(hash + value);
        }
        return (int) (HashCommon.murmurHash3(hash) >>> Integer.SIZE);
    }

    private int getHomeBucket(int hash) {
        return hash >>> (Integer.SIZE - bucketBits);
    }

    private int wrapBucket(int bucket) {
        return bucket & ((1 << bucketBits) - 1);
    }

    private long getEntry(int bucket) {
        return buckets.getLong(2L * bucket);
    }

    private void setEntry(int bucket, long entry) {
        buckets.setLong(2L * bucket, entry);
    }

    private static int getHash(long entry) {
        return (int) (entry >>> Integer.SIZE);
    }

    private static int getNumber(long entry) {
        return (int) entry - 1;
    }
}
