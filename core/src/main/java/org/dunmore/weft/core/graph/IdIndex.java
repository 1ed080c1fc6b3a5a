package org.dunmore.weft.core.graph;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;

/**
 * Finds a position by event ID. An entry is 32 bits of the ID and the position, and the log confirms each match.
 *
 * <p>The newest entries are in hash tables. Each full generation is stored as 64 values, by the ID's first bits, in a
 * ring of 16 generations. Each turn of the ring is stored again as 1,024 values. So indexing costs 1/64 of a write for
 * each event, and a look-up among 4,000,000 events reads at most 46 values of a kilobyte.
 */
final class IdIndex {
    static final int GENERATION_SIZE = 8192;
    static final int RING_SIZE = 16 * GENERATION_SIZE;
    private static final int BUCKET_BITS = 6;
    private static final int BUCKET_COUNT = 1 << BUCKET_BITS;
    private static final int SPLIT_BITS = 4;
    private static final int INITIAL_VALUE_BYTES = 1280;
    private static final int ENTRY_BYTES = 8;
    private static final int OFFSET_BITS = 14;
    private static final int OFFSET_MASK = (1 << OFFSET_BITS) - 1;

    private final KeyValueStore store;
    private final int roomNumber;
    private final EventLog log;

    /** Full generations in the slots that they had. An entry is 18 bits of the ID, then 1 + the offset. */
    private final SizedCache<int[]> fullTables;

    // Open addressing. An entry is 38 bits of the ID, then 1 + the offset in the generation; 0 is a free slot.
    private long[] currentTable = new long[16];
    private int generationStart;

    IdIndex(KeyValueStore store, int roomNumber, EventLog log, SizedCache<int[]> fullTables, int generationStart) {
        this.store = store;
        this.roomNumber = roomNumber;
        this.log = log;
        this.fullTables = fullTables;
        this.generationStart = generationStart;
    }

    /** Adds the event at {@code position}, which must follow the last one added. */
    void addEvent(EventId id, int position) {
        int entryCount = position - generationStart + 1;
        if (entryCount * 4 > currentTable.length * 3) {
            long[] oldTable = currentTable;
            currentTable = new long[oldTable.length * 2];
            Arrays.stream(oldTable).filter(entry -> entry != 0).forEach(this::insertEntry);
        }
        insertEntry(getPrefix(id) << 24 | entryCount);
        if (entryCount == GENERATION_SIZE) {
            storeGeneration();
        }
    }

    /** Returns the position of any event whose {@link EventId#getPrefix()} is {@code prefix}, or -1. */
    int findPositionByPrefix(long prefix) {
        EventId paddedId = new EventId(prefix << (Long.SIZE - EventId.PREFIX_BITS), 0, 0, 0);
        int position = findRecentPosition(paddedId, false);
        return position >= 0 ? position : findOlderPosition(paddedId, false);
    }

    /** Returns the position of {@code id} if it is among the newest events, else -1, without a scan of the store. */
    int findRecentPosition(EventId id) {
        return findRecentPosition(id, true);
    }

    private int findRecentPosition(EventId id, boolean exact) {
        int position = probeCurrentTable(id, exact);
        for (int start = generationStart - GENERATION_SIZE; position < 0 && start >= 0; start -= GENERATION_SIZE) {
            int[] table = fullTables.peek(roomNumber, start);
            if (table == null) {
                break;
            }
            position = probeFullTable(table, start, id, exact);
        }
        return position;
    }

    /** Returns the position of {@code id}, which {@link #findRecentPosition} has not found, or -1. */
    int findOlderPosition(EventId id) {
        return findOlderPosition(id, true);
    }

    private int findOlderPosition(EventId id, boolean exact) {
        int recentStart = generationStart;
        while (recentStart > 0 && fullTables.peek(roomNumber, recentStart - GENERATION_SIZE) != null) {
            recentStart -= GENERATION_SIZE;
        }
        int ringStart = generationStart - generationStart % RING_SIZE;
        int position = recentStart > ringStart ? scanBucket((int) (getPrefix(id) >>> Integer.SIZE), id, exact) : -1;
        return position >= 0 || Math.min(recentStart, ringStart) == 0
                ? position
                : scanBucket(BUCKET_COUNT + (int) (getPrefix(id) >>> (Integer.SIZE - SPLIT_BITS)), id, exact);
    }

