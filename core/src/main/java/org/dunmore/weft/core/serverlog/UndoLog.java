package org.dunmore.weft.core.serverlog;

import static java.util.Objects.requireNonNull;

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

    /** {@code rowVersions} is the union of the versions of the row that the entry accounts for. */
    private record Entry(RowVersion rowVersions, byte @Nullable [] value) {
        /** Returns null if the entry belongs to another scope than {@code scopeId}. */
        static @Nullable Entry decodeInScope(byte[] encoded, long scopeId) {
            ByteReader in = new ByteReader(encoded);
            return in.readLong() != scopeId
                    ? null
                    : new Entry(RowVersion.read(in), in.readBoolean() ? in.readBytes(in.getRemaining()) : null);
        }

        byte[] encodeInScope(long scopeId) {
            ByteWriter out =
                    rowVersions.write(new ByteWriter().writeLong(scopeId)).writeBoolean(value != null);
            return (value == null ? out : out.writeBytes(value)).toByteArray();
        }

        boolean accountsFor(LogRecord row) {
            return rowVersions.containsVersion(row.version());
        }

        /** Returns the value of {@code row} without the provisional writes. An unrecorded merge may have returned it. */
        byte @Nullable [] findRevertedValue(LogRecord row) {
            return value != null || accountsFor(row) ? value : row.value();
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
            putEntry(
                    key,
                    scope,
                    entry == null
                            ? new Entry(nextVersion, row.value())
                            : new Entry(nextVersion.createUnion(entry.rowVersions), entry.findRevertedValue(row)));
        }
    }

    /**
     * Records the merge of two concurrent versions of a row. If the entry accounts for only one, the other is the lost one.
     * If the provisional writes were reverted, returns the row without them, so that its value is the result.
     */
    @Nullable
    LogRecord recordMerge(LogRecord local, LogRecord returned) {
        Scope scope = findScope(local.key());
        Entry entry = scope == null ? null : findEntry(local.key(), scope);
        if (scope == null || entry == null || !(entry.accountsFor(local) || entry.accountsFor(returned))) {
            return null;
        }
        LogRecord other = entry.accountsFor(local) ? returned : local;
        byte[] value = entry.accountsFor(other) ? entry.value : other.value();
        RowVersion version = store.createMergedVersion(local.version(), returned.version());
        putEntry(local.key(), scope, new Entry(version.createUnion(entry.rowVersions), value));
        return scope.isReverted ? new LogRecord(local.key(), version, value) : null;
    }

    /**
     * Merges the entries that two disks wrote in one scope. The value of the lost disk's entry stays, because this disk may
     * have merged the row before that entry, and so have recorded a provisional value as the lost one.
     */
    static byte @Nullable [] mergeEntries(Conflict conflict) {
        if (conflict.preferred() == null || conflict.other() == null) {
            return conflict.preferred();
        }
        long scopeId = new ByteReader(conflict.preferred()).readLong();
        Entry preferred = requireNonNull(Entry.decodeInScope(conflict.preferred(), scopeId));
        Entry other = Entry.decodeInScope(conflict.other(), scopeId);
        if (other == null) {
            return conflict.preferred();
        }
        byte[] value = other.value == null ? preferred.value : other.value;
        return new Entry(preferred.rowVersions.createUnion(other.rowVersions), value).encodeInScope(scopeId);
    }

    /** Call it after {@link #mergeEntries}. Gives the row {@code key} its entry's value, if its scope has been reverted. */
    void updateRevertedRow(byte[] key) {
        Scope scope = findScope(key);
        Entry entry = scope == null || !scope.isReverted ? null : findEntry(key, scope);
        LogRecord row = store.readRecord(key);
        if (scope != null && entry != null && entry.accountsFor(row) && !Arrays.equals(entry.value, row.value())) {
            store.revertRow(key, entry.value);
            // A write in a reverted scope deletes the entry, but a lost version must still replace this one.
            putEntry(
                    key, scope, new Entry(store.readRecord(key).version().createUnion(entry.rowVersions), entry.value));
        }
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
        return encoded == null ? null : Entry.decodeInScope(encoded, scope.id);
    }

    private void putEntry(byte[] key, Scope scope, Entry entry) {
        store.put(createEntryKey(key), entry.encodeInScope(scope.id));
    }

    private static byte[] createEntryKey(byte[] key) {
        return Table.UNDO_LOG.startKey().writeBytes(key).toByteArray();
    }
}
