package org.dunmore.weft.server.storage;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactionOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.rocksdb.TableProperties;

/** Drops the overwritten and deleted rows from RocksDB's tables. A table of the last level that no newer one overlaps stays. */
record TableCompactor(Database database, RocksDB rocks) {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    void compactAllTables() throws IOException, RocksDBException {
        compactRange(null, null);
        // A table that overlaps no older one moves to the last level as it is, with the keys of its deletions.
        for (Map.Entry<String, TableProperties> table :
                rocks.getPropertiesOfAllTables().entrySet()) {
            if (table.getValue().getNumDeletions() > 0) {
                rewriteIfInLastLevel("/" + Path.of(table.getKey()).getFileName());
            }
        }
    }

    /** Both keys are inclusive. A backup can keep the inputs on the disk, so a thread monitors the free space. */
    void compactRange(byte @Nullable [] firstKey, byte @Nullable [] lastKey) throws IOException, RocksDBException {
        AtomicReference<IOException> cancellation = new AtomicReference<>();
        try (CompactRangeOptions options = new CompactRangeOptions()
                        .setExclusiveManualCompaction(false)
                        .setBottommostLevelCompaction(CompactRangeOptions.BottommostLevelCompaction.kSkip)
                        .setCanceled(false);
                ScheduledExecutorService monitor = Executors.newSingleThreadScheduledExecutor()) {
            Runnable check = () -> {
                try {
                    database.checkPurgeConditions();
                } catch (IOException e) {
                    cancellation.set(e);
                    options.setCanceled(true);
                }
            };
            var _ = monitor.scheduleWithFixedDelay(check, 0, POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
            rocks.compactRange(rocks.getDefaultColumnFamily(), firstKey, lastKey, options);
        } catch (RocksDBException e) {
            IOException cause = cancellation.get();
            if (cause != null && hasCode(e, Status.Code.Incomplete)) {
                throw cause;
            }
            throw e;
        }
    }

    private void rewriteIfInLastLevel(String fileName) throws IOException, RocksDBException {
        database.checkPurgeConditions();
        try (CompactionOptions options =
                new CompactionOptions().setCompression(CompressionType.DISABLE_COMPRESSION_OPTION)) {
            Optional<LiveFileMetaData> table = findLastLevelTable(fileName);
            if (table.isPresent()) {
                rocks.compactFiles(options, List.of(fileName), table.get().level(), 0, null);
            }
        } catch (RocksDBException e) {
            if (!hasCode(e, Status.Code.Aborted) && findLastLevelTable(fileName).isPresent()) {
                throw e;
            }
            // A background compaction has taken the table.
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
            rewriteIfInLastLevel(fileName);
        }
    }

    private Optional<LiveFileMetaData> findLastLevelTable(String fileName) {
        return rocks.getLiveFilesMetaData().stream()
                .filter(table -> table.level() == rocks.numberLevels() - 1
                        && table.fileName().equals(fileName))
                .findAny();
    }

    private static boolean hasCode(RocksDBException failure, Status.Code code) {
        return failure.getStatus() != null && failure.getStatus().getCode() == code;
    }
}
