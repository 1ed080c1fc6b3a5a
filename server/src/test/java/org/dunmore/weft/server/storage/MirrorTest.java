package org.dunmore.weft.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.dunmore.weft.federation.recovery.DamageReport;
import org.dunmore.weft.federation.recovery.DataLoss;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Damage to one copy of any page loses nothing, and returns no overwritten or deleted row. */
@Tag("slow")
class MirrorTest {
    @TempDir
    Path root;

    private final Random random = new Random(1);
    private final RandomRows rows = new RandomRows(random);
    private Path directory;

    @BeforeEach
    void fillDatabase() throws IOException {
        directory = root.resolve("data");
        try (Database database = new Database(directory)) {
            rows.fillDatabase(database);
        }
        assertThat(DataFile.listAllNames(directory).stream().map(DataFile::findKind))
                .contains(DataFile.values());
    }

    @ParameterizedTest
    @EnumSource
    void startRepairsAnyOneFile(FileFault fault) throws IOException {
        for (Path file : FileFault.listFilesAndCopies(directory)) {
            Path damaged = FileFault.copyDatabase(directory, root.resolve("damaged"));
            String name = directory.relativize(file).toString();
            fault.damageFile(damaged.resolve(name), random);
            try (Database database = DiskRepair.openDatabase(damaged, RandomRows.IDENTITY)) {
                rows.assertMatches(database, name);
                database.getScrubber().runPass();
                if (DataFile.findKind(name) != null || name.matches("CURRENT|CONFIRMED")) {
                    assertThat(listSubjects(database)).containsExactly(name);
                    assertThat(DataLoss.readFrom(new OverlayStore(database))).isNull();
                }
            }
            Database.openForVerification(damaged).close();
            DataDirectories.deleteDirectory(damaged);
        }
    }

    /** Each round destroys the side from which the previous one was repaired. */
    @ParameterizedTest
    @EnumSource
    void openDatabaseRepairsAllItsFilesAndAllTheirCopiesInTurn(FileFault fault) throws IOException {
        try (Database database = new Database(directory)) {
            for (int round = 0; round < 3; round++) {
                rows.writeBatches(database);
                for (String name : DataFile.listAllNames(directory)) {
                    fault.damageFile(directory.resolve(round == 1 ? "mirror/" + name + ".copy" : name), random);
                }
                rows.writeBatches(database);
                rows.assertMatches(database, "round " + round);
                database.getScrubber().runPass();
            }
        }
        try (Database database = new Database(directory)) {
            rows.assertMatches(database, "restart");
            assertThat(DataLoss.readFrom(new OverlayStore(database))).isNull();
        }
    }

    @Test
    void differentPagesOfAFileAndItsCopyRepairEachOther() throws IOException {
        for (DataFile kind : List.of(DataFile.TABLE, DataFile.BLOB, DataFile.VALUES, DataFile.LOG)) {
            Path file = kind.listFiles(directory).getLast();
            FileFault.ZEROED_SECTOR.damageFile(file, 0);
            FileFault.ZEROED_SECTOR.damageFile(directory.resolve("mirror/" + file.getFileName() + ".copy"), 20_000);
        }
        try (Database database = new Database(directory)) {
            rows.assertMatches(database, "rows");
        }
    }

    @Test
    void purgeRepairsFirstAndKeepsCopiesOfOnlyTheNewFiles() throws IOException {
        try (Database database = new Database(directory)) {
            FileFault.BIT_FLIP.damageFile(DataFile.TABLE.listFiles(directory).getFirst(), 100);
            database.purgeDeletedData();
            rows.writeBatches(database);
            assertThat(new Mirror(directory, _ -> {}).listNames()).isEqualTo(DataFile.listAllNames(directory));
            rows.assertMatches(database, "rows");
        }
    }

    @Test
    void filesThatRocksDbHasDeletedAreNoDamage() throws IOException {
        try (Database database = new Database(directory)) {
            rows.fillDatabase(database);
            database.getScrubber().runPass();
        }
        try (Database database = new Database(directory)) {
            database.getScrubber().runPass();
            assertThat(listSubjects(database)).isEmpty();
        }
    }

    @Test
    void mirrorYieldsItsSpaceAndReturns() throws IOException {
        try (Database database = new Database(directory)) {
            database.getScrubber().maintainMirror(() -> Scrubber.MIN_FREE_BYTES - 1);
            assertThat(new Mirror(directory, _ -> {}).listNames().stream().map(DataFile::findKind))
                    .containsOnly(DataFile.LOG, DataFile.MANIFEST);
            rows.fillDatabase(database);
            assertThat(database.countUnmirroredBytes()).isPositive();
            database.getScrubber().maintainMirror(() -> Long.MAX_VALUE);
            assertThat(database.countUnmirroredBytes()).isZero();
        }
        for (String name : DataFile.listAllNames(directory)) {
            Files.delete(directory.resolve(name));
        }
        try (Database database = new Database(directory)) {
            rows.assertMatches(database, "rows");
        }
    }

    @Test
    void mirrorDoesNotOverwriteAnotherDatabaseThatWasCopiedIntoItsDirectory() throws IOException {
        Path other = root.resolve("other");
        for (int startCount = 0; startCount < 2; startCount++) {
            new Database(other).close();
        }
        for (Path file : FileFault.listFiles(directory)) {
            Files.delete(file);
        }
        for (Path file : FileFault.listFiles(other)) {
            DataDirectories.copyFile(file, directory);
        }
        try (Database database = new Database(directory)) {
            assertThat(RandomRows.readRows(database, true)).isEmpty();
            assertThat(listSubjects(database)).isEmpty();
        }
    }

    private static List<String> listSubjects(Database database) {
        return DamageReport.listReports(new OverlayStore(database)).stream()
                .map(DamageReport::subject)
                .toList();
    }
}
