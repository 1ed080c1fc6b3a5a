package org.dunmore.weft.federation.mailbox;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.wire.MailboxMessage;
import org.dunmore.weft.federation.wire.MailboxMessage.QueueId;
import org.jspecify.annotations.Nullable;

/** The unacknowledged batches from one origin to one destination. */
abstract class BatchQueue {
    static final long POLL_MILLIS = 1000;

    final MailboxContext context;
    final QueueId queueId;
    private final Table table;
    private final long endPosition;
    private final Alarm alarm;
    private final Map<Connection, QueueLink> links = new LinkedHashMap<>();
    private final HopSelector hopSelector;
    private boolean pending;

    /** No row is below it. A scan from an earlier key would step over the storage engine's tombstone of each deleted row. */
    private long startPosition;

    /** {@code table} has a row for each batch, under the queue's ID and the batch's position. {@code endPosition} is exclusive. */
    BatchQueue(MailboxContext context, QueueId queueId, Table table, long startPosition, long endPosition) {
        this.startPosition = startPosition;
        this.endPosition = endPosition;
        this.context = context;
        this.queueId = queueId;
        this.table = table;
        hopSelector = new HopSelector(this);
        alarm = new Alarm(context.getScheduler(), this::sendBatches);
    }

    /** Returns the signed batch at {@code position}, or null if it may not leave yet. The origin encrypts it to {@code recipient}. */
    abstract byte @Nullable [] readBatch(long position, @Nullable ServerCertificate recipient);

    final byte @Nullable [] readBatch(long position) {
        return readBatch(position, context.signatures().findCertificate(queueId.destination()));
    }

    /** Runs before batches leave, and returns whether they may. */
    abstract boolean prepareQueue();

    boolean mayUseHomes() {
        return true;
    }

    /** Returns after how long the queue selects its hops again, unless something wakes it. */
    long getPollMillis() {
        return POLL_MILLIS;
    }

    /** Returns whether a new connection to {@code peer} should wake the queue. */
    final boolean mayUsePeer(Peer peer) {
        return peer.getName().equals(queueId.destination()) || getPollMillis() == POLL_MILLIS;
    }

    final boolean isOwn() {
        return queueId.origin().equals(context.getServerName());
    }

    final void wakeQueue() {
        alarm.wakeNow();
    }

    final void setSource(Peer source) {
        hopSelector.setSource(source);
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
        List<byte[]> keys = context.getStore()
                .listKeys(createKey(Math.clamp(position + 1, startPosition, endPosition)), createKey(endPosition), 1);
        return keys.isEmpty() ? 0 : getPosition(keys.getFirst());
    }

    /** Returns the greatest position below {@code position}, or 0. */
    final long findPreviousPosition(long position) {
        return Objects.requireNonNullElse(
                context.getStore()
                        .findLast(
                                createKey(startPosition),
                                createKey(Math.clamp(position, startPosition, endPosition)),
                                (key, _) -> getPosition(key)),
                0L);
    }

    /** Returns the keys of the rows up to and including {@code lastPosition}. */
    final List<byte[]> listKeys(long lastPosition) {
        return context.getStore()
                .listKeys(
                        createKey(startPosition),
                        createKey(Math.clamp(lastPosition + 1, startPosition, endPosition)),
                        Integer.MAX_VALUE);
    }

    /** Records that the rows {@code keys} of {@link #listKeys} are deleted. Later rows must have higher positions. */
    final void skipKeys(List<byte[]> keys) {
        if (!keys.isEmpty()) {
            startPosition = getPosition(keys.getLast()) + 1;
        }
    }

    final byte[] createKey(long position) {
        return queueId.write(table.startKey()).writeLong(position).toByteArray();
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
        alarm.wakeAfter(getPollMillis());
        hopSelector
                .selectHops(firstPosition)
                .forEach(connection -> openLink(connection).sendBatches());
    }
}
