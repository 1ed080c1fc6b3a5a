package org.dunmore.weft.server.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.dunmore.weft.federation.recovery.DamageReport;
import org.dunmore.weft.server.config.DurableFiles;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A second copy of every {@link DataFile}, from which damage is repaired byte for byte. Bytes are copied as soon as they
 * are written, and are not synced. A failure to copy never fails a write. While space is short, the
 * large files have only {@link ParityFiles}. Thread-safe. See journal/disk-repair.md.
 */
final class Mirror implements AutoCloseable {
    static final String DIRECTORY_NAME = "mirror";

    private static final Logger LOG = LoggerFactory.getLogger(Mirror.class);
    private static final String SUFFIX = ".copy";

    /** The parity of older files leaves this much above the reserve, so that the server does not refuse messages at once. */
    private static final long PARITY_MARGIN_BYTES = 8 << 20;

    private static final long MAX_WRITEBACK_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Path directory;
    private final Path mirrorDirectory;
    private final Consumer<DamageReport> reporter;
    private final NavigableMap<String, MirroredFile> filesByName = new ConcurrentSkipListMap<>(DataFile.NAME_ORDER);

    private final ParityFiles parityFiles;

    /** The older files without a complete copy, or without parity while the mirror is reduced. A flush must not wait for these. */
    private final Set<String> backlogNames = ConcurrentHashMap.newKeySet();

    /** The files whose copies a reduction has deleted in this run. Their parity takes a small part of that space. */
    private final Set<String> formerlyCopiedNames = ConcurrentHashMap.newKeySet();

    /** The files that the start found missing. They may have been obsolete. */
    private final List<String> recreatedNames = new ArrayList<>();

    /** False if CURRENT named another manifest than the mirror's at the construction. Each opening starts a new one. */
    private final boolean usable;

    /** Null until the database is open. */
    private volatile @Nullable String manifestName;

    private volatile @Nullable MirroredFile activeLog;
    private final AtomicBoolean hasRepaired = new AtomicBoolean();
    private volatile boolean reduced;
    private volatile boolean mayHaveObsoleteCopies;
    private volatile boolean hasLoggedFailure;

    Mirror(Path directory, Consumer<DamageReport> reporter) throws IOException {
        this.directory = directory;
        this.reporter = reporter;
        mirrorDirectory = directory.resolve(DIRECTORY_NAME);
        parityFiles = new ParityFiles(directory, mirrorDirectory);
        for (Path path :
                Files.isDirectory(mirrorDirectory) ? DataDirectories.listEntries(mirrorDirectory) : List.<Path>of()) {
            String name = String.valueOf(path.getFileName()).replace(SUFFIX, "");
            if (DataFile.findKind(name) != null) {
                getFile(name);
            }
            parityFiles.addEntry(name);
        }
        String mirrored = findNewestName(DataFile.MANIFEST);
        String current = LogFileCheck.findCurrentName(directory);
        usable = mirrored == null || current == null || current.equals(mirrored);
        // A reduction outlasts a restart, because the tables that the opening writes need parity and not a copy.
        reduced = usable
                && mirrored != null
                && filesByName.keySet().stream().noneMatch(Mirror::isBulkFile)
                && DataFile.listAllNames(directory).stream()
                        .anyMatch(name -> isBulkFile(name) && createFile(name).countUncopiedBytes() > 0);
    }

