package org.dunmore.weft.core.store;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;

/** The numbers of deleted rooms, and the sweep that removes their rows in slices (journal/room-deletion.md). */
public final class DeletedRooms {
    public static final int MAX_ROWS_PER_SLICE = 1024;
    private static final int MAX_BYTES_PER_SLICE = 4 << 20;

    /** The tables whose keys start with a room number. */
    private static final List<Table> ROOM_TABLES = List.of(
            Table.SEGMENTS,
            Table.LONG_TEXTS,
            Table.TAIL_ROWS,
            Table.TEXT_BLOCKS,
            Table.PACKS,
            Table.EVICTED_CHUNKS,
            Table.EVICTION_CURSORS,
            Table.ERASED_STUBS,
            Table.ARRIVAL_TIMES,
            Table.RETENTION,
            Table.PACK_RANGES,
            Table.ORIGINS,
            Table.ID_INDEX,
            Table.BRANCH_INDEX,
            Table.BRANCHES,
            Table.UNCONFIRMED_REDACTIONS,
            Table.UNAPPLIED_ERASURES,
            Table.UNPUBLISHED_PROOFS,
            Table.UNSCRUBBED_ERASURES,
            Table.STATE_EVENTS,
            Table.STATE_DELTAS,
            Table.LEVEL_TABLES,
            Table.REPAIR_BASELINES,
            Table.REGISTER_OPERATIONS,
            Table.REGISTER_RESOLUTIONS,
            Table.REDACTIONS,
            Table.SUPPRESSED_REDACTIONS,
            Table.RETRACTIONS,
            Table.SEAL_SWEEPS,
            Table.RESTRICTED_ROOMS,
            Table.ORDER_SUMMARIES,
            Table.ORDER_BLOCKS,
            Table.ORDER_LOCATIONS,
            Table.BOOT_LENGTHS,
            Table.VISIBILITY_SETTINGS,
            Table.RELATIONS,
            Table.THREAD_ROOTS,
            Table.STRUCTURED_ENDS,
            Table.RETRACTED_ERASURES,
            Table.OUTBOX,
            Table.HANDED_OVER_ROOMS,
            Table.ROOM_DELETION_TIMERS,
            Table.TOP_LEVEL_TIMERS,
            Table.PROOF_NOTICES,
            Table.ERASURE_REQUEST_TIMERS,
            Table.PROOF_CURSORS,
            Table.CITATION_BACKFILL,
            Table.EVENT_TRANSACTIONS,
            Table.LATE_ARRIVALS,
            Table.SIGNED_RECEIPTS,
            Table.UNAPPLIED_RECEIPTS,
            Table.READER_COUNTS,
            Table.ROOM_CHANGES,
            Table.FEED_CURSORS,
            Table.ROOM_TYPES,
            Table.TYPING_STAMPS,
            Table.MESSAGE_BLOCKS,
            Table.ERASED_THREAD_ROOTS,
            Table.SEARCH_FILTERS,
            Table.OMITTED_EVENTS,
            Table.REDACTED_MESSAGES,
            Table.FLOODING_KEYS,
            Table.DELIVERED_FORKS);

    /** The value exceeds the number of every deleted room. Each other row of the table names a room that may have rows. */
    private static final byte[] END_NUMBER_KEY = Table.DELETED_ROOMS.createKey();

    /** The rows from {@code startKey} up to but excluding {@code endKey} that satisfy {@code filter}. */
    private record RowRange(byte[] startKey, byte[] endKey, BiPredicate<byte[], byte[]> filter) {}

    private final KeyValueStore store;
    private final ArrayDeque<RowRange> ranges = new ArrayDeque<>();
    private Consumer<byte[]> citationListener = _ -> {};

