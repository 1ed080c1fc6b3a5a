package org.dunmore.weft.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.recovery.DataLoss;
import org.dunmore.weft.server.config.ConfigException;
import org.dunmore.weft.server.storage.Database.Write;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.RocksDB;

/** A loss of confirmed writes fails verification, which changes no file, and is recorded at the next start. */
class LogDamageTest {
    private static final int WRITE_COUNT = 40;

    @TempDir
    Path root;

    private int copyCount;

    @Test
    void everyDamageThatLosesAWriteIsReported() throws IOException {
        Path original = root.resolve("original");
        Path crashed;
        try (Database database = new Database(original)) {
            writeValues(database, 1500);
            crashed = copyDirectory(original);
        }
        // The ring would return the end of the log, as the mirror would.
        Files.delete(crashed.resolve(SyncRing.FILE_NAME));
        Random random = new Random(1);
        for (int round = 0; round < 32; round++) {
            Path directory = copyDirectory(round % 8 < 4 ? original : crashed);
            Path logFile = DataFile.LOG.listFiles(directory).getLast();
            byte[] log = Files.readAllBytes(logFile);
            // The first rounds hit the length of the first record.
            int offset = round < 8 ? 5 : random.nextInt(log.length - 8);
            switch (round % 4) {
                case 0 -> log[offset] ^= 0x40;
                case 1 -> Arrays.fill(log, Math.max(0, offset - 5), offset + 2, (byte) 0);
                default -> log = Arrays.copyOf(log, offset);
            }
            Files.write(logFile, log);
            if (round % 4 == 3) {
                Files.delete(logFile);
            }
            // Seven bytes overlap at most one write, and a truncation leaves those before it.
            int minCount = round % 4 < 2 ? WRITE_COUNT - 1 : round % 4 == 2 ? offset / 1600 - 1 : 0;
            assertThat(assertLossIsReported(directory)).hasSizeGreaterThanOrEqualTo(minCount);
        }
    }

    @Test
    void truncatedLogFailsVerificationWithoutTheCommitMarker() throws IOException {
        Path directory = root.resolve("data");
        try (Database database = new Database(directory)) {
            writeValues(database, 1500);
        }
        Path logFile = DataFile.LOG.listFiles(directory).getLast();
        Files.write(logFile, Arrays.copyOf(Files.readAllBytes(logFile), (int) Files.size(logFile) / 2));
        Files.delete(directory.resolve(CommitMarker.FILE_NAME));

        assertThatThrownBy(() -> Database.openForVerification(directory).close())
                .hasMessageContaining("confirmed writes");
    }

    @Test
    void emptyLogIsALossBesideADamagedCommitMarker() throws IOException {
        Path directory = root.resolve("data");
        try (Database database = new Database(directory)) {
            database.purgeDeletedData();
            writeValues(database, 10);
        }
        Files.write(DataFile.LOG.listFiles(directory).getLast(), new byte[0]);
        Files.write(directory.resolve(CommitMarker.FILE_NAME), new byte[20]);
        FileFault.deleteMirror(directory);

        assertThatThrownBy(() -> Database.openForVerification(directory).close())
                .hasMessageContaining("CONFIRMED is damaged or missing");
        try (Database database = new Database(directory)) {
            assertThat(readCause(database)).isEqualTo(DataLoss.Cause.DAMAGED_LOG);
        }
    }

    @Test
    void checkpointAndBackupNeedNoCommitMarker() throws IOException {
        Path backup;
        try (Database database = new Database(root.resolve("data"))) {
            writeValues(database, 10);
            backup = copyDirectory(database.createCheckpoint());
        }
        Database.openForVerification(backup).close();
        Database.purgeBackup(backup);
        try (Database database = Database.openForVerification(backup)) {
            assertThat(listStoredIndexes(database)).hasSize(WRITE_COUNT);
        }
    }

    @Test
    void incompleteUnconfirmedWriteIsNoLoss() throws IOException {
        Path directory = root.resolve("data");
        try (Database database = new Database(directory)) {
            writeValues(database, 10);
            database.writeBatch(List.of(new Write(createKey(WRITE_COUNT), new byte[1000])), false);
        }
        Path logFile = DataFile.LOG.listFiles(directory).getLast();
        Files.write(logFile, Arrays.copyOf(Files.readAllBytes(logFile), (int) Files.size(logFile) - 500));

        assertComplete(directory);
    }

