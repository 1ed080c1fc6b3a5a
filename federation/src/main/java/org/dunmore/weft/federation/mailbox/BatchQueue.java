package org.dunmore.weft.federation.mailbox;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.wire.MailboxMessage;
import org.dunmore.weft.federation.wire.MailboxMessage.QueueId;
import org.jspecify.annotations.Nullable;

/** The unacknowledged batches from one origin to one destination. */
abstract class BatchQueue {
    private static final long POLL_MILLIS = 1000;

    final MailboxContext context;
    final QueueId queueId;
    private final Table table;
    private final Alarm alarm;
    private final Map<Connection, QueueLink> links = new LinkedHashMap<>();
    private final HopSelector hopSelector;
    private boolean pending;

    /** {@code table} has a row for each batch, under the queue's ID and the batch's position. */
    BatchQueue(MailboxContext context, QueueId queueId, Table table) {
        this.context = context;
        this.queueId = queueId;
        this.table = table;
        hopSelector = new HopSelector(context, queueId);
        alarm = new Alarm(context.getScheduler(), this::sendBatches);
    }

    /** Returns the signed batch at {@code position}, or null if it may not leave yet. */
    abstract byte @Nullable [] readBatch(long position);

    /** Runs before batches leave, and returns whether they may. */
    abstract boolean prepareQueue();

    final boolean isOwn() {
        return queueId.origin().equals(context.getServerName());
    }

    final void wakeQueue() {
        alarm.wakeNow();
    }

    final QueueLink openLink(Connection connection) {
        return links.computeIfAbsent(connection, _ -> new QueueLink(this, connection));
    }

    final Set<Connection> getConnections() {
        return links.keySet();
    }

    final void handleStatus(Connection connection, MailboxMessage.QueueStatus status) {
        QueueLink link = links.get(connection);
        if (link != null) {
            link.handleStatus(status);
            wakeQueue();
        }
    }

    /** Returns whether the queue had batches when it last ran. It reads no row. */
    final boolean isPending() {
        return pending;
    }

    final boolean isEmpty() {
        return findNextPosition(0) == 0;
    }

    /** Returns the least position above {@code position}, or 0. */
    final long findNextPosition(long position) {
        List<byte[]> keys = context.getStore().listKeys(createKey(position + 1), createKey(Long.MAX_VALUE), 1);
        return keys.isEmpty() ? 0 : getPosition(keys.getFirst());
    }

    /** Returns the greatest position below {@code position}, or 0. */
    final long findPreviousPosition(long position) {
        return Objects.requireNonNullElse(
                context.getStore().findLast(createKey(0), createKey(position), (key, _) -> getPosition(key)), 0L);
    }

    /** Returns the keys of the rows up to and including {@code endPosition}. */
    final List<byte[]> listKeys(long endPosition) {
        return context.getStore().listKeys(createKey(0), createKey(endPosition + 1), Integer.MAX_VALUE);
    }

    final byte[] createKey(long position) {
        return queueId.write(table.startKey()).writeLong(position).toByteArray();
    }

    static QueueId getQueueId(byte[] key) {
        return QueueId.read(new ByteReader(key, 1, key.length));
    }

    private static long getPosition(byte[] key) {
        return ByteReader.getLong(key, key.length - Long.BYTES);
    }

    private void sendBatches() {
        links.keySet().removeIf(connection -> !connection.isOpen());
        if (!prepareQueue()) {
            alarm.wakeAfter(POLL_MILLIS);
            return;
        }
        long firstPosition = findNextPosition(0);
        pending = firstPosition != 0;
        if (!pending) {
            return;
        }
        alarm.wakeAfter(POLL_MILLIS);
        hopSelector
                .selectHops(firstPosition)
                .forEach(connection -> openLink(connection).sendBatches());
    }
}
