package org.dunmore.weft.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TemporarySwapFileTest {
    private final List<StorageException> readFailures = new ArrayList<>();

    @Test
    void returnsTheLastPageOfEachSlotAndLeavesNoFile(@TempDir Path directory) {
        TemporarySwapFile file = new TemporarySwapFile(directory, readFailures::add);
        assertThat(file.writePage(3, new int[] {1, 2})).isTrue();
        assertThat(file.writePage(0, new int[] {3, 4})).isTrue();
        assertThat(file.writePage(3, new int[] {-5, 6})).isTrue();

        assertThat(readPage(file, 0)).containsExactly(3, 4);
        assertThat(readPage(file, 3)).containsExactly(-5, 6);
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void writeSucceedsAgainAfterAFailure(@TempDir Path parent) throws IOException {
        Path directory = parent.resolve("missing");
        TemporarySwapFile file = new TemporarySwapFile(directory, readFailures::add);
        assertThat(file.writePage(0, new int[] {1, 2})).isFalse();

        Files.createDirectory(directory);

        assertThat(file.writePage(0, new int[] {1, 2})).isTrue();
        assertThat(readPage(file, 0)).containsExactly(1, 2);
    }

    @Test
    void growsOnlyWhileTheReserveStaysFree(@TempDir Path directory) {
        AtomicLong freeBytes = new AtomicLong(GroupCommitter.RESUME_BYTES + 2 * Integer.BYTES);
        TemporarySwapFile file = new TemporarySwapFile(directory, freeBytes::get, readFailures::add);
        assertThat(file.writePage(1, new int[] {1, 2})).isTrue();

        freeBytes.decrementAndGet();

        assertThat(file.writePage(0, new int[] {3, 4})).isFalse();
        assertThat(file.writePage(2, new int[] {3, 4})).isFalse();
        assertThat(file.writePage(1, new int[] {5, 6})).isTrue();
        assertThat(readPage(file, 1)).containsExactly(5, 6);
    }

    @Test
    void isClosedWithItsDatabase(@TempDir Path directory) {
        TemporarySwapFile file;
        try (Database database = new Database(directory.resolve("data"))) {
            file = database.createSwapFile(readFailures::add);
            assertThat(file.writePage(0, new int[] {1, 2})).isTrue();
        }

        assertThatThrownBy(() -> readPage(file, 0)).hasRootCauseInstanceOf(IOException.class);
    }

    /** A hole in the file stands for a page that the kernel has lost. */
    @Test
    void pageWithAWrongChecksumIsReported(@TempDir Path directory) {
        TemporarySwapFile file = new TemporarySwapFile(directory, readFailures::add);
        assertThat(file.writePage(1, new int[] {1, 2})).isTrue();

        assertThatThrownBy(() -> readPage(file, 0)).hasRootCauseMessage("page 0 has a wrong checksum");
        assertThat(readFailures).hasSize(1);
    }

    private static int[] readPage(TemporarySwapFile file, int slot) {
        int[] values = new int[2];
        file.readPage(slot, values);
        return values;
    }
}
