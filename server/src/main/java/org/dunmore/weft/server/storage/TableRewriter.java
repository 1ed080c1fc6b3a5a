package org.dunmore.weft.server.storage;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactionOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** Rewrites RocksDB's tables and blob files for a purge, in bounded space. See journal/disk-space.md. */
final class TableRewriter {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    /** A table's number and its oldest blob file in the property {@code rocksdb.sstables}. The Java API has no getter for that. */
    private static final Pattern TABLE_LINE = Pattern.compile("(?m)^ (\\d+):.* blob_file:(\\d+)");

    private final Database database;
    private final RocksDB rocks;
    private final Path directory;

    TableRewriter(Database database, RocksDB rocks, Path directory) {
        this.database = database;
        this.rocks = rocks;
        this.directory = directory;
    }

    /** At most {@code windowBytes} of blob files, or one file, are partly copied at a time. */
    void rewriteFiles(long windowBytes) throws IOException, RocksDBException {
        setBlobAgeCutoff(0);
        try {
            compactTables();
            replaceBlobFiles(windowBytes);
        } finally {
            setBlobAgeCutoff(EngineOptions.BLOB_AGE_CUTOFF);
        }
    }

    /** RocksDB compacts 200 MiB at a time. But a backup can keep the inputs on the disk, so a thread monitors the free space. */
    private void compactTables() throws IOException, RocksDBException {
        AtomicReference<IOException> cancellation = new AtomicReference<>();
        try (CompactRangeOptions options = new CompactRangeOptions()
                        .setExclusiveManualCompaction(false)
                        .setBottommostLevelCompaction(CompactRangeOptions.BottommostLevelCompaction.kForce)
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
            rocks.compactRange(rocks.getDefaultColumnFamily(), null, null, options);
        } catch (RocksDBException e) {
            IOException cause = cancellation.get();
            if (cause != null && hasCode(e, Status.Code.Incomplete)) {
                throw cause;
            }
            throw e;
        }
    }

    /** A blob file is deleted once no table refers to it, so each step rewrites a table that refers to the oldest. */
    private void replaceBlobFiles(long windowBytes) throws IOException, RocksDBException {
        NavigableMap<Long, Long> sizes = readBlobSizes();
        long endNumber = sizes.isEmpty() ? 0 : sizes.lastKey() + 1;
        for (Optional<Long> table = findNextTable(endNumber); table.isPresent(); table = findNextTable(endNumber)) {
            database.checkPurgeConditions();
            selectOldestBlobFiles(endNumber, windowBytes);
            rewriteTable(table.get());
        }
        if (!readBlobSizes().headMap(endNumber).isEmpty()) {
            throw new IOException("a blob file below number " + endNumber + " remains, but no table refers to it");
        }
    }

    /** Returns the number of the table that refers to the oldest blob file, if that is below {@code endNumber}. */
    private Optional<Long> findNextTable(long endNumber) throws RocksDBException {
        return TABLE_LINE
                .matcher(rocks.getProperty("rocksdb.sstables"))
                .results()
                .filter(line -> Long.parseLong(line.group(2)) < endNumber)
                .min(Comparator.comparingLong(line -> Long.parseLong(line.group(2))))
                .map(line -> Long.parseLong(line.group(1)));
    }

    private void selectOldestBlobFiles(long endNumber, long windowBytes) throws RocksDBException {
        NavigableMap<Long, Long> sizes = readBlobSizes();
        int fileCount = 0;
        long byteCount = 0;
        for (long size : sizes.headMap(endNumber).values()) {
            byteCount += size;
            fileCount += fileCount == 0 || byteCount <= windowBytes ? 1 : 0;
        }
        // RocksDB multiplies the cutoff by the number of files, and rounds down.
        setBlobAgeCutoff(Math.min(1, (fileCount + 0.5) / sizes.size()));
    }

    /** Only pauses if a background compaction has taken the table. */
    private void rewriteTable(long number) throws RocksDBException {
        Optional<LiveFileMetaData> table = findTable(number);
        try (CompactionOptions options =
                new CompactionOptions().setCompression(CompressionType.DISABLE_COMPRESSION_OPTION)) {
            if (table.isPresent()) {
                rocks.compactFiles(
                        options, List.of(table.get().fileName()), table.get().level(), 0, null);
            }
        } catch (RocksDBException e) {
            if (!hasCode(e, Status.Code.Aborted) && findTable(number).isPresent()) {
                throw e;
            }
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
    }

    private Optional<LiveFileMetaData> findTable(long number) {
        return rocks.getLiveFilesMetaData().stream()
                .filter(table -> parseFileNumber(table.fileName()) == number)
                .findAny();
    }

    /** Returns the size of each live blob file by its number. */
    private NavigableMap<Long, Long> readBlobSizes() {
        NavigableMap<Long, Long> sizes = new TreeMap<>();
        database.listLiveFiles().names().stream()
                .filter(DataFile.BLOB::matchesName)
                .forEach(name -> sizes.put(
                        parseFileNumber(name), directory.resolve(name).toFile().length()));
        return sizes;
    }

    private void setBlobAgeCutoff(double cutoff) throws RocksDBException {
        rocks.setOptions(MutableColumnFamilyOptions.builder()
                .setBlobGarbageCollectionAgeCutoff(cutoff)
                .build());
    }

    private static long parseFileNumber(String name) {
        return Long.parseLong(name, name.lastIndexOf('/') + 1, name.lastIndexOf('.'), 10);
    }

    private static boolean hasCode(RocksDBException failure, Status.Code code) {
        return failure.getStatus() != null && failure.getStatus().getCode() == code;
    }
}
