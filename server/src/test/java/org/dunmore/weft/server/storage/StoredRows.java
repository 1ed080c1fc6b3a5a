package org.dunmore.weft.server.storage;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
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

    /** Deletes the mirror, and damages each block of the newest table file that has a row of {@code tables}. */
    public static void damageNewestBlocks(Path directory, List<Table> tables) throws IOException {
        Path file = DataFile.TABLE.listFiles(directory).getLast();
        byte[] content = Files.readAllBytes(file);
        int rowCount = countReadableRows(content, tables);
        for (int offset = 0; rowCount > 0; offset += 64) {
            content[offset] ^= 1;
            int remainingCount = countReadableRows(content, tables);
            if (remainingCount == rowCount) {
                content[offset] ^= 1;
            }
            rowCount = remainingCount;
        }
        Files.write(file, content);
        // A running server may be adding files to its mirror.
        DataDirectories.deleteDirectory(
                Files.move(directory.resolve(Mirror.DIRECTORY_NAME), directory.resolve("deleted")));
    }

    private static int countReadableRows(byte[] tableFile, List<Table> tables) {
        List<byte[]> keys = new ArrayList<>();
        TableFileReader.readRows(tableFile, WriteRange.coverAllKeys(0), row -> keys.add(row.key()));
        keys.removeIf(key -> tables.stream().noneMatch(table -> table.containsKey(key)));
        return keys.size();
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
