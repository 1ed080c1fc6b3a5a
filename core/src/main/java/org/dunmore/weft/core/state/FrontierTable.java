package org.dunmore.weft.core.state;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.crypto.Sha256;

/**
 * Interns frontiers in one byte array.
 *
 * <p>ID 0 is the empty frontier. An odd ID is a single state event and needs no record. Any other ID names a record
 * that lists the indexes of its elements. A <em>wide</em> frontier's record instead has a digest of that list and the
 * IDs of the frontiers that were merged, so no event adds more than a fixed number of bytes.
 *
 * <p>A <em>legacy</em> frontier precedes or follows a legacy event. The same elements before any other event have
 * another state, and so another ID, whose record may list a single element.
 */
final class FrontierTable {
    static final int MAX_LISTED_ELEMENTS = 160;

    /** Precedes the element count, which is never 0, in the record of a frontier that is not legacy. */
    private static final int CAUSAL_MARKER = 0;

    // Peers choose the elements, so the hash is seeded. The seed affects no result or iteration order.
    private final long hashSeed = HashCommon.murmurHash3((long) System.identityHashCode(this));
    private final IntArrayList recordOffsets = new IntArrayList();
    private final ByteWriter identity = new ByteWriter();
    private final BitSet causalFrontiers = new BitSet();

    private byte[] records = new byte[0];
    private int recordBytes;

    /** An open-addressing table of frontier IDs, with 0 in free buckets. */
    private int[] buckets = new int[16];

    private int indexedCount;

    static int getSingleton(int eventIndex) {
        return 2 * eventIndex + 1;
    }

    static boolean isSingleton(int frontier) {
        return (frontier & 1) == 1;
    }

    static int getSingletonElement(int frontier) {
        return frontier >>> 1;
    }

    /** Returns whether {@code frontier} existed when there were {@code eventCount} events and that many records. */
    static boolean isBelow(int frontier, int eventCount, int recordCount) {
        return isSingleton(frontier) ? getSingletonElement(frontier) < eventCount : frontier <= 2 * recordCount;
    }

    int size() {
        return recordOffsets.size();
    }

    boolean isLegacy(int frontier) {
        return !causalFrontiers.get(frontier);
    }

    /** Registers the frontier after {@code event}, and replaces that of a rolled-back event with the same index. */
    void addSingleton(StateEvent event) {
        causalFrontiers.set(getSingleton(event.index), !event.isLegacy);
    }

    /** Returns the element with the greatest index. */
    int getNewestElement(int frontier) {
        return isSingleton(frontier)
                ? getSingletonElement(frontier)
                : openIdentity(frontier).readVarint();
    }

    boolean isWide(int frontier) {
        if (isSingleton(frontier)) {
            return false;
        }
        ByteReader reader = openIdentity(frontier);
        reader.readVarint();
        return readElementCount(reader) > MAX_LISTED_ELEMENTS;
    }

    /** Returns the elements, descending, of a frontier that is neither empty nor wide. */
    int[] getListedElements(int frontier) {
        if (isSingleton(frontier)) {
            return new int[] {getSingletonElement(frontier)};
        }
        ByteReader reader = openIdentity(frontier);
        int newest = reader.readVarint();
        int[] elements = new int[readElementCount(reader)];
        elements[0] = newest;
        for (int i = 1; i < elements.length; i++) {
            elements[i] = elements[i - 1] - reader.readVarint();
        }
        return elements;
    }

    /** Returns the frontiers whose merge first produced the wide {@code frontier}. */
    IntArrayList getInputs(int frontier) {
        ByteReader reader = openRecord(frontier);
        reader.readSection();
        ByteReader inputReader = reader.readSection();
        IntArrayList inputs = new IntArrayList();
        while (inputReader.getRemaining() > 0) {
            inputs.add(inputReader.readVarint());
        }
        return inputs;
    }

