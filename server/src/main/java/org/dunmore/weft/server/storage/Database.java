package org.dunmore.weft.server.storage;

import static java.util.Objects.requireNonNull;

import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.Compression;
import org.dunmore.weft.core.serverlog.LogRepair;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.recovery.DamageReport;
import org.dunmore.weft.federation.recovery.DataLoss;
import org.dunmore.weft.server.config.ConfigException;
import org.dunmore.weft.server.config.DurableFiles;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Checkpoint;
import org.rocksdb.FlushOptions;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The RocksDB database in a data directory. Thread-safe until closed. Failures are {@link StorageException}s. */
public final class Database implements AutoCloseable {
    public static final String CHECKPOINT_PREFIX = "checkpoint-";

    /** A reduced mirror becomes complete again once that would leave this much free space. */
    public static final long MIRROR_RESUME_BYTES = 2 * Scrubber.MIN_FREE_BYTES;

    private static final Logger LOG = LoggerFactory.getLogger(Database.class);

    private static final int FORMAT_VERSION = 9;

    /** From this version on, {@link Lineage} tells a backup from a directory that has lost its {@link CommitMarker}. */
    private static final int LINEAGE_FORMAT_VERSION = 6;

    /** Data of this version is valid data of {@link #FORMAT_VERSION}, but has no {@link CommitMarker}. */
    static final int MIN_FORMAT_VERSION = 3;

    /** To avoid page faults a batch's memory is reused, unless it has grown beyond this. */
    private static final int MAX_REUSED_BATCH_BYTES = 1536 << 10;

    /** Bounds the time for which {@link #readAllRows} keeps RocksDB from deleting obsolete files. */
    private static final int SCAN_STEP_BYTES = 256 << 10;

    /** The most that a purge must copy before it deletes files: one compaction, or a value file of data format 8. */
    private static final long PURGE_STEP_BYTES = 64 << 20;

    /** A purge stops at this much free space, which flushes need. */
    private static final long PURGE_RESERVE_BYTES = 12 << 20;

    /** The search for obsolete copies visits every file, so a purge spends at most one part in this many on it. */
    private static final int CLEANUP_INTERVAL_FACTOR = 10;

    private static final String BACKGROUND_ERRORS = "rocksdb.background-errors";
    private static final long FLUSH_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    static {
        RocksDB.loadLibrary();
        Compression.loadLibrary();
    }

    private final Path directory;
    private final Path swapDirectory;

    /** Weak, so that the file of a cache that only a repair has used is freed by a collection. */
    private final Set<TemporarySwapFile> swapFiles = Collections.newSetFromMap(new WeakHashMap<>());

    private final Checkpoints checkpoints;
    private final EngineOptions options;
    private final RocksDB rocks;
    private final ValueLog valueLog;
    private final Mirror mirror;
    private final Queue<DamageReport> pendingReports = new ConcurrentLinkedQueue<>();
    private final CompletableFuture<StorageException> unrepairedDamage = new CompletableFuture<>();

    /** Excludes the deletion of files by a purge during their repair. It is taken before this object's monitor. */
    private final ReentrantReadWriteLock deletionLock = new ReentrantReadWriteLock();

    private final ReentrantLock purgeLock = new ReentrantLock();
    private final CompactionDeferral compactionDeferral = new CompactionDeferral(System.nanoTime());
    private @Nullable WriteBatch reusedBatch;
    private volatile @Nullable CommitMarker marker;

    /** Null unless the database serves, and had spare space at its opening. Guarded by this object's monitor. */
    private @Nullable SyncRing ring;

    /** Null unless the database serves. */
    private final @Nullable Scrubber scrubber;

    private final boolean mirrored;
    private final boolean isCompactionDelayed;
    private final String lineageId;
    private final boolean copied;
    private final boolean mayLackWrites;
    private volatile boolean closing;
    private volatile long nextCleanupNanos = System.nanoTime();

    /**
     * Opens the database, or creates it, after a repair of its small files from the mirror. Fails if another process has it
     * open, or if it needs a {@link StoreRebuild}. Stores a {@link DataLoss} if the write-ahead log has lost its end.
     */
    public Database(Path directory) {
        this(directory, Mode.SERVE);
    }

    private Database(Path directory, Mode mode) {
        this(directory, mode, false);
    }

