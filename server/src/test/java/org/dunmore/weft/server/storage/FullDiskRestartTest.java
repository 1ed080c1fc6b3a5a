package org.dunmore.weft.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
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

    /** The reduction is that of {@link Database#flushWriteAheadLog}, whose free space a test cannot set. */
    @Test
    @ExpectedToFail(
            value = "only the process that has deleted a copy writes its parity on a nearly full disk",
            withExceptions = AssertionError.class)
    void tablesHaveParityAfterARestoreHasReducedTheMirror() throws IOException {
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

    private void assertRestartLeavesTablesRepairable() throws IOException {
        try (Database database = new Database(directory)) {
            reduceMirror(database);
        }

        assertTablesRepairable();
    }

    private void assertTablesRepairable() throws IOException {
        List<String> tableNames = DataFile.TABLE.listFiles(directory).stream()
                .map(path -> path.getFileName().toString())
                .toList();
        assertThat(new Mirror(directory, _ -> {}).listRepairableNames()).containsAll(tableNames);
    }

    private static void reduceMirror(Database database) throws IOException {
        database.getScrubber().maintainMirror(() -> GroupCommitter.RESERVE_BYTES - 1);
    }
}