    /** Returns the ID of the frontier of {@code elements}, which are descending and result from {@code inputs}. */
    int internFrontier(int[] elements, IntArrayList inputs, boolean isLegacy) {
        if (elements.length == 1 && isLegacy == isLegacy(getSingleton(elements[0]))) {
            return getSingleton(elements[0]);
        }
        boolean isWide = elements.length > MAX_LISTED_ELEMENTS;
        identity.clear();
        identity.writeVarint(elements[0]);
        if (!isLegacy) {
            identity.writeVarint(CAUSAL_MARKER);
        }
        int headerLength = identity.writeVarint(elements.length).size();
        for (int i = 1; i < elements.length; i++) {
            identity.writeVarint(elements[i - 1] - elements[i]);
        }
        if (isWide) {
            byte[] listing = identity.toByteArray();
            identity.clear();
            identity.writeBytes(listing, 0, headerLength).writeBytes(Sha256.hash(listing));
        }
        indexRecords();
        int existing = buckets[findBucket(identity.getBuffer(), 0, identity.size())];
        if (existing != 0) {
            return existing;
        }
        ByteWriter record = new ByteWriter().writeSizedBytes(identity.toByteArray());
        ByteWriter inputSection = new ByteWriter(0);
        if (isWide) {
            inputs.forEach(inputSection::writeVarint);
        }
        record.writeSizedBytes(inputSection.toByteArray());
        recordOffsets.add(recordBytes);
        appendBytes(record.getBuffer(), 0, record.size());
        indexRecords();
        causalFrontiers.set(2 * size(), !isLegacy);
        return 2 * size();
    }

    /** Removes the records after the first {@code size}. */
    void truncate(int size) {
        while (size() > size) {
            // Records enter the table in ID order, so no probe sequence of an older one passes the newest.
            buckets[findBucket(2 * size())] = 0;
            recordBytes = recordOffsets.popInt();
            indexedCount--;
        }
    }

    /** Writes the records after the first {@code startCount}. */
    void writeRecords(int startCount, ByteWriter writer) {
        int start = startCount == size() ? recordBytes : recordOffsets.getInt(startCount);
        writer.writeVarint(recordBytes - start).writeBytes(records, start, recordBytes - start);
    }

    /** Appends the records that {@link #writeRecords} wrote. */
    void readRecords(ByteReader reader) {
        ByteReader section = reader.readSection();
        int offsetShift = recordBytes - section.getOffset();
        appendBytes(section.getBuffer(), section.getOffset(), section.getRemaining());
        while (section.getRemaining() > 0) {
            recordOffsets.add(section.getOffset() + offsetShift);
            ByteReader header = section.readSection();
            header.readVarint();
            causalFrontiers.set(2 * size(), header.readVarint() == CAUSAL_MARKER);
            section.skip(section.readVarint());
        }
    }

    private static int readElementCount(ByteReader reader) {
        int value = reader.readVarint();
        return value == CAUSAL_MARKER ? reader.readVarint() : value;
    }

    private void appendBytes(byte[] bytes, int offset, int length) {
        records = ByteArrays.grow(records, recordBytes + length);
        System.arraycopy(bytes, offset, records, recordBytes, length);
        recordBytes += length;
    }

    /** Adds new records to {@link #buckets}. Loading leaves this to the first merge, which then hashes each once. */
    private void indexRecords() {
        if (2 * size() > buckets.length) {
            buckets = new int[HashCommon.nextPowerOfTwo(2 * size())];
            indexedCount = 0;
        }
        while (indexedCount < size()) {
            int frontier = 2 * ++indexedCount;
            buckets[findBucket(frontier)] = frontier;
        }
    }

    private int findBucket(int frontier) {
        ByteReader reader = openIdentity(frontier);
        return findBucket(reader.getBuffer(), reader.getOffset(), reader.getOffset() + reader.getRemaining());
    }

    /** Returns the bucket of the frontier whose identity is that range of {@code bytes}, or else a free bucket. */
    private int findBucket(byte[] bytes, int start, int end) {
        long hash = hashSeed;
        for (int i = start; i < end; i++) {
            hash = HashCommon.mix(hash + bytes[i]);
        }
        int mask = buckets.length - 1;
        int bucket = (int) hash & mask;
        while (buckets[bucket] != 0) {
            ByteReader other = openIdentity(buckets[bucket]);
            int otherEnd = other.getOffset() + other.getRemaining();
            if (Arrays.equals(bytes, start, end, other.getBuffer(), other.getOffset(), otherEnd)) {
                break;
            }
            bucket = (bucket + 1) & mask;
        }
        return bucket;
    }

    private ByteReader openRecord(int frontier) {
        return new ByteReader(records, recordOffsets.getInt(frontier / 2 - 1), recordBytes);
    }

    private ByteReader openIdentity(int frontier) {
        return openRecord(frontier).readSection();
    }
}
