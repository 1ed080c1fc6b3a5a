package org.dunmore.weft.federation.mailbox;

import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.wire.MailboxMessage;
import org.dunmore.weft.federation.wire.MailboxMessage.BatchResult;
import org.dunmore.weft.federation.wire.MailboxMessage.QueueId;
import org.dunmore.weft.federation.wire.Message;
import org.jspecify.annotations.Nullable;

/** Verifies the offers, batches and receipts that arrive, routes them to their queues, and answers them. */
final class BatchReceiver {
    private final MailboxContext context;
    private final OutboundQueues outboundQueues;
    private final ForwardedQueues forwardedQueues;
    private final BatchInbox inbox;
    private final RecordPublisher publisher;
    private final RoomLane roomLane;

    BatchReceiver(
            MailboxContext context,
            BatchInbox inbox,
            RecordPublisher publisher,
            OutboundQueues outboundQueues,
            ForwardedQueues forwardedQueues,
            RoomLane roomLane) {
        this.roomLane = roomLane;
        this.context = context;
        this.outboundQueues = outboundQueues;
        this.forwardedQueues = forwardedQueues;
        this.inbox = inbox;
        this.publisher = publisher;
    }

    /** Shows the peer its own last receipt, by which it detects a rollback of its disk. */
    void handleHello(Connection connection) {
        BatchReceipt receipt = BatchReceipt.findLastReceipt(
                context.getStore(),
                new QueueId(context.getServerName(), connection.getPeer().getName()));
        if (receipt != null) {
            connection.sendMessage(receipt.toMessage());
        }
    }

    void handleOffer(Connection connection, MailboxMessage.QueueOffer offer) {
        Series series = Series.fromPosition(offer.queueId(), offer.position());
        BatchResult result = acceptsBatches(series) ? BatchResult.STORED : BatchResult.RETRY;
        BatchReceipt receipt = BatchReceipt.findReceipt(context.getStore(), series);
        if (receipt != null && isLocal(series.queueId().destination())) {
            context.getScheduler().runAfterSync(() -> sendStatus(connection, series, result, receipt, 0));
        } else {
            sendStatus(connection, series, result, receipt, 0);
        }
    }

    /** Returns whether the batch was new. */
    boolean handleBatch(Connection connection, byte[] signedBytes) {
        Batch batch = Batch.parseHeader(signedBytes);
        BatchOutcome outcome = storeBatch(signedBytes, connection);
        Series series = batch.getSeries();
        // After the sync, the store can have an own receipt for later batches, which are not yet on the disk.
        BatchReceipt syncedReceipt = BatchReceipt.findReceipt(context.getStore(), series);
        context.getScheduler().runAfterSync(() -> {
            boolean isDestination = isLocal(batch.queueId().destination());
            // The receipt of a room batch follows its import.
            boolean isApplied = outcome.result == BatchResult.STORED
                    && isDestination
                    && !batch.queueId().isForRooms();
            if (isApplied) {
                connection.sendMessage(
                        BatchReceipt.signReceipt(context.signatures(), batch).toMessage());
            }
            BatchReceipt receipt = isDestination ? syncedReceipt : BatchReceipt.findReceipt(context.getStore(), series);
            sendStatus(connection, series, outcome.result, receipt, batch.position() + (isApplied ? 1 : 0));
        });
        return outcome == BatchOutcome.NEW;
    }

    /** {@code source} is null for a bundle. */
    BatchOutcome storeBatch(byte[] signedBytes, @Nullable Connection source) {
        Batch batch = Batch.parseHeader(signedBytes);
        // A malformed envelope must be found before the first write.
        var _ = Batch.parseEnvelope(signedBytes);
        QueueId queueId = batch.queueId();
        if (!acceptsBatches(batch.getSeries())) {
            return BatchOutcome.DEFERRED;
        }
        if (isLocal(queueId.origin())
                || !context.signatures().isSignedBy(queueId.origin(), Signatures.Domain.BATCH, signedBytes)) {
            return BatchOutcome.UNUSABLE;
        }
        if (!isLocal(queueId.destination())) {
            return forwardedQueues.addBatch(batch, signedBytes, source);
        }
        if (queueId.isForRooms()) {
            return source == null ? BatchOutcome.UNUSABLE : roomLane.acceptBatch(batch, signedBytes, source);
        }
        if (!BatchReceipt.isAcknowledged(context.getStore(), queueId, batch.acknowledgedPosition())) {
            // A connected origin repeats the lost payloads first. Any other may take days, so its batch does not wait.
            if (isOrigin(source, queueId)) {
                // The claim makes no other origin repeat: an honest one has shown the signed receipt after its Hello.
                return BatchOutcome.AFTER_LOSS;
            }
            publisher.reportClaimedLoss(queueId.origin());
        }
        return inbox.applyBatch(batch, signedBytes);
    }

