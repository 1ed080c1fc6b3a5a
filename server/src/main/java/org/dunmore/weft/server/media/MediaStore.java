package org.dunmore.weft.server.media;

import static java.util.Objects.requireNonNull;
import static org.dunmore.weft.core.codec.MalformedDataException.requireRule;
import static org.dunmore.weft.server.media.MediaDirectory.PARTIAL_SUFFIX;

import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.federation.media.MediaFiles;
import org.dunmore.weft.federation.media.MediaManifest;
import org.dunmore.weft.federation.recovery.DamageReport;
import org.dunmore.weft.federation.wire.MediaId;
import org.dunmore.weft.server.config.DurableFiles;
import org.dunmore.weft.server.config.MediaConfig;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.storage.DataDirectories;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The uploads, cached files and thumbnails on the disk. Call it on the event loop; a worker does the I/O. */
final class MediaStore implements MediaFiles {
    private static final Logger LOG = LoggerFactory.getLogger(MediaStore.class);
    private static final long RETRY_AFTER_MILLIS = 5000;

    private final MediaDirectory directory;
    private final MediaConfig config;
    private final UploadLedger ledger;
    private final MediaWorker worker;
    private final Consumer<DamageReport> damageReporter;

    /** Belongs to the worker's thread. */
    private @Nullable MediaCache loadedCache;

    /** By the response that reads it. Belongs to the worker's thread. */
    private final Map<Object, MediaDownload> downloads = new HashMap<>();

    /** The absent uploads that the server log is returning after a loss. Belongs to the worker's thread. */
    private final Set<MediaId> returningIds = new HashSet<>();

    MediaStore(
            MediaDirectory directory,
            MediaConfig config,
            UploadLedger ledger,
            MediaWorker worker,
            Consumer<DamageReport> damageReporter) {
        this.damageReporter = damageReporter;
        this.directory = directory;
        this.config = config;
        this.ledger = ledger;
        this.worker = worker;
    }

    static MatrixException createDiskFullError() {
        return new MatrixException(
                507,
                "ORG.DUNMORE.WEFT_DISK_FULL",
                "the server has no disk space for this file; retry after the operator frees space");
    }

    static MatrixException createPendingError() {
        return new MatrixException(
                504,
                "M_NOT_YET_UPLOADED",
                "the file has not reached this server yet; it will come when a server that has it is reachable",
                RETRY_AFTER_MILLIS);
    }

    private static MatrixException createDeletedError() {
        return MatrixException.createNotFoundError("the file was deleted during the request");
    }

    @Override
    public @Nullable String findUploader(MediaId id) {
        UploadLedger.Entry entry = ledger.findEntry(id);
        return entry == null || entry.userId().equals(UploadLedger.UNKNOWN_UPLOADER) ? null : entry.userId();
    }

    @Override
    public boolean isRetained(MediaId id) {
        UploadLedger.Entry entry = ledger.findEntry(id);
        return entry != null && entry.isForward();
    }

    @Override
    public long getMaxFetchedBytes() {
        return Math.min(config.maxFileBytes(), config.cacheBytes());
    }

    @Override
    public CompletableFuture<Optional<MediaManifest>> findManifest(MediaId id) {
        return worker.submitTask(() -> {
            Path path = findPath(id);
            if (path == null) {
                return Optional.empty();
            }
            try (MediaFile file = MediaFile.openForReading(path)) {
                return Optional.of(file.readManifest(id));
            } catch (MalformedDataException e) {
                discardDamagedFile(id, path);
                return Optional.empty();
            }
        });
    }

    /** Verifies each block when its first byte is read. The peer verifies all of them. */
    @Override
    public CompletableFuture<byte[]> readRange(MediaId id, int offset, int length) {
        return readRange(id, offset, length, /* discardsDamagedFile= */ true);
    }

    /** A background copy discards no damaged file, because a peer that has a part of it may need the other blocks. */
    CompletableFuture<byte[]> readRange(MediaId id, int offset, int length, boolean discardsDamagedFile) {
        return worker.submitTask(() -> {
            Path path = requirePath(id);
            try (MediaFile file = MediaFile.openForReading(path)) {
                requireRule(
                        length > 0 && (long) offset + length <= file.readContentLength(),
                        "the range is outside the file");
                int blockOffset = Math.ceilDiv(offset, MediaManifest.BLOCK_BYTES) * MediaManifest.BLOCK_BYTES;
                if (blockOffset < offset + length && !file.isBlockValid(file.readManifest(id), blockOffset)) {
                    if (discardsDamagedFile) {
                        discardDamagedFile(id, path);
                    }
                    throw new MalformedDataException("a stored block does not match its hash");
                }
                return file.readBytes(offset, length);
            }
        });
    }

