package org.dunmore.weft.federation.mailbox;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.core.serverlog.ChunkTable;
import org.dunmore.weft.core.serverlog.ReplicatedStore;
import org.dunmore.weft.core.serverlog.SerialNumbers;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.admission.TokenBucket;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.MailboxMessage.QueueId;
import org.jspecify.annotations.Nullable;

/**
 * This server's payloads for one destination. The payloads are in the server log. Their positions are only on this disk, and
 * are all replaced whenever a payload is inserted, so a receipt covers exactly the positions up to its own.
 */
final class OutboundQueue extends BatchQueue {

    // A hostile destination could otherwise have the queue sent again and again.
    private static final double REBUILDS_PER_SECOND = 1.0 / 600;
    private static final int REBUILD_BURST_COUNT = 16;

    /** A payload may overtake the backlog of another sender that is longer than its own sender's by this much. */
    private static final int MAX_LEAD_BYTES = 64 << 10;

    /** New positions repeat the batches in flight, so a backlog that drains within this time keeps its order. */
    private static final long REORDER_DELAY_MILLIS = 10_000;

    private final ReplicatedStore store;
    private final ChunkTable payloads;
    private final RetainedPayloads retained;
    private final byte[] epochKey;
    private final Map<String, Usage> usagesBySender = new HashMap<>();
    private final TokenBucket rebuildBudget = new TokenBucket(REBUILDS_PER_SECOND, REBUILD_BURST_COUNT);
    private long lastPosition;
    private long durablePosition;

    /** The highest position that a server other than the destination has claimed to hold in this run. */
    private long heldPosition;

    private boolean needsRebuild;
    private boolean needsRepetition;
    private boolean hasOpenSeries;

    /** The senders that have added a payload behind the backlog of another since the last reordering. */
    private final Set<String> delayedSenderIds = new HashSet<>();

    private long reorderMillis = Scheduler.NEVER;
    private boolean needsReordering;

    /** The version of the destination's {@link LossNotice} from which {@link #lossEpoch} was read. */
    private long noticeVersion;

    private long lossEpoch;

    /** The pending payloads of one sender. */
    record Usage(int byteCount, long lastPayloadId) {}

    OutboundQueue(MailboxContext context, String destination, ChunkTable payloads, RetainedPayloads retained) {
        super(context, new QueueId(context.getServerName(), destination), Table.MAILBOX_POSITIONS, 0, Long.MAX_VALUE);
        this.payloads = payloads;
        this.retained = retained;
        store = context.getStore();
        epochKey = Table.MAILBOX_EPOCHS.startKey().writeString(destination).toByteArray();
        lastPosition = findPreviousPosition(Long.MAX_VALUE);
        durablePosition = lastPosition;
        List<PayloadKey> keys = listPayloadKeys();
        keys.forEach(key -> addByteCount(key, key.byteCount()));
        needsRebuild = !keys.equals(listKeys(lastPosition).stream()
                .map(this::readPayloadKey)
                .sorted(Comparator.comparingLong(PayloadKey::payloadId))
                .toList());
    }

    Usage getUsage(String senderId) {
        return usagesBySender.getOrDefault(senderId, new Usage(0, 0));
    }

    void addPayload(String senderId, byte[] payload) {
        if (store.get(epochKey) == null) {
            store.put(epochKey, computeEpoch());
        }
        PayloadKey key = new PayloadKey(
                queueId.destination(), createSerialNumber(), MailboxContext.countBytes(payload), senderId);
        if (isBehindBacklog(senderId)) {
            delayedSenderIds.add(senderId);
        }
        putPayload(key, payload);
        appendPosition(key);
        releaseAfterSync();
    }

    @Override
    void recordHeldPosition(long position) {
        heldPosition = Math.clamp(position, heldPosition, Math.max(heldPosition, lastPosition));
    }

    /** Returns whether every batch has left this server. */
    boolean isHeldElsewhere() {
        return findNextPosition(heldPosition) == 0;
    }

    void handleReturnedPayload(PayloadKey key) {
        addByteCount(key, key.byteCount());
        needsRebuild = true;
        wakeQueue();
    }

    /** Repeats the retained payloads, unless the series of {@code position}, which the destination has refused, is replaced. */
    void handleLoss(long position) {
        needsRepetition |= hasBatches(Series.fromPosition(queueId, position), Batch.MAX_POSITION);
    }

    /** Returns whether {@code receipt} acknowledges any batch. */
    boolean applyReceipt(BatchReceipt receipt) {
        if (!hasBatches(receipt.getSeries(), receipt.position())) {
            return false;
        }
        BatchReceipt.deleteReceipts(store, queueId);
        receipt.storeIfHighest(store);
        List<byte[]> positionKeys = listKeys(receipt.position());
        positionKeys.forEach(positionKey -> removeBatch(positionKey, retained::addPayload));
        skipKeys(positionKeys);
        reorderIfDelayed();
        return true;
    }

    /** Only a receipt calls this, so the positions stay in a split, in which other servers hold copies of the batches. */
    private void reorderIfDelayed() {
        long now = context.getScheduler().getNow();
        delayedSenderIds.retainAll(usagesBySender.keySet());
        if (delayedSenderIds.isEmpty()) {
            reorderMillis = Scheduler.NEVER;
        } else if (reorderMillis == Scheduler.NEVER) {
            reorderMillis = now + REORDER_DELAY_MILLIS;
        } else if (now >= reorderMillis) {
            needsReordering = delayedSenderIds.stream().anyMatch(this::isBehindBacklog);
            needsRebuild |= needsReordering;
            delayedSenderIds.clear();
            reorderMillis = Scheduler.NEVER;
            wakeQueue();
        }
    }

