package org.dunmore.weft.core.serverlog;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.jspecify.annotations.Nullable;

/**
 * A deletion that preceded the log has no record, so a backup from before it would revive a login. The first import
 * therefore lists the credentials that it found, and an imported credential that this manifest omits is deleted.
 */
record ImportedCredentials(ReplicatedStore store) {
    private static final List<Table> TABLES = List.of(Table.DEVICES, Table.REGISTRATION_TOKENS);

    /** Returns null for a store without accounts and credentials, and for one with more than a row can list. */
    static @Nullable LogRecord createManifest(KeyValueStore source) {
        ByteWriter hashes = new ByteWriter();
        streamKeys(source).forEach(key -> hashes.writeLong(hashKey(key)));
        boolean empty = hashes.size() == 0
                && source.listKeys(Table.ACCOUNTS.createKey()).isEmpty();
        return empty || hashes.size() >= LogRecord.MAX_ROW_BYTES
                ? null
                : new LogRecord(Table.IMPORTED_CREDENTIALS.createKey(), RowVersion.SALVAGED, hashes.toByteArray());
    }

    void addListeners() {
        store.addListener(Table.IMPORTED_CREDENTIALS, _ -> streamKeys(store).forEach(this::deleteIfOmitted));
        TABLES.forEach(table -> store.addListener(table, this::deleteIfOmitted));
    }

    private void deleteIfOmitted(byte[] key) {
        LogIndex.Entry entry = requireNonNull(store.getIndex().findEntry(key));
        if (entry.version().isImported() && !entry.isDeletion() && isOmitted(hashKey(key))) {
            store.mergeRecord(new LogRecord(key, entry.version().incrementImportRank(), null));
        }
    }

    private boolean isOmitted(long hash) {
        byte[] hashes = store.get(Table.IMPORTED_CREDENTIALS.createKey());
        return hashes != null
                && IntStream.range(0, hashes.length / Long.BYTES)
                        .noneMatch(index -> ByteReader.getLong(hashes, index * Long.BYTES) == hash);
    }

    private static Stream<byte[]> streamKeys(KeyValueStore source) {
        return TABLES.stream().flatMap(table -> source.listKeys(table.createKey()).stream());
    }

    private static long hashKey(byte[] key) {
        return ByteReader.getLong(Sha256.hash(key), 0);
    }
}
