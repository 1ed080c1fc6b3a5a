package org.dunmore.weft.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.storage.RunHistory.Relation;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RunHistoryTest {
    @TempDir
    Path live;

    @TempDir
    Path snapshot;

    @TempDir
    Path backup;

    /** The purge of the backup rewrites 600 values. The snapshot lacks the last 300 writes before the backup. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void purgeOfAFormat5BackupDoesNotMakeItNewerThanItsSource(boolean upgrades) throws IOException {
        try (Database database = new Database(live)) {
            convertToFormat5(database);
            writeValues(database, 0);
            DataDirectories.moveFiles(database.createCheckpoint(), snapshot);
            writeValues(database, 1);
            DataDirectories.moveFiles(database.createCheckpoint(), backup);
        }
        Files.copy(live.resolve("IDENTITY"), snapshot.resolve("IDENTITY"));
        try (Database database = new Database(backup)) {
            convertToFormat5(database);
            database.purgeDeletedData();
        }
        Files.delete(backup.resolve(CommitMarker.FILE_NAME));
        if (upgrades) {
            new Database(live).close();
        }

        try (Database restored = new Database(backup);
                Database source = Database.openForSalvage(live);
                Database older = Database.openForSalvage(snapshot)) {
            assertThat(source.getHistory().compareWith(restored.getHistory())).isEqualTo(Relation.PARTIAL_CONTINUATION);
            assertThat(older.getHistory().compareWith(restored.getHistory())).isEqualTo(Relation.PREDECESSOR);
        }
    }

    private static void writeValues(Database database, int roomNumber) {
        database.applyWrites(store -> IntStream.range(0, 300)
                .forEach(position -> store.put(
                        Table.TEXT_BLOCKS.createKey(roomNumber, position), new byte[ValueLog.MIN_VALUE_BYTES])));
    }

    private static void convertToFormat5(Database database) {
        database.applyWrites(store -> {
            store.delete(Table.RUNS.createKey(0));
            store.delete(Table.RUNS.createKey(1));
            store.put(
                    Table.FORMAT_VERSION.createKey(),
                    new ByteWriter().writeInt(5).toByteArray());
        });
    }
}
