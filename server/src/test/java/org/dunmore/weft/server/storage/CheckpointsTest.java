package org.dunmore.weft.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CheckpointsTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"", ".tmp"})
    void purgeDeletesCheckpointThatCrashLeftBehind(String suffix) throws IOException {
        Path leftover;
        try (Database database = new Database(directory)) {
            Path checkpoint = database.createCheckpoint();
            leftover = Files.move(checkpoint, Path.of(checkpoint + suffix));
        }
        if (suffix.isEmpty()) {
            Files.setLastModifiedTime(leftover, FileTime.fromMillis(0));
        }
        try (Database database = new Database(directory)) {
            database.purgeDeletedData();
        }

        assertThat(leftover).doesNotExist();
    }

    @Test
    void purgeReportsNoSuccessWhileCheckpointIsInUse() throws IOException {
        try (Database database = new Database(directory)) {
            Path checkpoint = database.createCheckpoint();
            database.purgeDeletedData();

            assertThatThrownBy(database::awaitCheckpointRelease)
                    .isInstanceOf(StorageException.class)
                    .hasMessageContaining(checkpoint + " may still hold erased content");

            assertThat(checkpoint).isNotEmptyDirectory();
            DataDirectories.deleteDirectory(checkpoint);
            database.awaitCheckpointRelease();
        }
    }

    /** The modification time is in the future, as after a backward step of the clock. */
    @Test
    void checkpointOfAnEarlierProcessStaysForOneLifetime() throws IOException {
        Path checkpoint = Files.createDirectory(directory.resolve(Database.CHECKPOINT_PREFIX + 1));
        Files.setLastModifiedTime(checkpoint, FileTime.from(Instant.now().plus(Duration.ofDays(1))));
        AtomicLong nanos = new AtomicLong();
        Checkpoints checkpoints = new Checkpoints(directory, nanos::get);
        checkpoints.deleteAbandoned();

        assertDeletedAfterLifetime(checkpoints, checkpoint, nanos);
    }

    @Test
    void purgeReportsNoSuccessWhileCheckpointOfAnEarlierProcessStays() throws IOException {
        Path checkpoint = Files.createDirectory(directory.resolve(Database.CHECKPOINT_PREFIX + 1));
        AtomicLong nanos = new AtomicLong();
        Checkpoints checkpoints = new Checkpoints(directory, () -> nanos.addAndGet(1_000_000_000));
        checkpoints.deleteAbandoned();

        assertThatThrownBy(checkpoints::awaitRelease).hasMessageContaining(checkpoint + " may still hold erased");
    }

    /** The number in the name is a wall-clock time, which a clock step makes arbitrary. */
    @Test
    void lifetimeDependsOnMonotonicClockOnly() throws IOException {
        AtomicLong nanos = new AtomicLong();
        Checkpoints checkpoints = new Checkpoints(directory, nanos::get);
        Path checkpoint = Files.createDirectory(directory.resolve(Database.CHECKPOINT_PREFIX + 1));
        checkpoints.registerCheckpoint(checkpoint);

        assertDeletedAfterLifetime(checkpoints, checkpoint, nanos);
    }

    private static void assertDeletedAfterLifetime(Checkpoints checkpoints, Path checkpoint, AtomicLong nanos)
            throws IOException {
        nanos.set(Checkpoints.LIFETIME.toNanos());
        checkpoints.deleteAbandoned();
        assertThat(checkpoint).exists();

        nanos.incrementAndGet();
        checkpoints.deleteAbandoned();
        assertThat(checkpoint).doesNotExist();
    }
}