    private Database(Path directory, Mode mode, boolean delaysCompaction) {
        boolean readOnly = mode == Mode.VERIFY || mode == Mode.SALVAGE;
        this.directory = directory;
        swapDirectory = readOnly ? Path.of(System.getProperty("java.io.tmpdir")) : directory;
        checkpoints = new Checkpoints(directory, System::nanoTime);
        mirrored = mode == Mode.SERVE;
        CommitMarker.Content confirmed;
        List<Path> logFiles;
        boolean logDamaged;
        boolean hadIdentityFile = Files.exists(directory.resolve("IDENTITY"));
        try {
            DataDirectories.createPrivateDirectory(directory);
            requireUnlocked(directory);
            SyncRing.restoreLogs(directory);
            mirror = new Mirror(directory, pendingReports::add);
            if (mirrored) {
                mirror.repairBeforeOpening(DamageMarker.isPresent(directory));
            }
            requireCompleteOrNew(directory);
            confirmed = CommitMarker.readContent(directory);
            if (hasDatabase(directory)) {
                ManifestCheck.requireCompleteManifest(directory, confirmed);
            }
            logFiles = DataFile.LOG.listFiles(directory);
            if (mirrored) {
                DamageMarker.deleteFile(directory);
            }
            logDamaged = (readOnly || confirmed == null) && LogFileCheck.isMissingOrDamaged(logFiles);
        } catch (IOException e) {
            throw new StorageException("cannot open data_directory " + directory, e);
        }
        options = new EngineOptions(!logFiles.isEmpty() || !hasDatabase(directory));
        // Neither the ring nor the file with the changed options may take a full disk's last space.
        boolean hasSpareSpace = getFreeBytes() >= GroupCommitter.RESERVE_BYTES;
        isCompactionDelayed = delaysCompaction && hasSpareSpace;
        options.getOptions().setDisableAutoCompactions(isCompactionDelayed);
        valueLog = new ValueLog(directory, mirrored ? mirror::copyFile : _ -> {});
        if (mirrored) {
            options.setMirror(mirror);
        }
        try {
            rocks = readOnly
                    ? RocksDB.openReadOnly(options.getOptions(), directory.toString())
                    : RocksDB.open(options.getOptions(), directory.toString());
            options.suppressWarnings();
        } catch (RocksDBException e) {
            options.close();
            throw new StorageException("cannot open data_directory " + directory, e);
        }
        scrubber = mirrored ? new Scrubber(this, mirror) : null;
        try {
            int version = readFormatVersion();
            openValueLog(mode);
            String damage = describeLogDamage(confirmed, logDamaged && version > 0);
            if (damage == null && confirmed == null && requiresMarker(version, mode, hadIdentityFile)) {
                damage = directory.resolve(CommitMarker.FILE_NAME) + " is damaged or missing, so the write-ahead log"
                        + " cannot be checked: confirmed writes may be lost";
            }
            lineageId = Lineage.readFrom(new OverlayStore(this)).id();
            copied = confirmed != null && isCopy(confirmed);
            mayLackWrites = damage != null || copied || (confirmed == null && version > 0);
            if (mode == Mode.SERVE) {
                mirror.startCopying(this::listLiveFiles);
                prepareForWrites(version, damage);
                SyncRing.deleteFile(directory);
                if (hasSpareSpace) {
                    openRing();
                }
                storeReports();
            } else if (damage != null && mode != Mode.SALVAGE) {
                throw new ConfigException(
                        damage + "; a start continues without them, and fetches the events that other servers hold");
            }
        } catch (IOException e) {
            close();
            throw new StorageException("cannot open data_directory " + directory, e);
        } catch (RuntimeException e) {
            close();
            throw e;
        }
    }

    /** Like the constructor, but nothing is compacted before {@link #startScrubbing}, because a start needs the core. */
    static Database openForStart(Path directory) {
        return new Database(directory, Mode.SERVE, true);
    }

    /** Opens an existing database without changing any file. Fails if the write-ahead log is damaged or incomplete. */
    static Database openForVerification(Path directory) {
        return new Database(directory, Mode.VERIFY);
    }

    /**
     * Opens an existing database without changing any file, even if its logs are damaged. The read of a value that the
     * value log has lost fails.
     */
    public static Database openForSalvage(Path directory) {
        return new Database(directory, Mode.SALVAGE);
    }

    /** Creates a database that does not serve, and so has no mirror, commit marker or format version. */
    static Database openForBuilding(Path directory) {
        return new Database(directory, Mode.BUILD);
    }

    /** Applies {@link #purgeDeletedData} to a copy of a checkpoint, which stays a backup. */
    public static void purgeBackup(Path directory) {
        try (Database database = new Database(directory, Mode.BUILD)) {
            database.applyWrites(new Lineage(database.lineageId, false)::writeTo);
            database.purgeDeletedData();
        }
    }