    private int scanBucket(int bucket, EventId id, boolean exact) {
        int fingerprint = (int) getPrefix(id);
        int[] position = {-1};
        store.scanPrefix(Table.ID_INDEX.createKey(roomNumber, bucket), (_, value) -> {
            for (int offset = 0; offset < value.length; offset += ENTRY_BYTES) {
                if (ByteReader.getInt(value, offset) == fingerprint
                        && hasId(ByteReader.getInt(value, offset + Integer.BYTES), id, exact)) {
                    position[0] = ByteReader.getInt(value, offset + Integer.BYTES);
                }
            }
            return position[0] < 0;
        });
        return position[0];
    }

    private int probeFullTable(int[] table, int startPosition, EventId id, boolean exact) {
        int fingerprint = (int) getPrefix(id);
        int mask = table.length - 1;
        for (int slot = fingerprint & mask; table[slot] != 0; slot = (slot + 1) & mask) {
            int position = startPosition + (table[slot] & OFFSET_MASK) - 1;
            if ((table[slot] ^ fingerprint) >>> OFFSET_BITS == 0 && hasId(position, id, exact)) {
                return position;
            }
        }
        return -1;
    }

    private int probeCurrentTable(EventId id, boolean exact) {
        long[] table = currentTable;
        long prefix = getPrefix(id);
        int mask = table.length - 1;
        for (int slot = (int) prefix & mask; table[slot] != 0; slot = (slot + 1) & mask) {
            int position = generationStart + getOffset(table[slot]);
            if (table[slot] >>> 24 == prefix && hasId(position, id, exact)) {
                return position;
            }
        }
        return -1;
    }

    private void insertEntry(long entry) {
        int mask = currentTable.length - 1;
        int slot = (int) (entry >>> 24) & mask;
        while (currentTable[slot] != 0) {
            slot = (slot + 1) & mask;
        }
        currentTable[slot] = entry;
    }

    private void storeGeneration() {
        ByteWriter[] buckets = new ByteWriter[BUCKET_COUNT];
        Arrays.setAll(buckets, _ -> new ByteWriter(INITIAL_VALUE_BYTES));
        int[] fullTable = new int[currentTable.length];
        for (int slot = 0; slot < fullTable.length; slot++) {
            long entry = currentTable[slot];
            if (entry != 0) {
                currentTable[slot] = 0;
                fullTable[slot] = ((int) (entry >>> 24) & ~OFFSET_MASK) | (getOffset(entry) + 1);
                buckets[(int) (entry >>> 56)]
                        .writeInt((int) (entry >>> 24))
                        .writeInt(generationStart + getOffset(entry));
            }
        }
        for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
            store.put(
                    Table.ID_INDEX.createKey(roomNumber, bucket, generationStart % RING_SIZE),
                    buckets[bucket].toByteArray());
        }
        fullTables.put(roomNumber, generationStart, fullTable);
        generationStart += GENERATION_SIZE;
        if (generationStart % RING_SIZE == 0) {
            IntStream.range(0, BUCKET_COUNT).forEach(this::splitBucket);
        }
    }

    /** Copies a bucket of the full ring into 16 permanent ones, by the next four bits of the ID. */
    private void splitBucket(int bucket) {
        ByteWriter[] parts = new ByteWriter[1 << SPLIT_BITS];
        Arrays.setAll(parts, _ -> new ByteWriter(INITIAL_VALUE_BYTES));
        store.scanPrefix(Table.ID_INDEX.createKey(roomNumber, bucket), (_, value) -> {
            for (int offset = 0; offset < value.length; offset += ENTRY_BYTES) {
                parts[(value[offset] & 0xFF) >> (Byte.SIZE - SPLIT_BITS)].writeBytes(value, offset, ENTRY_BYTES);
            }
            return true;
        });
        for (int part = 0; part < parts.length; part++) {
            int permanentBucket = BUCKET_COUNT + bucket * parts.length + part;
            store.put(
                    Table.ID_INDEX.createKey(roomNumber, permanentBucket, generationStart), parts[part].toByteArray());
        }
    }

    private boolean hasId(int position, EventId id, boolean exact) {
        EventId storedId = log.getEvent(position).getId();
        return exact ? storedId.equals(id) : storedId.getPrefix() == id.getPrefix();
    }

    /** Returns the bucket in the upper half, and the fingerprint in the lower. */
    private static long getPrefix(EventId id) {
        return id.getLeadingWord() >>> (Integer.SIZE - BUCKET_BITS);
    }

    private static int getOffset(long entry) {
        return (int) (entry & 0xFFFFFF) - 1;
    }
}
