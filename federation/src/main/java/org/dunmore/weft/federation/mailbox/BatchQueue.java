package org.dunmore.weft.federation.mailbox;

import java.util.Collection;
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

    private static final int URGENT_DISCOUNT = 256;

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

    /** Returns whether {@link #extendQueue} has content. */
    boolean hasUnqueuedContent() {
        return false;
    }

    /** Adds a batch if there is content. A link calls it when it could send one, so that the content is as late as possible. */
    void extendQueue() {}

    /** Records that a server other than the destination claims to hold the batches up to {@code position}. */
    void recordHeldPosition(long position) {}

    /** Returns the order among the queues that wait for one window. The least is first. */
    long getRank() {
        return 0;
    }

    /** Ranks a queue of rooms by its bytes, so that short ones are first. The discount bounds what a false flag gains. */
    static long computeRank(long byteCount, boolean isUrgent) {
        return 1 + (isUrgent ? byteCount / URGENT_DISCOUNT : byteCount);
    }

    /** Returns the connections on which the queue may send now. {@code firstPosition} is 0 if it has no batch yet. */
    Collection<Connection> selectHops(long firstPosition) {
        return hopSelector.selectHops(firstPosition);
    }

    /** Returns whether the peer of {@code connection} knows this kind of queue. */
    final boolean acceptsHop(Connection connection) {
        return !queueId.isForRooms() || connection.hasFeature(MailboxMessage.HomeRequest.FEATURE);
    }

    boolean mayUseHomes() {
        return true;
    }

    /** Returns after how long the queue selects its hops again, unless something wakes it. */
    long getPollMillis() {
        return POLL_MILLIS;
    }

    /** Returns whether a new connection to {@code peer} should wake the queue. */
    final boolean mayUsePeer(Peer peer) {
        return isOwn() || peer.getName().equals(queueId.destination()) || getPollMillis() == POLL_MILLIS;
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
        pending = firstPosition != 0 || hasUnqueuedContent();
        if (!pending) {
            return;
        }
        alarm.wakeAfter(getPollMillis());
        selectHops(firstPosition).stream()
                .filter(this::acceptsHop)
                .forEach(connection -> openLink(connection).sendBatches());
    }
}
