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
        for (Table table : Table.values()) {
            switch (table.getRoomDeletion()) {
                case PREFIX -> queuePrefix(table, roomNumber);
                case SCAN -> queueScan(table, createFilter(table, roomNumber));
                case KEEP, LISTENER -> {}
            }
        }
    }

    private static BiPredicate<byte[], byte[]> createFilter(Table table, int roomNumber) {
        return switch (table) {
            case MEDIA_CITATIONS -> (key, _) -> ByteReader.getInt(key, key.length - 2 * Integer.BYTES) == roomNumber;
            case DECLINE_EVENTS -> (_, value) -> ByteReader.getInt(value, 0) == roomNumber;
            case TRANSACTIONS -> (key, _) -> isTransactionOfRoom(key, roomNumber);
            default -> throw new IllegalStateException(table + " declares RoomDeletion.SCAN, but has no filter");
        };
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