    /**
     * Starts compactions and the background scrub. Its result completes when the database has damage that it cannot repair while it is
     * open.
     */
    public CompletableFuture<StorageException> startScrubbing() {
        try {
            if (isCompactionDelayed) {
                rocks.setOptions(MutableColumnFamilyOptions.builder()
                        .setDisableAutoCompactions(false)
                        .build());
            }
        } catch (RocksDBException e) {
            throw new StorageException("cannot write to " + directory, e);
        }
        getScrubber().startThread();
        return unrepairedDamage;
    }

    /** Logs and stores {@code report} within a second. Any thread may call it. */
    public void reportDamage(DamageReport report) {
        pendingReports.add(report);
    }

    Scrubber getScrubber() {
        return requireNonNull(scrubber);
    }

    /** While {@code isSuspended}, the mirror keeps only the write-ahead log and the manifest. It acts within a second. */
    public void setMirrorSuspended(boolean isSuspended) {
        getScrubber().setOverBudget(isSuspended);
    }

    /** Returns the bytes of the data files that have no second copy on this disk. */
    public long countUnmirroredBytes() {
        try {
            return mirror.countUncopiedBytes();
        } catch (IOException e) {
            throw new StorageException("cannot read " + directory, e);
        }
    }

    /** Returns whether the directory was copied since its last write, so that it may be an old snapshot. */
    public boolean wasCopied() {
        return copied;
    }

    /** Stores that data is missing. The server reports that until it has compared its rooms with other servers. */
    public void recordDataLoss(DataLoss.Cause cause) {
        applyWrites(new DataLoss(cause, System.currentTimeMillis())::writeTo);
    }

    /** Moves the write-ahead log into tables, which the next opening would need the space for. A mirror yields that space. */
    public void flushWriteAheadLog() {
        flushWriteAheadLog(this::getFreeBytes);
    }

    void flushWriteAheadLog(LongSupplier freeBytes) {
        try (FlushOptions flush = new FlushOptions().setWaitForFlush(true).setAllowWriteStall(true)) {
            if (freeBytes.getAsLong() < MIRROR_RESUME_BYTES + measureFileBytes()) {
                mirror.setReduced(true);
            }
            rocks.flush(flush);
            deleteObsoleteFiles(Set.of());
            mirror.writeMissingParity(freeBytes);
        } catch (IOException | RocksDBException e) {
            throw new StorageException("cannot write to " + directory, e);
        }
    }

    /** Returns a new swap file, which is closed with this database. */
    synchronized TemporarySwapFile createSwapFile(Consumer<StorageException> readFailureListener) {
        TemporarySwapFile file = new TemporarySwapFile(swapDirectory, readFailureListener);
        swapFiles.add(file);
        return file;
    }

    /** Returns the ID of the {@link Lineage} at the time of opening. */
    public String getLineageId() {
        return lineageId;
    }

    /** Returns whether the directory, at the time of opening, was damaged, a backup or a copy. */
    public boolean mayLackWrites() {
        return mayLackWrites;
    }

    /** Durably applies all writes of {@code writer}, or none if it throws. */
    public void applyWrites(Consumer<KeyValueStore> writer) {
        OverlayStore store = new OverlayStore(this);
        writer.accept(store);
        writeBatch(store.copyWrites(), true);
    }

    /** Returns whether {@code directory} holds a database. */
    public static boolean hasDatabase(Path directory) {
        return Files.exists(directory.resolve("CURRENT"));
    }

    /** Throws {@link ConfigException} if another process has the database open, even a damaged one. */
    public static void requireUnlocked(Path directory) throws IOException {
        Path lockFile = directory.resolve("LOCK");
        if (Files.exists(lockFile)) {
            try (FileChannel channel = FileChannel.open(lockFile)) {
                if (channel.tryLock(0, Long.MAX_VALUE, true) == null) {
                    throw new ConfigException("data_directory " + directory + " is in use; stop its server first");
                }
            }
        }
    }

    /** Postpones compaction for {@link CompactionDeferral#DEFERRAL_NANOS}, from the next write on. Does not block. */
    public void deferCompaction() {
        compactionDeferral.extendDeferral(System.nanoTime());
    }

    /** A change syncs a file of options, so the scrub's thread ends a deferral, and no commit waits for that. */
    void updateCompactionTrigger() {
        synchronized (compactionDeferral) {
            try {
                if (compactionDeferral.updateTrigger(System.nanoTime())) {
                    rocks.setOptions(MutableColumnFamilyOptions.builder()
                            .setLevel0FileNumCompactionTrigger(compactionDeferral.getTrigger())
                            .build());
                }
            } catch (RocksDBException e) {
                throw new StorageException("cannot write to " + directory, e);
            }
        }
    }