    /** Returns whether the receipt acknowledged any batch. {@code source} is null for a bundle. */
    boolean applyReceipt(byte[] signedBytes, @Nullable Connection source) {
        BatchReceipt receipt = BatchReceipt.parseReceipt(signedBytes);
        QueueId queueId = receipt.queueId();
        if (!context.isStorageAvailable()
                || !context.signatures().isSignedBy(queueId.destination(), Signatures.Domain.RECEIPT, signedBytes)) {
            return false;
        }
        if (isLocal(queueId.destination()) && queueId.isForRooms()) {
            // The tips that follow each start repair what this disk has lost.
            receipt.storeIfHighest(context.getStore());
            return false;
        }
        if (isLocal(queueId.destination())) {
            if (!BatchReceipt.isAcknowledged(context.getStore(), queueId, receipt.position())) {
                publisher.reportLostBatches();
                if (!isOrigin(source, queueId)) {
                    receipt.storeIfHighest(context.getStore());
                }
            }
            return false;
        }
        if (!isLocal(queueId.origin())) {
            return forwardedQueues.applyReceipt(receipt, source);
        }
        if (queueId.isForRooms()) {
            return roomLane.applyReceipt(receipt, source);
        }
        OutboundQueue queue = outboundQueues.findQueue(queueId.destination());
        return queue != null && queue.applyReceipt(receipt);
    }

    void handleStatus(Connection connection, MailboxMessage.QueueStatus status) {
        QueueId queueId = status.queueId();
        if (queueId.isForRooms() && isLocal(queueId.origin())) {
            roomLane.handleStatus(connection, status);
            return;
        }
        OutboundQueue ownQueue = isLocal(queueId.origin()) ? outboundQueues.findQueue(queueId.destination()) : null;
        if (ownQueue != null
                && status.result() == BatchResult.REPEAT
                && connection.getPeer().getName().equals(queueId.destination())) {
            ownQueue.handleLoss(status.position());
        }
        BatchQueue queue = ownQueue != null
                ? ownQueue
                : forwardedQueues.findQueue(Series.fromPosition(queueId, status.position()));
        if (queue != null) {
            queue.handleStatus(connection, status);
        }
    }

    /** Also sends {@code receipt} if it has at least {@code minReceiptPosition}. */
    private void sendStatus(
            Connection connection,
            Series series,
            BatchResult result,
            @Nullable BatchReceipt receipt,
            long minReceiptPosition) {
        QueueId queueId = series.queueId();
        if (receipt != null && receipt.position() >= minReceiptPosition) {
            BatchChannel.sendControl(connection, queueId, receipt.toMessage());
        }
        BatchQueue queue = forwardedQueues.findQueue(series);
        if (queue != null) {
            // Receipts return over the queue's links.
            var _ = queue.openLink(connection);
        }
        long heldPosition = isLocal(queueId.destination()) ? 0 : forwardedQueues.getHeldPosition(series);
        BatchChannel.sendControl(
                connection,
                queueId,
                new Message.Mailbox(
                        new MailboxMessage.QueueStatus(queueId, series.startPosition(), result, heldPosition)));
    }

    private boolean acceptsBatches(Series series) {
        QueueId queueId = series.queueId();
        return context.isStorageAvailable()
                && context.peers().findPeer(queueId.origin()) != null
                && (isLocal(queueId.destination())
                        ? queueId.isForRooms() || context.serverLog().areRowsReady()
                        : forwardedQueues.hasSpace(series));
    }

    private boolean isLocal(String serverName) {
        return serverName.equals(context.getServerName());
    }

    private static boolean isOrigin(@Nullable Connection source, QueueId queueId) {
        return source != null && source.getPeer().getName().equals(queueId.origin());
    }
}
