package org.dunmore.weft.server.media;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.dunmore.weft.federation.media.MediaManifest;
import org.dunmore.weft.federation.wire.MediaId;

/** Writes missing and damaged uploads again from the {@link UploadArchive}, one at a time. Use it on the event loop. */
final class UploadRestorer {
    private final UploadArchive archive;
    private final MediaStore files;
    private final Predicate<MediaId> isAwaitingDeletion;
    private final Map<MediaId, CompletableFuture<?>> restorations = new HashMap<>();
    private CompletableFuture<?> lastRestoration = completedFuture(null);

    UploadRestorer(UploadArchive archive, MediaStore files, Predicate<MediaId> isAwaitingDeletion) {
        this.archive = archive;
        this.files = files;
        this.isAwaitingDeletion = isAwaitingDeletion;
    }

    /** Never fails. The file stays missing if it is erased, the archive lacks a chunk or the disk is full, until a later call. */
    CompletableFuture<?> restoreIfMissing(MediaId id) {
        UploadArchive.Header header = archive.findHeader(id);
        if (header == null) {
            return completedFuture(null);
        }
        return files.findManifest(id)
                .thenCompose(stored -> stored.isEmpty() && archive.isComplete(id) && !isAwaitingDeletion.test(id)
                        ? enqueueFile(id, header.manifest()).thenApply(_ -> true)
                        : completedFuture(false))
                .exceptionally(_ -> false);
    }

    private CompletableFuture<?> enqueueFile(MediaId id, MediaManifest manifest) {
        CompletableFuture<?> queued = restorations.get(id);
        if (queued != null) {
            return queued;
        }
        CompletableFuture<?> restoration = lastRestoration
                .handle((_, _) -> id)
                .thenCompose(_ -> files.openPartialFile(id, manifest))
                .thenCompose(offset -> writeBlocks(id, manifest, offset));
        restorations.put(id, restoration);
        lastRestoration = restoration.whenComplete((_, _) -> {
            restorations.remove(id);
            files.closePartialFile(id);
        });
        return lastRestoration;
    }

    private CompletableFuture<Integer> writeBlocks(MediaId id, MediaManifest manifest, int offset) {
        if (offset == manifest.length()) {
            return completedFuture(offset);
        }
        int storedLength = offset % MediaManifest.BLOCK_BYTES;
        int endOffset = manifest.getBlockEnd(offset);
        byte[] block = archive.readBlock(id, offset - storedLength, endOffset);
        return files.appendRange(id, manifest, offset, Arrays.copyOfRange(block, storedLength, block.length))
                .thenCompose(_ -> writeBlocks(id, manifest, endOffset));
    }
}
