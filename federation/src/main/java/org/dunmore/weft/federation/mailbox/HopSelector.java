package org.dunmore.weft.federation.mailbox;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.DialPriority;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.MailboxMessage.QueueId;
import org.jspecify.annotations.Nullable;

/**
 * Selects the connections for one queue: that to the destination, or else those to the servers that share an encrypted room with
 * both ends, because the room's events take those paths too. Many servers may then hold the queue, so only its origin's direct
 * connection crosses a link between sites at once. Any other does once the queue is stalled although that link has space.
 */
final class HopSelector {
    /** A queue without a receipt for this long is stalled. One for an unreachable destination is stalled at once. */
    private static final long STALL_MILLIS = 3000;

    /** After a heal or a congestion, the origin has one to three times this long to reach the destination. */
    private static final int GRACE_MILLIS = 15_000;

    /** A queue that is stalled for this long also uses a congested link. */
    private static final long MAX_STALL_MILLIS = 300_000;

    /** A stalled queue uses one more server of another site in each such interval. */
    private static final long FANOUT_INTERVAL_MILLIS = 15_000;

    private final MailboxContext context;
    private final MailboxPeers peers;
    private final QueueId queueId;
    private final long graceMillis;
    private long firstPosition;

    /** The server of another site from which the queue came. No other server of this site got it from there. */
    private @Nullable Peer remoteSource;

    private long lastProgressMillis;
    private long lastCongestionMillis = Scheduler.DISTANT_PAST;

    HopSelector(MailboxContext context, QueueId queueId) {
        this.context = context;
        this.queueId = queueId;
        peers = context.peers();
        graceMillis = (long) GRACE_MILLIS + context.getScheduler().drawRandom(2 * GRACE_MILLIS);
    }

    void setSource(Peer source) {
        remoteSource = source.isShared() ? source : null;
    }

    /** Also requests a connection to the destination. {@code position} is that of the queue's first batch. */
    List<Connection> selectHops(long position) {
        long now = context.getScheduler().getNow();
        if (position != firstPosition) {
            firstPosition = position;
            lastProgressMillis = now;
        }
        boolean isOwn = queueId.origin().equals(context.getServerName());
        Peer destination = peers.findPeer(queueId.destination());
        if (destination == null) {
            return List.of();
        }
        boolean sendsDirectly = isOwn || !destination.isShared() || getOverdueMillis(destination, now) >= 0;
        if (sendsDirectly) {
            peers.requestContact(
                    destination.getName(),
                    isOwn || !destination.isShared() ? DialPriority.REQUIRED : DialPriority.LAZY);
        }
        Connection direct = peers.findConnection(destination.getName());
        if (direct != null || !sendsDirectly) {
            return direct != null && sendsDirectly ? List.of(direct) : List.of();
        }
        return destination.isUnreachable() || remoteSource != null || now - lastProgressMillis >= STALL_MILLIS
                ? selectIntermediates(now)
                : List.of();
    }

    private List<Connection> selectIntermediates(long now) {
        List<Connection> hops = new ArrayList<>();
        int sharedCount = 0;
        for (String serverName : context.getHandler().listSharedRoomServers(queueId.origin(), queueId.destination())) {
            Connection connection = serverName.equals(queueId.origin()) ? null : peers.findConnection(serverName);
            if (connection != null && !connection.getPeer().isShared()) {
                hops.add(connection);
            } else if (connection != null
                    && !connection.getPeer().equals(remoteSource)
                    && getOverdueMillis(connection.getPeer(), now) >= sharedCount * FANOUT_INTERVAL_MILLIS) {
                sharedCount++;
                hops.add(connection);
            }
        }
        return hops;
    }

    /** Returns for how long the queue has been allowed to cross the link to {@code peer}, or a negative number. */
    private long getOverdueMillis(Peer peer, long now) {
        long stallStartMillis = Math.max(lastProgressMillis, peer.getRecoveredMillis());
        if (now - stallStartMillis < MAX_STALL_MILLIS
                && (peer.isPathSaturated() || peer.hasQueuedSince(now - STALL_MILLIS))) {
            lastCongestionMillis = now;
        }
        Peer destination = requireNonNull(peers.findPeer(queueId.destination()));
        // A dial that has failed since the heal shows that the heal has not reconnected the destination.
        long healMillis =
                destination.isUnreachable() && destination.getLastFailedAttemptMillis() > peer.getRecoveredMillis()
                        ? Scheduler.DISTANT_PAST
                        : peer.getRecoveredMillis();
        return now
                - Math.max(
                        lastProgressMillis + (destination.isUnreachable() || remoteSource != null ? 0 : STALL_MILLIS),
                        Math.max(healMillis, lastCongestionMillis) + graceMillis);
    }
}
