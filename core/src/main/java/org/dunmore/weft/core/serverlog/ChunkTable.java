package org.dunmore.weft.core.serverlog;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.jspecify.annotations.Nullable;

/** Immutable rows that are in the server log while it has space, and otherwise only on this disk. Keys have no table prefix. */
public final class ChunkTable {
    /** Leaves space in the log for events and accounts. */
    private static final long MAX_LOG_BYTES = 176L << 20;

    private final ReplicatedStore store;
    private final Table replicatedTable;
    private final Table overflowTable;

    public ChunkTable(ReplicatedStore store, Table replicatedTable, Table overflowTable) {
        this.store = store;
        this.replicatedTable = replicatedTable;
        this.overflowTable = overflowTable;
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
        boolean fitsLog =
                store.getIndex().getByteCount() < MAX_LOG_BYTES && key.length + value.length < LogRecord.MAX_ROW_BYTES;
        store.put(addPrefix(fitsLog ? replicatedTable : overflowTable, key), value);
    }

    public void deleteRow(byte[] key) {
        store.delete(addPrefix(replicatedTable, key));
        store.delete(addPrefix(overflowTable, key));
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

    private static byte[] addPrefix(Table table, byte[] key) {
        return table.startKey().writeBytes(key).toByteArray();
    }

    private static byte[] removePrefix(byte[] key) {
        return Arrays.copyOfRange(key, 1, key.length);
    }
}
