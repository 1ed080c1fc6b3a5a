package org.dunmore.weft.core.graph;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.collection.PagedIntArray;
import org.dunmore.weft.core.collection.SizedCache;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.ShortIds;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.jspecify.annotations.Nullable;

/**
 * Finds a position by event ID. An entry is 32 bits of the ID and the position, and the log confirms each match.
 *
 * <p>The newest entries are in hash tables. Each full generation is stored as one value in each of 64 buckets, by the
 * ID's first bits. After each generation two buckets, in turn, are emptied into 16 permanent buckets each. So no append
 * pays for more than a generation, and a look-up among 4,000,000 events reads at most 47 values of 1 or 2 KiB.
 */
final class IdIndex {
    static final int GENERATION_SIZE = 8192;

    /** The cost of a look-up in the store, in units of about a microsecond. */
    static final int LOOKUP_COST = 100;

    private static final int BUCKET_BITS = 6;
    private static final int BUCKET_COUNT = 1 << BUCKET_BITS;
    private static final int SPLIT_BITS = 4;
    private static final int SPLITS_PER_GENERATION = 2;
    private static final int INITIAL_PART_BYTES = 2560;
    private static final int ENTRY_BYTES = 8;
    private static final int SCANNED_BYTES_PER_COST_UNIT = 256;
    private static final int MIN_TABLE_LENGTH = 16;
    private static final int OFFSET_BITS = 14;
    private static final int OFFSET_MASK = (1 << OFFSET_BITS) - 1;

    private final KeyValueStore store;
    private final int roomNumber;
    private final EventLog log;

    /** The former values of {@link #currentTable}, by the start of their generation. */
    private final SizedCache<int[]> fullTables;

    /** Open addressing. An entry is 18 bits of the ID, then 1 + the offset in the generation; 0 is a free slot. */
    private final PagedIntArray currentTable;

    /** By offset in the generation: a long, the result of {@link #getPrefix}. As large as {@link #currentTable}. */
    private final PagedIntArray prefixes;

    private int generationStart;

    /** How much of an ID the log confirms. */
    private enum Match {
        WHOLE_ID,
        REFERENCE,
        PREFIX,
        UNCONFIRMED
    }

    IdIndex(KeyValueStore store, int roomNumber, EventLog log, RoomCaches caches, int generationStart) {
        this.store = store;
        this.roomNumber = roomNumber;
        this.log = log;
        fullTables = caches.idTables();
        currentTable = new PagedIntArray(caches.pages());
        prefixes = new PagedIntArray(caches.pages());
        this.generationStart = generationStart;
    }

    /** Returns whether each event of a full generation has an entry in a bucket where a look-up finds it. */
    static boolean isComplete(KeyValueStore store, int roomNumber, EventLog log) {
        int storedCount = log.getLength() - log.getLength() % GENERATION_SIZE;
        // Five bytes an event, because to read the row of each entry would load a segment for each.
        int[] fingerprints = new int[storedCount];
        byte[] buckets = new byte[storedCount];
        for (int position = 0; position < storedCount; position++) {
            long prefix = getPrefix(log.getEvent(position).getId().getLeadingWord());
            fingerprints[position] = (int) prefix;
            buckets[position] = (byte) (prefix >>> Integer.SIZE);
        }
        BitSet indexedPositions = new BitSet();
        store.scanPrefix(Table.ID_INDEX.createKey(roomNumber), (key, value) -> {
            int bucket = Table.getKeyPart(key, 1);
            for (int offset = 0; offset + ENTRY_BYTES <= value.length; offset += ENTRY_BYTES) {
                int fingerprint = ByteReader.getInt(value, offset);
                int position = ByteReader.getInt(value, offset + Integer.BYTES);
                if (position >= 0 && position < storedCount && fingerprints[position] == fingerprint) {
                    int permanentBucket = BUCKET_COUNT
                            + (buckets[position] << SPLIT_BITS)
                            + (fingerprint >>> (Integer.SIZE - SPLIT_BITS));
                    if (bucket == buckets[position] || bucket == permanentBucket) {
                        indexedPositions.set(position);
                    }
                }
            }
            return true;
        });
        return indexedPositions.cardinality() == storedCount;
    }

    /** Adds the event at {@code position}, which must follow the last one added, by {@link EventId#getLeadingWord()}. */
    void addEvent(long leadingWord, int position) {
        int offset = position - generationStart;
        if (2L * offset == prefixes.getSize()) {
            prefixes.ensureSize(Math.max(MIN_TABLE_LENGTH, 4L * offset));
            clearTable();
            for (int oldOffset = 0; oldOffset < offset; oldOffset++) {
                insertEntry(oldOffset, (int) prefixes.getLong(2L * oldOffset));
            }
        }
        prefixes.setLong(2L * offset, getPrefix(leadingWord));
        insertEntry(offset, (int) getPrefix(leadingWord));
        if (offset + 1 == GENERATION_SIZE) {
            storeGeneration();
        }
    }

