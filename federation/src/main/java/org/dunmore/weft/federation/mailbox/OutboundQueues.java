package org.dunmore.weft.federation.mailbox;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.serverlog.ChunkTable;
import org.dunmore.weft.core.store.Table;
import org.jspecify.annotations.Nullable;

/** This server's queue for each destination to which it has ever sent, and the quotas of their senders. */
final class OutboundQueues {
    private static final int MAX_BYTES_PER_SENDER_AND_DESTINATION = 16 << 20;
    private static final int MAX_BYTES_PER_SENDER = 64 << 20;

    private final MailboxContext context;
    private final ChunkTable payloads;
    private final RetainedPayloads retained;
    private final Map<String, OutboundQueue> queues = new TreeMap<>();

    OutboundQueues(MailboxContext context) {
        this.context = context;
        payloads = new ChunkTable(
                context.getStore(),
                Table.MAILBOX_PAYLOADS,
                key -> PayloadKey.decodeKey(key, 0).senderId());
        retained = new RetainedPayloads(context);
    }

    void loadQueues() {
        context.getStore()
                .streamKeys(Table.MAILBOX_EPOCHS.createKey())
                .forEach(key -> openQueue(new ByteReader(key, 1, key.length).readTrustedString()));
        payloads.streamKeys(new byte[0])
                .forEach(key -> openQueue(PayloadKey.decodeKey(key, 0).destination()));
        payloads.addReturnListener(bytes -> {
            PayloadKey key = PayloadKey.decodeKey(bytes, 0);
            OutboundQueue queue = findQueue(key.destination());
            if (queue == null) {
                openQueue(key.destination()).wakeQueue();
            } else {
                queue.handleReturnedPayload(key);
            }
        });
    }

    Collection<OutboundQueue> getQueues() {
        return queues.values();
    }

    @Nullable
    OutboundQueue findQueue(String destination) {
        return queues.get(destination);
    }

    boolean hasQuota(String senderId, String destination) {
        OutboundQueue queue = findQueue(destination);
        return (queue == null || queue.getUsage(senderId).byteCount() < MAX_BYTES_PER_SENDER_AND_DESTINATION)
                && getQueues().stream()
                                .mapToLong(other -> other.getUsage(senderId).byteCount())
                                .sum()
                        < MAX_BYTES_PER_SENDER;
    }

    void addPayload(String senderId, String destination, byte[] payload) {
        openQueue(destination).addPayload(senderId, payload);
    }

    /** Returns one task for each destination. */
    List<Runnable> listSweepTasks() {
        return queues.keySet().stream()
                .<Runnable>map(destination -> () -> retained.deleteOldPayloads(destination))
                .toList();
    }

    private OutboundQueue openQueue(String destination) {
        return queues.computeIfAbsent(destination, _ -> new OutboundQueue(context, destination, payloads, retained));
    }
}
