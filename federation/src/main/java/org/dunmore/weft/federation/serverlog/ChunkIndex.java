package org.dunmore.weft.federation.serverlog;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.jspecify.annotations.Nullable;

/** Which chunk holds which positions of a room on this disk, and which chunks have returned and await their import. */
record ChunkIndex(KeyValueStore store) {
    // The sections of Table.ROOM_ARCHIVE.
    private static final int INITIALIZED = 0;
    private static final int RETURNED = 1;
    private static final int CHUNKS = 2;
    private static final int GAPS = 3;
    private static final int SKIPPED_RANGES = 4;
    private static final int RECEIPTS = 5;

    /** Positions whose chunk was deleted, and that a new one must cover. */
    record Gap(int startPosition, int endPosition) {}

    /** Positions that are in no chunk because members hold them. The chunks that follow are the room's <em>tail</em>. It may be empty. */
    record SkippedRange(int startPosition, int endPosition) {}

    /** The member {@code serverName} has confirmed that it stores the event at {@code position}. */
    record Receipt(String serverName, int position) {}

    /** Treats every chunk as returned if this table is new. The rebuild of a damaged store drops it, and changes positions. */
    void initializeIndex() {
        if (store.get(Table.ROOM_ARCHIVE.createKey(INITIALIZED)) == null) {
            store.listKeys(Table.ROOM_CHUNKS.createKey()).forEach(key -> addReturned(RoomChunk.fromPartKey(key)));
            store.put(Table.ROOM_ARCHIVE.createKey(INITIALIZED), new byte[0]);
        }
    }

    void addReturned(RoomChunk chunk) {
        store.put(createReturnedKey(chunk), new byte[0]);
    }

    void removeReturned(RoomChunk chunk) {
        store.delete(createReturnedKey(chunk));
    }

    /** Returns the returned chunk that follows {@code previous} in the order of start positions, or the first one. */
    @Nullable
    RoomChunk findNextReturned(@Nullable RoomChunk previous) {
        byte[] prefix = Table.ROOM_ARCHIVE.createKey(RETURNED);
        byte[] startKey = previous == null
                ? prefix
                : new ByteWriter()
                        .writeBytes(createReturnedKey(previous))
                        .writeByte(0)
                        .toByteArray();
        return store.listKeys(startKey, Table.ROOM_ARCHIVE.createKey(RETURNED + 1), 1).stream()
                .map(key -> RoomChunk.read(new ByteReader(key, prefix.length, key.length)))
                .findAny()
                .orElse(null);
    }

    void addChunk(Room room, RoomChunk chunk) {
        store.put(
                createKey(CHUNKS, room, chunk.startPosition()),
                chunk.write(new ByteWriter()).toByteArray());
    }

    /** Returns up to {@code maxCount} of the last chunks that start before {@code position}, descending. */
    List<RoomChunk> listChunksBefore(Room room, int position, int maxCount) {
        List<RoomChunk> chunks = new ArrayList<>();
        store.scanBackward(
                createKey(CHUNKS, room, 0),
                createKey(CHUNKS, room, position),
                (_, value) -> chunks.add(RoomChunk.read(new ByteReader(value))) && chunks.size() < maxCount);
        return chunks;
    }

    /** Deletes the consecutive {@code chunks}, which are in descending order, and leaves one gap. */
    void replaceByGap(Room room, List<RoomChunk> chunks) {
        for (RoomChunk chunk : chunks) {
            chunk.deleteParts(store);
            store.delete(createKey(CHUNKS, room, chunk.startPosition()));
        }
        addGap(room, new Gap(chunks.getLast().startPosition(), chunks.getFirst().endPosition()));
    }

    /** Deletes all rows of {@code room}, and its chunks. */
    void deleteRoom(Room room) {
        deleteTail(room, 0);
        store.delete(createKey(RECEIPTS, room, 0));
        setUnconfirmed(room.getId(), false);
    }

    /** Returns whether the log has events of the room that no member has confirmed. Those need not be on this disk. */
    boolean isUnconfirmed(RoomId roomId) {
        return store.get(createUnconfirmedKey(roomId)) != null;
    }

    /** Returns the last event of the room's chunks in the log, or null if the room is confirmed or that event is unknown. */
    @Nullable
    EventId findLastArchivedId(RoomId roomId) {
        byte[] value = store.get(createUnconfirmedKey(roomId));
        return value == null || value.length == 0 ? null : EventId.read(new ByteReader(value));
    }

