package org.dunmore.weft.server.media;

import java.util.Arrays;
import java.util.List;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.serverlog.ReplicatedStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.media.MediaManifest;
import org.dunmore.weft.federation.wire.MediaId;
import org.jspecify.annotations.Nullable;

/** The copies of uploads in the server log. Each has a header, with its manifest and ledger entry, and chunks of its content. */
record UploadArchive(ReplicatedStore store) {
    /** Divides {@link MediaManifest#BLOCK_BYTES}. */
    private static final int CHUNK_BYTES = 16 << 10;

    record Header(MediaManifest manifest, UploadLedger.Entry entry) {}

    static MediaId readId(byte[] key) {
        return MediaId.read(new ByteReader(key, 1, key.length));
    }

    static byte[] createKey(Table table, MediaId id) {
        return table.startKey().writeBytes(id.toBytes()).toByteArray();
    }

    /** Returns the ID in {@code table} that follows {@code previousId}, or the first one if that is null. */
    @Nullable
    MediaId findNextId(Table table, @Nullable MediaId previousId) {
        byte[] key = previousId == null ? table.createKey() : createKey(table, previousId);
        List<byte[]> keys = store.listKeys(Arrays.copyOf(key, key.length + 1), new byte[] {(byte) (key[0] + 1)}, 1);
        return keys.isEmpty() ? null : readId(keys.getFirst());
    }

    @Nullable
    Header findHeader(MediaId id) {
        byte[] value = store.get(createKey(Table.UPLOAD_HEADERS, id));
        if (value == null) {
            return null;
        }
        ByteReader reader = new ByteReader(value);
        return new Header(
                MediaManifest.decode(reader.readSizedBytes(value.length, "manifest length"), id),
                UploadLedger.Entry.readEntry(id, reader));
    }

    /** Returns whether the log has the header and every chunk. */
    boolean isComplete(MediaId id) {
        Header header = findHeader(id);
        return header != null && findMissingOffset(id, 0) >= header.manifest.length();
    }

    /** Returns the offset of the first chunk from {@code startOffset} on that the log lacks. */
    int findMissingOffset(MediaId id, int startOffset) {
        int offset = startOffset;
        while (store.hasRecord(createChunkKey(id, offset))) {
            offset += CHUNK_BYTES;
        }
        return offset;
    }

    /** Stores the {@code block} at {@code offset}, and the header if the log lacks it. */
    void putBlock(Header header, int offset, byte[] block) {
        MediaId id = header.entry.id();
        if (findHeader(id) == null) {
            store.put(
                    createKey(Table.UPLOAD_HEADERS, id),
                    new ByteWriter()
                            .writeSizedBytes(header.manifest.encode())
                            .writeBytes(header.entry.encodeEntry())
                            .toByteArray());
        }
        for (int start = 0; start < block.length; start += CHUNK_BYTES) {
            store.put(
                    createChunkKey(id, offset + start),
                    Arrays.copyOfRange(block, start, Math.min(block.length, start + CHUNK_BYTES)));
        }
    }

    /** Throws {@link MalformedDataException} if a chunk is missing. */
    byte[] readBlock(MediaId id, int startOffset, int endOffset) {
        ByteWriter block = new ByteWriter(endOffset - startOffset);
        for (int offset = startOffset; offset < endOffset; offset += CHUNK_BYTES) {
            byte[] chunk = store.get(createChunkKey(id, offset));
            if (chunk == null) {
                throw new MalformedDataException("the log has no chunk of " + id + " at offset " + offset);
            }
            block.writeBytes(chunk);
        }
        return block.toByteArray();
    }

    void deleteUpload(MediaId id) {
        store.delete(createKey(Table.UPLOAD_HEADERS, id));
        deleteChunks(id);
    }

    void deleteChunks(MediaId id) {
        // A scan reads the values, so it is left for the chunks that follow a missing one.
        int endOffset = findMissingOffset(id, 0);
        for (int offset = 0; offset < endOffset; offset += CHUNK_BYTES) {
            store.delete(createChunkKey(id, offset));
        }
        store.listKeys(createKey(Table.UPLOAD_CHUNKS, id)).forEach(store::delete);
    }

    private static byte[] createChunkKey(MediaId id, int offset) {
        return Table.UPLOAD_CHUNKS
                .startKey()
                .writeBytes(id.toBytes())
                .writeInt(offset)
                .toByteArray();
    }
}
