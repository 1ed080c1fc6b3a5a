package org.dunmore.weft.core.serverlog;

import java.util.Arrays;
import java.util.EnumSet;
import java.util.Set;
import java.util.function.Function;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.store.Table;
import org.jspecify.annotations.Nullable;

/**
 * The values that rows would have without this disk's provisional writes. An entry holds the value before the first such
 * write, or the lost value that has returned since. The entries are rows of the server log themselves, so each names its
 * {@link Scope}: those of a lost scope can return too, and are ignored.
 */
public final class UndoLog {
    /** The tables of a user's own data. Each key starts with the user ID. */
    public static final Set<Table> TABLES = EnumSet.of(
            Table.PROFILES,
            Table.ACCOUNT_DATA,
            Table.CROSS_SIGNING_KEYS,
            Table.SIGNED_MASTER_KEYS,
            Table.BACKUP_VERSIONS);

    /**
     * The writes that are undone together.
     *
     * @param isReverted whether {@link #revertRows} has run. Later writes are final, and a lost version replaces a reverted row
     */
    public record Scope(long id, boolean isReverted) {}

    /** {@code rowVersion} is the last version of the row that the entry accounts for. */
    private record Entry(RowVersion rowVersion, byte @Nullable [] value) {
        /** Returns the value of {@code row} without the provisional writes. An unrecorded merge may have returned it. */
        byte @Nullable [] findRevertedValue(LogRecord row) {
            return value != null || rowVersion.equals(row.version()) ? value : row.value();
        }
    }

    private final ReplicatedStore store;
    private Function<byte[], @Nullable Scope> scopeFinder = _ -> null;

    UndoLog(ReplicatedStore store) {
        this.store = store;
    }

    /** Sets the function that returns the scope of a key of {@link #TABLES}, or null if its writes are final. */
    public void setScopeFinder(Function<byte[], @Nullable Scope> finder) {
        scopeFinder = finder;
    }

    /** Undoes the writes of the rows whose keys start with {@code keyPrefix}, before their scope is marked as reverted. */
    public void revertRows(byte[] keyPrefix) {
        for (byte[] entryKey : store.listKeys(createEntryKey(keyPrefix))) {
            byte[] key = getRowKey(entryKey);
            Scope scope = findScope(key);
            Entry entry = scope == null ? null : findEntry(key, scope);
            if (entry != null) {
                store.revertRow(key, entry.findRevertedValue(store.readRecord(key)));
            }
        }
    }

    /** Makes the current values of the rows whose keys start with {@code keyPrefix} final. */
    public void deleteEntries(byte[] keyPrefix) {
        store.listKeys(createEntryKey(keyPrefix)).forEach(store::delete);
    }

    /** Returns the key of the row that the entry {@code key} belongs to, or {@code key} if that is no entry. */
    public static byte[] getRowKey(byte[] key) {
        return Table.UNDO_LOG.containsKey(key) ? Arrays.copyOfRange(key, 1, key.length) : key;
    }

    /** Call it before each write of this disk, which gives the row {@code key} the version {@code nextVersion}. */
    void recordWrite(byte[] key, RowVersion nextVersion) {
        Scope scope = findScope(key);
        if (scope != null && scope.isReverted) {
            store.delete(createEntryKey(key));
        } else if (scope != null) {
            Entry entry = findEntry(key, scope);
            LogRecord row = store.readRecord(key);
            putEntry(key, scope, new Entry(nextVersion, entry == null ? row.value() : entry.findRevertedValue(row)));
        }
    }

    /**
     * Records the merge of two concurrent versions of a row. If one has the provisional writes, the
     * other is the lost one. Returns that one if those writes were reverted, so that its value is the result.
     */
    @Nullable
    LogRecord recordMerge(LogRecord local, LogRecord returned) {
        Scope scope = findScope(local.key());
        Entry entry = scope == null ? null : findEntry(local.key(), scope);
        if (scope == null
                || entry == null
                || !(entry.rowVersion.equals(local.version()) || entry.rowVersion.equals(returned.version()))) {
            return null;
        }
        LogRecord lost = entry.rowVersion.equals(local.version()) ? returned : local;
        putEntry(
                local.key(),
                scope,
                new Entry(store.createMergedVersion(local.version(), returned.version()), lost.value()));
        return scope.isReverted ? lost : null;
    }

    /** Returns whether the row {@code key} has been reverted, and not written since. */
    boolean isReverted(byte[] key) {
        Scope scope = findScope(key);
        return scope != null && scope.isReverted && findEntry(key, scope) != null;
    }

    private @Nullable Scope findScope(byte[] key) {
        return TABLES.contains(ReplicatedStore.findReplicatedTable(key)) ? scopeFinder.apply(key) : null;
    }

    private @Nullable Entry findEntry(byte[] key, Scope scope) {
        byte[] encoded = store.get(createEntryKey(key));
        if (encoded == null) {
            return null;
        }
        ByteReader in = new ByteReader(encoded);
        return in.readLong() != scope.id
                ? null
                : new Entry(RowVersion.read(in), in.readBoolean() ? in.readBytes(in.getRemaining()) : null);
    }

    private void putEntry(byte[] key, Scope scope, Entry entry) {
        byte[] value = entry.value;
        ByteWriter out =
                entry.rowVersion.write(new ByteWriter().writeLong(scope.id)).writeBoolean(value != null);
        store.put(createEntryKey(key), (value == null ? out : out.writeBytes(value)).toByteArray());
    }

    private static byte[] createEntryKey(byte[] key) {
        return Table.UNDO_LOG.startKey().writeBytes(key).toByteArray();
    }
}
