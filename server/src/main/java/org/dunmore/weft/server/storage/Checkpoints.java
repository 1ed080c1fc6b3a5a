package org.dunmore.weft.server.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * The checkpoints in a data directory. Their hard links keep deleted values on the disk, so none may outlive a purge. Ages
 * come from a monotonic clock, and a checkpoint of an earlier process counts as abandoned.
 */
final class Checkpoints {
    static final Duration LIFETIME = Duration.ofMinutes(10);

    /** {@code weft backup} deletes its checkpoint as soon as it has opened the files. */
    private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(5);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    /** RocksDB builds a checkpoint under its name with {@code .tmp} appended, which a crash leaves behind. */
    private static final String NAME_PATTERN = Database.CHECKPOINT_PREFIX + "[0-9]{1,18}(\\.tmp)?";

    private final Path directory;
    private final LongSupplier nanoClock;
    private final Map<Path, Long> creationNanos = new ConcurrentHashMap<>();
    private long lastNumber;

    Checkpoints(Path directory, LongSupplier nanoClock) {
        this.directory = directory;
        this.nanoClock = nanoClock;
    }

    /** Returns an unused path for a checkpoint. */
    Path allocatePath() {
        lastNumber = Math.max(lastNumber + 1, System.currentTimeMillis());
        return directory.resolve(Database.CHECKPOINT_PREFIX + lastNumber);
    }

    /** Starts the lifetime of the complete checkpoint {@code path}. */
    void registerCheckpoint(Path path) {
        creationNanos.put(path, nanoClock.getAsLong());
    }

    /** Deletes all but the registered checkpoints within their lifetime. No checkpoint may be under construction. */
    void deleteAbandoned() throws IOException {
        creationNanos.values().removeIf(nanos -> nanoClock.getAsLong() - nanos > LIFETIME.toNanos());
        for (Path entry : DataDirectories.listEntries(directory)) {
            if (String.valueOf(entry.getFileName()).matches(NAME_PATTERN) && !creationNanos.containsKey(entry)) {
                DataDirectories.deleteDirectory(entry);
            }
        }
    }

    /** Waits until their users have deleted the checkpoints that are registered now, and throws after a timeout. */
    void awaitRelease() throws IOException {
        long startNanos = nanoClock.getAsLong();
        for (Path path : List.copyOf(creationNanos.keySet())) {
            while (Files.exists(path)) {
                if (nanoClock.getAsLong() - startNanos > RELEASE_TIMEOUT.toNanos()) {
                    throw new IOException(
                            path + " may still hold erased content. Delete it unless a backup is copying it,"
                                    + " or repeat the purge after " + LIFETIME.toMinutes() + " minutes");
                }
                LockSupport.parkNanos(POLL_INTERVAL.toNanos());
            }
        }
    }
}