    /** Blocks for up to a second. A catch-up needs all of the disk's bandwidth, so it is skipped then. */
    void writeBackMirror() {
        if (!compactionDeferral.isGapRecent(System.nanoTime())) {
            mirror.writeBackCopies();
        }
    }

    /** Returns the bytes that this process may still write to the file system of the data directory. */
    public long getFreeBytes() {
        return directory.toFile().getUsableSpace();
    }

    /** Returns the size of the database's files and of their mirror, without checkpoints and attachments. */
    public long measureFileBytes() {
        return Stream.of(directory, directory.resolve(Mirror.DIRECTORY_NAME))
                .flatMap(parent -> Stream.ofNullable(parent.toFile().listFiles(File::isFile)))
                .flatMap(Arrays::stream)
                .mapToLong(File::length)
                .sum();
    }

    /** Returns the bytes that new data can take before messages are refused. That includes the mirror, which yields its space. */
    public long measureAvailableBytes() {
        try {
            long mirrorBytes = mirror.isReduced() ? 0 : Math.max(0, measureDataBytes() - countUnmirroredBytes());
            return Math.max(0, getFreeBytes() + mirrorBytes - GroupCommitter.RESERVE_BYTES);
        } catch (RocksDBException e) {
            throw new StorageException("cannot read " + directory, e);
        }
    }

    /** Repairs all files from the mirror, and verifies them. If damage remains, it requests a rebuild and throws. Blocks. */
    public void repairAndVerifyFiles() {
        purgeLock.lock();
        try {
            requireOpenHandle();
            repairFiles();
            verifyChecksums();
        } catch (IOException e) {
            throw requestReloadIfDamaged(new StorageException("cannot repair " + directory, e));
        } catch (StorageException e) {
            throw requestReloadIfDamaged(e);
        } finally {
            purgeLock.unlock();
        }
    }

    private void requireOpenHandle() throws IOException {
        if (!rocks.isOwningHandle()) {
            throw new IOException("the database is closed");
        }
    }

    private void repairFiles() throws IOException {
        for (String name : mirror.listRepairableNames()) {
            repairFile(name, () -> !closing);
        }
    }

    private StorageException requestReloadIfDamaged(StorageException failure) {
        if (failure.isDamage()) {
            DamageMarker.createFile(directory, failure);
            unrepairedDamage.complete(failure);
        }
        return failure;
    }

    /** Creates a consistent copy, mostly of hard links, in a new subdirectory, and returns it. Deletes abandoned ones. */
    public synchronized Path createCheckpoint() {
        Path target = checkpoints.allocatePath();
        try (Checkpoint checkpoint = Checkpoint.create(rocks)) {
            checkpoints.deleteAbandoned();
            checkpoint.createCheckpoint(target.toString());
            valueLog.linkFiles(target);
            checkpoints.registerCheckpoint(target);
            return target;
        } catch (IOException | RocksDBException e) {
            throw new StorageException("cannot create " + target, e);
        }
    }

    /**
     * Rewrites each file that holds a value that was overwritten or deleted before the call. Blocks, but writes go
     * on meanwhile. A checkpoint within its lifetime keeps its files: see {@link #awaitCheckpointRelease}.
     */
    public void purgeDeletedData() {
        purgeDeletedData(Long.MAX_VALUE, this::getFreeBytes);
    }

    /** {@code maxWindowBytes} limits a step of {@link BlobMover#replaceFiles}, which otherwise follows the free space. {@code freeBytes} decides whether the purge starts. */
    void purgeDeletedData(long maxWindowBytes, LongSupplier freeBytes) {
        purgeLock.lock();
        try {
            requireOpenHandle();
            // A compaction that meets damage stops all writes.
            repairFiles();
            long stepBytes = Math.min(measureDataBytes(), PURGE_STEP_BYTES);
            if (mirrored && !mirror.isReduced() && getFreeBytes() < GroupCommitter.RESUME_BYTES + 2 * stepBytes) {
                mirror.setReduced(true);
            }
            // The first step is a flush, and a flush that fails for lack of space fails all later writes.
            if (marker != null && freeBytes.getAsLong() < PURGE_RESERVE_BYTES) {
                throw new IOException("the rewrite needs " + (PURGE_RESERVE_BYTES >> 20) + " MiB of free space");
            }
            Map<Integer, Long> lengthsByNumber;
            synchronized (this) {
                valueLog.startFile();
                lengthsByNumber = valueLog.measureFiles();
            }
            ValueMover valueMover = new ValueMover(this, lengthsByNumber);
            valueMover.replaceFiles();
            TableCompactor compactor = new TableCompactor(this, rocks);
            compactor.compactAllTables();
            new BlobMover(this, rocks, directory, compactor).replaceFiles(maxWindowBytes);
            if (valueMover.getRequiredBytes() > 0) {
                valueMover.replaceFiles();
            }
            deleteObsoleteFiles(Set.of());
            if (valueMover.getRequiredBytes() > 0) {
                throw new IOException("the rewrite needs "
                        + (((valueMover.getRequiredBytes() + PURGE_RESERVE_BYTES) >> 20) + 1) + " MiB of free space");
            }
        } catch (IOException | RocksDBException e) {
            throw new StorageException("cannot purge deleted data from " + directory, e);
        } finally {
            purgeLock.unlock();
        }
    }