    /**
     * Repairs the files before RocksDB opens them. Unless {@code thorough}, it reads a table, blob or value file only if that
     * is too short. Discards a mirror that belongs to another state of the directory.
     */
    void repairBeforeOpening(boolean thorough) throws IOException {
        String mirroredManifest = findNewestName(DataFile.MANIFEST);
        if (!usable) {
            deleteCopies(_ -> true);
            parityFiles.deleteFiles(_ -> true);
        }
        parityFiles.deleteOrphanedFiles();
        for (String name : parityFiles.listNames()) {
            if (thorough || parityFiles.countUncoveredBytes(name) < 0) {
                repairFromParity(name, () -> true);
            }
        }
        String log = findNewestName(DataFile.LOG);
        for (Map.Entry<String, MirroredFile> entry : filesByName.entrySet()) {
            String name = entry.getKey();
            boolean isRequired = name.equals(mirroredManifest) || name.equals(log);
            if (!isRequired && Files.notExists(directory.resolve(name))) {
                entry.getValue().comparePages(true, () -> true);
                recreatedNames.add(name);
            } else if (thorough || !isBulkFile(name) || entry.getValue().countUncopiedBytes() < 0) {
                repairFile(name, () -> true);
            }
        }
        if (mirroredManifest != null && LogFileCheck.findCurrentName(directory) == null) {
            // A new file avoids a defective sector.
            Files.deleteIfExists(directory.resolve("CURRENT"));
            Path current = Files.writeString(directory.resolve("CURRENT"), mirroredManifest + "\n");
            DurableFiles.syncPath(current);
            reportRepair("CURRENT", "was damaged or missing, and was written again");
        }
        if (mirroredManifest != null && log != null && CommitMarker.readContent(directory) == null) {
            CommitMarker.recreateFile(
                    directory, LogFileReader.readLastSequenceNumber(DataFile.LOG.listFiles(directory)));
            reportRepair(CommitMarker.FILE_NAME, "was damaged or missing, and was written again");
        }
        collectBacklog();
    }

    /** Starts to copy. Call it once RocksDB is open, before the first write. */
    void startCopying(Supplier<LiveFiles> liveFiles) {
        LiveFiles live = liveFiles.get();
        recreatedNames.stream()
                .filter(live::containsFile)
                .forEach(name -> reportRepair(name, "was missing, and was restored from the mirror"));
        try {
            deleteObsoleteCopies(liveFiles);
        } catch (IOException e) {
            logFailure(e);
        }
    }

    /** Returns the files that exist, and differ from an intact page of their copy or from their parity. Changes no file. */
    List<String> listDamagedFiles() throws IOException {
        List<String> names = new ArrayList<>();
        for (String name : !usable ? List.<String>of() : DataFile.listAllNames(directory)) {
            if (createFile(name).comparePages(false, () -> true).damagedPageCount > 0
                    || parityFiles.checkPages(name, false, () -> true) > 0) {
                names.add(name);
            }
        }
        return names;
    }

    /** Copies the batch that was just written to the write-ahead log. The caller serializes the writes with this. */
    void copyLoggedBatch() {
        try {
            MirroredFile previous = activeLog;
            if (previous == null || !previous.copyNewBytes()) {
                // RocksDB has started a new log file.
                List<Path> logs = DataFile.LOG.listFiles(directory);
                MirroredFile newest = logs.isEmpty()
                        ? null
                        : getFile(String.valueOf(logs.getLast().getFileName()));
                if (newest != null && !newest.equals(previous)) {
                    activeLog = newest;
                    newest.copyNewBytes();
                }
            }
        } catch (IOException e) {
            activeLog = null;
            logFailure(e);
        }
    }

    /** Copies what flushes and compactions have written. */
    void copyNewFiles() {
        String manifest = manifestName;
        if (manifest == null) {
            return;
        }
        try {
            DataDirectories.createPrivateDirectory(mirrorDirectory);
            for (String name : DataFile.listAllNames(directory)) {
                if (isBulkFile(name) && !backlogNames.contains(name)) {
                    copyFile(name);
                }
            }
            copyFile(manifest);
        } catch (IOException e) {
            logFailure(e);
        }
        mayHaveObsoleteCopies = true;
    }

    /** Copies the new bytes of the data file {@code name}, which RocksDB may have deleted meanwhile. */
    void copyFile(String name) {
        try {
            if (!isBulkFile(name)) {
                getFile(name).copyNewBytes();
            } else if (reduced) {
                parityFiles.coverNewBytes(name);
            } else if (getFile(name).countUncopiedBytes() > 0) {
                repairFromParity(name, () -> true);
                MirroredFile file = getFile(name);
                file.copyNewBytes();
                file.closeFiles();
                if (!reduced) {
                    parityFiles.deleteFiles(name::equals);
                }
            }
        } catch (IOException e) {
            if (Files.exists(directory.resolve(name))) {
                logFailure(e);
            }
        }
    }

