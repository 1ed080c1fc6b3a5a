package org.dunmore.weft.federation.mailbox;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.wire.MailboxMessage.QueueId;

/** Passes the room batches for this server to their handler, and signs each receipt after that batch and all before it. */
final class RoomInbox {
    // The batches that await their import.
    private static final int MAX_BYTES = 8 << 20;
    private static final int MAX_BYTES_PER_ORIGIN = 512 << 10;

    private record PendingBatch(Batch batch, int byteCount, Connection source, CompletableFuture<Void> completion) {}

    private final MailboxContext context;
    private final Supplier<RoomLane.Handler> handler;
    private final Map<Peer, ArrayDeque<PendingBatch>> batchesByOrigin = new HashMap<>();
    private int byteCount;

    RoomInbox(MailboxContext context, Supplier<RoomLane.Handler> handler) {
        this.context = context;
        this.handler = handler;
    }

    /** Takes a batch whose signature is verified. */
    BatchOutcome acceptBatch(Peer origin, Batch batch, byte[] signedBytes, Connection source) {
        ArrayDeque<PendingBatch> batches = batchesByOrigin.getOrDefault(origin, new ArrayDeque<>(1));
        if (isAccepted(batches, batch.queueId(), batch.position())) {
            return BatchOutcome.DUPLICATE;
        }
        if (!isAccepted(batches, batch.queueId(), batch.previousPosition())) {
            return BatchOutcome.UNUSABLE;
        }
        // Half of the space is for origins without a pending batch.
        if (!handler.get().acceptsContent(origin)
                || (!batches.isEmpty() && byteCount >= MAX_BYTES / 2)
                || byteCount >= MAX_BYTES
                || batches.stream().mapToInt(PendingBatch::byteCount).sum() >= MAX_BYTES_PER_ORIGIN) {
            return BatchOutcome.DEFERRED;
        }
        byte[] payload = Batch.openPayload(context.node().identity().signingKey(), signedBytes);
        if (payload == null) {
            return BatchOutcome.UNUSABLE;
        }
        PendingBatch pending = new PendingBatch(
                batch,
                MailboxContext.countBytes(signedBytes),
                source,
                handler.get().importContent(origin, new RoomLane.Content(Batch.parseEnvelope(signedBytes), payload)));
        batches.add(pending);
        batchesByOrigin.put(origin, batches);
        byteCount += pending.byteCount;
        var _ = pending.completion.thenRun(() -> context.getScheduler().scheduleAction(0, () -> signReceipts(origin)));
        return BatchOutcome.NEW;
    }

    private boolean isAccepted(Collection<PendingBatch> batches, QueueId queueId, long position) {
        return batches.stream().anyMatch(pending -> pending.batch.position() == position)
                || BatchReceipt.isAcknowledged(context.getStore(), queueId, position);
    }

    private void signReceipts(Peer origin) {
        ArrayDeque<PendingBatch> batches = batchesByOrigin.getOrDefault(origin, new ArrayDeque<>(0));
        while (!batches.isEmpty() && batches.element().completion.isDone()) {
            PendingBatch pending = batches.remove();
            byteCount -= pending.byteCount;
            PendingBatch next = batches.peek();
            if (next == null
                    || !next.completion.isDone()
                    || !next.batch.getSeries().equals(pending.batch.getSeries())) {
                BatchReceipt receipt = BatchReceipt.signReceipt(context.signatures(), pending.batch);
                receipt.storeIfHighest(context.getStore());
                context.getScheduler()
                        .runAfterSync(
                                () -> BatchChannel.sendControl(pending.source, receipt.queueId(), receipt.toMessage()));
            }
        }
        if (batches.isEmpty()) {
            batchesByOrigin.remove(origin);
        }
    }
}
