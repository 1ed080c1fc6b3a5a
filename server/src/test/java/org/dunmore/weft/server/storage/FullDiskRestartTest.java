package org.dunmore.weft.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A start on a full disk leaves each table with a copy or with parity. */
class FullDiskRestartTest {
    @TempDir
    Path directory;

    @Test
    void tablesThatAStartWritesHaveParity() throws IOException {
        try (Database database = new Database(directory)) {
            reduceMirror(database);
            new RandomRows(new Random(1)).fillDatabase(database);
        }

        assertRestartLeavesTablesRepairable();
    }

    @Test
    void tablesThatAStartWritesHaveParityIfTheDiskHasFilledDuringTheStop() throws IOException {
        try (Database database = new Database(directory)) {
            new RandomRows(new Random(1)).fillDatabase(database);
        }

        assertRestartLeavesTablesRepairable();
    }

    @ParameterizedTest
    @ValueSource(ints = {40, 68})
    void tablesHaveParityAfterARestoreHasReducedTheMirror(int freeMib) throws IOException {
        restoreTables(freeMib);

        try (Database database = new Database(directory)) {
            database.getScrubber().maintainMirror(() -> (long) freeMib << 20);
        }

        assertTablesRepairable();
    }

    /** The mirror was reduced by an earlier process, which wrote no parity. */
    @Test
    @ExpectedToFail(
            value = "only the process that has deleted a copy writes its parity on a nearly full disk",
            withExceptions = AssertionError.class)
    void startAboveTheReserveWritesMissingParity() throws IOException {
        try (Database database = new Database(directory)) {
            new RandomRows(new Random(1)).fillDatabase(database);
            database.flushWriteAheadLog();
        }
        try (Mirror mirror = new Mirror(directory, _ -> {})) {
            mirror.setReduced(true);
        }

        try (Database database = new Database(directory)) {
            database.getScrubber().maintainMirror(() -> GroupCommitter.RESERVE_BYTES + (4 << 20));
        }

        assertTablesRepairable();
    }

    @ParameterizedTest
    @ValueSource(ints = {32, 64})
    void parityOfARestoreLeavesTheReserveOrItsHalf(int freeMib) throws IOException {
        List<String> restoredNames = restoreTables(freeMib);

        assertThat(listTableNames()).containsAll(restoredNames);
        assertThat(new Mirror(directory, _ -> {}).listRepairableNames()).doesNotContainAnyElementsOf(restoredNames);
    }

    /** Returns the names of the backup's tables. A backup has no mirror. */
    private List<String> restoreTables(int freeMib) throws IOException {
        try (Database database = new Database(directory)) {
            new RandomRows(new Random(1)).fillDatabase(database);
            database.flushWriteAheadLog();
        }
        DataDirectories.deleteDirectory(directory.resolve(Mirror.DIRECTORY_NAME));
        List<String> names = listTableNames();
        try (Database database = new Database(directory)) {
            database.flushWriteAheadLog(() -> (long) freeMib << 20);
        }
        return names;
    }

    private void assertRestartLeavesTablesRepairable() throws IOException {
        try (Database database = new Database(directory)) {
            reduceMirror(database);
        }

        assertTablesRepairable();
    }

    private void assertTablesRepairable() throws IOException {
        assertThat(new Mirror(directory, _ -> {}).listRepairableNames()).containsAll(listTableNames());
    }

    private List<String> listTableNames() throws IOException {
        return DataFile.TABLE.listFiles(directory).stream()
                .map(path -> path.getFileName().toString())
                .toList();
    }

    private static void reduceMirror(Database database) throws IOException {
        database.getScrubber().maintainMirror(() -> GroupCommitter.RESERVE_BYTES - 1);
    }
}
