package org.dunmore.weft.federation.mailbox;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.wire.MailboxMessage.QueueId;
import org.jspecify.annotations.Nullable;

/** The batches of other origins that this server stores and forwards, in one queue for each series. They are copies, so it may refuse or delete any. */
final class ForwardedQueues {
    private static final int MAX_BYTES_PER_ORIGIN = 32 << 20;
    private static final int MAX_BYTES = 256 << 20;
    private static final int MAX_QUEUE_COUNT = 4096;
    private static final int MAX_QUEUES_PER_ORIGIN = 512;

    /** A queue is deleted after this much running time without a new batch or receipt. */
    private static final long EXPIRY_MILLIS = Duration.ofDays(30).toMillis();

    private final MailboxContext context;
    private final KeyValueStore store;
    private final Map<Series, ForwardedQueue> queues = new LinkedHashMap<>();
    private final Map<String, Integer> byteCountsByOrigin = new HashMap<>();
    private final Map<String, Integer> queueCountsByOrigin = new HashMap<>();
    private int byteCount;

    ForwardedQueues(MailboxContext context) {
        this.context = context;
        store = context.getStore();
    }

    void loadQueues() {
        store.scanPrefix(Table.MAILBOX_FORWARDED.createKey(), (_, batch) -> {
            addByteCount(openQueue(Batch.parseHeader(batch)).queueId, MailboxContext.countBytes(batch));
            return true;
        });
    }

    Collection<? extends BatchQueue> getQueues() {
        return queues.values();
    }

    @Nullable
    BatchQueue findQueue(Series series) {
        return queues.get(series);
    }

    /** Returns the position up to which this server holds the batches of {@code series} or their receipt. */
    long getHeldPosition(Series series) {
        BatchQueue queue = findQueue(series);
        return queue == null
                ? BatchReceipt.getAcknowledgedPosition(store, series)
                : queue.findPreviousPosition(Long.MAX_VALUE);
    }

    boolean hasSpace(Series series) {
        QueueId queueId = series.queueId();
        return byteCount < MAX_BYTES
                && byteCountsByOrigin.getOrDefault(queueId.origin(), 0) < MAX_BYTES_PER_ORIGIN
                && (queues.containsKey(series)
                        || (queues.size() < MAX_QUEUE_COUNT
                                && queueCountsByOrigin.getOrDefault(queueId.origin(), 0) < MAX_QUEUES_PER_ORIGIN))
                && context.peers().findPeer(queueId.destination()) != null;
    }

    /** Takes a batch whose signature is verified. */
    BatchOutcome addBatch(Batch batch, byte[] signedBytes, @Nullable Connection source) {
        long heldPosition = getHeldPosition(batch.getSeries());
        if (batch.position() <= heldPosition) {
            return BatchOutcome.DUPLICATE;
        }
        if (batch.previousPosition() > heldPosition && batch.getSeries().containsPosition(batch.previousPosition())) {
            return BatchOutcome.UNUSABLE;
        }
        ForwardedQueue queue = openQueue(batch);
        if (source != null) {
            queue.setSource(source.getPeer());
        }
        store.put(queue.createKey(batch.position()), signedBytes);
        addByteCount(batch.queueId(), MailboxContext.countBytes(signedBytes));
        queue.lastProgressMillis = context.getScheduler().getNow();
        queue.wakeQueue();
        return BatchOutcome.NEW;
    }

    /** Takes a receipt whose signature is verified, and passes it to the queue's peers. Returns whether it deleted batches. */
    boolean applyReceipt(BatchReceipt receipt, @Nullable Connection source) {
        ForwardedQueue queue = queues.get(receipt.getSeries());
        if (context.peers().findPeer(receipt.queueId().origin()) == null
                || !receipt.storeIfHighest(store)
                || queue == null) {
            return false;
        }
        List<byte[]> keys = queue.listKeys(receipt.position());
        if (!keys.isEmpty()) {
            queue.getConnections().stream()
                    .filter(connection -> !connection.equals(source))
                    .forEach(connection -> connection.sendMessage(receipt.toMessage()));
            queue.lastProgressMillis = context.getScheduler().getNow();
            deleteBatches(queue, keys);
        }
        return !keys.isEmpty();
    }

    void deleteExpiredQueues() {
        for (ForwardedQueue queue : List.copyOf(queues.values())) {
            if (context.getScheduler().getNow() - queue.lastProgressMillis > EXPIRY_MILLIS) {
                deleteBatches(queue, queue.listKeys(Batch.MAX_POSITION));
            }
        }
    }

    private ForwardedQueue openQueue(Batch batch) {
        return queues.computeIfAbsent(batch.getSeries(), series -> {
            queueCountsByOrigin.merge(series.queueId().origin(), 1, Integer::sum);
            return new ForwardedQueue(series, batch.generationSum());
        });
    }

    private void deleteBatches(ForwardedQueue queue, List<byte[]> keys) {
        for (byte[] key : keys) {
            addByteCount(queue.queueId, -MailboxContext.countBytes(requireNonNull(store.get(key))));
            store.delete(key);
        }
        queue.skipKeys(keys);
        if (queue.isEmpty() && queues.remove(queue.series, queue)) {
            queueCountsByOrigin.merge(queue.queueId.origin(), -1, Integer::sum);
        }
    }

    private void addByteCount(QueueId queueId, int difference) {
        byteCountsByOrigin.merge(queueId.origin(), difference, Integer::sum);
        byteCount += difference;
    }

    private final class ForwardedQueue extends BatchQueue {
        final Series series;
        final long generationSum;
        long lastProgressMillis;

        ForwardedQueue(Series series, long generationSum) {
            super(
                    ForwardedQueues.this.context,
                    series.queueId(),
                    Table.MAILBOX_FORWARDED,
                    series.startPosition(),
                    series.getEndPosition());
            this.series = series;
            this.generationSum = generationSum;
            lastProgressMillis = context.getScheduler().getNow();
        }

        @Override
        byte @Nullable [] readBatch(long position, @Nullable ServerCertificate recipient) {
            return store.get(createKey(position));
        }

        @Override
        boolean prepareQueue() {
            if (generationSum < context.signatures().sumGenerations(queueId) && context.isStorageAvailable()) {
                deleteBatches(this, listKeys(Batch.MAX_POSITION));
            }
            return true;
        }
    }
}