    /** Copies one file of the backlog, and returns false if there is none or its parity does not fit. Its content is not verified. */
    boolean copyBacklogFile(long freeBytes) {
        Optional<String> name = backlogNames.stream()
                .filter(candidate -> !reduced || hasSpaceForParity(candidate, freeBytes))
                .findAny();
        name.ifPresent(this::copyFile);
        name.ifPresent(backlogNames::remove);
        return name.isPresent();
    }

    /** Writes the parity of a reduced mirror's backlog, where that leaves the reserve, or half of it on a disk that is already full. */
    void writeMissingParity(LongSupplier freeBytes) {
        for (String name : reduced ? List.copyOf(backlogNames) : List.<String>of()) {
            long remainingBytes = freeBytes.getAsLong();
            long minFreeBytes = GroupCommitter.RESERVE_BYTES / (remainingBytes < GroupCommitter.RESERVE_BYTES ? 2 : 1);
            if (remainingBytes - ParityFile.estimateBytes(parityFiles.countUncoveredBytes(name)) >= minFreeBytes) {
                copyFile(name);
                backlogNames.remove(name);
            }
        }
    }

    /** Parity that replaces a copy frees space, so it is omitted only if it alone would make the server refuse messages. */
    private boolean hasSpaceForParity(String name, long freeBytes) {
        long spareBytes = freeBytes - GroupCommitter.RESERVE_BYTES;
        long parityBytes = ParityFile.estimateBytes(parityFiles.countUncoveredBytes(name));
        return formerlyCopiedNames.contains(name)
                ? spareBytes < 0 || parityBytes <= spareBytes
                : parityBytes <= spareBytes - PARITY_MARGIN_BYTES;
    }

    /** Passes new copies of large files to the device for up to a second, before the kernel would write them all at once. */
    void writeBackCopies() {
        long deadlineNanos = System.nanoTime() + MAX_WRITEBACK_NANOS;
        filesByName.forEach((name, file) -> {
            try {
                while (isBulkFile(name) && System.nanoTime() - deadlineNanos < 0 && file.writeBackSlice()) {}
            } catch (IOException e) {
                if (Files.exists(mirrorDirectory.resolve(name + SUFFIX))) {
                    logFailure(e);
                }
            }
        });
    }

    /** Returns whether anything was repaired since the last call. */
    boolean pollRepairs() {
        return hasRepaired.getAndSet(false);
    }

    boolean mayHaveObsoleteCopies() {
        return mayHaveObsoleteCopies;
    }

    /** Deletes the copies of the files that are gone and that the database no longer needs. */
    synchronized void deleteObsoleteCopies(Supplier<LiveFiles> liveFiles) throws IOException {
        // In the other order, a file that is created and lost between the two steps would count as obsolete.
        Set<String> absentNames = filesByName.keySet().stream()
                .filter(name -> Files.notExists(directory.resolve(name)))
                .collect(Collectors.toSet());
        LiveFiles live = liveFiles.get();
        manifestName = live.getManifestName();
        copyNewFiles();
        mayHaveObsoleteCopies = false;
        deleteCopies(name -> absentNames.contains(name) && !live.containsFile(name));
        parityFiles.deleteOrphanedFiles();
        if (!listRepairableNames().stream().allMatch(live::containsFile)) {
            mayHaveObsoleteCopies = true;
        }
    }

    /** Like {@link #listNames}, but empty if the mirror belongs to another state of the directory. */
    List<String> listUsableNames() {
        return usable ? listNames() : List.of();
    }

    /** Reads a data file of a closed database as a repair would leave it. Changes no file. */
    byte[] readRange(String name, long offset, int maxLength) throws IOException {
        return createFile(name).readRange(offset, maxLength, usable);
    }

    List<String> listNames() {
        return List.copyOf(filesByName.keySet());
    }

    /** Returns the names of the files with a copy or with parity. */
    List<String> listRepairableNames() {
        return Stream.concat(listNames().stream(), parityFiles.listNames().stream())
                .distinct()
                .toList();
    }

