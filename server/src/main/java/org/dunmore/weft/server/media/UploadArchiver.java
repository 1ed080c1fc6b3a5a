package org.dunmore.weft.server.media;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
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
 * Keeps every upload in the {@link UploadArchive}, as far as the {@link UploadBudget} permits. The others
 * wait in {@link Table#UNARCHIVED_UPLOADS}. Use it on the event loop.
 */
final class UploadArchiver {
    private static final long SLICE_INTERVAL_MILLIS = 100;
    private static final long IDLE_INTERVAL_MILLIS = 1000;
    private static final long SWEEP_INTERVAL_MILLIS = 3_600_000;
    private static final int SLICE_ENTRY_COUNT = 64;

    /** A slice of the sweep looks up each chunk of its files, so it ends after this many bytes. */
    private static final long SLICE_BYTES = 16L << 20;

    /** While a user at another site downloads a file, the bytes of about one block are copied in this time. */
    private static final long YIELDING_INTERVAL_MILLIS = 30_000;

    /** A file, and the offset below which the log has all its chunks. */
    private static final class Cursor {
        final MediaId id;
        int offset;

        Cursor(MediaId id) {
            this.id = id;
        }
    }

    private final ServerContext context;
    private final ReplicatedStore store;
    private final UploadArchive archive;
    private final UploadRestorer restorer;
    private final UploadBudget budget;
    private final UploadLedger ledger;
    private final MediaStore files;
    private final MediaService service;
    private final UploadShares shares;

    /** The uploads of this run, which precede the backlog. Users take turns, each with the latest first. */
    private final SequencedMap<String, ArrayDeque<Cursor>> newUploadsByUser = new LinkedHashMap<>();

    /** What the begun copies still need. No other file may take that space, or none of them might be completed. */
    private final Map<MediaId, Integer> reservedBytesById = new HashMap<>();

    private long intervalStartMillis;
    private long intervalByteCount;
    private int unarchivedCount;
    private long stepDelayMillis = IDLE_INTERVAL_MILLIS;

    private @Nullable Cursor backlogCursor;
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
        shares = new UploadShares(archive);
        restorer = new UploadRestorer(archive, files, service::isAwaitingDeletion);
        unarchivedCount = Math.toIntExact(
                store.streamKeys(Table.UNARCHIVED_UPLOADS.createKey()).count());
    }

    /** Call it before any record can return. */
    void startArchiving() {
        ledger.setChangeListener(id -> {
            UploadLedger.Entry entry = ledger.findEntry(id);
            if (entry == null) {
                deleteCopy(id);
            } else if (archive.findHeader(id) == null) {
                newUploadsByUser
                        .computeIfAbsent(entry.userId(), _ -> new ArrayDeque<>())
                        .addFirst(new Cursor(id));
            }
            reviewUpload(id);
        });
        service.setCanceledDeletionListener(this::reviewUpload);
        store.addListener(Table.UPLOAD_HEADERS, key -> {
            shares.invalidateCounts();
            handleReturnedRow(UploadArchive.readId(key));
        });
        store.addListener(Table.UPLOAD_CHUNKS, key -> handleReturnedRow(UploadArchive.readId(key)));
        scheduleTask(() -> sweepSlice(null), 0);
        scheduleTask(this::runStep, IDLE_INTERVAL_MILLIS);
    }

    int getUnarchivedCount() {
        return unarchivedCount;
    }

    /** Returns whether a replica may yet return a chunk of the file. */
    boolean isAwaitingChunks(MediaId id) {
        return isUnarchived(id) && budget.areUploadsReturning();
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
                                .awaitCondition(() -> !isAwaitingChunks(id), timeoutMillis)
                                .thenComposeAsync(
                                        _ -> restorer.restoreIfMissing(id).thenApply(_ -> true), context.eventLoop()));
    }

    /** A header returns before its chunks, so a chunk without one is obsolete. */
    private void handleReturnedRow(MediaId id) {
        UploadArchive.Header header = archive.findHeader(id);
        if (header == null) {
            archive.deleteChunks(id);
        } else {
            files.markReturning(id);
            if (files.findUploader(id) == null) {
                ledger.addEntry(header.entry());
                service.verifyCitations(id);
            }
        }
        reviewUpload(id);
    }

    private void reviewUpload(MediaId id) {
        boolean complete = archive.isComplete(id);
        setUnarchived(id, !complete && ledger.findEntry(id) != null);
        if (complete) {
            reservedBytesById.remove(id);
            var _ = restorer.restoreIfMissing(id);
        }
    }

    /** Finds the uploads of an earlier release, and missing files. */
    private void sweepSlice(@Nullable MediaId previousId) {
        List<UploadLedger.Entry> entries = ledger.listEntries(previousId, SLICE_ENTRY_COUNT);
        if (entries.isEmpty() || !context.commitGate().isStorageAvailable()) {
            scheduleTask(() -> sweepSlice(null), SWEEP_INTERVAL_MILLIS);
            return;
        }
        Iterator<UploadLedger.Entry> remaining = entries.iterator();
        List<MediaId> ids = new ArrayList<>();
        for (long byteCount = 0; byteCount < SLICE_BYTES && remaining.hasNext(); ) {
            UploadLedger.Entry entry = remaining.next();
            ids.add(entry.id());
            byteCount += entry.chargedBytes();
        }
        scheduleTask(() -> sweepSlice(ids.getLast()), SLICE_INTERVAL_MILLIS);
        ids.forEach(this::reviewUpload);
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
        long now = context.time().getMonotonicMillis();
        if (now - intervalStartMillis >= YIELDING_INTERVAL_MILLIS) {
            intervalStartMillis = now;
            intervalByteCount = 0;
        }
        if (unarchivedCount == 0) {
            newUploadsByUser.clear();
        } else if (context.commitGate().hasBacklog()) {
            // This wait is short, so it does not lengthen the delay of the next step.
            return completedFuture(true);
        } else if (context.commitGate().isStorageAvailable()
                && budget.mayAppend()
                && !(service.isServingOtherSite() && intervalByteCount >= MediaManifest.BLOCK_BYTES)) {
            for (int index = 0; index < SLICE_ENTRY_COUNT; index++) {
                Cursor cursor = selectCursor();
                if (cursor == null) {
                    break;
                }
                UploadLedger.Entry entry = isUnarchived(cursor.id) ? ledger.findEntry(cursor.id) : null;
                if (entry == null) {
                    setUnarchived(cursor.id, false);
                } else if (hasSpace(entry, cursor)) {
                    return copyBlock(entry, cursor);
                }
                skipFile(cursor);
            }
        }
        return completedFuture(false);
    }

    /** Returns null at the end of the backlog. */
    private @Nullable Cursor selectCursor() {
        if (!newUploadsByUser.isEmpty()) {
            Map.Entry<String, ArrayDeque<Cursor>> next = newUploadsByUser.firstEntry();
            newUploadsByUser.putLast(next.getKey(), next.getValue());
            return next.getValue().getFirst();
        }
        if (backlogCursor == null) {
            advanceBacklog(null);
        }
        return backlogCursor;
    }

    /** The next pass over the backlog returns to the file if the log still lacks it. */
    private void skipFile(Cursor cursor) {
        if (cursor.equals(backlogCursor)) {
            advanceBacklog(cursor.id);
        } else {
            newUploadsByUser.values().removeIf(cursors -> cursors.remove(cursor) && cursors.isEmpty());
        }
    }

    private void advanceBacklog(@Nullable MediaId previousId) {
        MediaId id = archive.findNextId(Table.UNARCHIVED_UPLOADS, previousId);
        backlogCursor = id == null ? null : new Cursor(id);
    }

    private boolean hasSpace(UploadLedger.Entry entry, Cursor cursor) {
        if (archive.findHeader(cursor.id) == null) {
            cursor.offset = 0;
            long reservedBytes = reservedBytesById.values().stream()
                    .mapToLong(Integer::longValue)
                    .sum();
            return shares.admitsUpload(
                    entry, service.isCitedInSingleServerRoom(cursor.id), budget.getFreeBytes(), reservedBytes);
        }
        cursor.offset = archive.findMissingOffset(cursor.id, cursor.offset);
        boolean canContinue = entry.chargedBytes() - cursor.offset <= budget.getFreeBytes();
        if (!canContinue) {
            reservedBytesById.remove(cursor.id);
        }
        return canContinue;
    }

    /** The log keeps a file that the disk lacks. */
    private CompletableFuture<Boolean> evictUpload(MediaId id) {
        return files.locateFile(id).thenApply(_ -> {
            deleteCopy(id);
            reviewUpload(id);
            return true;
        });
    }

    private void deleteCopy(MediaId id) {
        UploadArchive.Header header = archive.findHeader(id);
        if (header != null) {
            shares.recordChange(header, -1);
        }
        reservedBytesById.remove(id);
        archive.deleteUpload(id);
    }

    private CompletableFuture<Boolean> copyBlock(UploadLedger.Entry entry, Cursor cursor) {
        MediaId id = entry.id();
        int offset = cursor.offset - cursor.offset % MediaManifest.BLOCK_BYTES;
        return files.findManifest(id)
                .thenApply(Optional::orElseThrow)
                .thenCompose(manifest -> (offset >= manifest.length()
                                ? completedFuture(new byte[0])
                                : files.readRange(
                                        id,
                                        offset,
                                        manifest.getBlockEnd(offset) - offset,
                                        /* discardsDamagedFile= */ false))
                        .thenAccept(
                                block -> storeBlock(new UploadArchive.Header(manifest, entry), cursor, offset, block)))
                .handle((_, failure) -> {
                    if (failure != null) {
                        // The file is missing or damaged, and must not block the others.
                        reservedBytesById.remove(id);
                        skipFile(cursor);
                    }
                    return failure == null;
                });
    }

    private void storeBlock(UploadArchive.Header header, Cursor cursor, int offset, byte[] block) {
        // The file may have been erased during the read.
        if (isUnarchived(cursor.id)) {
            if (archive.findHeader(cursor.id) == null) {
                shares.recordChange(header, 1);
            }
            archive.putBlock(header, offset, block);
            budget.recordAppend(block.length);
            intervalByteCount += block.length;
            reservedBytesById.put(cursor.id, header.manifest().length() - offset - block.length);
            if (offset + block.length >= header.manifest().length()) {
                reservedBytesById.remove(cursor.id);
                skipFile(cursor);
                reviewUpload(cursor.id);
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
