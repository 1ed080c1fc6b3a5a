package org.dunmore.weft.server.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.storage.Database.Write;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ValueLogTest {
    private static final Pattern TEXT_PATTERN = Pattern.compile("text-[a-z]+");

    @TempDir
    Path directory;

    @Test
    void largeValuesSurviveARestartAndACheckpoint(@TempDir Path backup) throws IOException {
        try (Database database = new Database(directory)) {
            writeText(database, 1, "text-first");
            Path checkpoint = database.createCheckpoint();
            writeText(database, 2, "text-second");
            database.purgeDeletedData();
            DataDirectories.moveFiles(checkpoint, backup);
        }
        assertThat(listValueFiles()).hasSize(1);
        Database.purgeBackup(backup);

        assertThat(scanValues(directory)).containsExactly(createValue("text-first"), createValue("text-second"));
        assertThat(scanValues(backup)).containsExactly(createValue("text-first"));
    }

    @Test
    void purgeRemovesOverwrittenDeletedAndUnreferencedValues() throws Exception {
        try (Database database = new Database(directory)) {
            writeText(database, 1, "text-overwritten");
            writeText(database, 2, "text-deleted");
            writeText(database, 3, "text-kept");
        }
        // A crash before the batch with the references leaves these.
        Files.writeString(listValueFiles().getFirst(), "text-appended", StandardOpenOption.APPEND);
        Files.writeString(directory.resolve("2.values"), "text-unrecorded");

        try (Database database = new Database(directory)) {
            writeText(database, 1, "text-new");
            database.writeBatch(List.of(new Write(createKey(2), null)), false);
            database.purgeDeletedData();
        }

        assertThat(FileSearch.findMatches(directory, TEXT_PATTERN)).containsExactly("text-kept", "text-new");
        assertThat(scanValues(directory)).containsExactly(createValue("text-new"), createValue("text-kept"));
    }

    @Test
    void readsAndWritesDuringPurgesSeeTheLatestValues() {
        Random random = new Random(1);
        String[] texts = new String[20];
        try (Database database = new Database(directory)) {
            for (int index = 0; index < texts.length; index++) {
                texts[index] = "initial " + index;
                writeText(database, index, texts[index]);
            }
            CompletableFuture<Void> purges = CompletableFuture.runAsync(() -> {
                for (int count = 0; count < 4; count++) {
                    database.purgeDeletedData();
                }
            });
            for (int step = 0; !purges.isDone(); step++) {
                int index = random.nextInt(texts.length);
                assertThat(database.get(createKey(index))).isEqualTo(createValue(texts[index]));
                if (step % 50 == 0) {
                    texts[index] = "step " + step;
                    writeText(database, index, texts[index]);
                }
            }
            purges.join();
        }
        assertThat(scanValues(directory))
                .containsExactly(
                        Arrays.stream(texts).map(ValueLogTest::createValue).toArray(byte[][]::new));
    }

    @Test
    void reportsADamagedShortOrMissingFile() throws IOException {
        try (Database database = new Database(directory)) {
            writeText(database, 1, "text-first");
        }
        FileFault.deleteMirror(directory);
        Path file = listValueFiles().getFirst();

        Files.write(file, createValue("text-other"));
        assertThatThrownBy(() -> scanValues(directory))
                .hasMessageContaining("checksum mismatch at offset 0 of " + file);
        Files.write(file, new byte[10]);
        assertThatThrownBy(() -> new Database(directory)).hasMessageContaining(file + " has 10 bytes");
        Files.delete(file);
        assertThatThrownBy(() -> new Database(directory)).hasMessageContaining(file.toString());
    }

    private static void writeText(Database database, int position, String text) {
        database.writeBatch(List.of(new Write(createKey(position), createValue(text))), true);
    }

    private static byte[] createKey(int position) {
        return Table.TEXT_BLOCKS.createKey(0, position);
    }

    private static byte[] createValue(String text) {
        return Arrays.copyOf(text.getBytes(UTF_8), ValueLog.MIN_BATCH_BYTES);
    }

    private static List<byte[]> scanValues(Path path) {
        List<byte[]> values = new ArrayList<>();
        try (Database database = Database.openForVerification(path)) {
            new OverlayStore(database).scanPrefix(Table.TEXT_BLOCKS.createKey(), (_, value) -> values.add(value));
        }
        return values;
    }

    private List<Path> listValueFiles() throws IOException {
        return DataDirectories.listEntries(directory).stream()
                .filter(path -> path.toString().endsWith(".values"))
                .toList();
    }
}