    @Override
    public CompletableFuture<Integer> openPartialFile(MediaId id, MediaManifest manifest) {
        boolean isUpload = findUploader(id) != null;
        return worker.submitTask(() -> {
            MediaCache cache = getCache();
            cache.pinEntry(id + PARTIAL_SUFFIX);
            if (!cache.tryReserveEntry(id + PARTIAL_SUFFIX, manifest.length())) {
                throw createDiskFullError();
            }
            try (MediaFile file = MediaFile.openForWriting(cache.accessEntry(id + PARTIAL_SUFFIX))) {
                int validLength = file.findValidLength(manifest);
                file.truncateFile(validLength);
                completeIfWhole(id, manifest, file, isUpload);
                return validLength;
            }
        });
    }

    @Override
    public CompletableFuture<?> appendRange(MediaId id, MediaManifest manifest, int offset, byte[] bytes) {
        boolean isUpload = findUploader(id) != null;
        return worker.submitAction(() -> {
            if (!directory.hasFreeSpace(directory.getCache(), bytes.length)) {
                throw createDiskFullError();
            }
            try (MediaFile file = MediaFile.openForWriting(getCache().accessEntry(id + PARTIAL_SUFFIX))) {
                requireRule(file.getLength() == offset, "the range does not continue the partial file");
                file.appendBytes(bytes);
                if (offset + bytes.length == manifest.getBlockEnd(offset) && !file.isBlockValid(manifest, offset)) {
                    file.truncateFile(offset - offset % MediaManifest.BLOCK_BYTES);
                    throw new MalformedDataException("a received block does not match its hash");
                }
                completeIfWhole(id, manifest, file, isUpload);
            }
        });
    }

    @Override
    public void closePartialFile(MediaId id) {
        var _ = worker.submitAction(() -> getCache().unpinEntry(id + PARTIAL_SUFFIX));
    }

    @Override
    public CompletableFuture<?> deleteFile(MediaId id) {
        ledger.removeEntry(id);
        return worker.submitAction(() -> {
            returningIds.remove(id);
            for (MediaDownload download : downloads.values()) {
                if (download.id.equals(id)) {
                    download.close();
                }
            }
            for (Path parent : List.of(directory.getUploads(), directory.getDamaged())) {
                if (Files.deleteIfExists(parent.resolve(id.text()))) {
                    DurableFiles.syncPath(parent);
                }
            }
            MediaCache cache = getCache();
            cache.deleteEntry(id.text());
            cache.deleteEntry(id + PARTIAL_SUFFIX);
            for (ThumbnailSize size : ThumbnailSize.values()) {
                cache.deleteEntry(getThumbnailName(id, size));
            }
            DurableFiles.syncPath(directory.getCache());
        });
    }

    /** If a quota has no room for the file, it stays in the cache. */
    @Override
    public void retainFile(MediaId id, MediaManifest manifest, String userId) {
        long chargedBytes = MediaDirectory.getChargedBytes(manifest.length());
        if (findUploader(id) != null || !tryChargeForward(id, userId, chargedBytes)) {
            return;
        }
        // If the cache has just evicted the file, this is a missing upload, which the next request fetches.
        var _ = worker.submitAction(() -> {
            Path cached = getCache().accessEntry(id.text());
            if (Files.exists(cached)) {
                DataDirectories.createPrivateDirectory(directory.getUploads());
                MediaDirectory.moveFile(cached, directory.getUploads().resolve(id.text()));
                getCache().deleteEntry(id.text());
            }
        });
    }

    @Override
    public CompletableFuture<?> releaseFile(MediaId id, List<String> forwarderIds) {
        long chargedBytes = requireNonNull(ledger.findEntry(id)).chargedBytes();
        ledger.removeEntry(id);
        for (String userId : forwarderIds) {
            if (tryChargeForward(id, userId, chargedBytes)) {
                return CompletableFuture.completedFuture(null);
            }
        }
        return worker.submitAction(() -> {
            Path upload = directory.getUploads().resolve(id.text());
            if (Files.exists(upload)) {
                if (getCache().tryReserveEntry(id.text(), chargedBytes)) {
                    MediaDirectory.moveFile(upload, getCache().accessEntry(id.text()));
                } else {
                    Files.delete(upload);
                }
                DurableFiles.syncPath(directory.getUploads());
            }
        });
    }

    /** Records that the server log has returned a row of the upload, so that its absence is no damage of this disk. */
    void markReturning(MediaId id) {
        var _ = worker.submitAction(() -> {
            if (Files.notExists(directory.getUploads().resolve(id.text()))) {
                returningIds.add(id);
            }
        });
    }

    /** Reads verified bytes for {@code response}, whose offsets must ascend and which must call {@link #closeDownload}. */
    CompletableFuture<byte[]> readChunk(Object response, MediaId id, MediaManifest manifest, int offset, int length) {
        return worker.submitTask(() -> {
            MediaDownload download = downloads.get(response);
            if (download == null) {
                download = new MediaDownload(id, manifest, requirePath(id));
                downloads.put(response, download);
            }
            try {
                return download.readBytes(offset, length);
            } catch (ClosedChannelException _) {
                throw createDeletedError();
            } catch (MalformedDataException e) {
                discardDamagedFile(id, requirePath(id));
                throw e;
            }
        });
    }