    /** Marks the room as unconfirmed, with {@code eventId} as the last event of its chunks. */
    void setLastArchivedId(RoomId roomId, EventId eventId) {
        if (!eventId.equals(findLastArchivedId(roomId))) {
            store.put(createUnconfirmedKey(roomId), eventId.toBytes());
        }
    }

    void setUnconfirmed(RoomId roomId, boolean isUnconfirmed) {
        if (isUnconfirmed && !isUnconfirmed(roomId)) {
            store.put(createUnconfirmedKey(roomId), new byte[0]);
        } else if (!isUnconfirmed && isUnconfirmed(roomId)) {
            store.delete(createUnconfirmedKey(roomId));
        }
    }

    /** Deletes the skipped range, and the chunks and gaps from {@code startPosition} on. */
    void deleteTail(Room room, int startPosition) {
        for (byte[] key : listKeysFrom(CHUNKS, room, startPosition)) {
            RoomChunk.read(new ByteReader(requireNonNull(store.get(key)))).deleteParts(store);
            store.delete(key);
        }
        listKeysFrom(GAPS, room, startPosition).forEach(store::delete);
        removeSkippedRange(room);
    }

    private List<byte[]> listKeysFrom(int section, Room room, int startPosition) {
        return store.listKeys(
                createKey(section, room, startPosition),
                createKey(section, room, Integer.MAX_VALUE),
                Integer.MAX_VALUE);
    }

    @Nullable
    SkippedRange findSkippedRange(Room room) {
        byte[] value = store.get(createKey(SKIPPED_RANGES, room, 0));
        return value == null
                ? null
                : new SkippedRange(ByteReader.getInt(value, 0), ByteReader.getInt(value, Integer.BYTES));
    }

    void putSkippedRange(Room room, SkippedRange range) {
        store.put(
                createKey(SKIPPED_RANGES, room, 0),
                new ByteWriter()
                        .writeInt(range.startPosition)
                        .writeInt(range.endPosition)
                        .toByteArray());
    }

    void removeSkippedRange(Room room) {
        store.delete(createKey(SKIPPED_RANGES, room, 0));
    }

    @Nullable
    Receipt findReceipt(Room room) {
        byte[] value = store.get(createKey(RECEIPTS, room, 0));
        if (value == null) {
            return null;
        }
        ByteReader in = new ByteReader(value);
        return new Receipt(in.readTrustedString(), in.readInt());
    }

    void putReceipt(Room room, Receipt receipt) {
        store.put(
                createKey(RECEIPTS, room, 0),
                new ByteWriter()
                        .writeString(receipt.serverName)
                        .writeInt(receipt.position)
                        .toByteArray());
    }

    void addGap(Room room, Gap gap) {
        if (gap.startPosition < gap.endPosition) {
            store.put(
                    createKey(GAPS, room, gap.startPosition),
                    new ByteWriter().writeInt(gap.endPosition).toByteArray());
        }
    }

    void removeGap(Room room, Gap gap) {
        store.delete(createKey(GAPS, room, gap.startPosition));
    }

    @Nullable
    Gap findLastGap(Room room) {
        return store.findLast(
                createKey(GAPS, room, 0),
                createKey(GAPS, room, Integer.MAX_VALUE),
                (key, value) -> new Gap(Table.getKeyPart(key, 2), ByteReader.getInt(value, 0)));
    }

    /** Returns the numbers of the rooms that have a gap. */
    List<Integer> listRoomsWithGaps() {
        return store.listKeys(Table.ROOM_ARCHIVE.createKey(GAPS)).stream()
                .map(key -> Table.getKeyPart(key, 1))
                .distinct()
                .toList();
    }

    /** Returns the position below which every event is in a chunk, a gap or the skipped range. */
    int getEndPosition(Room room) {
        Gap gap = findLastGap(room);
        List<RoomChunk> last = listChunksBefore(room, Integer.MAX_VALUE, 1);
        SkippedRange skipped = findSkippedRange(room);
        return Math.max(
                Math.max(gap == null ? 0 : gap.endPosition, skipped == null ? 0 : skipped.endPosition),
                last.isEmpty() ? 0 : last.getFirst().endPosition());
    }

    private static byte[] createUnconfirmedKey(RoomId roomId) {
        ByteWriter key = Table.UNCONFIRMED_ROOMS.startKey();
        roomId.write(key);
        return key.toByteArray();
    }

    private static byte[] createReturnedKey(RoomChunk chunk) {
        return chunk.write(Table.ROOM_ARCHIVE.startKey().writeInt(RETURNED)).toByteArray();
    }

    private static byte[] createKey(int section, Room room, int position) {
        return Table.ROOM_ARCHIVE.createKey(section, room.getNumber(), position);
    }
}
