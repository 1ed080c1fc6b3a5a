package org.dunmore.weft.federation.mailbox;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.MailboxMessage.QueueId;
import org.jspecify.annotations.Nullable;

/** The batches of other origins that this server stores and forwards, in one queue for each series. They are copies, so it may refuse or delete any. */
final class ForwardedQueues {
    /** Waiting queues together poll at most this often, so that a home with thousands of them stays idle. */
    private static final int POLLS_PER_SECOND = 256;

    /** A queue does not count as waiting for this long after a new batch or receipt. */
    private static final long ACTIVE_MILLIS = 10_000;

    private final MailboxContext context;
    private final KeyValueStore store;
    private final Map<Series, ForwardedQueue> queues = new LinkedHashMap<>();
    private final ForwardingQuota quota = new ForwardingQuota();
    private final ForwardingExpiry expiry;

    ForwardedQueues(MailboxContext context) {
        this.context = context;
        store = context.getStore();
        expiry = new ForwardingExpiry(context, this::deleteSeries);
    }

    void loadQueues() {
        store.scanPrefix(Table.MAILBOX_FORWARDED.createKey(), (_, batch) -> {
            ForwardedQueue queue = openQueue(Batch.parseHeader(batch));
            queue.addBatch(batch);
            quota.addUsage(queue.queueId, 0, MailboxContext.countBytes(batch));
            return true;
        });
        queues.keySet().forEach(expiry::addIfAbsent);
    }

    ForwardingQuota getQuota() {
        return quota;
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
        return quota.hasSpace(queueId, !queues.containsKey(series))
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
        if (batch.queueId().isForRooms() && batch.previousPosition() == 0) {
            deleteEarlierSeries(batch.getSeries());
        }
        ForwardedQueue queue = openQueue(batch);
        queue.addBatch(signedBytes);
        if (source != null) {
            queue.setSource(source.getPeer());
        }
        store.put(queue.createKey(batch.position()), signedBytes);
        quota.addUsage(batch.queueId(), 0, MailboxContext.countBytes(signedBytes));
        quota.chargeCopy(
                batch.queueId().origin(),
                signedBytes.length,
                context.getScheduler().getNow());
        expiry.recordProgress(batch.getSeries());
        queue.lastProgressMillis = context.getScheduler().getNow();
        queue.wakeQueue();
        return BatchOutcome.NEW;
    }

    /** Takes a receipt whose signature is verified, and passes it to the queue's peers. Returns whether it deleted batches. */
    boolean applyReceipt(BatchReceipt receipt, @Nullable Connection source) {
        ForwardedQueue queue = queues.get(receipt.getSeries());
        if (context.peers().findPeer(receipt.queueId().origin()) == null || !receipt.storeIfHighest(store)) {
            return false;
        }
        expiry.recordProgress(receipt.getSeries());
        if (queue == null) {
            return false;
        }
        List<byte[]> keys = queue.listKeys(receipt.position());
        if (!keys.isEmpty()) {
            queue.getConnections().stream()
                    .filter(connection -> !connection.equals(source))
                    .forEach(connection -> BatchChannel.sendControl(connection, queue.queueId, receipt.toMessage()));
            queue.lastProgressMillis = context.getScheduler().getNow();
            context.getHomes().recordReceipt(receipt.queueId().destination(), source);
            deleteBatches(queue, keys);
        }
        return !keys.isEmpty();
    }

    /** Call it once an hour. */
    void advanceHour() {
        expiry.advanceHour();
    }

    void wakeQueues(String destination) {
        queues.values().stream()
                .filter(queue -> queue.queueId.destination().equals(destination))
                .sorted(Comparator.comparingLong(BatchQueue::getRank))
                .forEach(BatchQueue::wakeQueue);
    }

    /** A room batch without a predecessor shows that all earlier ones are delivered or void, as after an erasure. */
    private void deleteEarlierSeries(Series series) {
        byte[] prefix =
                series.queueId().write(Table.MAILBOX_FORWARDED.startKey()).toByteArray();
        byte[] endKey = new ByteWriter()
                .writeBytes(prefix)
                .writeLong(series.startPosition())
                .toByteArray();
        store.listKeys(prefix, endKey, Integer.MAX_VALUE).stream()
                .map(key -> Series.fromPosition(series.queueId(), ByteReader.getLong(key, prefix.length)))
                .distinct()
                .forEach(this::deleteSeries);
    }

    private void deleteSeries(Series series) {
        ForwardedQueue queue = queues.get(series);
        if (queue != null) {
            deleteBatches(queue, queue.listKeys(Batch.MAX_POSITION));
        }
        BatchReceipt.deleteReceipt(store, series);
    }

    private ForwardedQueue openQueue(Batch batch) {
        return queues.computeIfAbsent(batch.getSeries(), series -> {
            quota.addUsage(series.queueId(), 1, 0);
            return new ForwardedQueue(series, batch.generationSum());
        });
    }

    private void deleteBatches(ForwardedQueue queue, List<byte[]> keys) {
        for (byte[] key : keys) {
            byte[] batch = requireNonNull(store.get(key));
            quota.addUsage(queue.queueId, 0, -MailboxContext.countBytes(batch));
            queue.removeBatch(batch);
            store.delete(key);
        }
        queue.skipKeys(keys);
        if (queue.isEmpty() && queues.remove(queue.series, queue)) {
            quota.addUsage(queue.queueId, -1, 0);
        }
    }

    private final class ForwardedQueue extends BatchQueue {
        final Series series;
        final long generationSum;
        long lastProgressMillis = Scheduler.DISTANT_PAST;
        private long byteCount;
        private int urgentCount;

        ForwardedQueue(Series series, long generationSum) {
            super(
                    ForwardedQueues.this.context,
                    series.queueId(),
                    Table.MAILBOX_FORWARDED,
                    series.startPosition(),
                    series.getEndPosition());
            this.series = series;
            this.generationSum = generationSum;
        }

        void addBatch(byte[] batch) {
            urgentCount += Batch.parseEnvelope(batch).isUrgent() ? 1 : 0;
            byteCount += batch.length;
        }

        void removeBatch(byte[] batch) {
            urgentCount -= Batch.parseEnvelope(batch).isUrgent() ? 1 : 0;
            byteCount -= batch.length;
        }

        @Override
        long getRank() {
            return queueId.isForRooms() ? computeRank(byteCount, urgentCount > 0) : 0;
        }

        @Override
        boolean mayUseHomes() {
            return quota.mayCopy(queueId.origin(), context.getScheduler().getNow());
        }

        @Override
        long getPollMillis() {
            boolean isWaiting = context.getScheduler().getNow() - lastProgressMillis > ACTIVE_MILLIS
                    && context.peers().findConnection(queueId.destination()) == null;
            return POLL_MILLIS * (1 + (isWaiting ? queues.size() / POLLS_PER_SECOND : 0));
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