    /** A crash during a flush leaves two logs. To replay the second without all of the first would corrupt the rooms. */
    @Test
    void damageToTheOlderOfTwoLogsKeepsTheLaterWritesByARebuild() throws Exception {
        Path crashed;
        try (Database database = new Database(root.resolve("original"))) {
            Field field = Database.class.getDeclaredField("rocks");
            field.setAccessible(true);
            RocksDB rocks = (RocksDB) field.get(database);
            rocks.pauseBackgroundWork();
            writeValues(database, 150_000);
            crashed = copyDirectory(root.resolve("original"));
            rocks.continueBackgroundWork();
        }
        assertThat(DataFile.LOG.listFiles(crashed)).hasSize(2);
        assertComplete(copyDirectory(crashed));
        for (int length : new int[] {-1, 0, 1 << 20}) {
            Path directory = copyDirectory(crashed);
            Path logFile = DataFile.LOG.listFiles(directory).getFirst();
            if (length < 0) {
                Files.delete(logFile);
            } else {
                Files.write(logFile, Arrays.copyOf(Files.readAllBytes(logFile), length));
            }
            assertThat(assertLossIsReported(directory))
                    .hasSizeLessThan(WRITE_COUNT)
                    .contains(WRITE_COUNT - 1);
        }
    }

    /** {@code lastStep} is what follows the last flush. A cut that drops no table loses nothing. */
    @ParameterizedTest
    @ValueSource(strings = {"nothing", "write", "restart", "purge", "backup"})
    void truncatedManifestLosesNothingOrStopsTheStart(String lastStep) throws IOException {
        Path original = root.resolve("original");
        int batchSize = WRITE_COUNT / 4;
        for (int index = 0; index < WRITE_COUNT; index += batchSize) {
            try (Database database = new Database(original)) {
                List<Write> writes = IntStream.range(index, index + batchSize)
                        .mapToObj(number -> new Write(createKey(number), new byte[10]))
                        .toList();
                database.writeBatch(writes, true);
                if (index + batchSize == WRITE_COUNT && !lastStep.equals("restart")) {
                    Path checkpoint = database.createCheckpoint();
                    original = lastStep.equals("backup") ? checkpoint : original;
                }
                if (lastStep.equals("purge")) {
                    database.purgeDeletedData();
                } else if (lastStep.equals("write")) {
                    database.writeBatch(writes.subList(0, 1), true);
                }
            }
        }
        if (lastStep.equals("restart")) {
            try (Database database = new Database(original)) {
                database.writeBatch(List.of(new Write(createKey(0), new byte[1])), true);
            }
        }
        byte[] manifest = Files.readAllBytes(LogFileCheck.findManifest(original));
        int refusedCount = 0;
        for (int length : listCutLengths(manifest)) {
            Path directory = copyDirectory(original);
            Files.write(LogFileCheck.findManifest(directory), Arrays.copyOf(manifest, length));
            Map<Path, Integer> expectedFiles = hashFiles(directory);
            Throwable verificationFailure =
                    catchThrowable(() -> Database.openForVerification(directory).close());
            try (Database database = new Database(directory)) {
                assertThat(listStoredIndexes(database)).as("length " + length).hasSize(WRITE_COUNT);
                assertThat(verificationFailure).isNull();
            } catch (ConfigException | StorageException _) {
                refusedCount++;
                assertThat(verificationFailure).isNotNull();
                assertThat(hashFiles(directory)).isEqualTo(expectedFiles);
            }
        }
        assertThat(refusedCount).isPositive();
    }

    /** The manifest names no table of a flush that a crash interrupted, but the write-ahead log still has its data. */
    @Test
    void outputOfAnInterruptedFlushIsNoDamage() throws IOException {
        Path original = root.resolve("original");
        Path crashed;
        try (Database database = new Database(original)) {
            database.createCheckpoint();
            writeValues(database, 10);
            crashed = copyDirectory(original);
        }
        Files.write(crashed.resolve("000099.sst"), new byte[100]);
        Files.write(LogFileCheck.findManifest(crashed), new byte[] {1, 2, 3}, StandardOpenOption.APPEND);

        assertComplete(crashed);
    }