    /** Returns whether a purge or a verification is running. */
    public boolean isPurging() {
        return purgeLock.isLocked();
    }

    /** Frees the mirror's obsolete copies, and waits for its new ones. Throws if a running purge must stop, for a shutdown or for lack of space. */
    void checkPurgeConditions() throws IOException {
        if (closing) {
            throw new IOException("the database is closed");
        }
        long startNanos = System.nanoTime();
        if (mirrored && mirror.mayHaveObsoleteCopies() && startNanos - nextCleanupNanos >= 0) {
            mirror.deleteObsoleteCopies(this::listLiveFiles);
            nextCleanupNanos = startNanos + CLEANUP_INTERVAL_FACTOR * (System.nanoTime() - startNanos);
        }
        if (mirrored) {
            mirror.writeBackCopies();
        }
        if (marker != null && getFreeBytes() < PURGE_RESERVE_BYTES) {
            throw new IOException("free space fell below " + (PURGE_RESERVE_BYTES >> 20)
                    + " MiB during the rewrite; a running backup may keep the old files on the disk");
        }
    }

    /** Returns the bytes that a purge may copy now. Only a serving database has a marker, and needs a reserve. */
    long getPurgeSpareBytes() {
        // An eighth is left for parity.
        return Math.max(0, getFreeBytes() - (marker == null ? 0 : PURGE_RESERVE_BYTES)) / 8 * 7;
    }

    /** Writes those of {@code writes} again that no commit has superseded, which moves their values to new files. */
    void rewriteCurrentValues(List<Write> writes) {
        Writeback.yieldToCommits();
        synchronized (this) {
            // Without a sync, the next confirmation would wait for all batches since the last one.
            writeBatch(
                    writes.stream()
                            .filter(write -> Arrays.equals(write.value(), get(write.key())))
                            .toList(),
                    mirrored);
        }
    }

    /** Flushes the write-ahead log, and deletes the value files with {@code numbers}, which must hold no current value. */
    void deleteValueFiles(Set<Integer> numbers) throws IOException, RocksDBException {
        long errorCount = rocks.getLongProperty(BACKGROUND_ERRORS);
        try (FlushOptions flush = new FlushOptions().setWaitForFlush(false).setAllowWriteStall(true)) {
            synchronized (this) {
                writeBatch(
                        numbers.stream()
                                .map(number -> new Write(Table.VALUE_FILES.createKey(number), null))
                                .toList(),
                        true);
                if (ring != null) {
                    syncLogs();
                    ring.eraseRecords();
                }
                rocks.flush(flush);
            }
        }
        // Commits go on during this wait. A flush that waits would start a log file without the lock.
        while (isFlushing()) {
            checkPurgeConditions();
            if (rocks.getLongProperty(BACKGROUND_ERRORS) > errorCount) {
                throw new IOException("a flush has failed");
            }
            LockSupport.parkNanos(FLUSH_POLL_NANOS);
        }
        deleteObsoleteFiles(numbers);
    }

    /** Blocks until no checkpoint keeps files from before the call, and throws if one is still in use after a few seconds. */
    public void awaitCheckpointRelease() {
        try {
            synchronized (this) {
                checkpoints.deleteAbandoned();
            }
            checkpoints.awaitRelease();
        } catch (IOException e) {
            throw new StorageException("cannot purge deleted data from " + directory, e);
        }
    }

    byte @Nullable [] get(byte[] key) {
        for (boolean isLastAttempt = false; ; ) {
            try {
                return readValue(key);
            } catch (StorageException e) {
                isLastAttempt = prepareRetry(e, isLastAttempt);
            }
        }
    }

    void scan(byte[] startKey, byte[] endKey, boolean ascending, KeyValueStore.Visitor visitor) {
        scanStoredValues(startKey, endKey, ascending, (key, stored) -> {
            byte[] value = ValueReference.decode(key, stored) == null ? stored : get(key);
            return value == null || visitor.visit(key, value);
        });
    }

