package org.dunmore.weft.server.storage;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.regex.Pattern;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.config.ConfigException;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Checkpoint;
import org.rocksdb.CompressionType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.WALRecoveryMode;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/** The RocksDB database in a data directory. Thread-safe until closed. Failures are {@link StorageException}s. */
public final class Database implements AutoCloseable {
    public static final String CHECKPOINT_PREFIX = "checkpoint-";

    private static final int FORMAT_VERSION = 3;

    // Native memory is at most MEMTABLE_BYTES x MAX_MEMTABLE_COUNT + BLOCK_CACHE_BYTES, plus indexes and filters.
    private static final int MEMTABLE_BYTES = 4 << 20;
    private static final int MAX_MEMTABLE_COUNT = 3;
    private static final int BLOCK_CACHE_BYTES = 2 << 20;

    /** Larger values go to blob files, which compaction does not rewrite. */
    private static final int MIN_BLOB_BYTES = 4096;

    /**
     * The size of a memtable's blocks and of a file's buffer. The allocator maps a larger one anew each time (launch.sh),
     * and its page faults cost more than filling it.
     */
    private static final int BUFFER_BYTES = 128 << 10;

    /** For the same reason a batch's memory is reused, unless it has grown beyond this. */
    private static final int MAX_REUSED_BATCH_BYTES = 1536 << 10;

    private static final int MAX_OPEN_FILES = 512;
    private static final Pattern DATA_FILE_NAME = Pattern.compile("[0-9]+\\.(log|sst|blob)");

    static {
        RocksDB.loadLibrary();
    }

    private final Path directory;
    private final LRUCache blockCache;
    private final BloomFilter filter;
    private final EngineLogger logger = new EngineLogger();
    private final Options options;
    private final RocksDB rocks;
    private @Nullable WriteBatch reusedBatch;

    /**
     * Opens the database, or creates it. Fails if another process has it open. Drops the write-ahead log from its first
     * damaged record on, with a warning, because a power loss can leave such a record.
     */
    public Database(Path directory) {
        this(directory, WALRecoveryMode.PointInTimeRecovery);
    }

    private Database(Path directory, WALRecoveryMode recoveryMode) {
        this.directory = directory;
        blockCache = new LRUCache(BLOCK_CACHE_BYTES, 0);
        filter = new BloomFilter(10);
        options = createOptions(
                        new BlockBasedTableConfig().setBlockCache(blockCache).setFilterPolicy(filter))
                .setWalRecoveryMode(recoveryMode);
        options.setLogger(logger);
        try {
            DataDirectories.createPrivateDirectory(directory);
            requireUnlocked(directory);
            requireCompleteOrNew(directory);
            rocks = RocksDB.open(options, directory.toString());
            // Later warnings report write stalls, which are normal in a catch-up.
            logger.setInfoLogLevel(InfoLogLevel.ERROR_LEVEL);
        } catch (ConfigException e) {
            closeOptions();
            throw e;
        } catch (IOException | RocksDBException e) {
            closeOptions();

            throw new StorageException("cannot open data_directory " + directory, e);
        }
        try {
            checkFormatVersion();
        } catch (RuntimeException e) {
            close();
            throw e;
        }
    }

    /** Like the constructor, but fails on a damaged record of the write-ahead log, and leaves that log as it is. */
    static Database openForVerification(Path directory) {
        return new Database(directory, WALRecoveryMode.TolerateCorruptedTailRecords);
    }

    /** Returns whether {@code directory} holds a database. */
    public static boolean hasDatabase(Path directory) {
        return Files.exists(directory.resolve("CURRENT"));
    }

    /** Throws {@link ConfigException} if another process has the database open, even a damaged one. */
    public static void requireUnlocked(Path directory) throws IOException {
        Path lockFile = directory.resolve("LOCK");
        if (Files.exists(lockFile)) {
            try (FileChannel channel = FileChannel.open(lockFile, StandardOpenOption.WRITE)) {
                if (channel.tryLock() == null) {
                    throw new ConfigException("data_directory " + directory + " is in use; stop its server first");
                }
            }
        }
    }

    /** Returns the bytes that this process may still write to the file system of the data directory. */
    public long getFreeBytes() {
        return directory.toFile().getUsableSpace();
    }

    /**
     * Creates a consistent copy, mostly of hard links, in a new subdirectory, and returns it. Deletes earlier ones, which
     * an interrupted backup leaves behind.
     */
    public synchronized Path createCheckpoint() {
        Path target = directory.resolve(CHECKPOINT_PREFIX + System.currentTimeMillis());
        try (Checkpoint checkpoint = Checkpoint.create(rocks)) {
            for (Path entry : DataDirectories.listEntries(directory)) {
                if (String.valueOf(entry.getFileName()).startsWith(CHECKPOINT_PREFIX)) {
                    DataDirectories.deleteDirectory(entry);
                }
            }
            checkpoint.createCheckpoint(target.toString());
            return target;
        } catch (IOException | RocksDBException e) {
            throw new StorageException("cannot create " + target, e);
        }
    }

    byte @Nullable [] get(byte[] key) {
        try {
            return rocks.get(key);
        } catch (RocksDBException e) {
            throw new StorageException("cannot read " + directory, e);
        }
    }