    private boolean isBehindBacklog(String senderId) {
        int maxByteCount = getUsage(senderId).byteCount + MAX_LEAD_BYTES;
        return usagesBySender.values().stream().anyMatch(usage -> usage.byteCount > maxByteCount);
    }

    /** Orders {@code keys} by the bytes of their sender up to each, which keeps the order of each sender. */
    private static List<PayloadKey> interleaveSenders(List<PayloadKey> keys) {
        Map<String, Integer> byteCountsBySender = new HashMap<>();
        Map<PayloadKey, Integer> endOffsets = new HashMap<>();
        keys.forEach(
                key -> endOffsets.put(key, byteCountsBySender.merge(key.senderId(), key.byteCount(), Integer::sum)));
        return keys.stream().sorted(Comparator.comparing(endOffsets::get)).toList();
    }

    @Override
    boolean prepareQueue() {
        byte[] epoch = computeEpoch();
        boolean isEpochCurrent = !needsRepetition && Arrays.equals(epoch, store.get(epochKey));
        if (!context.serverLog().areRoomsReady()
                || (!context.isStorageAvailable() && (needsRebuild || !isEpochCurrent))) {
            return false;
        }
        if (!isEpochCurrent) {
            if (!rebuildBudget.tryAcquire(context.getScheduler().getNow())) {
                return false;
            }
            store.put(epochKey, epoch);
            needsRepetition = false;
            BatchReceipt.deleteReceipts(store, queueId);
            retained.movePayloads(queueId.destination(), this::putPayload);
        }
        if (needsRebuild || !isEpochCurrent) {
            needsRebuild = false;
            hasOpenSeries = false;
            List<byte[]> positionKeys = listKeys(lastPosition);
            positionKeys.forEach(store::delete);
            skipKeys(positionKeys);
            (needsReordering ? interleaveSenders(listPayloadKeys()) : listPayloadKeys()).forEach(this::appendPosition);
            needsReordering = false;
            releaseAfterSync();
        }
        return true;
    }

    @Override
    byte @Nullable [] readBatch(long position, @Nullable ServerCertificate recipient) {
        if (recipient == null || needsRebuild || position > durablePosition) {
            return null;
        }
        PayloadKey key = readPayloadKey(createKey(position));
        BatchReceipt receipt = BatchReceipt.findLastReceipt(store, queueId);
        return new Batch(
                        queueId,
                        position,
                        findPreviousPosition(position),
                        key.payloadId(),
                        receipt == null ? 0 : receipt.position(),
                        (long) context.node().identity().certificate().generation() + recipient.generation())
                .sealPayload(
                        context,
                        recipient.key(),
                        Payloads.expandPayload(
                                context, queueId.destination(), requireNonNull(payloads.findRow(key.encodeKey()))));
    }

    /** The result changes when the destination has lost data, or the copies on other servers are for a replaced key. */
    private byte[] computeEpoch() {
        ServerCertificate recipient = context.signatures().findCertificate(queueId.destination());
        return new ByteWriter()
                .writeVarint(getLossEpoch())
                .writeVarint(recipient == null ? 0 : recipient.generation())
                .writeVarint(context.node().identity().certificate().generation())
                .toByteArray();
    }

    private long getLossEpoch() {
        long version = context.records().getVersion(DeviceRecord.computeId(queueId.destination()));
        if (version != noticeVersion) {
            noticeVersion = version;
            lossEpoch = LossNotice.fromRecord(context.records().findRecord(queueId.destination()))
                    .getEpoch(queueId.origin());
        }
        return lossEpoch;
    }

    private boolean hasBatches(Series series, long maxPosition) {
        long position = findNextPosition(series.startPosition() - 1);
        return position != 0 && position <= maxPosition && series.containsPosition(position);
    }

    private void removeBatch(byte[] positionKey, BiConsumer<PayloadKey, byte[]> target) {
        PayloadKey key = readPayloadKey(positionKey);
        byte[] payload = payloads.findRow(key.encodeKey());
        if (payload != null) {
            target.accept(key, payload);
            store.runDeferrableWrites(() -> payloads.deleteRow(key.encodeKey()));
            addByteCount(key, -key.byteCount());
        }
        store.delete(positionKey);
    }

    private void putPayload(PayloadKey key, byte[] payload) {
        if (payloads.findRow(key.encodeKey()) == null) {
            store.runDeferrableWrites(() -> payloads.putRow(key.encodeKey(), payload));
            addByteCount(key, key.byteCount());
        }
    }

    private void appendPosition(PayloadKey key) {
        lastPosition =
                hasOpenSeries ? lastPosition + 1 : Series.drawStartPosition(context.getScheduler(), lastPosition);
        hasOpenSeries = true;
        store.put(createKey(lastPosition), key.encodeKey());
    }

    private void releaseAfterSync() {
        long position = lastPosition;
        context.getScheduler().runAfterSync(() -> {
            durablePosition = position;
            wakeQueue();
        });
    }

    private void addByteCount(PayloadKey key, int difference) {
        Usage usage = getUsage(key.senderId());
        int byteCount = usage.byteCount + difference;
        usagesBySender.compute(
                key.senderId(),
                (_, _) -> byteCount == 0 ? null : new Usage(byteCount, Math.max(usage.lastPayloadId, key.payloadId())));
    }

    private List<PayloadKey> listPayloadKeys() {
        return payloads.streamKeys(PayloadKey.createPrefix(queueId.destination()))
                .map(key -> PayloadKey.decodeKey(key, 0))
                .toList();
    }

    private PayloadKey readPayloadKey(byte[] positionKey) {
        return PayloadKey.decodeKey(requireNonNull(store.get(positionKey)), 0);
    }

    private long createSerialNumber() {
        return SerialNumbers.createNumber(store, context.getScheduler().getWallMillis());
    }
}
