package org.dunmore.weft.server.media;

import static java.util.Objects.requireNonNull;
import static org.dunmore.weft.core.codec.MalformedDataException.requireRule;

import java.io.IOException;
import java.nio.file.AtomicMoveNotSupportedException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.federation.media.MediaManifest;
import org.dunmore.weft.federation.wire.MediaId;
import org.dunmore.weft.server.config.ConfigException;
import org.dunmore.weft.server.config.DurableFiles;
import org.dunmore.weft.server.config.MediaConfig;
import org.dunmore.weft.server.config.PartialOutput;
import org.dunmore.weft.server.storage.DataDirectories;

/** The attachments in a data directory or a backup. */
public record MediaDirectory(Path dataDirectory) {
    /** Each file counts as at least this much toward a quota, which bounds the number of files. */
    private static final int MIN_CHARGED_BYTES = 64 << 10;

    /** Files leave this much of the disk to messages. */
    private static final long RESERVED_DISK_BYTES = 256 << 20;

    /** The same for a disk that holds no database. */
    private static final long MIN_FREE_BYTES = 1 << 20;

    /** Two directories count as sharing their space if their free bytes differ by less. Device numbers differ within a pool. */
    private static final long SHARED_SPACE_TOLERANCE_BYTES = 32 << 20;

    static final String PARTIAL_SUFFIX = ".partial";

    /** A file, a partial file or a thumbnail. */
    private static final Pattern FILE_NAME = Pattern.compile("(" + MediaId.PATTERN + ")(\\.\\w+)?");

    static long getChargedBytes(long length) {
        return Math.max(length, MIN_CHARGED_BYTES);
    }

    /** Returns the directory of this server's own uploads, each named by its media ID. */
    Path getUploads() {
        return dataDirectory.resolve("media/uploads");
    }

    /** Returns the directory of files that can be fetched or computed again. */
    Path getCache() {
        return dataDirectory.resolve("media/cache");
    }

    /** Returns the directory of uploads that failed their hash check. They may be the only copy, so they are never evicted. */
    Path getDamaged() {
        return dataDirectory.resolve("media/damaged");
    }

    /** Returns the path of an unfinished upload. It is on the file system of the finished ones. */
    Path getIncomingFile(long number) {
        return getUploads().resolve(number + PARTIAL_SUFFIX);
    }

    /** Deletes what a crash has left of unfinished uploads. Releases up to data format 6 kept them in media/incoming. */
    void deleteIncomingFiles() throws IOException {
        PartialOutput.deleteAbandoned(getUploads());
        for (Path file : Files.notExists(getUploads()) ? List.<Path>of() : DataDirectories.listEntries(getUploads())) {
            if (String.valueOf(file.getFileName())
                    .matches("([0-9]+|" + MediaId.PATTERN + ")" + Pattern.quote(PARTIAL_SUFFIX))) {
                Files.delete(file);
            }
        }
        DataDirectories.deleteDirectory(dataDirectory.resolve("media/incoming"));
    }

    /** Returns the free bytes of the fuller of the disks that hold the uploads and the cache. */
    public long getFreeBytes() {
        return Math.min(measureFreeBytes(getUploads()), measureFreeBytes(getCache()));
    }

    /** {@code directory} may be a link to another disk. */
    boolean hasFreeSpace(Path directory, long byteCount) {
        long freeBytes = measureFreeBytes(directory);
        return freeBytes - byteCount >= RESERVED_DISK_BYTES
                || (freeBytes - byteCount >= MIN_FREE_BYTES
                        && Math.abs(freeBytes - measureFreeBytes(dataDirectory)) > SHARED_SPACE_TOLERANCE_BYTES);
    }

    private static long measureFreeBytes(Path directory) {
        Path parent = directory.toAbsolutePath().getParent();
        return parent == null || Files.exists(directory, LinkOption.NOFOLLOW_LINKS)
                ? directory.toFile().getUsableSpace()
                : measureFreeBytes(parent);
    }

    /** Durably replaces {@code target}, which is never incomplete, even if it is on another file system. */
    static void moveFile(Path source, Path target) throws IOException {
        try {
            Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
            DurableFiles.syncPath(requireNonNull(target.getParent()));
        } catch (AtomicMoveNotSupportedException _) {
            Path partial = Path.of(target + PARTIAL_SUFFIX);
            try {
                DurableFiles.syncPath(Files.copy(source, partial, StandardCopyOption.REPLACE_EXISTING));
                moveFile(partial, target);
                Files.delete(source);
            } finally {
                Files.deleteIfExists(partial);
            }
        }
    }

    /** Returns the files in {@code directory} that this server has written, each with its media ID. */
    static Map<Path, MediaId> listMediaFiles(Path directory) throws IOException {
        Map<Path, MediaId> idsByPath = new LinkedHashMap<>();
        for (Path path : Files.notExists(directory) ? List.<Path>of() : DataDirectories.listEntries(directory)) {
            Matcher name = FILE_NAME.matcher(String.valueOf(path.getFileName()));
            if (name.matches()) {
                idsByPath.put(path, new MediaId(name.group(1)));
            }
        }
        return idsByPath;
    }

