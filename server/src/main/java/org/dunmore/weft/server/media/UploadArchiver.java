package org.dunmore.weft.server.media;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.dunmore.weft.core.serverlog.ReplicatedStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.media.MediaManifest;
import org.dunmore.weft.federation.media.MediaService;
import org.dunmore.weft.federation.serverlog.UploadBudget;
import org.dunmore.weft.federation.wire.MediaId;
import org.dunmore.weft.server.ServerContext;
import org.jspecify.annotations.Nullable;

/**
 * Keeps uncited uploads, and those of single-server rooms, in the {@link UploadArchive}, as far as the {@link UploadBudget} permits. The others
 * wait in {@link Table#UNARCHIVED_UPLOADS}. Use it on the event loop.
 */
final class UploadArchiver {
    private static final long SLICE_INTERVAL_MILLIS = 100;
    private static final long IDLE_INTERVAL_MILLIS = 1000;
    private static final long SWEEP_INTERVAL_MILLIS = 3_600_000;
    private static final int SLICE_ENTRY_COUNT = 64;

    /** A client cites an unencrypted upload within this time, so that only ciphertext is copied for being uncited. */
    private static final long CITATION_DELAY_MILLIS = 10_000;

    private final ServerContext context;
    private final ReplicatedStore store;
    private final UploadArchive archive;
    private final UploadRestorer restorer;
    private final UploadBudget budget;
    private final UploadLedger ledger;
    private final MediaStore files;
    private final MediaService service;
    private final Set<MediaId> newUploadIds = new HashSet<>();
    private int unarchivedCount;
    private long stepDelayMillis = IDLE_INTERVAL_MILLIS;

    // The cursors of the copy and of the eviction.
    private @Nullable MediaId copiedId;
    private int copiedOffset;
    private @Nullable MediaId evictedId;

    UploadArchiver(
            ServerContext context, UploadBudget budget, UploadLedger ledger, MediaStore files, MediaService service) {
        this.context = context;
        this.budget = budget;
        this.ledger = ledger;
        this.files = files;
        this.service = service;
        store = context.gateway().getReplicatedStore();
        archive = new UploadArchive(store);
        restorer = new UploadRestorer(archive, files);
        unarchivedCount = Math.toIntExact(
                store.streamKeys(Table.UNARCHIVED_UPLOADS.createKey()).count());
    }

    /** Call it before any record can return. */
    void startArchiving() {
        ledger.setChangeListener(id -> {
            if (ledger.findEntry(id) == null) {
                archive.deleteUpload(id);
            } else if (newUploadIds.add(id)) {
                scheduleTask(
                        () -> {
                            newUploadIds.remove(id);
                            reviewUpload(id);
                        },
                        CITATION_DELAY_MILLIS);
            }
            reviewUpload(id);
        });
        service.setCitationListener(id -> context.eventLoop().execute(() -> {
            if (archive.findHeader(id) == null) {
                reviewUpload(id);
            }
        }));
        store.addListener(Table.UPLOAD_HEADERS, key -> handleReturnedRow(UploadArchive.readId(key)));
        store.addListener(Table.UPLOAD_CHUNKS, key -> handleReturnedRow(UploadArchive.readId(key)));
        scheduleTask(() -> sweepSlice(null), 0);
        scheduleTask(this::runStep, IDLE_INTERVAL_MILLIS);
    }

    int getUnarchivedCount() {
        return unarchivedCount;
    }

    /** Completes once the file is stored or the log cannot supply it, or when {@code timeoutMillis} of waiting for replicas end. */
    CompletableFuture<?> awaitReturn(MediaId id, long timeoutMillis) {
        if (archive.findHeader(id) == null) {
            return completedFuture(null);
        }
        return files.findManifest(id)
                .thenCompose(stored -> stored.isPresent()
                        ? completedFuture(true)
                        : context.gateway()
                                .getRecovery()
                                .awaitCondition(() -> !isUnarchived(id) || !budget.areUploadsReturning(), timeoutMillis)
                                .thenComposeAsync(
                                        _ -> restorer.restoreIfMissing(id).thenApply(_ -> true), context.eventLoop()));
    }

    /** A header returns before its chunks, so a chunk without one is obsolete. */
    private void handleReturnedRow(MediaId id) {
        UploadArchive.Header header = archive.findHeader(id);
        if (header == null) {
            archive.deleteChunks(id);
        } else if (files.findUploader(id) == null) {
            ledger.addEntry(header.entry());
            service.verifyCitations(id);
        }
        reviewUpload(id);
    }

