package org.dunmore.weft.federation.serverlog;

import java.util.Arrays;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.jspecify.annotations.Nullable;

/**
 * An encoded pack of consecutive events, stored as one or more rows of {@link Table#ROOM_CHUNKS}. The positions are those of the
 * disk that wrote it, and {@code eventsHash} shows whether they also hold on this one.
 *
 * @param packHash distinguishes two encodings of the same events, whose parts must not be mixed
 */
record RoomChunk(int startPosition, RoomId roomId, int endPosition, long eventsHash, long packHash, int packBytes) {
    static final int PART_BYTES = 16 << 10;

    /** Writes the rows of a new chunk. */
    static RoomChunk storePack(KeyValueStore store, Room room, int startPosition, int endPosition, byte[] pack) {
        RoomChunk chunk = new RoomChunk(
                startPosition,
                room.getId(),
                endPosition,
                hashEvents(room, startPosition, endPosition),
                ByteReader.getLong(Sha256.hash(pack), 0),
                pack.length);
        for (int offset = 0; offset < pack.length; offset += PART_BYTES) {
            store.put(
                    chunk.createPartKey(offset),
                    Arrays.copyOfRange(pack, offset, Math.min(pack.length, offset + PART_BYTES)));
        }
        return chunk;
    }

    static RoomChunk fromPartKey(byte[] key) {
        return read(new ByteReader(key, 1, key.length));
    }

    static RoomChunk read(ByteReader in) {
        return new RoomChunk(
                in.readInt(), RoomId.read(in), in.readVarint(), in.readLong(), in.readLong(), in.readVarint());
    }

    ByteWriter write(ByteWriter out) {
        roomId.write(out.writeInt(startPosition));
        return out.writeVarint(endPosition)
                .writeLong(eventsHash)
                .writeLong(packHash)
                .writeVarint(packBytes);
    }

    /** Returns null if a part is missing. */
    byte @Nullable [] readPack(KeyValueStore store) {
        ByteWriter pack = new ByteWriter();
        while (pack.size() < packBytes) {
            byte[] part = store.get(createPartKey(pack.size()));
            if (part == null) {
                return null;
            }
            pack.writeBytes(part);
        }
        return pack.toByteArray();
    }

    void deleteParts(KeyValueStore store) {
        for (int offset = 0; offset < packBytes; offset += PART_BYTES) {
            store.delete(createPartKey(offset));
        }
    }

    /** Returns whether {@code room} has the same events at the same positions, and has erased the same ones. */
    boolean matchesRoom(Room room) {
        return endPosition <= room.getLength() && hashEvents(room, startPosition, endPosition) == eventsHash;
    }

    private static long hashEvents(Room room, int startPosition, int endPosition) {
        ByteWriter events = new ByteWriter();
        for (int position = startPosition; position < endPosition; position++) {
            StoredEvent event = room.getEvent(position);
            event.getId().write(events.writeBoolean(event.getErasure() != null));
        }
        return ByteReader.getLong(Sha256.hash(events.toByteArray()), 0);
    }

    private byte[] createPartKey(int offset) {
        return write(Table.ROOM_CHUNKS.startKey()).writeVarint(offset).toByteArray();
    }
}
