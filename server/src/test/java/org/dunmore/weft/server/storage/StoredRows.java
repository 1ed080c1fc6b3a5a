package org.dunmore.weft.server.storage;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.dunmore.weft.core.store.Table;

/** Damages stored events below the level of the storage engine's checksums. */
public final class StoredRows {
    private StoredRows() {}

    public static void putValue(Path directory, byte[] key, byte[] value) {
        try (Database database = new Database(directory)) {
            database.writeBatch(List.of(new Database.Write(key, value)), true);
        }
    }

    public static void deleteRows(Path directory, byte[]... keyPrefixes) {
        try (Database database = new Database(directory)) {
            List<Database.Write> writes = new ArrayList<>();
            for (byte[] prefix : keyPrefixes) {
                new OverlayStore(database).scanPrefix(prefix, (key, _) -> writes.add(new Database.Write(key, null)));
            }
            database.writeBatch(writes, true);
        }
    }

    /** Replaces text in uncompressed rows. Both texts must have the same length. */
    public static void replaceText(Path directory, String oldText, String newText) {
        try (Database database = new Database(directory)) {
            List<Database.Write> writes = new ArrayList<>();
            new OverlayStore(database)
                    .scanPrefix(
                            Table.TAIL_ROWS.createKey(),
                            (key, value) -> writes.add(new Database.Write(
                                    key,
                                    new String(value, StandardCharsets.ISO_8859_1)
                                            .replace(oldText, newText)
                                            .getBytes(StandardCharsets.ISO_8859_1))));
            database.writeBatch(writes, true);
        }
    }
}