    void scan(byte[] startKey, byte[] endKey, boolean ascending, KeyValueStore.Visitor visitor) {
        try (Slice lowerBound = new Slice(startKey);
                Slice upperBound = new Slice(endKey);
                ReadOptions range =
                        new ReadOptions().setIterateLowerBound(lowerBound).setIterateUpperBound(upperBound);
                RocksIterator iterator = rocks.newIterator(range)) {
            if (ascending) {
                iterator.seekToFirst();
            } else {
                iterator.seekToLast();
            }
            while (iterator.isValid() && visitor.visit(iterator.key(), iterator.value())) {
                if (ascending) {
                    iterator.next();
                } else {
                    iterator.prev();
                }
            }
            iterator.status();
        } catch (RocksDBException e) {
            throw new StorageException("cannot read " + directory, e);
        }
    }

    /**
     * Applies {@code writes} atomically. With {@code sync}, returns when they and all earlier writes are durable.
     *
     * <p>RocksDB starts a new log file when the memtable is full or a checkpoint begins, without a sync of the old one.
     * After a power loss it would replay the new file even if the old one lost its end. So this syncs before the first
     * case, and waits for the second.
     */
    synchronized void writeBatch(List<Write> writes, boolean sync) {
        WriteBatch batch = reusedBatch == null ? new WriteBatch() : reusedBatch;
        reusedBatch = batch;
        try (WriteOptions writeOptions = new WriteOptions().setSync(sync)) {
            for (Write write : writes) {
                byte[] value = write.value();
                if (value == null) {
                    batch.delete(write.key());
                } else {
                    batch.put(write.key(), value);
                }
            }
            // A synchronous write, even an empty one, syncs every log file that holds unsynced data.
            rocks.write(writeOptions, batch);
            if (!sync && isMemtableNearlyFull()) {
                rocks.syncWal();
            }
        } catch (RocksDBException e) {
            throw new StorageException("cannot write to " + directory, e);
        } finally {
            if (batch.getDataSize() > MAX_REUSED_BATCH_BYTES) {
                closeBatch();
            } else {
                batch.clear();
            }
        }
    }

    /** RocksDB replaces a memtable at no less than 80% of its limit. */
    boolean isMemtableNearlyFull() throws RocksDBException {
        return rocks.getLongProperty("rocksdb.cur-size-active-mem-table") >= MEMTABLE_BYTES * 3 / 4;
    }

    @Override
    public synchronized void close() {
        rocks.close();
        closeBatch();
        closeOptions();
    }

    /** Without CURRENT, RocksDB would create a new one, and at the next start delete every table as obsolete. */
    private static void requireCompleteOrNew(Path directory) throws IOException {
        if (hasDatabase(directory)) {
            ManifestCheck.requireIntact(directory);
        } else if (DataDirectories.listEntries(directory).stream()
                .anyMatch(file -> DATA_FILE_NAME
                        .matcher(String.valueOf(file.getFileName()))
                        .matches())) {
            throw new ConfigException("data_directory " + directory
                    + " holds data but lacks the file CURRENT; restore a backup, or move the directory away");
        }
    }

    private void checkFormatVersion() {
        byte[] key = Table.FORMAT_VERSION.createKey();
        byte[] stored = get(key);
        if (stored == null) {
            writeBatch(
                    List.of(new Write(
                            key, new ByteWriter().writeInt(FORMAT_VERSION).toByteArray())),
                    true);
        } else if (new ByteReader(stored).readInt() != FORMAT_VERSION) {
            throw new ConfigException("data_directory " + directory + " has format version "
                    + new ByteReader(stored).readInt() + ", but this release reads version " + FORMAT_VERSION);
        }
    }

    private static Options createOptions(BlockBasedTableConfig tableConfig) {
        Options result = new Options()
                .setCreateIfMissing(true)
                .setWriteBufferSize(MEMTABLE_BYTES)
                .setArenaBlockSize(BUFFER_BYTES)
                .setWritableFileMaxBufferSize(BUFFER_BYTES)
                .setMaxWriteBufferNumber(MAX_MEMTABLE_COUNT)
                .setLevel0FileNumCompactionTrigger(8)
                .setTargetFileSizeBase(8 << 20)
                .setMaxBytesForLevelBase(32 << 20)
                .setCompressionType(CompressionType.LZ4_COMPRESSION)
                .setEnableBlobFiles(true)
                .setMinBlobSize(MIN_BLOB_BYTES)
                .setEnableBlobGarbageCollection(true)
                .setBlobGarbageCollectionAgeCutoff(0.05)
                .setAllowFAllocate(false)
                .setMaxOpenFiles(MAX_OPEN_FILES)
                .setTableCacheNumshardbits(0)
                .setMaxFileOpeningThreads(1)
                .setCompactionReadaheadSize(256 << 10)
                .setStatsDumpPeriodSec(0)
                .setStatsPersistPeriodSec(0);
        return result.setTableFormatConfig(tableConfig);
    }

    private void closeBatch() {
        if (reusedBatch != null) {
            reusedBatch.close();
            reusedBatch = null;
        }
    }

    private void closeOptions() {
        options.close();
        filter.close();
        blockCache.close();
        logger.close();
    }

    /** A put, or a delete if {@code value} is null. */
    record Write(byte[] key, byte @Nullable [] value) {}
}
