package org.dunmore.weft.federation.mailbox;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.dunmore.weft.federation.admission.TokenBucket;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.wire.MailboxMessage;
import org.dunmore.weft.federation.wire.MailboxMessage.RecordVersion;
import org.dunmore.weft.federation.wire.Message;

/** Answers peers' requests for records, within a rate for each peer. */
final class RecordResponder {
    private static final int MAX_QUEUED_REQUESTS = 64;
    private static final int WAN_BYTES_PER_SECOND = 16 << 10;
    private static final int BURST_BYTES = 256 << 10;

    /** A byte within a LAN counts as this fraction of one over a WAN. */
    private static final double LAN_BYTE_WEIGHT = 1.0 / 64;

    /** A reply takes no further record once it has this size, because live events wait behind it. */
    private static final int MAX_PAGE_BYTES = 8 << 10;

    /** The size that stands for the work and the bytes of a summary. */
    private static final int BASE_REPLY_BYTES = 1024;

    private final MailboxContext context;
    private final Map<Peer, RequestQueue> queues = new HashMap<>();

    RecordResponder(MailboxContext context) {
        this.context = context;
    }

    void handleRequest(Connection connection, MailboxMessage.Request request) {
        RequestQueue queue = queues.computeIfAbsent(connection.getPeer(), _ -> new RequestQueue());
        Supplier<MailboxMessage.Reply> replyFactory = switch (request) {
            case MailboxMessage.RangeRequest(int requestId, int depth, long prefix) -> {
                IdRange range = new IdRange(depth, prefix);
                yield () -> summarizeRange(requestId, range);
            }
            case MailboxMessage.RecordRequest(int requestId, List<RecordVersion> heldVersions) ->
                () -> answerRequest(requestId, heldVersions);
        };
        if (queue.replies.size() < MAX_QUEUED_REQUESTS) {
            queue.replies.add(new QueuedReply(connection, replyFactory));
            queue.alarm.wakeNow();
        }
    }

    MailboxMessage.RecordList listRecords(int requestId, List<RecordVersion> heldVersions) {
        List<byte[]> records = new ArrayList<>();
        int answeredCount = 0;
        for (int byteCount = 0; answeredCount < heldVersions.size() && byteCount < MAX_PAGE_BYTES; answeredCount++) {
            RecordVersion held = heldVersions.get(answeredCount);
            DeviceRecord record = context.records().getVersion(held.recordId()) > held.version()
                    ? context.records().findRecord(held.recordId())
                    : null;
            if (record != null) {
                records.add(record.signedBytes());
                byteCount += record.signedBytes().length;
            }
        }
        return new MailboxMessage.RecordList(requestId, answeredCount, records);
    }

    /** A locked log may hold keys that the new key has not signed. The count 0 says that an absent record proves nothing. */
    private MailboxMessage.RecordList answerRequest(int requestId, List<RecordVersion> heldVersions) {
        MailboxMessage.RecordList list = listRecords(requestId, heldVersions);
        return context.serverLog().awaitsRecoveryKey()
                ? new MailboxMessage.RecordList(requestId, 0, list.records())
                : list;
    }

    private MailboxMessage.RangeSummary summarizeRange(int requestId, IdRange range) {
        List<RecordVersion> versions = context.records()
                .listVersions(range.getStartId(), range.getEndId(), MailboxMessage.MAX_ELEMENT_COUNT + 1);
        return versions.size() <= MailboxMessage.MAX_ELEMENT_COUNT
                ? new MailboxMessage.RangeSummary(requestId, List.of(), versions)
                : new MailboxMessage.RangeSummary(
                        requestId,
                        IntStream.range(0, IdRange.PART_COUNT)
                                .mapToObj(index -> context.records().computeDigest(range.getPart(index)))
                                .toList(),
                        List.of());
    }

    private record QueuedReply(Connection connection, Supplier<MailboxMessage.Reply> factory) {}

    private final class RequestQueue {
        final ArrayDeque<QueuedReply> replies = new ArrayDeque<>();
        final Alarm alarm = new Alarm(context.getScheduler(), this::sendReplies);
        private final TokenBucket byteBudget = new TokenBucket(WAN_BYTES_PER_SECOND, BURST_BYTES);

        private void sendReplies() {
            long now = context.getScheduler().getNow();
            while (!replies.isEmpty() && byteBudget.getAvailableMillis(now) <= now) {
                QueuedReply queued = replies.remove();
                MailboxMessage.Reply reply = queued.factory.get();
                int recordBytes = reply instanceof MailboxMessage.RecordList list
                        ? list.records().stream()
                                .mapToInt(bytes -> bytes.length)
                                .sum()
                        : 0;
                byteBudget.spendTokens(
                        now,
                        (BASE_REPLY_BYTES + recordBytes)
                                * (queued.connection.getPeer().isOverWan() ? 1 : LAN_BYTE_WEIGHT));
                queued.connection.sendMessage(new Message.Mailbox(reply));
            }
            if (!replies.isEmpty()) {
                alarm.wakeAt(byteBudget.getAvailableMillis(now));
            }
        }
    }
}
