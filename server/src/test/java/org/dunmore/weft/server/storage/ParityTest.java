package org.dunmore.weft.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Random;
import org.dunmore.weft.federation.recovery.DataLoss;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A disk without space for the mirror still repairs damaged pages, without a rebuild. */
class ParityTest {
    private static final int PAGE_BYTES = 4096;
    private static final List<DataFile> BULK_KINDS = List.of(DataFile.TABLE, DataFile.BLOB, DataFile.VALUES);

    @TempDir
    Path directory;

    private final Random random = new Random(1);
    private final RandomRows rows = new RandomRows(random);

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void startAndReadsRepairAPageOfEachFile(boolean isReducedBeforeWrites) throws IOException {
        try (Database database = new Database(directory)) {
            if (isReducedBeforeWrites) {
                reduceMirror(database);
            }
            rows.fillDatabase(database);
            reduceMirror(database);
        }
        damageBulkFiles();
        assertThat(new Mirror(directory, _ -> {}).listDamagedFiles()).isNotEmpty();

        try (Database database = DiskRepair.openDatabase(directory, RandomRows.IDENTITY)) {
            reduceMirror(database);
            rows.assertMatches(database, "rows");
            database.getScrubber().runPass();
            assertThat(DataLoss.readFrom(new OverlayStore(database))).isNull();
        }
        Database.openForVerification(directory).close();
    }

    @Test
    void returningMirrorCopiesRepairedPagesAndReplacesTheParity() throws IOException {
        try (Database database = new Database(directory)) {
            reduceMirror(database);
            rows.fillDatabase(database);
            damageBulkFiles();

            database.getScrubber().maintainMirror(() -> Long.MAX_VALUE);

            rows.assertMatches(database, "rows");
            database.verifyChecksums();
            assertThat(listParityNames()).isEmpty();
        }
    }

    @Test
    void purgeKeepsParityOfOnlyTheNewFiles() throws IOException {
        try (Database database = new Database(directory)) {
            reduceMirror(database);
            rows.fillDatabase(database);
            List<String> oldNames = listParityNames();

            database.purgeDeletedData();

            assertThat(listParityNames()).isNotEmpty().doesNotContainAnyElementsOf(oldNames);
        }
    }

    @Test
    void parityOfOlderFilesTakesNoReserve() throws IOException {
        try (Database database = new Database(directory)) {
            rows.fillDatabase(database);
            database.purgeDeletedData();

            database.getScrubber().maintainMirror(() -> GroupCommitter.RESERVE_BYTES);

            assertThat(listParityNames()).isEmpty();
        }
    }

    @Test
    void parityFollowsAppendsAndNeverWritesAWrongPage() throws IOException {
        Path original = directory.resolve("original");
        Path parity = directory.resolve("parity");
        List<FileFault> faults = List.of(FileFault.values());
        for (int round = 0; round < 12; round++) {
            byte[] appended = new byte[1 + random.nextInt(round % 2 == 0 ? 1 << 20 : 5000)];
            random.nextBytes(appended);
            Files.write(original, appended, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
            byte[] expected = Files.readAllBytes(original);
            if (round > 0) {
                // Damage before an append must not enter the parity.
                FileFault.BIT_FLIP.damageFile(original, expected.length - appended.length - 1);
            }
            ParityFile file = new ParityFile(original, parity);
            file.coverNewBytes();
            assertThat(file.checkPages(true, () -> true)).isEqualTo(Math.min(round, 1));

            int startPage = random.nextInt(expected.length / PAGE_BYTES);
            for (int page = startPage; page < Math.min(startPage + 16, expected.length / PAGE_BYTES); page++) {
                FileFault.ZEROED_SECTOR.damageFile(original, (long) page * PAGE_BYTES);
            }
            file.checkPages(true, () -> true);
            FileFault.TRUNCATION.damageFile(original, expected.length - 1 - random.nextInt(2 * PAGE_BYTES));
            file.checkPages(true, () -> true);
            faults.get(round % faults.size()).damageFile(parity, random);
            assertThat(file.checkPages(true, () -> true)).isZero();
            assertThat(original).hasBinaryContent(expected);
        }
        assertThat(Files.size(parity)).isLessThan(Files.size(original) / 20);

        FileFault.ZEROED_SECTOR.damageFile(original, 0);
        FileFault.ZEROED_SECTOR.damageFile(original, 16 * PAGE_BYTES);
        byte[] damaged = Files.readAllBytes(original);
        assertThat(new ParityFile(original, parity).checkPages(true, () -> true))
                .isZero();
        assertThat(original).hasBinaryContent(damaged);
    }

    private static void reduceMirror(Database database) throws IOException {
        database.getScrubber().maintainMirror(() -> Scrubber.MIN_FREE_BYTES - 1);
    }

    private void damageBulkFiles() throws IOException {
        for (DataFile kind : BULK_KINDS) {
            assertThat(kind.listFiles(directory)).isNotEmpty();
            for (Path file : kind.listFiles(directory)) {
                FileFault.ZEROED_SECTOR.damageFile(file, random);
            }
        }
    }

    private List<String> listParityNames() throws IOException {
        return FileFault.listFiles(directory.resolve(Mirror.DIRECTORY_NAME)).stream()
                .map(path -> path.getFileName().toString())
                .filter(name -> name.endsWith(".parity"))
                .toList();
    }
}