    /** Returns lengths that end a manifest of one block before and within each record. */
    private static List<Integer> listCutLengths(byte[] manifest) {
        ByteBuffer records = ByteBuffer.wrap(manifest).order(ByteOrder.LITTLE_ENDIAN);
        return IntStream.iterate(0, start -> start < manifest.length, start -> start + 7 + records.getChar(start + 4))
                .flatMap(start -> IntStream.of(start, start + 8))
                .boxed()
                .toList();
    }

    @Test
    void recognizesACopyAndABackup() throws IOException {
        Path directory = root.resolve("data");
        Path backup;
        try (Database database = new Database(directory)) {
            backup = copyDirectory(database.createCheckpoint());
        }
        try (Database copy = new Database(copyDirectory(directory));
                Database original = new Database(directory);
                Database restored = new Database(backup)) {
            assertThat(original.wasCopied()).isFalse();
            assertThat(copy.wasCopied()).isTrue();
            assertThat(readCause(copy)).isNull();
            assertThat(readCause(restored)).isEqualTo(DataLoss.Cause.RESTORED_BACKUP);
        }
    }

    private static void assertComplete(Path directory) {
        Database.openForVerification(directory).close();
        for (int startCount = 0; startCount < 2; startCount++) {
            try (Database database = new Database(directory)) {
                assertThat(listStoredIndexes(database)).hasSize(WRITE_COUNT);
                assertThat(readCause(database)).isNull();
            }
        }
    }

    /** Returns the writes that remain. */
    private static List<Integer> assertLossIsReported(Path directory) throws IOException {
        Map<Path, Integer> expectedFiles = hashFiles(directory);
        assertThatThrownBy(() -> Database.openForVerification(directory)).hasMessageContaining("the write-ahead log");
        assertThat(hashFiles(directory)).isEqualTo(expectedFiles);
        DiskRepair.openDatabase(directory, RandomRows.IDENTITY).close();
        try (Database database = new Database(directory)) {
            assertThat(readCause(database)).isIn(DataLoss.Cause.DAMAGED_LOG, DataLoss.Cause.DAMAGED_STORE);
            List<Integer> indexes = listStoredIndexes(database);
            if (readCause(database) == DataLoss.Cause.DAMAGED_LOG) {
                assertThat(indexes)
                        .hasSizeLessThan(WRITE_COUNT)
                        .isEqualTo(IntStream.range(0, indexes.size()).boxed().toList());
            }
            return indexes;
        }
    }

    /** An empty synced batch follows each write, as when a request waits for an earlier unsynced one. */
    private static void writeValues(Database database, int valueBytes) {
        byte[] value = new byte[valueBytes];
        Arrays.fill(value, (byte) 1);
        for (int index = 0; index < WRITE_COUNT; index++) {
            database.writeBatch(List.of(new Write(createKey(index), value)), false);
            database.writeBatch(List.of(), true);
        }
    }

    private static List<Integer> listStoredIndexes(Database database) {
        return IntStream.range(0, WRITE_COUNT)
                .filter(index -> database.get(createKey(index)) != null)
                .boxed()
                .toList();
    }

    private static byte[] createKey(int index) {
        return Table.REISSUED_EVENTS.createKey(index);
    }

    private static DataLoss.@Nullable Cause readCause(Database database) {
        DataLoss loss = DataLoss.readFrom(new OverlayStore(database));
        return loss == null ? null : loss.cause();
    }

    private Path copyDirectory(Path source) throws IOException {
        Path target = root.resolve("copy-" + copyCount++);
        DataDirectories.copyFiles(source, target);
        return target;
    }

    private static Map<Path, Integer> hashFiles(Path directory) throws IOException {
        Map<Path, Integer> hashes = new HashMap<>();
        for (Path file : DataDirectories.listEntries(directory)) {
            hashes.put(file, Arrays.hashCode(Files.readAllBytes(file)));
        }
        return hashes;
    }
}
