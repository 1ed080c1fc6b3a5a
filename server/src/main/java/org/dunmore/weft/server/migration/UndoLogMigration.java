package org.dunmore.weft.server.migration;

import java.util.Arrays;
import java.util.Objects;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.serverlog.AccountRows;
import org.dunmore.weft.core.serverlog.ReplicatedStore;
import org.dunmore.weft.core.serverlog.RowVersion;
import org.dunmore.weft.core.store.Table;

/**
 * Converts the undo log of data format 8. There, an account that was added after a data loss wrote to the rows of its former holder, and
 * an entry kept each replaced value: a scope ID, a row version, and the value if there was one.
 */
public final class UndoLogMigration {
    private UndoLogMigration() {}

    /** Moves the added account's values to its newly selected account, and gives the former holder's rows their values back. */
    public static void separateRows(ReplicatedStore store, String userId, long scopeId) {
        for (Table table : AccountRows.TABLES) {
            byte[] rowPrefix = table.startKey().writeString(userId).toByteArray();
            for (byte[] entryKey : store.listKeys(
                    Table.UNDO_LOG.startKey().writeBytes(rowPrefix).toByteArray())) {
                ByteReader entry = new ByteReader(Objects.requireNonNull(store.get(entryKey)));
                if (entry.readLong() == scopeId) {
                    var _ = RowVersion.read(entry);
                    byte[] key = Arrays.copyOfRange(entryKey, 1, entryKey.length);
                    byte[] value = store.get(key);
                    if (value != null) {
                        store.put(store.getAccountRows().getSelectedKey(key), value);
                    }
                    store.getAccountRows()
                            .revertRow(key, entry.readBoolean() ? entry.readBytes(entry.getRemaining()) : null);
                }
            }
        }
    }

    public static void deleteEntries(ReplicatedStore store) {
        store.listKeys(Table.UNDO_LOG.createKey()).forEach(store::delete);
    }
}