    private void reviewUpload(MediaId id) {
        boolean complete = archive.isComplete(id);
        setUnarchived(
                id,
                !complete
                        && ledger.findEntry(id) != null
                        && (archive.findHeader(id) != null
                                || service.isCitedInSingleServerRoom(id)
                                || (service.isUncitedUpload(id) && !newUploadIds.contains(id))));
        if (complete) {
            var _ = restorer.restoreIfMissing(id);
        }
    }

    /** Finds the uploads of an earlier release, those of rooms that the other servers have left, and missing files. */
    private void sweepSlice(@Nullable MediaId previousId) {
        List<UploadLedger.Entry> entries = ledger.listEntries(previousId, SLICE_ENTRY_COUNT);
        if (entries.isEmpty() || !context.commitGate().isStorageAvailable()) {
            scheduleTask(() -> sweepSlice(null), SWEEP_INTERVAL_MILLIS);
        } else {
            scheduleTask(() -> sweepSlice(entries.getLast().id()), SLICE_INTERVAL_MILLIS);
            entries.forEach(entry -> reviewUpload(entry.id()));
        }
    }

    private void runStep() {
        var _ = startStep().whenComplete((progressed, _) -> {
            stepDelayMillis = Boolean.TRUE.equals(progressed) ? 1 : Math.min(2 * stepDelayMillis, IDLE_INTERVAL_MILLIS);
            scheduleTask(this::runStep, stepDelayMillis);
        });
    }

    /** Completes with whether the step has made progress. */
    private CompletableFuture<Boolean> startStep() {
        if (budget.requiresEviction()) {
            evictedId = archive.findNextId(Table.UPLOAD_HEADERS, evictedId);
            return evictedId == null ? completedFuture(false) : evictUpload(evictedId);
        }
        if (unarchivedCount > 0 && context.commitGate().isStorageAvailable() && budget.mayAppend()) {
            for (int index = 0; index < Math.min(SLICE_ENTRY_COUNT, unarchivedCount + 2); index++) {
                MediaId id = copiedId;
                UploadLedger.Entry entry = id != null && isUnarchived(id) ? ledger.findEntry(id) : null;
                if (entry != null
                        && (budget.hasSpace(entry.chargedBytes()) || archive.findHeader(entry.id()) != null)) {
                    return copyBlock(entry);
                }
                if (id != null && entry == null) {
                    setUnarchived(id, false);
                }
                copiedId = archive.findNextId(Table.UNARCHIVED_UPLOADS, id);
                copiedOffset = 0;
            }
        }
        return completedFuture(false);
    }

    /** The log keeps a file that the disk lacks. */
    private CompletableFuture<Boolean> evictUpload(MediaId id) {
        return files.locateFile(id).thenApply(_ -> {
            archive.deleteUpload(id);
            reviewUpload(id);
            return true;
        });
    }

    private CompletableFuture<Boolean> copyBlock(UploadLedger.Entry entry) {
        MediaId id = entry.id();
        int missingOffset = archive.findMissingOffset(id, copiedOffset);
        int offset = missingOffset - missingOffset % MediaManifest.BLOCK_BYTES;
        copiedOffset = offset;
        return files.findManifest(id)
                .thenApply(Optional::orElseThrow)
                .thenCompose(manifest -> (offset >= manifest.length()
                                ? completedFuture(new byte[0])
                                : files.readRange(id, offset, manifest.getBlockEnd(offset) - offset))
                        .thenAccept(block -> storeBlock(new UploadArchive.Header(manifest, entry), offset, block)))
                .handle((_, failure) -> {
                    if (failure != null) {
                        // The file is missing or damaged, and must not block the others.
                        copiedId = archive.findNextId(Table.UNARCHIVED_UPLOADS, id);
                        copiedOffset = 0;
                    }
                    return failure == null;
                });
    }

    private void storeBlock(UploadArchive.Header header, int offset, byte[] block) {
        MediaId id = header.entry().id();
        // The file may have been erased during the read.
        if (isUnarchived(id)) {
            archive.putBlock(header, offset, block);
            budget.recordAppend(block.length);
            if (offset + block.length >= header.manifest().length()) {
                copiedOffset = 0;
                reviewUpload(id);
            }
        }
    }

    private boolean isUnarchived(MediaId id) {
        return store.get(UploadArchive.createKey(Table.UNARCHIVED_UPLOADS, id)) != null;
    }

    private void setUnarchived(MediaId id, boolean unarchived) {
        byte[] key = UploadArchive.createKey(Table.UNARCHIVED_UPLOADS, id);
        if (unarchived && !isUnarchived(id)) {
            store.put(key, new byte[0]);
            unarchivedCount++;
        } else if (!unarchived && isUnarchived(id)) {
            store.delete(key);
            unarchivedCount--;
        }
    }

    private void scheduleTask(Runnable task, long delayMillis) {
        var _ = context.eventLoop().schedule(task, delayMillis, TimeUnit.MILLISECONDS);
    }
}