    /** Like {@link #scan}, but passes each {@link ValueReference} in its encoded form. */
    void scanStoredValues(byte[] startKey, byte[] endKey, boolean ascending, KeyValueStore.Visitor visitor) {
        RangeScan scan = new RangeScan(startKey, endKey, ascending, visitor);
        for (boolean isLastAttempt = false; ; ) {
            try {
                scan.visitRemainingRows(rocks);
                return;
            } catch (RocksDBException e) {
                isLastAttempt = prepareRetry(new StorageException("cannot read " + directory, e), isLastAttempt);
            }
        }
    }

    /** Reads every row, which verifies its checksums, in steps. Stops when {@code proceed} is false. */
    void readAllRows(BooleanSupplier proceed) {
        ArrayDeque<byte[]> startKeys = new ArrayDeque<>(List.of(new byte[] {0}));
        while (!startKeys.isEmpty() && proceed.getAsBoolean()) {
            int[] byteCount = {0};
            scan(startKeys.remove(), new byte[] {(byte) 0xFF}, true, (key, value) -> {
                byteCount[0] += key.length + value.length;
                return byteCount[0] < SCAN_STEP_BYTES || !startKeys.add(Arrays.copyOf(key, key.length + 1));
            });
        }
    }

    /** Like {@link #readAllRows}, and also verifies the blocks that hold no current row. */
    void verifyChecksums() {
        readAllRows(() -> !closing);
        try {
            rocks.verifyChecksum();
        } catch (RocksDBException e) {
            throw new StorageException("cannot read " + directory, e);
        }
    }

    LiveFiles listLiveFiles() {
        try {
            return LiveFiles.readFrom(rocks, valueLog);
        } catch (RocksDBException e) {
            throw new StorageException("cannot list the files of " + directory, e);
        }
    }

    /** Applies {@link Mirror#repairFile} to the data file {@code name}, unless it is obsolete. */
    MirroredFile.Comparison repairFile(String name, BooleanSupplier proceed) throws IOException {
        deletionLock.readLock().lock();
        try {
            rocks.disableFileDeletions();
            try {
                if (!listLiveFiles().containsFile(name)) {
                    return new MirroredFile.Comparison();
                }
                if (!Mirror.isBulkFile(name) && Files.notExists(directory.resolve(name))) {
                    // RocksDB would go on appending to the deleted file.
                    requestReloadIfDamaged(new StorageException(
                            "cannot write to " + directory, new DamagedFileException(name + " was deleted")));
                }
                return mirror.repairFile(name, proceed);
            } finally {
                rocks.enableFileDeletions();
            }
        } catch (RocksDBException e) {
            throw new StorageException("cannot repair " + directory.resolve(name), e);
        } finally {
            deletionLock.readLock().unlock();
            storeReports();
        }
    }

    /**
     * Applies {@code writes} atomically. With {@code sync}, returns when they and all earlier writes are durable.
     *
     * <p>RocksDB starts a new log file when the memtable is full or a checkpoint begins, without a sync of the old one.
     * After a power loss it would replay the new file even if the old one lost its end. So this syncs before the first
     * case, and waits for the second.
     */
    void writeBatch(List<Write> writes, boolean sync) {
        Writeback.runFirst(() -> writeBatchInTurn(writes, sync));
    }

    private synchronized void writeBatchInTurn(List<Write> writes, boolean sync) {
        WriteBatch batch = reusedBatch == null ? new WriteBatch() : reusedBatch;
        reusedBatch = batch;
        try (WriteOptions writeOptions = new WriteOptions()) {
            for (Write write : valueLog.extractValues(writes)) {
                byte[] value = write.value();
                if (value == null) {
                    batch.delete(write.key());
                } else {
                    batch.put(write.key(), value);
                }
            }
            if (compactionDeferral.isDeferred(System.nanoTime())) {
                updateCompactionTrigger();
            }
            if (ring != null) {
                ring.prepareWrite();
            }
            rocks.write(writeOptions, batch);
            if (ring != null) {
                ring.recordWrite(batch.getDataSize());
            }
            if (sync ? ring == null || !ring.syncWrites() : isMemtableNearlyFull()) {
                syncLogs();
            }
            if (mirrored) {
                mirror.copyLoggedBatch();
            }
            if (sync && marker != null) {
                marker.writeSequenceNumber(rocks.getLatestSequenceNumber());
            }
        } catch (IOException | RocksDBException e) {
            StorageException failure = new StorageException("cannot write to " + directory, e);
            if (failure.isDamage()) {
                DamageMarker.createFile(directory, failure);
            }
            throw failure;
        } finally {
            if (batch.getDataSize() > MAX_REUSED_BATCH_BYTES) {
                closeBatch();
            } else {
                batch.clear();
            }
        }
    }

