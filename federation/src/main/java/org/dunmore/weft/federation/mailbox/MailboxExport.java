package org.dunmore.weft.federation.mailbox;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.wire.MailboxMessage;
import org.dunmore.weft.federation.wire.MailboxMessage.QueueId;
import org.dunmore.weft.federation.wire.MailboxMessage.RecordVersion;
import org.dunmore.weft.federation.wire.Message;
import org.jspecify.annotations.Nullable;

/** The mailbox's messages for one bundle: the records, receipts and batches that its recipient can use or forward. */
public final class MailboxExport {
    private final MailboxContext context;
    private final RecordResponder responder;
    private final String recipient;

    /** It can be newer than the certificate in the directory. */
    private final ServerCertificate certificate;

    private final Iterator<byte[]> receiptKeys;
    private final ArrayDeque<BatchQueue> queues = new ArrayDeque<>();
    private long nextRecordId;
    private long exportedPosition;

    MailboxExport(
            MailboxContext context,
            RecordResponder responder,
            Stream<BatchQueue> allQueues,
            ServerCertificate certificate) {
        this.context = context;
        this.responder = responder;
        this.certificate = certificate;
        recipient = certificate.name();
        receiptKeys = context.getStore()
                .streamKeys(Table.MAILBOX_RECEIPTS.createKey())
                .iterator();
        allQueues
                .filter(queue -> !queue.queueId.isForRooms()
                        && isOnPath(queue.queueId, queue.queueId.destination())
                        && !queue.queueId.origin().equals(recipient))
                .forEach(queues::add);
    }

    public boolean hasWork() {
        return nextRecordId < IdRange.ALL.getEndId() || receiptKeys.hasNext() || !queues.isEmpty();
    }

    /** Runs one slice, which may yield no message. */
    public @Nullable Message readMessage() {
        if (nextRecordId < IdRange.ALL.getEndId()) {
            return readRecords();
        }
        if (receiptKeys.hasNext()) {
            BatchReceipt receipt =
                    BatchReceipt.parseReceipt(requireNonNull(context.getStore().get(receiptKeys.next())));
            return !receipt.queueId().isForRooms()
                            && isOnPath(receipt.queueId(), receipt.queueId().origin())
                    ? receipt.toMessage()
                    : null;
        }
        exportedPosition = queues.element().findNextPosition(exportedPosition);
        byte[] batch = exportedPosition == 0 ? null : readBatch(queues.element());
        if (batch == null) {
            queues.remove();
            exportedPosition = 0;
            return null;
        }
        return new Message.Mailbox(new MailboxMessage.SignedBatch(batch));
    }

    private byte @Nullable [] readBatch(BatchQueue queue) {
        return queue.queueId.destination().equals(recipient)
                ? queue.readBatch(exportedPosition, certificate)
                : queue.readBatch(exportedPosition);
    }

    private @Nullable Message readRecords() {
        List<RecordVersion> page = context
                .records()
                .listAllVersions(nextRecordId, IdRange.ALL.getEndId(), MailboxMessage.MAX_ELEMENT_COUNT)
                .stream()
                .map(entry -> new RecordVersion(entry.recordId(), 0))
                .toList();
        if (page.isEmpty()) {
            nextRecordId = IdRange.ALL.getEndId();
            return null;
        }
        MailboxMessage.RecordList list = responder.listRecords(0, page);
        nextRecordId = page.get(list.answeredCount() - 1).recordId() + 1;
        List<byte[]> records = list.records().stream()
                .filter(bytes -> isForRecipient(DeviceRecord.parseRecord(bytes)))
                .toList();
        return new Message.Mailbox(new MailboxMessage.RecordList(0, list.answeredCount(), records));
    }

    private boolean isForRecipient(DeviceRecord record) {
        return record.isListed()
                || context.getHandler().listRoomServers(record.getOwner()).contains(recipient);
    }

    /** Returns whether the recipient is {@code target}, is at its site, or shares an encrypted room with both ends. */
    private boolean isOnPath(QueueId queueId, String target) {
        return target.equals(recipient)
                || (!getSiteLabel(target).isEmpty() && getSiteLabel(target).equals(getSiteLabel(recipient)))
                || context.getHandler()
                        .listSharedRoomServers(queueId.origin(), queueId.destination())
                        .contains(recipient);
    }

    private String getSiteLabel(String serverName) {
        Peer peer = context.peers().findPeer(serverName);
        return peer == null ? "" : peer.getSiteLabel();
    }
}
