package org.dunmore.weft.core.serverlog;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.jspecify.annotations.Nullable;

/** Immutable rows that are in the server log while the {@link LogQuota} permits, and otherwise only on this disk. Keys have no table prefix. */
public final class ChunkTable {
    /** The overflow table of each replicated one. */
    public static final Map<Table, Table> OVERFLOW_TABLES = Collections.unmodifiableMap(new EnumMap<>(Map.of(
            Table.BACKUP_KEYS, Table.BACKUP_KEY_OVERFLOW,
            Table.DEVICE_INBOXES, Table.DEVICE_INBOX_OVERFLOW,
            Table.MAILBOX_PAYLOADS, Table.MAILBOX_PAYLOAD_OVERFLOW)));

    private final ReplicatedStore store;
    private final Table replicatedTable;
    private final Table overflowTable;
    private final Function<byte[], String> accountFinder;

    /** Names this run in the versions of overflow rows. It is 0 until the first one. */
    private long writerId;

    /** Where {@link #moveOverflowRows} continues. */
    private byte @Nullable [] lastExaminedKey;

    /** {@code accountFinder} maps a key to the local user or the other server that is charged for its row. */
    public ChunkTable(ReplicatedStore store, Table replicatedTable, Function<byte[], String> accountFinder) {
        this.accountFinder = accountFinder;
        this.store = store;
        this.replicatedTable = replicatedTable;
        overflowTable = requireNonNull(OVERFLOW_TABLES.get(replicatedTable));
    }

    /** Registers a callback for the key of each row that the server log returns or deletes. */
    public void addReturnListener(Consumer<byte[]> listener) {
        store.addListener(replicatedTable, key -> listener.accept(removePrefix(key)));
    }

    public byte @Nullable [] findRow(byte[] key) {
        byte[] value = store.get(addPrefix(replicatedTable, key));
        return value != null ? value : store.get(addPrefix(overflowTable, key));
    }

    public void putRow(byte[] key, byte[] value) {
        LogQuota quota = store.getIndex().getQuota();
        String account = accountFinder.apply(key);
        byte[] replicatedKey = addPrefix(replicatedTable, key);
        boolean hasSpace =
                ConsumedChunks.isQueuedMessage(replicatedKey) ? quota.hasQueueSpace(account) : quota.hasSpace(account);
        if (hasSpace && key.length + value.length < LogRecord.MAX_ROW_BYTES) {
            quota.chargeWrites(account, () -> store.put(replicatedKey, value));
        } else {
            store.put(addPrefix(overflowTable, key), value);
            if (writerId == 0) {
                writerId = store.createUniqueNumber();
            }
            new ConsumedChunks(store).addOverflowRow(replicatedKey, writerId);
        }
    }

    /**
     * Moves those of the next {@code maxCount} overflow rows into the log for which the quota has space. Returns whether more
     * rows follow; otherwise the next call starts at the first. Queued messages do not move, because they are numbered.
     */
    public boolean moveOverflowRows(int maxCount) {
        List<byte[]> overflowKeys = store.listKeys(
                lastExaminedKey == null
                        ? overflowTable.createKey()
                        : Arrays.copyOf(lastExaminedKey, lastExaminedKey.length + 1),
                KeyValueStore.createEndKey(overflowTable.createKey()),
                maxCount);
        LogQuota quota = store.getIndex().getQuota();
        for (byte[] overflowKey : overflowKeys) {
            byte[] key = removePrefix(overflowKey);
            byte[] replicatedKey = addPrefix(replicatedTable, key);
            String account = accountFinder.apply(key);
            byte[] value = quota.hasSpace(account) ? store.get(overflowKey) : null;
            if (value != null
                    && key.length + value.length < LogRecord.MAX_ROW_BYTES
                    && !ConsumedChunks.isQueuedMessage(replicatedKey)) {
                quota.chargeWrites(account, () -> store.put(replicatedKey, value));
                deleteOverflowRow(key);
            }
        }
        lastExaminedKey = overflowKeys.size() < maxCount ? null : overflowKeys.getLast();
        return lastExaminedKey != null;
    }

    public void deleteRow(byte[] key) {
        store.getIndex()
                .getQuota()
                .chargeWrites(accountFinder.apply(key), () -> store.delete(addPrefix(replicatedTable, key)));
        if (store.get(addPrefix(overflowTable, key)) != null) {
            deleteOverflowRow(key);
        }
    }

    private void deleteOverflowRow(byte[] key) {
        store.delete(addPrefix(overflowTable, key));
        new ConsumedChunks(store).removeOverflowRow(addPrefix(replicatedTable, key));
    }

    /** Returns the first {@code maxCount} keys, ascending, that start with {@code prefix} and are greater than {@code previousKey}. */
    public List<byte[]> listKeys(byte[] prefix, byte @Nullable [] previousKey, int maxCount) {
        byte[] startKey = previousKey == null ? prefix : Arrays.copyOf(previousKey, previousKey.length + 1);
        Set<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
        for (Table table : List.of(replicatedTable, overflowTable)) {
            store.listKeys(addPrefix(table, startKey), KeyValueStore.createEndKey(addPrefix(table, prefix)), maxCount)
                    .forEach(key -> keys.add(removePrefix(key)));
        }
        return keys.stream().limit(maxCount).toList();
    }

    /** Returns the keys that start with {@code prefix}, ascending. It reads them in pages, and the consumer may write. */
    public Stream<byte[]> streamKeys(byte[] prefix) {
        return streamKeys(prefix, null);
    }

    /** Like {@link #streamKeys(byte[])}, but only the keys that are greater than {@code previousKey}. */
    public Stream<byte[]> streamKeys(byte[] prefix, byte @Nullable [] previousKey) {
        int pageSize = 256;
        return Stream.iterate(
                        listKeys(prefix, previousKey, pageSize),
                        page -> !page.isEmpty(),
                        page -> page.size() < pageSize ? List.of() : listKeys(prefix, page.getLast(), pageSize))
                .flatMap(List::stream);
    }

    static byte[] addPrefix(Table table, byte[] key) {
        return table.startKey().writeBytes(key).toByteArray();
    }

    static byte[] removePrefix(byte[] key) {
        return Arrays.copyOfRange(key, 1, key.length);
    }
}
