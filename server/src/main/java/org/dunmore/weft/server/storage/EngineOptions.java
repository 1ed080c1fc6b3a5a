package org.dunmore.weft.server.storage;

import java.util.List;
import java.util.Properties;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.WALRecoveryMode;

/** The settings of one RocksDB instance, and the native objects that they own. */
final class EngineOptions implements AutoCloseable {
    // Native memory is at most MEMTABLE_BYTES x MAX_MEMTABLE_COUNT + BLOCK_CACHE_BYTES, plus indexes and filters.
    static final int MEMTABLE_BYTES = 4 << 20;
    private static final int MAX_MEMTABLE_COUNT = 3;
    private static final int BLOCK_CACHE_BYTES = 2 << 20;

    /** Larger values go to blob files, which compaction does not rewrite. */
    private static final int MIN_BLOB_BYTES = 4096;

    /** A compaction fits on a full disk, and one of a few changed rows skips the tables between them. */
    private static final int MAX_COMPACTION_BYTES = 24 << 20;

    /** Only a purge frees the space of a dead blob, and only in whole files. */
    private static final int BLOB_FILE_BYTES = 16 << 20;

    /**
     * The size of a memtable's blocks and of a file's buffer. The allocator maps a larger one anew each time (launch.sh),
     * and its page faults cost more than filling it.
     */
    private static final int BUFFER_BYTES = 128 << 10;

    private static final int MAX_OPEN_FILES = 512;

    private final LRUCache blockCache = new LRUCache(BLOCK_CACHE_BYTES, 0);
    private final BloomFilter filter = new BloomFilter(10);
    private final EngineLogger logger = new EngineLogger();
    private final Options options;
    private @Nullable MirrorListener listener;

    EngineOptions(boolean verifiesLogOrder) {
        options = createOptions(
                new BlockBasedTableConfig().setBlockCache(blockCache).setFilterPolicy(filter), verifiesLogOrder);
        options.setLogger(logger);
    }

    /** Call it before the database is opened. See {@link MirrorListener}. */
    void setMirror(Mirror mirror) {
        listener = new MirrorListener(mirror);
        options.setListeners(List.of(listener));
    }

    Options getOptions() {
        return options;
    }

    /** Call it once the database is open. Later warnings report write stalls, which are normal in a catch-up. */
    void suppressWarnings() {
        logger.setInfoLogLevel(InfoLogLevel.ERROR_LEVEL);
    }

    @Override
    public void close() {
        options.close();
        filter.close();
        blockCache.close();
        logger.close();
        if (listener != null) {
            listener.close();
        }
    }

    /**
     * With {@code verifiesLogOrder}, which has no Java setter, replay stops at a log file whose predecessor is missing or short.
     * RocksDB then refuses a database without a log file.
     */
    private static Options createBaseOptions(boolean verifiesLogOrder) {
        Properties properties = new Properties();
        properties.setProperty("track_and_verify_wals", Boolean.toString(verifiesLogOrder));
        try (DBOptions databaseOptions = DBOptions.getDBOptionsFromProps(properties);
                ColumnFamilyOptions familyOptions = new ColumnFamilyOptions()) {
            return new Options(databaseOptions, familyOptions);
        }
    }

    private static Options createOptions(BlockBasedTableConfig tableConfig, boolean verifiesLogOrder) {
        Options result = createBaseOptions(verifiesLogOrder)
                .setWalRecoveryMode(WALRecoveryMode.PointInTimeRecovery)
                .setCreateIfMissing(true)
                .setWriteBufferSize(MEMTABLE_BYTES)
                .setArenaBlockSize(BUFFER_BYTES)
                .setWritableFileMaxBufferSize(BUFFER_BYTES)
                .setMaxWriteBufferNumber(MAX_MEMTABLE_COUNT)
                .setLevel0FileNumCompactionTrigger(CompactionDeferral.NORMAL_TRIGGER)
                .setLevel0SlowdownWritesTrigger(CompactionDeferral.DEFERRED_TRIGGER + CompactionDeferral.NORMAL_TRIGGER)
                .setTargetFileSizeBase(8 << 20)
                .setMaxCompactionBytes(MAX_COMPACTION_BYTES)
                .setMaxBytesForLevelBase(32 << 20)
                .setCompressionType(CompressionType.LZ4_COMPRESSION)
                .setEnableBlobFiles(true)
                .setMinBlobSize(MIN_BLOB_BYTES)
                .setBlobFileSize(BLOB_FILE_BYTES)
                .setAllowFAllocate(false)
                .setMaxOpenFiles(MAX_OPEN_FILES)
                .setTableCacheNumshardbits(0)
                .setMaxFileOpeningThreads(1)
                .setCompactionReadaheadSize(256 << 10)
                .setStatsDumpPeriodSec(0)
                .setStatsPersistPeriodSec(0);
        return result.setTableFormatConfig(tableConfig);
    }
}