    /** Returns the position of any event whose {@link EventId#getPrefix()} is {@code prefix}, or -1. */
    int findPositionByPrefix(long prefix) {
        EventId paddedId = new EventId(prefix << (Long.SIZE - EventId.PREFIX_BITS), 0, 0, 0);
        int position = findRecentPosition(paddedId, Match.PREFIX);
        return position >= 0 ? position : findOlderPosition(paddedId, Match.PREFIX);
    }

    /** Returns the position of an event that {@code reference} {@linkplain ShortIds#matchesId matches}, or -1. */
    int resolveReference(EventId reference) {
        int position = resolveRecentReference(reference);
        return position >= 0 ? position : findOlderPosition(reference, Match.REFERENCE);
    }

    int resolveRecentReference(EventId reference) {
        return findRecentPosition(reference, Match.REFERENCE);
    }

    /** Returns the position of {@code id} if it is among the newest events, else -1, without a scan of the store. */
    int findRecentPosition(EventId id) {
        return findRecentPosition(id, Match.WHOLE_ID);
    }

    private int findRecentPosition(EventId id, Match match) {
        int position = currentTable.getSize() == 0 ? -1 : probeTable(null, generationStart, id, match);
        for (int start = generationStart - GENERATION_SIZE; position < 0 && start >= 0; start -= GENERATION_SIZE) {
            int[] table = fullTables.peek(roomNumber, start);
            if (table == null) {
                break;
            }
            position = probeTable(table, start, id, match);
        }
        return position;
    }

    /** Returns the position of {@code id}, which {@link #findRecentPosition} has not found, or -1. */
    int findOlderPosition(EventId id) {
        return findOlderPosition(id, Match.WHOLE_ID);
    }

    /** Like {@link #findRecentPosition}, but reads no row, so the result may be the position of another event. */
    int findRecentCandidate(EventId id) {
        return findRecentPosition(id, Match.UNCONFIRMED);
    }

    static int getBucket(EventId id) {
        return (int) (getPrefix(id.getLeadingWord()) >>> Integer.SIZE);
    }

    /**
     * Sets each of {@code positions} to that of a stored entry with the fingerprint of the same element of {@code ids}, or
     * to -1. Reads no row, and no value twice. Returns the cost, as in {@link #LOOKUP_COST}.
     *
     * @param ids IDs with the same {@link #getBucket}
     */
    int findStoredCandidates(List<EventId> ids, int[] positions) {
        // Peers choose the IDs, so a sorted array replaces a hash table.
        int[] fingerprints =
                ids.stream().mapToInt(IdIndex::getFingerprint).sorted().toArray();
        int[] matches = new int[fingerprints.length];
        Arrays.fill(matches, -1);
        int bucket = getBucket(ids.getFirst());
        int byteCount = matchFingerprints(bucket, fingerprints, matches);
        BitSet scannedParts = new BitSet();
        for (int index = 0; index < positions.length; index++) {
            int fingerprint = getFingerprint(ids.get(index));
            int matchIndex = Arrays.binarySearch(fingerprints, fingerprint);
            int part = fingerprint >>> (Integer.SIZE - SPLIT_BITS);
            if (matches[matchIndex] < 0 && !scannedParts.get(part)) {
                scannedParts.set(part);
                byteCount += matchFingerprints(BUCKET_COUNT + (bucket << SPLIT_BITS) + part, fingerprints, matches);
            }
            positions[index] = matches[matchIndex];
        }
        return LOOKUP_COST * Math.max(1, scannedParts.cardinality()) + byteCount / SCANNED_BYTES_PER_COST_UNIT;
    }

    /** Sets the element of {@code matches} for each entry of {@code bucket} in {@code fingerprints}. Returns the bytes read. */
    private int matchFingerprints(int bucket, int[] fingerprints, int[] matches) {
        int[] byteCount = {0};
        store.scanPrefix(Table.ID_INDEX.createKey(roomNumber, bucket), (_, value) -> {
            for (int offset = 0; offset < value.length; offset += ENTRY_BYTES) {
                int index = Arrays.binarySearch(fingerprints, ByteReader.getInt(value, offset));
                if (index >= 0) {
                    matches[index] = ByteReader.getInt(value, offset + Integer.BYTES);
                }
            }
            byteCount[0] += value.length;
            return true;
        });
        return byteCount[0];
    }

    private static int getFingerprint(EventId id) {
        return (int) getPrefix(id.getLeadingWord());
    }

    private int findOlderPosition(EventId id, Match match) {
        int recentStart = generationStart;
        while (recentStart > 0 && fullTables.peek(roomNumber, recentStart - GENERATION_SIZE) != null) {
            recentStart -= GENERATION_SIZE;
        }
        if (recentStart == 0) {
            return -1;
        }
        long prefix = getPrefix(id.getLeadingWord());
        int position = scanBucket((int) (prefix >>> Integer.SIZE), id, match);
        return position >= 0
                ? position
                : scanBucket(BUCKET_COUNT + (int) (prefix >>> (Integer.SIZE - SPLIT_BITS)), id, match);
    }

