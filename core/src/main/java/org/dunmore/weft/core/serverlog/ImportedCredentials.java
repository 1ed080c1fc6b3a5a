package org.dunmore.weft.core.serverlog;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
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
                : LogRecord.createImport(
                        Table.IMPORTED_CREDENTIALS.createKey(), RowVersion.RESTORED.importRank(), hashes.toByteArray());
    }

    void addListeners() {
        store.setResolver(Table.IMPORTED_CREDENTIALS, ImportedCredentials::intersectManifests);
        store.addListener(Table.IMPORTED_CREDENTIALS, _ -> streamKeys(store).forEach(this::deleteIfOmitted));
        TABLES.forEach(table -> store.addListener(table, this::deleteIfOmitted));
    }

    private void deleteIfOmitted(byte[] key) {
        LogIndex.Entry entry = requireNonNull(store.getIndex().findEntry(key));
        LogIndex.Entry manifest = store.getIndex().findEntry(Table.IMPORTED_CREDENTIALS.createKey());
        RowVersion version = entry.version();
        if (manifest != null
                && !entry.isDeletion()
                && version.isImported()
                && version.isAfter(RowVersion.SALVAGED)
                && !version.isAfter(manifest.version())
                && !containsHash(requireNonNull(store.get(manifest.key())), hashKey(key))) {
            store.replaceRecord(LogRecord.createImport(key, version.importRank() + 1, null));
        }
    }

    /** Of two imports in an unknown order, either may follow a deletion. */
    private static byte[] intersectManifests(Conflict conflict) {
        ByteWriter hashes = new ByteWriter();
        streamHashes(requireNonNull(conflict.preferred()))
                .filter(hash -> containsHash(requireNonNull(conflict.other()), hash))
                .forEach(hashes::writeLong);
        return hashes.toByteArray();
    }

    private static boolean containsHash(byte[] hashes, long hash) {
        return streamHashes(hashes).anyMatch(other -> other == hash);
    }

    private static LongStream streamHashes(byte[] hashes) {
        return IntStream.range(0, hashes.length / Long.BYTES)
                .mapToLong(index -> ByteReader.getLong(hashes, index * Long.BYTES));
    }

    private static Stream<byte[]> streamKeys(KeyValueStore source) {
        return TABLES.stream().flatMap(table -> source.listKeys(table.createKey()).stream());
    }

    private static long hashKey(byte[] key) {
        return ByteReader.getLong(Sha256.hash(key), 0);
    }
}