    /**
     * Repairs the file {@code name} and its copy from each other, and reports that. Nothing may delete the file during the
     * call, because it would be written again.
     */
    MirroredFile.Comparison repairFile(String name, BooleanSupplier proceed) throws IOException {
        MirroredFile file = getFile(name);
        boolean isShortened = file.detectShortenedCopy();
        MirroredFile.Comparison result = file.comparePages(true, proceed);
        if (result.damagedPageCount > 0) {
            reportRepair(
                    name,
                    "had damaged or missing pages (" + result.damagedPageCount
                            + "), which were restored from the mirror");
        }
        result.damagedPageCount += repairFromParity(name, proceed);
        if (isShortened) {
            result.damagedCopyPageCount++;
            DataDirectories.createPrivateDirectory(mirrorDirectory);
            copyFile(name);
        }
        if (result.damagedCopyPageCount > 0) {
            reportRepair(DIRECTORY_NAME + "/" + name + SUFFIX, "had damaged or missing pages, which were copied again");
        }
        return result;
    }

    /** Returns the number of repaired pages. */
    private int repairFromParity(String name, BooleanSupplier proceed) throws IOException {
        int pageCount = parityFiles.checkPages(name, true, proceed);
        if (pageCount > 0) {
            reportRepair(name, "had damaged or missing pages (" + pageCount + "), which were restored from its parity");
        }
        return pageCount;
    }

    /** Repairs a table that a compaction is about to read. */
    void repairInput(String name) {
        try {
            repairFile(name, () -> true);
        } catch (IOException e) {
            logFailure(e);
        }
    }

    /** Returns whether only the write-ahead log and the manifest are copied, for lack of space. */
    boolean isReduced() {
        return reduced;
    }

    synchronized void setReduced(boolean isReduced) throws IOException {
        if (isReduced) {
            reduced = true;
            listNames().stream().filter(Mirror::isBulkFile).forEach(formerlyCopiedNames::add);
            deleteCopies(Mirror::isBulkFile);
            collectBacklog();
            LOG.warn(
                    "{} is short of space, so its tables have no second copy, only parity where that fits, until space is freed",
                    directory);
        } else {
            collectBacklog();
            formerlyCopiedNames.clear();
            reduced = false;
        }
    }

    /** Returns the bytes of the data files that have no copy for lack of space or time, or after a failure. */
    long countUncopiedBytes() throws IOException {
        long byteCount = 0;
        for (String name : reduced || hasLoggedFailure ? DataFile.listAllNames(directory) : backlogNames) {
            byteCount += Math.max(0, createFile(name).countUncopiedBytes());
        }
        return byteCount;
    }

    @Override
    public void close() throws IOException {
        copyNewFiles();
        manifestName = null;
        for (MirroredFile file : filesByName.values()) {
            file.closeFiles();
        }
    }

    private @Nullable String findNewestName(DataFile kind) {
        return filesByName.descendingKeySet().stream()
                .filter(kind::matchesName)
                .findFirst()
                .orElse(null);
    }

    private void collectBacklog() throws IOException {
        DataFile.listAllNames(directory).stream()
                .filter(name -> isBulkFile(name) && createFile(name).countUncopiedBytes() > 0)
                .forEach(backlogNames::add);
    }

    private void deleteCopies(Predicate<String> isSelected) throws IOException {
        for (String name : listNames()) {
            if (isSelected.test(name)) {
                getFile(name).deleteCopy();
                filesByName.remove(name);
            }
        }
    }

    /** Returns false for the small files that RocksDB keeps open for appending. */
    static boolean isBulkFile(String name) {
        return !DataFile.LOG.matchesName(name) && !DataFile.MANIFEST.matchesName(name);
    }

    private MirroredFile getFile(String name) {
        return filesByName.computeIfAbsent(name, this::createFile);
    }

    private MirroredFile createFile(String name) {
        return new MirroredFile(directory.resolve(name), mirrorDirectory.resolve(name + SUFFIX));
    }

    private void reportRepair(String subject, String detail) {
        hasRepaired.set(true);
        reporter.accept(new DamageReport(System.currentTimeMillis(), DamageReport.Outcome.REPAIRED, subject, detail));
    }

    private void logFailure(IOException failure) {
        if (!hasLoggedFailure) {
            hasLoggedFailure = true;
            LOG.warn("cannot update {}, so new data may have no second copy: {}", mirrorDirectory, failure.toString());
        }
    }
}
