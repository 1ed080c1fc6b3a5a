package org.dunmore.weft.federation.archive;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.jspecify.annotations.Nullable;

/** The chunks that an archive stores, and their size for each owner. None is deleted, because any backup of its owner may name it. */
public record HostedChunks(KeyValueStore store) {
    /** The store's bytes for a chunk beyond its ciphertext. */
    private static final int ROW_OVERHEAD_BYTES = 128;

    private static final int CHUNKS_PER_BATCH = 256;

    /** Copies the chunks that a restored backup lacks. {@code batchWriter} durably applies the writes of its argument to it. */
    public void copyMissingChunks(Consumer<Consumer<KeyValueStore>> batchWriter) {
        byte[] endKey = KeyValueStore.createEndKey(Table.HOSTED_CHUNKS.createKey());
        for (byte[] startKey = Table.HOSTED_CHUNKS.createKey(); ; ) {
            List<byte[]> keys = store.listKeys(startKey, endKey, CHUNKS_PER_BATCH);
            if (keys.isEmpty()) {
                return;
            }
            batchWriter.accept(target -> keys.forEach(key -> copyIfMissing(key, target)));
            startKey = Arrays.copyOf(keys.getLast(), keys.getLast().length + 1);
        }
    }

    private void copyIfMissing(byte[] key, KeyValueStore target) {
        if (target.get(key) == null) {
            ByteReader reader = new ByteReader(key, 1, key.length);
            new HostedChunks(target)
                    .tryStoreChunk(
                            reader.readTrustedString(),
                            reader.readBytes(Sha256.BYTES),
                            requireNonNull(store.get(key)),
                            Long.MAX_VALUE);
        }
    }

    byte @Nullable [] findChunk(String ownerName, byte[] chunkName) {
        return store.get(createKey(ownerName, chunkName));
    }

    /** Returns false, without a change, if the owner would exceed {@code quotaBytes}. */
    boolean tryStoreChunk(String ownerName, byte[] chunkName, byte[] ciphertext, long quotaBytes) {
        byte[] key = createKey(ownerName, chunkName);
        byte[] totalKey =
                Table.HOSTED_CHUNK_TOTALS.startKey().writeString(ownerName).toByteArray();
        byte[] replaced = store.get(key);
        byte[] storedTotal = store.get(totalKey);
        long totalBytes = (storedTotal == null ? 0 : ByteReader.getLong(storedTotal, 0))
                + ROW_OVERHEAD_BYTES
                + ciphertext.length
                - (replaced == null ? 0 : ROW_OVERHEAD_BYTES + replaced.length);
        if (totalBytes > quotaBytes) {
            return false;
        }
        store.put(key, ciphertext);
        store.put(totalKey, new ByteWriter().writeLong(totalBytes).toByteArray());
        return true;
    }

    Map<String, Long> getBytesByOwner() {
        Map<String, Long> bytesByOwner = new TreeMap<>();
        store.scanPrefix(Table.HOSTED_CHUNK_TOTALS.createKey(), (key, value) -> {
            bytesByOwner.put(new ByteReader(key, 1, key.length).readTrustedString(), ByteReader.getLong(value, 0));
            return true;
        });
        return bytesByOwner;
    }

    private static byte[] createKey(String ownerName, byte[] chunkName) {
        return Table.HOSTED_CHUNKS
                .startKey()
                .writeString(ownerName)
                .writeBytes(chunkName)
                .toByteArray();
    }
}
