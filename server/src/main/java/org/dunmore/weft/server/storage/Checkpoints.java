package org.dunmore.weft.server.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * The checkpoints in a data directory. Their hard links keep deleted values on the disk, so none may outlive a purge. Ages
 * come from a monotonic clock. Only the initial age of an earlier process's checkpoint comes from its modification time.
 */
final class Checkpoints {
    static final Duration LIFETIME = Duration.ofMinutes(10);

    /** {@code weft backup} deletes its checkpoint as soon as it has opened the files. */
    private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(5);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    private static final String COMPLETE_NAME_PATTERN = Database.CHECKPOINT_PREFIX + "[0-9]{1,18}";

    /** RocksDB builds a checkpoint under its name with {@code .tmp} appended, which a crash leaves behind. */
    private static final String NAME_PATTERN = COMPLETE_NAME_PATTERN + "(\\.tmp)?";

    private final Path directory;
    private final LongSupplier nanoClock;
    private final Map<Path, Long> creationNanos = new ConcurrentHashMap<>();
    private long lastNumber;
    private boolean hasRegisteredEarlierCheckpoints;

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
        if (!hasRegisteredEarlierCheckpoints) {
            registerEarlierCheckpoints();
            hasRegisteredEarlierCheckpoints = true;
        }
        creationNanos.values().removeIf(nanos -> nanoClock.getAsLong() - nanos > LIFETIME.toNanos());
        for (Path entry : DataDirectories.listEntries(directory)) {
            if (String.valueOf(entry.getFileName()).matches(NAME_PATTERN) && !creationNanos.containsKey(entry)) {
                DataDirectories.deleteDirectory(entry);
            }
        }
    }

    /** A modification time in the future counts as the present, so a clock step adds at most one lifetime. */
    private void registerEarlierCheckpoints() throws IOException {
        for (Path entry : DataDirectories.listEntries(directory)) {
            if (String.valueOf(entry.getFileName()).matches(COMPLETE_NAME_PATTERN)) {
                long ageNanos = TimeUnit.MILLISECONDS.toNanos(Math.clamp(
                        System.currentTimeMillis() - entry.toFile().lastModified(), 0, 2 * LIFETIME.toMillis()));
                creationNanos.putIfAbsent(entry, nanoClock.getAsLong() - ageNanos);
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
