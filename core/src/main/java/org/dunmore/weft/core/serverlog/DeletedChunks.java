package org.dunmore.weft.core.serverlog;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;

/**
 * Applies the deletions of backup keys and to-device messages that have no record in the log to a restored backup. The
 * replaced data may be older than the backup, so a row goes only if {@link ConsumedChunks} proves its deletion.
 */
public final class DeletedChunks {
    private static final List<Table> TABLES = List.of(Table.BACKUP_KEYS, Table.DEVICE_INBOXES);
    private static final int BATCH_ROW_COUNT = 1024;

    private DeletedChunks() {}

    /**
     * Deletes the rows of {@code restored} whose deletion {@code replaced} proves.
     *
     * @param replaced data that has lost no write
     * @param batchWriter applies one batch of writes to {@code restored}
     */
    public static void copyDeletions(
            KeyValueStore replaced, KeyValueStore restored, Consumer<Consumer<KeyValueStore>> batchWriter) {
        ConsumedChunks source = new ConsumedChunks(replaced);
        ChunkTable.OVERFLOW_TABLES.forEach((table, overflowTable) -> {
            if (TABLES.contains(table)) {
                restored.streamKeys(overflowTable.createKey())
                        .filter(key -> replaced.get(key) == null)
                        .gather(Gatherers.windowFixed(BATCH_ROW_COUNT))
                        .forEach(keys -> batchWriter.accept(
                                target -> keys.forEach(key -> deleteOverflowRow(source, target, table, key))));
            }
        });
        restored.streamKeys(Table.LOG_INDEX.createKey())
                .map(indexKey -> LogIndex.readEntry(restored, indexKey))
                .filter(entry -> TABLES.contains(ReplicatedStore.findReplicatedTable(entry.key()))
                        && !entry.isDeletion()
                        && replaced.get(entry.key()) == null
                        && source.hasDeletion(
                                entry.key(), entry.version(), ConsumedChunks.isQueuedMessage(entry.key())))
                .gather(Gatherers.windowFixed(BATCH_ROW_COUNT))
                .forEach(entries -> batchWriter.accept(target -> {
                    for (LogIndex.Entry entry : entries) {
                        target.delete(entry.key());
                        new ConsumedChunks(target).copyDeletion(source, entry.key(), entry.version());
                    }
                    LogRepair.invalidateIndex(target);
                }));
    }

    private static void deleteOverflowRow(
            ConsumedChunks source, KeyValueStore target, Table table, byte[] overflowKey) {
        byte[] key = ChunkTable.addPrefix(table, ChunkTable.removePrefix(overflowKey));
        ConsumedChunks consumed = new ConsumedChunks(target);
        if (source.hasDeletion(key, consumed.getOverflowVersion(key), true)) {
            target.delete(overflowKey);
            consumed.removeOverflowRow(key);
        }
    }
}