    private int scanBucket(int bucket, EventId id, Match match) {
        int fingerprint = getFingerprint(id);
        int[] position = {-1};
        store.scanPrefix(Table.ID_INDEX.createKey(roomNumber, bucket), (_, value) -> {
            for (int offset = 0; offset < value.length; offset += ENTRY_BYTES) {
                if (ByteReader.getInt(value, offset) == fingerprint
                        && hasId(ByteReader.getInt(value, offset + Integer.BYTES), id, match)) {
                    position[0] = ByteReader.getInt(value, offset + Integer.BYTES);
                }
            }
            return position[0] < 0;
        });
        return position[0];
    }

    /** A null {@code fullTable} stands for {@link #currentTable}. */
    private int probeTable(int @Nullable [] fullTable, int startPosition, EventId id, Match match) {
        int fingerprint = getFingerprint(id);
        int mask = (fullTable != null ? fullTable.length : (int) currentTable.getSize()) - 1;
        for (int slot = fingerprint & mask; ; slot = (slot + 1) & mask) {
            int entry = fullTable != null ? fullTable[slot] : currentTable.getInt(slot);
            if (entry == 0) {
                return -1;
            }
            int position = startPosition + (entry & OFFSET_MASK) - 1;
            if ((entry ^ fingerprint) >>> OFFSET_BITS == 0 && hasId(position, id, match)) {
                return position;
            }
        }
    }

    private void insertEntry(int offset, int fingerprint) {
        int mask = (int) currentTable.getSize() - 1;
        int slot = fingerprint & mask;
        while (currentTable.getInt(slot) != 0) {
            slot = (slot + 1) & mask;
        }
        currentTable.setInt(slot, (fingerprint & ~OFFSET_MASK) | (offset + 1));
    }

    private void clearTable() {
        currentTable.fillZeros();
        currentTable.ensureSize(prefixes.getSize());
    }

    private void storeGeneration() {
        int[] byteCounts = new int[BUCKET_COUNT];
        int[] halves = prefixes.toArray();
        for (int offset = 0; offset < GENERATION_SIZE; offset++) {
            byteCounts[halves[2 * offset]] += ENTRY_BYTES;
        }
        byte[][] values = new byte[BUCKET_COUNT][];
        Arrays.setAll(values, bucket -> new byte[byteCounts[bucket]]);
        for (int offset = GENERATION_SIZE - 1; offset >= 0; offset--) {
            int bucket = halves[2 * offset];
            byteCounts[bucket] -= ENTRY_BYTES;
            ByteWriter.putLong(
                    values[bucket],
                    byteCounts[bucket],
                    (long) halves[2 * offset + 1] << Integer.SIZE | (generationStart + offset));
        }
        for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
            store.put(Table.ID_INDEX.createKey(roomNumber, bucket, generationStart), values[bucket]);
        }

        fullTables.put(roomNumber, generationStart, currentTable.toArray());
        clearTable();
        generationStart += GENERATION_SIZE;
        for (int index = 0; index < SPLITS_PER_GENERATION; index++) {
            splitBucket((generationStart / GENERATION_SIZE * SPLITS_PER_GENERATION + index) % BUCKET_COUNT);
        }
    }

    /**
     * Moves the entries of a bucket into 16 permanent ones, by the next four bits of the ID. Data of format 4 or earlier
     * can have an entry in both, which is then repeated.
     */
    private void splitBucket(int bucket) {
        ByteWriter[] parts = new ByteWriter[1 << SPLIT_BITS];
        Arrays.setAll(parts, _ -> new ByteWriter(INITIAL_PART_BYTES));
        List<byte[]> keys = new ArrayList<>();
        store.scanPrefix(Table.ID_INDEX.createKey(roomNumber, bucket), (key, value) -> {
            for (int offset = 0; offset < value.length; offset += ENTRY_BYTES) {
                parts[(value[offset] & 0xFF) >> (Byte.SIZE - SPLIT_BITS)].writeBytes(value, offset, ENTRY_BYTES);
            }
            return keys.add(key);
        });

        keys.forEach(store::delete);
        for (int part = 0; part < parts.length; part++) {
            int permanentBucket = BUCKET_COUNT + bucket * parts.length + part;
            store.put(
                    Table.ID_INDEX.createKey(roomNumber, permanentBucket, generationStart), parts[part].toByteArray());
        }
    }

    private boolean hasId(int position, EventId id, Match match) {
        if (match == Match.UNCONFIRMED) {
            return true;
        }
        EventId storedId = log.getEvent(position).getId();
        if (match == Match.REFERENCE) {
            return ShortIds.matchesId(id, storedId);
        }
        return match == Match.WHOLE_ID ? storedId.equals(id) : storedId.getPrefix() == id.getPrefix();
    }

    /** Returns the bucket in the upper half, and the fingerprint in the lower. */
    private static long getPrefix(long leadingWord) {
        return leadingWord >>> (Integer.SIZE - BUCKET_BITS);
    }
}