    private void syncLogs() throws RocksDBException {
        rocks.syncWal();
        if (ring != null) {
            ring.recordLogSync();
        }
    }

    boolean isFlushing() {
        try {
            return rocks.getLongProperty("rocksdb.num-immutable-mem-table") > 0;
        } catch (RocksDBException e) {
            throw new StorageException("cannot read " + directory, e);
        }
    }

    /** RocksDB replaces a memtable at no less than 80% of its limit. */
    boolean isMemtableNearlyFull() throws RocksDBException {
        return rocks.getLongProperty("rocksdb.cur-size-active-mem-table") >= EngineOptions.MEMTABLE_BYTES * 3 / 4;
    }

    @Override
    public void close() {
        if (scrubber != null) {
            scrubber.close();
        }
        if (!purgeLock.tryLock()) {
            closing = true;
            rocks.cancelAllBackgroundWork(false);
            purgeLock.lock();
        }
        try {
            closeFiles();
        } finally {
            purgeLock.unlock();
        }
    }

    private synchronized void closeFiles() {
        swapFiles.forEach(TemporarySwapFile::close);
        closeRing();
        try (valueLog;
                mirror;
                var _ = marker) {
            marker = null;
            rocks.close();
            closeBatch();
            options.close();
        } catch (IOException e) {
            LOG.warn("cannot sync {}: {}", directory.resolve(CommitMarker.FILE_NAME), e.getMessage());
        }
    }

    /** After a failure the ring stays, for the next opening. */
    private void closeRing() {
        try (SyncRing closed = ring) {
            if (closed != null) {
                syncLogs();
                SyncRing.deleteFile(directory);
            }
        } catch (IOException | RocksDBException e) {
            LOG.warn("cannot sync the write-ahead log in {}: {}", directory, e.getMessage());
        }
        ring = null;
    }

    private synchronized void openRing() {
        try {
            ring = new SyncRing(directory);
        } catch (IOException e) {
            LOG.warn(
                    "cannot create {}, so each commit syncs the write-ahead log: {}", SyncRing.FILE_NAME, e.toString());
        }
    }

    private void openValueLog(Mode mode) throws IOException {
        if (mode == Mode.SALVAGE) {
            valueLog.openExistingFiles();
            return;
        }
        Map<Integer, Integer> lengthsByNumber = new HashMap<>();
        new OverlayStore(this).scanPrefix(Table.VALUE_FILES.createKey(), (key, value) -> {
            lengthsByNumber.put(Table.getKeyPart(key, 0), ByteReader.getInt(value, 0));
            return true;
        });
        try {
            valueLog.openFiles(lengthsByNumber);
            if (mode != Mode.VERIFY) {
                valueLog.deleteUnrecordedFiles();
            }
        } catch (IOException e) {
            throw new StorageException("cannot open data_directory " + directory, e);
        }
    }

    private byte @Nullable [] readValue(byte[] key) {
        try {
            byte[] stored = rocks.get(key);
            ValueReference reference = ValueReference.decode(key, stored);
            if (reference == null) {
                return stored;
            }
            byte[] value = valueLog.readValue(reference);
            return value != null ? value : readValue(key);
        } catch (IOException | RocksDBException e) {
            throw new StorageException("cannot read " + directory, e);
        }
    }

    /**
     * Repairs the damage behind a failed read, or throws {@code failure}. Returns whether the next attempt is the last: if
     * nothing was damaged, it can only succeed because another thread has just repaired the file.
     */
    private boolean prepareRetry(StorageException failure, boolean wasLastAttempt) {
        if (scrubber == null || !failure.isDamage()) {
            throw failure;
        }
        if (wasLastAttempt) {
            throw requestReloadIfDamaged(failure);
        }
        return !scrubber.repairDamage(failure);
    }

    /** No write may precede the comparison of the write-ahead log with the marker. */
    void storeReports() {
        if (marker != null && !pendingReports.isEmpty()) {
            synchronized (this) {
                applyWrites(store -> {
                    while (!pendingReports.isEmpty()) {
                        pendingReports.remove().writeTo(store);
                    }
                });
            }
        }
    }

    /** Deletes the value files with {@code valueFileNumbers}, abandoned checkpoints, and the copies of obsolete files. */
    private void deleteObsoleteFiles(Set<Integer> valueFileNumbers) throws IOException {
        deletionLock.writeLock().lock();
        try {
            synchronized (this) {
                valueLog.deleteFiles(valueFileNumbers);
                checkpoints.deleteAbandoned();
            }
            StoreRebuild.deleteReplacedFiles(directory);
            if (mirrored) {
                mirror.deleteObsoleteCopies(this::listLiveFiles);
            }
        } finally {
            deletionLock.writeLock().unlock();
        }
    }

