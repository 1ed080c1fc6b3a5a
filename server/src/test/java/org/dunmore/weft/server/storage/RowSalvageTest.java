package org.dunmore.weft.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Tag("slow")
class RowSalvageTest {
    /** A sector overlaps at most four compressed blocks, each with up to 80 rows. */
    private static final int MAX_ROWS_PER_SECTOR = 320;

    @TempDir
    Path root;

    private final Random random = new Random(2);
    private final RandomRows rows = new RandomRows(random);
    private Path directory;
    private Set<Integer> uncertainKeys = Set.of();

    @BeforeEach
    void fillDatabase() throws IOException {
        directory = root.resolve("data");
        try (Database database = new Database(directory)) {
            rows.writeBatches(database);
            database.purgeDeletedData();
            rows.fillDatabase(database);
        }
    }

    /** This also fails if a new version of RocksDB changes the format of its files. */
    @Test
    void readsExactlyTheCurrentRowsWithoutManifestIndexesAndFooters() throws IOException {
        FileFault.deleteMirror(directory);
        Files.delete(LogFileCheck.findManifest(directory));
        for (Path table : DataFile.TABLE.listFiles(directory)) {
            FileFault.TRUNCATION.damageFile(table, Files.size(table) - 1500);
        }
        assertThat(listWrongKeys(salvageRows(directory))).isEmpty();
    }

    @Test
    void readsMissingFilesFromTheMirror() throws IOException {
        for (Path file : FileFault.listFiles(directory)) {
            Files.delete(file);
        }
        assertThat(listWrongKeys(salvageRows(directory))).isEmpty();
        assertThat(FileFault.listFiles(directory)).isEmpty();
    }

    @ParameterizedTest
    @EnumSource(names = {"BIT_FLIP", "ZEROED_SECTOR"})
    void damageCostsOnlyItsOwnRowsAndInventsNone(FileFault fault) throws IOException {
        for (String name : DataFile.listAllNames(directory)) {
            Path damaged = root.resolve("damaged");
            DataDirectories.copyFiles(directory, damaged);
            fault.damageFile(damaged.resolve(name), random);
            Map<Integer, ByteBuffer> actual = salvageRows(damaged);
            assertThat(listWrongKeys(actual)).as(name).hasSizeLessThan(MAX_ROWS_PER_SECTOR);
            assertThat(actual.values().stream().allMatch(rows::wasWritten))
                    .as(name)
                    .isTrue();
            DataDirectories.deleteDirectory(damaged);
        }
    }

    @ParameterizedTest
    @EnumSource
    void everyWrongRowIsUncertain(FileFault fault) throws IOException {
        for (String name : DataFile.listAllNames(directory)) {
            Path damaged = root.resolve("damaged");
            DataDirectories.copyFiles(directory, damaged);
            fault.damageFile(damaged.resolve(name), random);
            List<Integer> wrongKeys = listWrongKeys(salvageRows(damaged));
            assertThat(wrongKeys).as(name).allMatch(uncertainKeys::contains);
            if (fault == FileFault.BIT_FLIP && Mirror.isBulkFile(name)) {
                assertThat(uncertainKeys).as(name).hasSizeLessThan(2 * MAX_ROWS_PER_SECTOR);
            }
            DataDirectories.deleteDirectory(damaged);
        }
    }

    /** A full compaction drops deletions, and sets all sequence numbers to 0. */
    @Test
    void obsoleteFilesReturnNoDeletedRow() throws IOException {
        Path earlier = root.resolve("earlier");
        DataDirectories.copyFiles(directory, earlier);
        try (Database database = new Database(directory)) {
            rows.writeBatches(database);
            database.purgeDeletedData();
        }
        for (String name : DataFile.listAllNames(earlier)) {
            if (Files.notExists(directory.resolve(name))) {
                DataDirectories.copyFile(earlier.resolve(name), directory);
            }
        }
        assertThat(listWrongKeys(salvageRows(directory))).isEmpty();
        assertThat(uncertainKeys).isEmpty();
    }

    @Test
    void unreadableValueIsNotReplacedByAnOlderOne() throws IOException {
        FileFault.deleteMirror(directory);
        Files.delete(DataFile.VALUES.listFiles(directory).getLast());
        Map<Integer, ByteBuffer> actual = salvageRows(directory);
        assertThat(listWrongKeys(actual)).isNotEmpty().noneMatch(actual::containsKey);
    }

    private List<Integer> listWrongKeys(Map<Integer, ByteBuffer> actual) {
        return Stream.concat(actual.keySet().stream(), rows.getExpectedRows().keySet().stream())
                .distinct()
                .filter(index -> !Objects.equals(
                        actual.get(index), rows.getExpectedRows().get(index)))
                .toList();
    }

    private Map<Integer, ByteBuffer> salvageRows(Path source) throws IOException {
        Path target = root.resolve("salvaged");
        DataDirectories.deleteDirectory(target);
        List<WriteRange> lostRanges = RowSalvage.copyRows(source, target, RandomRows.IDENTITY);
        try (Database database = Database.openForSalvage(target)) {
            OverlayStore store = new OverlayStore(database);
            uncertainKeys = IntStream.range(0, RandomRows.KEY_COUNT)
                    .filter(index -> RowSalvage.isUncertain(store, lostRanges, RandomRows.createKey(index)))
                    .boxed()
                    .collect(Collectors.toSet());
            return RandomRows.readRows(database, true);
        }
    }
}