    void closeDownload(Object response) {
        var _ = worker.submitAction(() -> {
            try (var _ = downloads.remove(response)) {}
        });
    }

    /** Completes with the path of the file once all its blocks are verified. */
    CompletableFuture<Path> locateFile(MediaId id) {
        return worker.submitTask(() -> {
            Path path = requirePath(id);
            try {
                MediaDirectory.verifyFile(path);
                return path;
            } catch (MalformedDataException _) {
                discardDamagedFile(id, path);
                throw createPendingError();
            }
        });
    }

    CompletableFuture<Optional<byte[]>> findThumbnail(MediaId id, ThumbnailSize size) {
        return worker.submitTask(() -> {
            Path path = getCache().accessEntry(getThumbnailName(id, size));
            byte[] stored = Files.exists(path) ? Files.readAllBytes(path) : new byte[0];
            // A thumbnail is not synced, so the hash at its end detects the result of a power loss.
            byte[] image = Arrays.copyOf(stored, Math.max(0, stored.length - Sha256.BYTES));
            return Arrays.equals(Sha256.hash(image), 0, Sha256.BYTES, stored, image.length, stored.length)
                    ? Optional.of(image)
                    : Optional.empty();
        });
    }

    /** Does nothing if the file has been deleted meanwhile. */
    void storeThumbnail(MediaId id, ThumbnailSize size, byte[] image) {
        var _ = worker.submitAction(() -> {
            String name = getThumbnailName(id, size);
            if (findPath(id) != null && getCache().tryReserveEntry(name, image.length)) {
                Files.write(
                        getCache().accessEntry(name),
                        new ByteWriter()
                                .writeBytes(image)
                                .writeBytes(Sha256.hash(image))
                                .toByteArray());
            }
        });
    }

    private boolean tryChargeForward(MediaId id, String userId, long chargedBytes) {
        boolean hasQuota = ledger.hasQuota(userId, chargedBytes);
        if (hasQuota) {
            ledger.addEntry(new UploadLedger.Entry(id, userId, chargedBytes, 0, 0, true));
        }
        return hasQuota;
    }

    private MediaCache getCache() throws IOException {
        if (loadedCache == null) {
            DataDirectories.createPrivateDirectory(directory.getCache());
            MediaCache cache = new MediaCache(directory, config.cacheBytes());
            cache.loadEntries();
            loadedCache = cache;
        }
        return loadedCache;
    }

    private @Nullable Path findPath(MediaId id) throws IOException {
        Path upload = directory.getUploads().resolve(id.text());
        Path path = Files.exists(upload) ? upload : getCache().accessEntry(id.text());
        return Files.exists(path) ? path : null;
    }

    private Path requirePath(MediaId id) throws IOException {
        Path path = findPath(id);
        if (path == null) {
            throw createDeletedError();
        }
        return path;
    }

    private void completeIfWhole(MediaId id, MediaManifest manifest, MediaFile file, boolean isUpload)
            throws IOException {
        if (file.getLength() == manifest.length()) {
            MediaCache cache = getCache();
            if (isUpload) {
                DataDirectories.createPrivateDirectory(directory.getUploads());
                file.completeFile(manifest, null, directory.getUploads().resolve(id.text()));
                boolean wasDamaged = Files.deleteIfExists(directory.getDamaged().resolve(id.text()));
                if (!returningIds.remove(id) || wasDamaged) {
                    reportUpload(
                            id,
                            DamageReport.Outcome.REPAIRED,
                            "was damaged or missing, and was fetched from another server");
                }
            } else {
                file.completeFile(manifest, null, cache.accessEntry(id.text()));
                cache.recordEntry(id.text(), manifest.length());
            }
            cache.deleteEntry(id + PARTIAL_SUFFIX);
        }
    }

    /** Makes the next request fetch the file from a peer. */
    private void discardDamagedFile(MediaId id, Path path) throws IOException {
        LOG.error("{} does not match its media ID; it will be fetched from another server that has it", path);
        if (path.startsWith(directory.getUploads())) {
            DataDirectories.createPrivateDirectory(directory.getDamaged());
            MediaDirectory.moveFile(path, directory.getDamaged().resolve(id.text()));
            reportUpload(
                    id,
                    DamageReport.Outcome.DAMAGED,
                    "was moved to media/damaged; the server fetches it if another server has it");
        }
        getCache().deleteEntry(id.text());
    }

    private void reportUpload(MediaId id, DamageReport.Outcome outcome, String detail) {
        damageReporter.accept(new DamageReport(System.currentTimeMillis(), outcome, "media/uploads/" + id, detail));
    }

    private static String getThumbnailName(MediaId id, ThumbnailSize size) {
        return id + "." + size.name();
    }
}
