package org.dunmore.weft.federation.archive;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.dunmore.weft.core.graph.ChunkReference;
import org.dunmore.weft.core.graph.HistoryChunk;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.wire.ArchiveMessage.Outcome;

/** Replaces the chunks of deleted rooms with empty ones on every archive, and then deletes their keys. */
final class ChunkReleaser {
    private static final int MAX_BATCH_LENGTH = 64;
    private static final long RETRY_MILLIS = 30_000;

    private final NodeContext context;
    private final List<ArchiveChannel> archives;
    private final BooleanSupplier storageAvailable;
    private final Alarm alarm;
    private boolean isReleasing;

    ChunkReleaser(NodeContext context, List<ArchiveChannel> archives, BooleanSupplier storageAvailable) {
        this.context = context;
        this.archives = archives;
        this.storageAvailable = storageAvailable;
        alarm = new Alarm(context.scheduler(), this::releaseBatch);
        context.rooms().addDeletionListener(_ -> alarm.wakeAfter(1));
        if (!isIdle()) {
            alarm.wakeNow();
        }
    }

    /** Returns whether no key of a deleted room is stored. Until then, a new copy of that room could upload the same chunk. */
    boolean isIdle() {
        return listBatch().isEmpty();
    }

    /** Lists the first chunks of the first deleted room that has any. */
    private List<ChunkReference> listBatch() {
        List<ChunkReference> batch = new ArrayList<>();
        byte[] endKey = Table.EVICTED_CHUNKS.createKey(Integer.MAX_VALUE);
        List<byte[]> keys = context.store().listKeys(Table.EVICTED_CHUNKS.createKey(), endKey, 1);
        while (!keys.isEmpty() && batch.isEmpty()) {
            int roomNumber = Table.getKeyPart(keys.getFirst(), 0);
            byte[] nextRoomKey = Table.EVICTED_CHUNKS.createKey(roomNumber + 1);
            if (context.rooms().findRoom(roomNumber) == null) {
                context.store()
                        .scan(
                                keys.getFirst(),
                                nextRoomKey,
                                (key, value) -> batch.add(ChunkReference.decodeRow(key, value))
                                        && batch.size() < MAX_BATCH_LENGTH);
            }
            keys = context.store().listKeys(nextRoomKey, endKey, 1);
        }
        return batch;
    }

    private void releaseBatch() {
        List<ChunkReference> batch = isReleasing ? List.of() : listBatch();
        if (!batch.isEmpty()) {
            isReleasing = true;
            // A crash must not bring the room back without its chunks.
            context.scheduler().runAfterSync(() -> sendEmptyChunks(batch));
        }
    }

    private void sendEmptyChunks(List<ChunkReference> batch) {
        CompletableFuture<Boolean> isSettled = CompletableFuture.completedFuture(true);
        for (ArchiveChannel archive : archives) {
            for (ChunkReference reference : batch) {
                // An archive that no longer lists this server as a client accepts no write from it.
                isSettled = isSettled.thenCombine(
                        archive.storeChunk(new HistoryChunk.Sealed(reference, new byte[0])),
                        (others, outcome) -> others && (outcome == Outcome.OK || outcome == Outcome.FORBIDDEN));
            }
        }
        var _ = isSettled.thenAccept(isReleased -> {
            isReleasing = false;
            if (isReleased && storageAvailable.getAsBoolean()) {
                batch.forEach(reference -> context.store().delete(reference.createRowKey()));
                alarm.wakeAfter(1);
            } else {
                alarm.wakeAfter(RETRY_MILLIS);
            }
        });
    }
}