    /** Copies and syncs the uploads that the target lacks. The server may be running. */
    public void copyUploads(Path targetDataDirectory) throws IOException {
        Path target = new MediaDirectory(targetDataDirectory).getUploads();
        List<Path> files = listUploads().stream()
                .filter(file -> Files.notExists(target.resolve(file.getFileName())))
                // A damaged file is omitted, but a lack of permission fails the copy.
                .filter(file ->
                        !Files.isReadable(file) || hasIntactUpload(new MediaId(String.valueOf(file.getFileName()))))
                .toList();
        for (Path file : files) {
            DataDirectories.createPrivateDirectory(target);
            try {
                DataDirectories.copyFile(file, target);
            } catch (NoSuchFileException _) {
                // The file was erased after the listing.
            }
        }
        if (!files.isEmpty()) {
            DurableFiles.syncPath(target);
        }
    }

    /** Deletes the copies of the uploads that {@code store} does not list and that {@code source} has deleted. */
    public void deleteErasedCopies(MediaDirectory source, KeyValueStore store, MediaConfig config) throws IOException {
        UploadLedger ledger = new UploadLedger(store, config);
        for (MediaId id : listUploadIds()) {
            if (ledger.findEntry(id) == null
                    && Files.notExists(source.getUploads().resolve(id.text()))) {
                Files.delete(getUploads().resolve(id.text()));
                DurableFiles.syncPath(getUploads());
            }
        }
    }

    /** Returns the number of uploads. Throws {@link ConfigException} if one does not match its media ID. */
    public int verifyUploads() throws IOException {
        List<Path> paths = listUploads();
        for (Path path : paths) {
            try {
                verifyFile(path);
            } catch (MalformedDataException e) {
                throw new ConfigException(
                        "the upload " + dataDirectory.relativize(path) + " is damaged: " + e.getMessage()
                                + "; replace it from a backup, or delete it",
                        e);
            }
        }
        return paths.size();
    }

    /** Returns the uploads that {@code store} lists and this directory lacks. */
    public List<MediaId> listMissingUploads(KeyValueStore store, MediaConfig config) {
        return listEntryIds(store, config).stream()
                .filter(id -> !Files.exists(getUploads().resolve(id.text())))
                .toList();
    }

    public static List<MediaId> listEntryIds(KeyValueStore store, MediaConfig config) {
        return new UploadLedger(store, config)
                .listEntries(null, Integer.MAX_VALUE).stream()
                        .map(UploadLedger.Entry::id)
                        .toList();
    }

    public static void removeUploadEntries(List<MediaId> ids, KeyValueStore store, MediaConfig config) {
        ids.forEach(new UploadLedger(store, config)::removeEntry);
    }

    /** Adds to {@code target} the uploads that only {@code source} lists. */
    public static void copyUploadEntries(KeyValueStore source, KeyValueStore target, MediaConfig config) {
        UploadLedger targetLedger = new UploadLedger(target, config);
        new UploadLedger(source, config)
                .listEntries(null, Integer.MAX_VALUE).stream()
                        .filter(entry -> targetLedger.findEntry(entry.id()) == null)
                        .forEach(targetLedger::addEntry);
    }

    /** Adds to {@code target} the files of this directory that it lacks and that a user of {@code serverName} uploaded. */
    public void addUnlistedUploads(KeyValueStore target, MediaConfig config, String serverName) throws IOException {
        UploadLedger ledger = new UploadLedger(target, config);
        listUnlistedUploads(ledger).stream()
                .filter(entry -> Identifiers.isUserOfServer(entry.userId(), serverName))
                .forEach(ledger::addEntry);
    }

    /** Returns a new entry for each upload that {@code ledger} lacks. */
    List<UploadLedger.Entry> listUnlistedUploads(UploadLedger ledger) throws IOException {
        return listUploadIds().stream()
                .filter(id -> ledger.findEntry(id) == null)
                .map(this::readEntry)
                .toList();
    }

    private UploadLedger.Entry readEntry(MediaId id) {
        try (MediaFile file = MediaFile.openForReading(getUploads().resolve(id.text()))) {
            String uploader = file.readUploader();
            if (uploader != null && Identifiers.isUserId(uploader)) {
                return new UploadLedger.Entry(
                        id, uploader, getChargedBytes(file.readManifest(id).length()), 0, 0);
            }
        } catch (IOException | MalformedDataException _) {
            // The first read of the file reports the damage.
        }
        return new UploadLedger.Entry(id, UploadLedger.UNKNOWN_UPLOADER, 0, 0, 0);
    }

    public List<MediaId> listUploadIds() throws IOException {
        return listUploads().stream()
                .map(path -> String.valueOf(path.getFileName()))
                .map(MediaId::new)
                .toList();
    }

    boolean hasIntactUpload(MediaId id) {
        try {
            verifyFile(getUploads().resolve(id.text()));
            return true;
        } catch (IOException | MalformedDataException _) {
            return false;
        }
    }

    /** Throws {@link MalformedDataException} unless the file matches the media ID that is its name. */
    static void verifyFile(Path path) throws IOException {
        try (MediaFile file = MediaFile.openForReading(path)) {
            MediaManifest manifest = file.readManifest(new MediaId(String.valueOf(path.getFileName())));
            requireRule(file.findValidLength(manifest) == manifest.length(), "a block does not match its hash");
        } catch (IOException e) {
            throw DurableFiles.addPath(e, path);
        }
    }

    private List<Path> listUploads() throws IOException {
        return listMediaFiles(getUploads()).entrySet().stream()
                .filter(file -> file.getKey().endsWith(file.getValue().text()))
                .map(Map.Entry::getKey)
                .toList();
    }
}