    /** Queues a last sweep of each room that an earlier run has deleted, because that run may have crashed or written to it again. */
    public DeletedRooms(KeyValueStore store) {
        this.store = store;
        for (byte[] key : store.listKeys(
                Table.DELETED_ROOMS.createKey(0),
                Table.DELETED_ROOMS.createKey(Integer.MAX_VALUE),
                Integer.MAX_VALUE)) {
            queueSweep(Table.getKeyPart(key, 0));
            queuePrefix(Table.DELETED_ROOMS, Table.getKeyPart(key, 0));
        }
    }

    /** Returns whether any stored rows with {@code roomNumber} are those of a deleted room. */
    public static boolean containsRoom(KeyValueStore store, int roomNumber) {
        return store.get(Table.DELETED_ROOMS.createKey(roomNumber)) != null;
    }

    /** Returns a number above those of all deleted rooms. Sync tokens and caches name room numbers, so none is reused. */
    public int getEndNumber() {
        byte[] value = store.get(END_NUMBER_KEY);
        return value == null ? 0 : ByteReader.getInt(value, 0);
    }

    /** Removes the room from the store's list of rooms, and queues its rows for {@link #sweepSlice}. */
    public void addRoom(int roomNumber) {
        queueSweep(roomNumber);
        store.delete(Table.ROOMS.createKey(roomNumber));
        store.put(Table.DELETED_ROOMS.createKey(roomNumber), new byte[0]);
        store.put(
                END_NUMBER_KEY,
                new ByteWriter()
                        .writeInt(Math.max(getEndNumber(), roomNumber + 1))
                        .toByteArray());
    }

    private void queueSweep(int roomNumber) {
        ROOM_TABLES.forEach(table -> queuePrefix(table, roomNumber));
        queueScan(
                Table.MEDIA_CITATIONS,
                (key, _) -> ByteReader.getInt(key, key.length - 2 * Integer.BYTES) == roomNumber);
        queueScan(Table.DECLINE_EVENTS, (_, value) -> ByteReader.getInt(value, 0) == roomNumber);
        queueScan(Table.TRANSACTIONS, (key, _) -> isTransactionOfRoom(key, roomNumber));
    }

    /** A key has a device number, a room number and an endpoint. That of any room's creation has the room number 0. */
    private static boolean isTransactionOfRoom(byte[] key, int roomNumber) {
        ByteReader reader = new ByteReader(key, 1, key.length);
        reader.readVarlong();
        return reader.readVarint() == roomNumber && !reader.readTrustedString().equals("createRoom");
    }

    /** Reads a bounded number of rows and bytes, and returns whether queued rows may remain. */
    public boolean sweepSlice() {
        RowRange range = ranges.poll();
        if (range == null) {
            return false;
        }
        List<byte[]> keys = new ArrayList<>();
        int[] rowCount = {0};
        long[] byteCount = {0};
        store.scan(range.startKey, range.endKey, (key, value) -> {
            if (rowCount[0]++ == MAX_ROWS_PER_SLICE || byteCount[0] >= MAX_BYTES_PER_SLICE) {
                ranges.addFirst(new RowRange(key, range.endKey, range.filter));
                return false;
            }
            byteCount[0] += value.length;
            if (range.filter.test(key, value)) {
                keys.add(key);
            }
            return true;
        });
        keys.forEach(store::delete);
        keys.stream().filter(Table.MEDIA_CITATIONS::containsKey).forEach(citationListener);
        return hasQueuedRows();
    }

    /** Sets the callback for the key of each row of {@link Table#MEDIA_CITATIONS} that the sweep has deleted. */
    public void setCitationListener(Consumer<byte[]> listener) {
        citationListener = listener;
    }

    public boolean hasQueuedRows() {
        return !ranges.isEmpty();
    }

    private void queuePrefix(Table table, int roomNumber) {
        ranges.add(new RowRange(table.createKey(roomNumber), table.createKey(roomNumber + 1), (_, _) -> true));
    }

    private void queueScan(Table table, BiPredicate<byte[], byte[]> filter) {
        ranges.add(new RowRange(table.createKey(), new byte[] {(byte) (table.createKey()[0] + 1)}, filter));
    }
}
