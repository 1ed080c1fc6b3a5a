package org.dunmore.weft.core.serverlog;

import java.util.List;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.store.Table;
import org.jspecify.annotations.Nullable;

/**
 * One version of one row.
 *
 * @param value null for a deletion
 */
public record LogRecord(byte[] key, RowVersion version, byte @Nullable [] value) {
    /** The limit on the key and the value of a replicated row together. */
    public static final int MAX_ROW_BYTES = 128 << 10;

    /** Returns the record of a row that no known write has produced. */
    static LogRecord createImport(byte[] key, int importRank, byte @Nullable [] value) {
        long digest = value == null || importRank == 0 ? 0 : ByteReader.getLong(Sha256.hash(value), 0);
        return new LogRecord(key, new RowVersion(List.of(), importRank, digest), value);
    }

    static LogRecord read(ByteReader reader) {
        return new LogRecord(
                reader.readSizedBytes(MAX_ROW_BYTES, "key length"),
                RowVersion.read(reader),
                reader.readBoolean() ? reader.readSizedBytes(MAX_ROW_BYTES, "value length") : null);
    }

    /** A chunk's key determines its content. Its deletion gets no record, so its table must recognize a deleted one that returns. */
    public static boolean isChunk(byte[] key) {
        return Table.ROOM_CHUNKS.containsKey(key)
                || Table.UPLOAD_CHUNKS.containsKey(key)
                || ConsumedChunks.isQueuedMessage(key);
    }

    /** Returns false for a row of a table that only another release replicates. */
    public boolean hasKnownTable() {
        return ReplicatedStore.findReplicatedTable(key) != null;
    }

    byte[] encodeRecord() {
        ByteWriter writer = version.write(new ByteWriter().writeSizedBytes(key)).writeBoolean(value != null);
        return (value == null ? writer : writer.writeSizedBytes(value)).toByteArray();
    }

    int getRowBytes() {
        return key.length + (value == null ? 0 : value.length);
    }
}
