package org.dunmore.weft.federation.mailbox;

import java.util.Arrays;
import java.util.List;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.wire.MailboxMessage;
import org.dunmore.weft.federation.wire.MailboxMessage.QueueId;
import org.dunmore.weft.federation.wire.Message;
import org.jspecify.annotations.Nullable;

/** A destination's signed statement that it has stored the batch at {@code position}, and so all that this batch follows. */
record BatchReceipt(QueueId queueId, long position, byte[] signedBytes) {
    private static final int MAX_SERIES_PER_QUEUE = 32;

    static BatchReceipt signReceipt(Signatures signatures, Batch batch) {
        return parseReceipt(signatures.appendSignature(
                Signatures.Domain.RECEIPT,
                batch.queueId().write(new ByteWriter()).writeVarint(batch.position())));
    }

    static BatchReceipt parseReceipt(byte[] signedBytes) {
        ByteReader reader = Signatures.openFields(signedBytes);
        BatchReceipt receipt = new BatchReceipt(QueueId.read(reader), Batch.readPosition(reader), signedBytes);
        reader.requireEnd();
        return receipt;
    }

    /** Returns the stored receipt of the queue's last series. */
    static @Nullable BatchReceipt findLastReceipt(KeyValueStore store, QueueId queueId) {
        byte[] prefix = startKey(queueId).toByteArray();
        return store.findLast(prefix, KeyValueStore.createEndKey(prefix), (_, bytes) -> parseReceipt(bytes));
    }

    /** Returns the receipt with the highest position in {@code series}. */
    static @Nullable BatchReceipt findReceipt(KeyValueStore store, Series series) {
        byte[] bytes = store.get(createKey(series));
        return bytes == null ? null : parseReceipt(bytes);
    }

    static long getAcknowledgedPosition(KeyValueStore store, Series series) {
        BatchReceipt receipt = findReceipt(store, series);
        return receipt == null ? 0 : receipt.position;
    }

    /** Returns whether {@code position} is 0 or a stored receipt covers it. */
    static boolean isAcknowledged(KeyValueStore store, QueueId queueId, long position) {
        return position == 0 || position <= getAcknowledgedPosition(store, Series.fromPosition(queueId, position));
    }

    /** Like {@link #isAcknowledged}, but also true for a series whose receipt later ones have displaced. */
    static boolean mayBeAcknowledged(KeyValueStore store, QueueId queueId, long position) {
        byte[] key = createKey(Series.fromPosition(queueId, position));
        List<byte[]> keys = store.listKeys(startKey(queueId).toByteArray());
        return isAcknowledged(store, queueId, position)
                || (keys.size() >= MAX_SERIES_PER_QUEUE && Arrays.compareUnsigned(key, keys.getFirst()) < 0);
    }

    static void deleteReceipts(KeyValueStore store, QueueId queueId) {
        store.listKeys(startKey(queueId).toByteArray()).forEach(store::delete);
    }

    static void deleteReceipt(KeyValueStore store, Series series) {
        store.delete(createKey(series));
    }

    Series getSeries() {
        return Series.fromPosition(queueId, position);
    }

    /** Returns whether this receipt has replaced the stored one of its series. */
    boolean storeIfHighest(KeyValueStore store) {
        long storedPosition = getAcknowledgedPosition(store, getSeries());
        if (position <= storedPosition) {
            return false;
        }
        if (storedPosition == 0) {
            store.listKeys(startKey(queueId).toByteArray()).reversed().stream()
                    .skip(MAX_SERIES_PER_QUEUE - 1)
                    .forEach(store::delete);
        }
        store.put(createKey(getSeries()), signedBytes);
        return true;
    }

    Message toMessage() {
        return new Message.Mailbox(new MailboxMessage.SignedReceipt(signedBytes));
    }

    private static byte[] createKey(Series series) {
        return startKey(series.queueId()).writeLong(series.startPosition()).toByteArray();
    }

    private static ByteWriter startKey(QueueId queueId) {
        return queueId.write(Table.MAILBOX_RECEIPTS.startKey());
    }
}