    private long measureDataBytes() throws RocksDBException {
        return rocks.getLongProperty("rocksdb.live-sst-files-size")
                + rocks.getLongProperty("rocksdb.live-blob-file-size")
                + valueLog.measureFiles().values().stream()
                        .mapToLong(Long::longValue)
                        .sum();
    }

    /** Without CURRENT, RocksDB would create a new one, and at the next start delete every table as obsolete. */
    private static void requireCompleteOrNew(Path directory) throws IOException {
        if (hasDatabase(directory)) {
            LogFileCheck.requireIntactManifest(directory);
        } else if (!DataFile.listAllNames(directory).stream().allMatch(DataFile.MANIFEST::matchesName)) {
            throw new DamagedFileException("it holds data but lacks the file CURRENT");
        }
    }

    private boolean isCopy(CommitMarker.Content confirmed) throws IOException {
        return !Files.exists(directory.resolve("IDENTITY"))
                || confirmed.directoryStamp() != CommitMarker.readDirectoryStamp(directory);
    }

    /** Returns 0 for a new database. */
    private int readFormatVersion() {
        byte[] stored = get(Table.FORMAT_VERSION.createKey());
        int version = stored == null ? 0 : new ByteReader(stored).readInt();
        if (stored != null && (version < MIN_FORMAT_VERSION || version > FORMAT_VERSION)) {
            throw new ConfigException("data_directory " + directory + " has format version " + version
                    + ", but this release reads versions " + MIN_FORMAT_VERSION + " to " + FORMAT_VERSION);
        }
        return version;
    }

    private @Nullable String describeLogDamage(CommitMarker.@Nullable Content confirmed, boolean logDamaged) {
        long missingCount = confirmed == null ? 0 : confirmed.sequenceNumber() - rocks.getLatestSequenceNumber();
        if (missingCount <= 0 && !logDamaged) {
            return null;
        }
        return "the write-ahead log in " + directory + " is damaged or missing: "
                + (missingCount > 0
                        ? "the last " + missingCount + " confirmed writes are lost"
                        : "confirmed writes may be lost");
    }

    /** A checkpoint has no file IDENTITY, and a backup has no open run. A database without a version has lost its log. */
    private boolean requiresMarker(int version, Mode mode, boolean hadIdentityFile) {
        if (version == 0) {
            return mode == Mode.VERIFY;
        }
        return version >= LINEAGE_FORMAT_VERSION
                && hadIdentityFile
                && Lineage.readFrom(new OverlayStore(this)).live();
    }

    /** A backup has no marker. */
    private boolean isBackup(int version) {
        return version > MIN_FORMAT_VERSION && !Files.exists(directory.resolve(CommitMarker.FILE_NAME));
    }

    /** The loss is durable before the marker changes, and the marker before the version, so a crash here hides nothing. */
    private void prepareForWrites(int version, @Nullable String damage) {
        boolean isBackup = isBackup(version);
        applyWrites(store -> {
            (mayLackWrites ? Lineage.createLineage() : new Lineage(lineageId, true)).writeTo(store);
            if (damage != null) {
                LogRepair.withholdAllRows(store);
                reportDamage(new DamageReport(
                        System.currentTimeMillis(),
                        DamageReport.Outcome.DAMAGED,
                        "the database",
                        "is incomplete, because " + damage + ". The server fetches what other servers hold"
                                + DiskRepair.describeWithheldRows(store)));
            }
            if (damage != null || isBackup) {
                DataLoss.Cause cause = damage != null ? DataLoss.Cause.DAMAGED_LOG : DataLoss.Cause.RESTORED_BACKUP;
                new DataLoss(cause, System.currentTimeMillis()).writeTo(store);
            }
        });
        try {
            marker = new CommitMarker(directory);
            marker.writeSequenceNumber(rocks.getLatestSequenceNumber());
            marker.syncFile();
            DurableFiles.syncPath(directory);
        } catch (IOException e) {
            throw new StorageException("cannot write to " + directory, e);
        }
        if (version != FORMAT_VERSION) {
            writeBatch(
                    List.of(new Write(
                            Table.FORMAT_VERSION.createKey(),
                            new ByteWriter().writeInt(FORMAT_VERSION).toByteArray())),
                    true);
        }
    }

    private void closeBatch() {
        if (reusedBatch != null) {
            reusedBatch.close();
            reusedBatch = null;
        }
    }

    private enum Mode {
        SERVE,
        VERIFY,
        SALVAGE,
        BUILD
    }

    /** A put, or a delete if {@code value} is null. */
    record Write(byte[] key, byte @Nullable [] value) {}
}
