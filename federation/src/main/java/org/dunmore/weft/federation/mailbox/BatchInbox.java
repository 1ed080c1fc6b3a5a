package org.dunmore.weft.federation.mailbox;

import java.util.HashMap;
import java.util.Map;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.admission.TokenBucket;

/** Applies the batches for this server: each after its predecessor, and each payload once. */
final class BatchInbox {
    /** The payload IDs of an origin that are kept. They cover the payloads that it retains. */
    private static final int MAX_NUMBERS_PER_ORIGIN = 32_768;

    private static final int EVICTED_NUMBER_COUNT = 1024;

    // The uncompressed payloads of one origin: about 60 room keys a second.
    private static final int BYTES_PER_SECOND = 128 << 10;
    private static final int BURST_BYTES = 16 << 20;

    private final MailboxContext context;
    private final KeyValueStore store;
    private final Map<String, TokenBucket> budgetsByOrigin = new HashMap<>();

    BatchInbox(MailboxContext context) {
        this.context = context;
        store = context.getStore();
    }

    /** Takes a batch whose signature is verified. */
    BatchOutcome applyBatch(Batch batch, byte[] signedBytes) {
        String origin = batch.queueId().origin();
        if (!BatchReceipt.isAcknowledged(store, batch.queueId(), batch.position())
                && !BatchReceipt.isAcknowledged(store, batch.queueId(), batch.previousPosition())) {
            return BatchOutcome.UNUSABLE;
        }
        boolean isNew = !hasNumber(origin, batch.payloadId()) && !isForgottenReplay(batch);
        if (isNew) {
            long now = context.getScheduler().getNow();
            TokenBucket budget =
                    budgetsByOrigin.computeIfAbsent(origin, _ -> new TokenBucket(BYTES_PER_SECOND, BURST_BYTES));
            if (!context.getHandler().acceptsPayloads(origin) || !budget.tryAcquire(now)) {
                return BatchOutcome.DEFERRED;
            }
            byte[] payload = Batch.openPayload(context.node().identity().signingKey(), signedBytes);
            if (payload == null) {
                return BatchOutcome.UNUSABLE;
            }
            budget.spendTokens(now, Payloads.applyPayload(context, origin, payload));
            addNumber(origin, batch.payloadId());
        }

        BatchReceipt.signReceipt(context.signatures(), batch).storeIfHighest(store);
        return isNew ? BatchOutcome.NEW : BatchOutcome.DUPLICATE;
    }

    /** Returns whether the payload with the ID {@code number} is applied. */
    boolean hasNumber(String origin, long number) {
        return store.get(createKey(origin, number)) != null;
    }

    /** Returns whether the ID of the batch may have been evicted, and the receipts show that its position is not new. */
    private boolean isForgottenReplay(Batch batch) {
        String origin = batch.queueId().origin();
        return countNumbers(origin) > MAX_NUMBERS_PER_ORIGIN - EVICTED_NUMBER_COUNT
                && store.listKeys(createKey(origin, 0), createKey(origin, batch.payloadId()), 1)
                        .isEmpty()
                && BatchReceipt.mayBeAcknowledged(store, batch.queueId(), batch.position());
    }

    private int countNumbers(String origin) {
        byte[] storedCount = store.get(startKey(origin).toByteArray());
        return storedCount == null ? 0 : new ByteReader(storedCount).readVarint();
    }

    private void addNumber(String origin, long number) {
        byte[] countKey = startKey(origin).toByteArray();
        int count = countNumbers(origin);
        if (count >= MAX_NUMBERS_PER_ORIGIN) {
            store.listKeys(createKey(origin, 0), createKey(origin, Long.MAX_VALUE), EVICTED_NUMBER_COUNT)
                    .forEach(store::delete);
            count -= EVICTED_NUMBER_COUNT;
        }
        store.put(createKey(origin, number), new byte[0]);
        store.put(countKey, new ByteWriter().writeVarint(count + 1L).toByteArray());
    }

    private static byte[] createKey(String origin, long number) {
        return startKey(origin).writeLong(number).toByteArray();
    }

    private static ByteWriter startKey(String origin) {
        return Table.MAILBOX_APPLIED.startKey().writeString(origin);
    }
}
