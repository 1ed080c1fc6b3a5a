package org.dunmore.weft.core.serverlog;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.crypto.SigningKey;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;

/** The records of the data that a restore has replaced. The next start merges them as it does those of a replica. */
public final class LogInbox {
    private static final int BATCH_RECORD_COUNT = 256;

    private LogInbox() {}

    /**
     * Copies the log of {@code source} to the inbox of a stopped server.
     *
     * @param batchWriter applies one batch of writes to that server's store
     */
    public static void copyRecords(
            KeyValueStore source, SigningKey serverKey, Consumer<Consumer<KeyValueStore>> batchWriter) {
        batchWriter.accept(target -> LogRepair.copyWithheldRows(source, target));
        LogCipher cipher = LogCipher.fromServerKey(serverKey);
        Stream<LogRecord> records = LogImport.findLogId(source) == null
                ? streamUnversionedRecords(source)
                : source.streamKeys(Table.LOG_INDEX.createKey())
                        .flatMap(key -> Stream.ofNullable(LogIndex.findIntactRecord(source, key, cipher)));
        Stream.of(
                        records,
                        LogIndex.streamExpiredDeletions(source),
                        source.streamKeys(Table.LOG_INBOX.createKey()).map(key -> readRecord(source, key)))
                .flatMap(Function.identity())
                .gather(Gatherers.windowFixed(BATCH_RECORD_COUNT))
                .forEach(batch -> batchWriter.accept(target -> batch.forEach(record -> addRecord(target, record))));
    }

    /** Merges all rows and one batch of room chunks, and returns whether more remain. The first call belongs to the start's task. */
    public static boolean mergeRecords(ReplicatedStore store) {
        List<byte[]> chunkKeys =
                store.listKeys(Table.LOG_INBOX.createKey(1), Table.LOG_INBOX.createKey(2), BATCH_RECORD_COUNT);
        Consumer<byte[]> merger = key -> {
            store.mergeRecord(readRecord(store, key));
            store.delete(key);
        };
        LogImport.updateRows(store, Table.LOG_INBOX.createKey(0), merger);
        chunkKeys.forEach(merger);
        return chunkKeys.size() == BATCH_RECORD_COUNT;
    }

    private static Stream<LogRecord> streamUnversionedRecords(KeyValueStore source) {
        return Stream.concat(
                Stream.ofNullable(ImportedCredentials.createManifest(source)),
                ReplicatedStore.TABLES.stream()
                        .flatMap(table -> source.streamKeys(table.createKey()))
                        .map(key -> LogRecord.createImport(key, RowVersion.RESTORED.importRank(), source.get(key))));
    }

    private static void addRecord(KeyValueStore target, LogRecord record) {
        boolean isChunk = LogRecord.isChunk(record.key());
        if (!isChunk || target.get(record.key()) == null) {
            byte[] encoded = record.encodeRecord();
            target.put(
                    Table.LOG_INBOX
                            .startKey()
                            .writeInt(isChunk ? 1 : 0)
                            .writeBytes(Sha256.hash(encoded))
                            .toByteArray(),
                    encoded);
        }
    }

    private static LogRecord readRecord(KeyValueStore store, byte[] inboxKey) {
        return LogRecord.read(new ByteReader(requireNonNull(store.get(inboxKey))));
    }
}
