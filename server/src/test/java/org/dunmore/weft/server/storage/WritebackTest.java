package org.dunmore.weft.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(30)
class WritebackTest {
    @TempDir
    Path directory;

    @Test
    void sliceWaitsForARunningCommitButNotForEver() throws IOException {
        Path file = Files.write(directory.resolve("file"), new byte[2 * Writeback.SLICE_BYTES]);
        Writeback.writeSlice(file, 0);
        long startNanos = System.nanoTime();

        Writeback.runFirst(() -> assertThatNoException().isThrownBy(() -> Writeback.writeSlice(file, 1)));

        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofMillis(50));
    }

    @Test
    void failureNamesTheFile() {
        assertThatIOException()
                .isThrownBy(() -> Writeback.writeSlice(directory.resolve("absent"), 0))
                .withMessageContaining("absent");
    }
}
