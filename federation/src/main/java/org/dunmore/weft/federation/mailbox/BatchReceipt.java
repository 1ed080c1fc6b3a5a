package org.dunmore.weft.federation.mailbox;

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

    /** Returns the stored receipt of the queue, which is the one with the highest position. */
    static @Nullable BatchReceipt findReceipt(KeyValueStore store, QueueId queueId) {
        byte[] bytes = store.get(createKey(queueId));
        return bytes == null ? null : parseReceipt(bytes);
    }

    static long getAcknowledgedPosition(KeyValueStore store, QueueId queueId) {
        BatchReceipt receipt = findReceipt(store, queueId);
        return receipt == null ? 0 : receipt.position;
    }

    /** Returns whether this receipt has replaced the stored one. */
    boolean storeIfHighest(KeyValueStore store) {
        boolean isHighest = position > getAcknowledgedPosition(store, queueId);
        if (isHighest) {
            store.put(createKey(queueId), signedBytes);
        }
        return isHighest;
    }

    Message toMessage() {
        return new Message.Mailbox(new MailboxMessage.SignedReceipt(signedBytes));
    }

    private static byte[] createKey(QueueId queueId) {
        return queueId.write(Table.MAILBOX_RECEIPTS.startKey()).toByteArray();
    }
}
