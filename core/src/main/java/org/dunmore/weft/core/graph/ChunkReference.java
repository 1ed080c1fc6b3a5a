package org.dunmore.weft.core.graph;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.jspecify.annotations.Nullable;

/**
 * What a server keeps of a {@link HistoryChunk}. The position ranges of a room's chunks are disjoint.
 *
 * @param key the SHA-256 of the chunk's plaintext, which also encrypts it
 */
public record ChunkReference(int roomNumber, int startPosition, int endPosition, byte[] key) {
    /** Returns the chunk whose range contains {@code position}, or null. */
    public static @Nullable ChunkReference findReference(KeyValueStore store, int roomNumber, int position) {
        ChunkReference last = store.findLast(
                Table.EVICTED_CHUNKS.createKey(roomNumber, position & -Segment.ROW_COUNT),
                Table.EVICTED_CHUNKS.createKey(roomNumber, position + 1),
                ChunkReference::decodeRow);
        return last != null && position < last.endPosition ? last : null;
    }

    /** Returns the chunks of the segment at {@code segmentStart}. */
    static List<ChunkReference> listReferences(KeyValueStore store, int roomNumber, int segmentStart) {
        List<ChunkReference> references = new ArrayList<>();
        store.scan(
                Table.EVICTED_CHUNKS.createKey(roomNumber, segmentStart),
                Table.EVICTED_CHUNKS.createKey(roomNumber, segmentStart + Segment.ROW_COUNT),
                (key, value) -> references.add(decodeRow(key, value)));
        return references;
    }

    /** Decodes a row of {@link Table#EVICTED_CHUNKS}. */
    public static ChunkReference decodeRow(byte[] rowKey, byte[] value) {
        ByteReader reader = new ByteReader(value);
        int startPosition = Table.getKeyPart(rowKey, 1);
        return new ChunkReference(
                Table.getKeyPart(rowKey, 0),
                startPosition,
                startPosition + reader.readVarint(),
                reader.readBytes(Sha256.BYTES));
    }

    /** Returns the name under which archives store the chunk. It does not reveal the key. */
    public byte[] computeName() {
        return Sha256.hash(key);
    }

    public byte[] createRowKey() {
        return Table.EVICTED_CHUNKS.createKey(roomNumber, startPosition);
    }

    /** Returns false once an erasure or the deletion of the room has removed this reference. */
    public boolean isStored(KeyValueStore store) {
        return Arrays.equals(store.get(createRowKey()), encodeValue());
    }

    byte[] encodeValue() {
        return new ByteWriter()
                .writeVarint(endPosition - startPosition)
                .writeBytes(key)
                .toByteArray();
    }
}
