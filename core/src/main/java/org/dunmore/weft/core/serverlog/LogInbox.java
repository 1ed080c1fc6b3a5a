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

    /** Exists if this disk started empty after a loss, so that all its writes followed that loss. It outlasts the recovery. */
    private static final byte[] STARTED_EMPTY_KEY = Table.DATA_LOSS.createKey(6);

    /** A key has the table, a class of records and a hash. One more byte marks {@link Entry#isWrittenAfterLoss}. */
    private static final int UNMARKED_KEY_BYTES = 1 + Integer.BYTES + 32;

    /** The class in which data format 8 stored some rows. */
    private static final int FORMAT_8_CLASS = 2;

    /** {@code isWrittenAfterLoss} says that the replaced data wrote {@code record} after a loss that it knew of. */
    private record Entry(LogRecord record, boolean isWrittenAfterLoss) {}

    private LogInbox() {}

    /** Records whether the disk of {@code store} has started empty after a loss. */
    public static void setStartedEmpty(KeyValueStore store, boolean startedEmpty) {
        if (startedEmpty) {
            store.put(STARTED_EMPTY_KEY, new byte[0]);
        } else {
            store.delete(STARTED_EMPTY_KEY);
        }
    }

    /**
     * Copies the log of {@code source} to the inbox of a stopped server.
     *
     * @param batchWriter applies one batch of writes to that server's store
     */
    public static void copyRecords(
            KeyValueStore source, SigningKey serverKey, Consumer<Consumer<KeyValueStore>> batchWriter) {
        batchWriter.accept(target -> LogRepair.copyWithheldRows(source, target));
        LogCipher cipher = LogCipher.fromServerKey(serverKey);
        boolean followsLoss = source.get(Table.DATA_LOSS.createKey()) != null || source.get(STARTED_EMPTY_KEY) != null;
        Stream<Entry> entries = LogImport.findLogId(source) == null
                ? streamUnversionedRecords(source).map(record -> new Entry(record, false))
                : source.streamKeys(Table.LOG_INDEX.createKey())
                        .flatMap(key -> Stream.ofNullable(LogIndex.findIntactRecord(source, key, cipher))
                                .map(record -> new Entry(
                                        record,
                                        followsLoss
                                                && LogIndex.readEntry(source, key)
                                                        .authored())));
        Stream.of(
                        entries,
                        LogIndex.streamExpiredDeletions(source).map(record -> new Entry(record, false)),
                        source.streamKeys(Table.LOG_INBOX.createKey()).map(key -> readEntry(source, key)))
                .flatMap(Function.identity())
                .gather(Gatherers.windowFixed(BATCH_RECORD_COUNT))
                .forEach(batch -> batchWriter.accept(target -> batch.forEach(entry -> addEntry(target, entry))));
    }

    /** Merges all rows and one batch of room chunks, and returns whether more remain. The first call belongs to the start's task. */
    public static boolean mergeRecords(ReplicatedStore store) {
        return mergeRecords(store, BATCH_RECORD_COUNT);
    }

    /** Like {@link #mergeRecords}, but merges no chunk. */
    public static boolean mergeRows(ReplicatedStore store) {
        return mergeRecords(store, 0);
    }

    /** Returns the keys of the chunks that have yet to be merged. It reads their values. */
    public static Stream<byte[]> streamChunkKeys(KeyValueStore store) {
        return store.streamKeys(Table.LOG_INBOX.createKey(1))
                .map(key -> readEntry(store, key).record.key());
    }

    private static boolean mergeRecords(ReplicatedStore store, int maxChunkCount) {
        List<byte[]> chunkKeys =
                store.listKeys(Table.LOG_INBOX.createKey(1), Table.LOG_INBOX.createKey(2), maxChunkCount + 1);
        Consumer<byte[]> merger = key -> {
            Entry entry = readEntry(store, key);
            store.mergeRecord(entry.record, entry.isWrittenAfterLoss);
            store.delete(key);
        };
        LogImport.updateRows(store, Table.LOG_INBOX.createKey(FORMAT_8_CLASS), merger);
        LogImport.updateRows(store, Table.LOG_INBOX.createKey(0), merger);
        chunkKeys.stream().limit(maxChunkCount).forEach(merger);
        return chunkKeys.size() > maxChunkCount;
    }

    private static Stream<LogRecord> streamUnversionedRecords(KeyValueStore source) {
        return Stream.concat(
                Stream.ofNullable(ImportedCredentials.createManifest(source)),
                ReplicatedStore.TABLES.stream()
                        .flatMap(table -> source.streamKeys(table.createKey()))
                        .map(key -> LogRecord.createImport(key, RowVersion.RESTORED.importRank(), source.get(key))));
    }

    private static void addEntry(KeyValueStore target, Entry entry) {
        LogRecord record = entry.record;
        boolean isChunk = LogRecord.isChunk(record.key());
        if (!isChunk || target.get(record.key()) == null) {
            byte[] encoded = record.encodeRecord();
            target.put(
                    Table.LOG_INBOX
                            .startKey()
                            .writeInt(isChunk ? 1 : 0)
                            .writeBytes(Sha256.hash(encoded))
                            .writeBytes(new byte[entry.isWrittenAfterLoss ? 1 : 0])
                            .toByteArray(),
                    encoded);
        }
    }

    private static Entry readEntry(KeyValueStore store, byte[] inboxKey) {
        return new Entry(
                LogRecord.read(new ByteReader(requireNonNull(store.get(inboxKey)))),
                inboxKey.length > UNMARKED_KEY_BYTES);
    }
}
