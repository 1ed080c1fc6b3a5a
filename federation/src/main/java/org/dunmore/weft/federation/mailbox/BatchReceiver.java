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

    BatchReceiver(
            MailboxContext context,
            BatchInbox inbox,
            RecordPublisher publisher,
            OutboundQueues outboundQueues,
            ForwardedQueues forwardedQueues) {
        this.context = context;
        this.outboundQueues = outboundQueues;
        this.forwardedQueues = forwardedQueues;
        this.inbox = inbox;
        this.publisher = publisher;
    }

    /** Shows the peer its own last receipt, by which it detects a rollback of its disk. */
    void handleHello(Connection connection) {
        BatchReceipt receipt = BatchReceipt.findReceipt(
                context.getStore(),
                new QueueId(context.getServerName(), connection.getPeer().getName()));
        if (receipt != null) {
            connection.sendMessage(receipt.toMessage());
        }
    }

    void handleOffer(Connection connection, QueueId queueId) {
        sendStatus(connection, queueId, acceptsBatches(queueId) ? BatchResult.STORED : BatchResult.RETRY, 0);
    }

    /** Returns whether the batch was new. */
    boolean handleBatch(Connection connection, byte[] signedBytes) {
        Batch batch = Batch.parseHeader(signedBytes);
        BatchOutcome outcome = storeBatch(signedBytes);
        context.getScheduler().runAfterSync(() -> {
            boolean isApplied = outcome.result == BatchResult.STORED
                    && isLocal(batch.queueId().destination());
            if (isApplied) {
                connection.sendMessage(
                        BatchReceipt.signReceipt(context.signatures(), batch).toMessage());
            }
            sendStatus(connection, batch.queueId(), outcome.result, batch.position() + (isApplied ? 1 : 0));
        });
        return outcome == BatchOutcome.NEW;
    }

    BatchOutcome storeBatch(byte[] signedBytes) {
        Batch batch = Batch.parseHeader(signedBytes);
        QueueId queueId = batch.queueId();
        if (!acceptsBatches(queueId)) {
            return BatchOutcome.DEFERRED;
        }
        if (isLocal(queueId.origin())
                || !context.signatures().isSignedBy(queueId.origin(), Signatures.Domain.BATCH, signedBytes)) {
            return BatchOutcome.UNUSABLE;
        }
        return isLocal(queueId.destination())
                ? inbox.applyBatch(batch, signedBytes)
                : forwardedQueues.addBatch(batch, signedBytes);
    }

    /** Returns whether the receipt acknowledged any batch. {@code source} is null for a bundle. */
    boolean applyReceipt(byte[] signedBytes, @Nullable Connection source) {
        BatchReceipt receipt = BatchReceipt.parseReceipt(signedBytes);
        QueueId queueId = receipt.queueId();
        if (!context.isStorageAvailable()
                || !context.signatures().isSignedBy(queueId.destination(), Signatures.Domain.RECEIPT, signedBytes)) {
            return false;
        }
        if (isLocal(queueId.destination())) {
            if (receipt.position() > BatchReceipt.getAcknowledgedPosition(context.getStore(), queueId)) {
                publisher.reportLostBatches();
            }
            return false;
        }
        if (!isLocal(queueId.origin())) {
            return forwardedQueues.applyReceipt(receipt, source);
        }
        OutboundQueue queue = outboundQueues.findQueue(queueId.destination());
        receipt.storeIfHighest(context.getStore());
        return queue != null && queue.applyReceipt(receipt.position());
    }

    void handleStatus(Connection connection, MailboxMessage.QueueStatus status) {
        QueueId queueId = status.queueId();
        BatchQueue queue = isLocal(queueId.origin())
                ? outboundQueues.findQueue(queueId.destination())
                : forwardedQueues.findQueue(queueId);
        if (queue != null) {
            queue.handleStatus(connection, status);
        }
    }

    /** Also sends the queue's stored receipt if it has at least {@code minReceiptPosition}. */
    private void sendStatus(Connection connection, QueueId queueId, BatchResult result, long minReceiptPosition) {
        BatchReceipt receipt = BatchReceipt.findReceipt(context.getStore(), queueId);
        if (receipt != null && receipt.position() >= minReceiptPosition) {
            connection.sendMessage(receipt.toMessage());
        }
        BatchQueue queue = forwardedQueues.findQueue(queueId);
        if (queue != null) {
            // Receipts return over the queue's links.
            var _ = queue.openLink(connection);
        }
        long heldPosition = isLocal(queueId.destination()) ? 0 : forwardedQueues.getHeldPosition(queueId);
        connection.sendMessage(new Message.Mailbox(new MailboxMessage.QueueStatus(queueId, result, heldPosition)));
    }

    private boolean acceptsBatches(QueueId queueId) {
        return context.isStorageAvailable()
                && context.peers().findPeer(queueId.origin()) != null
                && (isLocal(queueId.destination())
                        ? context.serverLog().areRowsReady()
                        : forwardedQueues.hasSpace(queueId));
    }

    private boolean isLocal(String serverName) {
        return serverName.equals(context.getServerName());
    }
}
