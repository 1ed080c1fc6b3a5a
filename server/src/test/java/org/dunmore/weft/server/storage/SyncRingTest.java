package org.dunmore.weft.server.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.storage.Database.Write;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class SyncRingTest {
    @TempDir
    Path directory;

    /** A copy whose log ends at the ring's first record, and which has no mirror, is the worst result of a power loss. */
    @ParameterizedTest
    @ValueSource(ints = {5, 60, 150, 600})
    void confirmedWritesOutlastTheUnsyncedEndOfTheLog(int writeCount, @TempDir Path copy) throws IOException {
        SplittableRandom random = new SplittableRandom(writeCount);
        try (Database database = new Database(directory)) {
            for (int index = 0; index < writeCount; index++) {
                database.writeBatch(List.of(new Write(createKey(index), createValue(index))), random.nextInt(4) > 0);
            }
            database.writeBatch(List.of(new Write(createKey(writeCount), new byte[20_000])), true);
            for (int index = writeCount; index < writeCount + 5; index++) {
                database.writeBatch(List.of(new Write(createKey(index), createValue(index))), index != writeCount + 1);
            }
            for (Path file : DataDirectories.listEntries(directory)) {
                if (DataFile.belongsToDatabase(String.valueOf(file.getFileName()))) {
                    Files.copy(file, copy.resolve(file.getFileName()));
                }
            }
        }
        long syncedLength = ByteBuffer.wrap(Files.readAllBytes(copy.resolve(SyncRing.FILE_NAME)))
                .getLong(16);
        try (RandomAccessFile log =
                new RandomAccessFile(DataFile.LOG.listFiles(copy).getLast().toFile(), "rw")) {
            assertThat(syncedLength).isBetween(1L, log.length() - 1);
            log.setLength(syncedLength);
        }

        try (Database database = Database.openForVerification(copy)) {
            for (int index = 0; index < writeCount + 5; index++) {
                assertThat(database.get(createKey(index))).isEqualTo(createValue(index));
            }
        }
        assertThat(directory.resolve(SyncRing.FILE_NAME)).doesNotExist();
    }

    @Test
    void firstCommitToANewLogIsNotLeftToTheRing() throws IOException {
        Files.createFile(directory.resolve("000004.log"));
        try (SyncRing ring = new SyncRing(directory)) {
            appendToLog(ring, "000004.log");
            assertThat(ring.syncWrites()).isFalse();
            ring.recordLogSync();
            appendToLog(ring, "000004.log");
            assertThat(ring.syncWrites()).isTrue();

            appendToLog(ring, "000007.log");
            assertThat(ring.syncWrites()).isFalse();
            appendToLog(ring, "000007.log");
            assertThat(ring.syncWrites()).isFalse();
            ring.recordLogSync();
            appendToLog(ring, "000007.log");
            assertThat(ring.syncWrites()).isTrue();
        }
    }

    @Test
    void purgeErasesTheRecords() throws Exception {
        Pattern text = Pattern.compile("erased-text");
        try (Database database = new Database(directory)) {
            for (int index = 0; index < 10; index++) {
                database.applyWrites(
                        store -> store.put(createKey(0), text.pattern().getBytes(UTF_8)));
            }
            database.applyWrites(store -> store.delete(createKey(0)));
            assertThat(Files.readString(directory.resolve(SyncRing.FILE_NAME), ISO_8859_1))
                    .containsPattern(text);

            database.purgeDeletedData();

            assertThat(FileSearch.findMatches(directory, text)).isEmpty();
        }
    }

    @Test
    @ExpectedToFail(value = "a record names its log only by number", withExceptions = AssertionError.class)
    void ringOfAnotherDirectoryLeavesTheLogUnchanged(@TempDir Path otherDirectory) throws IOException {
        try (Database database = new Database(directory)) {
            writeRows(database, 0, 10);
        }
        try (Database database = new Database(otherDirectory)) {
            writeRows(database, 10, 20);
            Files.copy(otherDirectory.resolve(SyncRing.FILE_NAME), directory.resolve(SyncRing.FILE_NAME));
        }
        Path log = DataFile.LOG.listFiles(directory).getLast();
        byte[] expected = Files.readAllBytes(log);

        SyncRing.restoreLogs(directory);

        assertThat(Files.readAllBytes(log)).isEqualTo(expected);
    }

    private static void writeRows(Database database, int startIndex, int endIndex) {
        for (int index = startIndex; index < endIndex; index++) {
            database.writeBatch(List.of(new Write(createKey(index), createValue(index))), true);
        }
    }

    private void appendToLog(SyncRing ring, String name) throws IOException {
        ring.prepareWrite();
        Files.write(directory.resolve(name), new byte[100], StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        ring.recordWrite(93);
    }

    private static byte[] createKey(int index) {
        return Table.COUNTERS.createKey(index);
    }

    private static byte[] createValue(int index) {
        SplittableRandom random = new SplittableRandom(index);
        byte[] value = new byte[random.nextInt(1, 2500)];
        random.nextBytes(value);
        return value;
    }
}
