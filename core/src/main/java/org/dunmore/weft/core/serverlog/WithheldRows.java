package org.dunmore.weft.core.serverlog;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.jspecify.annotations.Nullable;

/**
 * The rows that grant access and that a destroyed write may have replaced (docs/reference/disk-repair.md). Each stays out of its table
 * until a record returns that is not older, the row is written again, or the operator accepts it. A record without a value
 * has only the version of a destroyed row.
 */
public final class WithheldRows {
    /** An absent row of these tables refuses a request, while an outdated one would grant or misdirect it. */
    static final Set<Table> TABLES = EnumSet.of(
            Table.ACCOUNTS,
            Table.DEVICES,
            Table.REGISTRATION_TOKENS,
            Table.ALIASES,
            Table.ROOM_ALIASES,
            Table.PUBLISHED_ROOMS);

    private final KeyValueStore store;
    private final ReplicatedStore log;
    private int rowCount;

    WithheldRows(KeyValueStore store, ReplicatedStore log) {
        this.store = store;
        this.log = log;
        rowCount = store.listKeys(Table.WITHHELD_ROWS.createKey()).size();
    }

    static byte[] createKey(byte[] rowKey) {
        return Table.WITHHELD_ROWS.startKey().writeBytes(rowKey).toByteArray();
    }

    /** Omits logins and registration tokens, because no operator knows which have ended, and they are easy to replace. */
    private List<LogRecord> listAcceptableRecords() {
        return listRecords(store, new byte[0]).stream()
                .filter(record -> record.value() != null
                        && !Table.DEVICES.containsKey(record.key())
                        && !Table.REGISTRATION_TOKENS.containsKey(record.key()))
                .toList();
    }

    public boolean containsKey(byte[] key) {
        return findVersion(key) != null;
    }

    /**
     * Gives each withheld row of {@code table} a substitute with a version that any other replaces.
     *
     * @param factory computes the substitute from the key and the withheld value
     */
    public void addSubstitutes(Table table, BiFunction<byte[], byte @Nullable [], byte[]> factory) {
        for (LogRecord record : listRecords(store, table.createKey())) {
            if (store.get(record.key()) == null) {
                byte[] value = factory.apply(record.key(), record.value());
                store.put(record.key(), value);
                log.getIndex().putEntry(new LogRecord(record.key(), RowVersion.SALVAGED, value), false);
            }
        }
    }

    /** Returns the readable accounts, aliases and directory entries to their tables, and returns their number. */
    public int acceptRows() {
        List<LogRecord> records = listAcceptableRecords();
        records.forEach(log::mergeRecord);
        return records.size();
    }

    /** Returns false if {@code returned} is older than its withheld row. Otherwise it replaces that row's substitute. */
    boolean admitRecord(LogRecord returned) {
        RowVersion version = findVersion(returned.key());
        if (version == null) {
            return true;
        }
        boolean isSubstitute = returned.version().equals(RowVersion.SALVAGED)
                && Arrays.equals(returned.value(), store.get(returned.key()));
        if (isSubstitute || version.isAfter(returned.version())) {
            return false;
        }
        removeRow(returned.key());
        LogIndex.Entry entry = log.getIndex().findEntry(returned.key());
        if (entry != null && entry.version().equals(RowVersion.SALVAGED)) {
            log.getIndex().removeEntry(returned.key());
        }
        return true;
    }

    /** Returns the version of the removed row, or null if {@code key} is not withheld. */
    @Nullable
    RowVersion removeRow(byte[] key) {
        RowVersion version = findVersion(key);
        if (version != null) {
            store.delete(createKey(key));
            rowCount--;
        }
        return version;
    }

    private @Nullable RowVersion findVersion(byte[] key) {
        return rowCount == 0 ? null : readVersion(store, key);
    }

    static @Nullable RowVersion readVersion(KeyValueStore store, byte[] key) {
        byte[] value = store.get(createKey(key));
        return value == null ? null : LogRecord.read(new ByteReader(value)).version();
    }

    static List<LogRecord> listRecords(KeyValueStore store, byte[] keyPrefix) {
        List<LogRecord> records = new ArrayList<>();
        store.scanPrefix(createKey(keyPrefix), (_, value) -> records.add(LogRecord.read(new ByteReader(value))));
        return records;
    }
}
