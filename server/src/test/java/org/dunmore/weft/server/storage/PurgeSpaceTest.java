package org.dunmore.weft.server.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.storage.Database.Write;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each file has values of all rooms, so a rewrite in the order of the keys would free none before its end. */
class PurgeSpaceTest {
    private static final int ROOM_COUNT = 10;

    @TempDir
    Path directory;

    /** Values of 32 KiB go to blob files, and those of 256 KiB to the value log. */
    @ParameterizedTest
    @CsvSource({"32, 80, 16", "256, 200, 72"})
    void purgeFreesADeletedRoomInBoundedSpace(int valueKib, long dataMib, long maxExtraMib) {
        int valueCount = (int) (dataMib * 1024 / valueKib);
        try (Database database = new Database(directory)) {
            for (int index = 0; index < valueCount; index++) {
                database.writeBatch(List.of(new Write(createKey(index), createValue(index, valueKib))), false);
            }
            for (int index = 0; index < valueCount; index += ROOM_COUNT) {
                database.writeBatch(List.of(new Write(createKey(index), null)), false);
            }
            long initialBytes = measureFiles(directory);

            CompletableFuture<Void> purge =
                    CompletableFuture.runAsync(() -> database.purgeDeletedData(8 << 20, database::getFreeBytes));
            long peakBytes = 0;
            while (!purge.isDone()) {
                peakBytes = Math.max(peakBytes, measureFiles(directory));
                LockSupport.parkNanos(1_000_000);
            }
            purge.join();

            assertThat(peakBytes - initialBytes).isLessThan(maxExtraMib << 20);
            for (Path path : List.of(directory, directory.resolve(Mirror.DIRECTORY_NAME))) {
                assertThat(measureFiles(path) >> 20).isBetween(dataMib * 9 / 10, dataMib * 9 / 10 + 2);
            }
            for (int index = 0; index < valueCount; index++) {
                assertThat(database.get(createKey(index)))
                        .isEqualTo(index % ROOM_COUNT == 0 ? null : createValue(index, valueKib));
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {32, 256})
    void purgeRewritesOnlyTheFileOfADeletedValue(int valueKib) throws IOException {
        int valueCount = 48 * 1024 / valueKib;
        try (Database database = new Database(directory)) {
            for (int index = 0; index < valueCount; index++) {
                database.writeBatch(List.of(new Write(createKey(index), createValue(index, valueKib))), false);
            }
            database.purgeDeletedData();
            List<String> initialNames = DataFile.listAllNames(directory);
            database.purgeDeletedData();
            assertThat(DataFile.listAllNames(directory))
                    .containsAll(
                            initialNames.stream().filter(Mirror::isBulkFile).toList());

            database.writeBatch(List.of(new Write(createKey(valueCount / 2), null)), false);
            database.purgeDeletedData();

            List<String> remainingNames = DataFile.listAllNames(directory);
            assertThat(initialNames.stream()
                            .filter(name -> DataFile.BLOB.matchesName(name) || DataFile.VALUES.matchesName(name)))
                    .hasSizeGreaterThan(2)
                    .filteredOn(name -> !remainingNames.contains(name))
                    .hasSize(1);
            String deletedText = new String(createValue(valueCount / 2, valueKib), 0, 32, ISO_8859_1);
            for (Path file : FileFault.listFilesAndCopies(directory)) {
                assertThat(Files.readString(file, ISO_8859_1).contains(deletedText))
                        .as("%s", file)
                        .isFalse();
            }
        }
    }

    @Test
    void purgeBelowItsReserveStartsNoFlush() throws IOException {
        try (Database database = new Database(directory)) {
            database.applyWrites(store -> store.put(Table.COUNTERS.createKey(0), new byte[100]));
            List<Path> logs = DataFile.LOG.listFiles(directory);

            assertThatThrownBy(() -> database.purgeDeletedData(Long.MAX_VALUE, () -> 1 << 20))
                    .hasRootCauseMessage("the rewrite needs 12 MiB of free space");

            assertThat(DataFile.LOG.listFiles(directory)).isEqualTo(logs);
        }
    }

    @Test
    void purgeDropsTheKeyOfADeletionThatOverlapsNoTable() throws IOException {
        byte[] key = Table.PROFILES.startKey().writeString("deleted-key").toByteArray();
        try (Database database = new Database(directory)) {
            database.purgeDeletedData();
            database.writeBatch(List.of(new Write(key, key)), false);
            database.writeBatch(List.of(new Write(key, null)), false);

            database.purgeDeletedData();

            for (Path file : FileFault.listFilesAndCopies(directory)) {
                if (!file.getFileName().toString().startsWith("MANIFEST")) {
                    assertThat(Files.readString(file, ISO_8859_1).contains("deleted-key"))
                            .as("%s", file)
                            .isFalse();
                }
            }
        }
    }

    private static long measureFiles(Path path) {
        return Arrays.stream(path.toFile().listFiles()).mapToLong(File::length).sum();
    }

    private static byte[] createKey(int index) {
        return Table.SEGMENTS.createKey(index % ROOM_COUNT, index);
    }

    private static byte[] createValue(int index, int valueKib) {
        byte[] value = new byte[valueKib << 10];
        new SplittableRandom(index).nextBytes(value);
        return value;
    }
}
