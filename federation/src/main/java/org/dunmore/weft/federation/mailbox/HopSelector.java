package org.dunmore.weft.federation.mailbox;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.DialPriority;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.MailboxMessage.QueueId;
import org.jspecify.annotations.Nullable;

/**
 * Selects the connections for one queue: that to the destination, or else those to the {@link Homes}, and to the servers that
 * share an encrypted room with both ends, because the room's events take those paths too. Many servers may then hold the queue,
 * so only its origin and its homes cross a link between sites at once. Any other does once the queue is stalled although that
 * link has space.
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

    /** The second home waits this long for a queue's progress while the first delivers other queues. */
    private static final long MAX_SECOND_HOME_WAIT_MILLIS = 60_000;

    private final BatchQueue queue;
    private final MailboxContext context;
    private final MailboxPeers peers;
    private final Homes homes;
    private final HomeUpload homeUpload;
    private final QueueId queueId;
    private final long graceMillis;
    private long firstPosition;

    /** The server of another site from which the queue came. No other server of this site got it from there. */
    private @Nullable Peer remoteSource;

    private long lastProgressMillis;
    private long lastCongestionMillis = Scheduler.DISTANT_PAST;

    /** When a server other than the origin last sent a new batch, until the homes have been asked what they hold. */
    private long lastCopyMillis = Scheduler.DISTANT_PAST;

    /** The connection on which the destination has asked for this queue, once the queue has begun to use it. */
    private @Nullable Connection requestingConnection;

    HopSelector(BatchQueue queue) {
        this.queue = queue;
        context = queue.context;
        queueId = queue.queueId;
        homes = context.getHomes();
        homeUpload = new HomeUpload(queue, homes);
        peers = context.peers();
        graceMillis = (long) GRACE_MILLIS + context.getScheduler().drawRandom(2 * GRACE_MILLIS);
    }

    /** Returns after how long a transfer on {@code connection} counts as stalled. */
    static long getStallMillis(Connection connection) {
        return Math.max(STALL_MILLIS, connection.getPeer().getPeriodMillis());
    }

    void setSource(Peer source) {
        remoteSource = source.isShared() ? source : null;
        lastCopyMillis = source.getName().equals(queueId.origin())
                ? Scheduler.DISTANT_PAST
                : context.getScheduler().getNow();
    }

    /** Also requests a connection to the destination. {@code position} is that of the queue's first batch. */
    Collection<Connection> selectHops(long position) {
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
        Connection direct = peers.findConnection(destination.getName());
        boolean sendsDirectly = isOwn
                || !destination.isShared()
                || (direct != null && isRequested(direct, now))
                || (queueId.isForRooms() && !homes.isCamp(destination))
                || (mayDial(destination, direct) && getOverdueMillis(destination, now) >= 0);
        if (sendsDirectly) {
            peers.requestContact(
                    destination.getName(),
                    isOwn || !destination.isShared() || (queueId.isForRooms() && !homes.isCamp(destination))
                            ? DialPriority.REQUIRED
                            : DialPriority.LAZY);
        }
        if (direct != null && sendsDirectly) {
            // The connection of a camp that has gone offline can stay open until its first batch times out.
            return isOwn || !destination.isOverdue() || !queue.mayUseHomes()
                    ? List.of(direct)
                    : Stream.concat(Stream.of(direct), selectHomes(false, destination, now).stream())
                            .toList();
        }
        boolean isStalled = destination.isUnreachable() || now - lastProgressMillis >= STALL_MILLIS;
        Set<Connection> hops = new LinkedHashSet<>();
        // Keys must not lag behind the events that go through the homes.
        if ((isStalled || !isOwn || homes.replacesDial(destination)) && queue.mayUseHomes()) {
            hops.addAll(selectHomes(isOwn, destination, now));
        }
        if (sendsDirectly && !queueId.isForRooms() && (isStalled || remoteSource != null)) {
            hops.addAll(selectIntermediates(now));
        }
        return hops;
    }

    /** Every server of a hub holds room batches for each camp, so only that camp's candidates send them without a request. */
    private boolean mayDial(Peer destination, @Nullable Connection direct) {
        if (!queueId.isForRooms()) {
            return true;
        }
        List<Peer> candidates = homes.listSharedCandidates(destination);
        return (direct == null || homes.findRequest(direct) == null)
                && (candidates.isEmpty() || candidates.contains(homes.getSelf()));
    }

    /** The first home of a camp sends at once. The second learns of its progress from the receipts, and sends if that stalls or lasts long. */
    private boolean isRequested(Connection direct, long now) {
        Homes.Request request = homes.findRequest(direct);
        if (request != null) {
            long waitMillis = now - Math.max(lastProgressMillis, request.getReceivedMillis());
            long silenceMillis = Math.min(waitMillis, now - request.getLastReceiptMillis());
            if (request.isFirstHome()
                    || silenceMillis >= getStallMillis(direct)
                    || waitMillis >= MAX_SECOND_HOME_WAIT_MILLIS) {
                requestingConnection = direct;
            }
        }
        return direct.equals(requestingConnection);
    }

    /** A camp passes on only its own queues, because its uplink is thin. */
    private List<Connection> selectHomes(boolean isOwn, Peer destination, long now) {
        if (homes.isOwnSiteCamp()) {
            return isOwn ? homeUpload.selectHomes(now) : List.of();
        }
        Peer origin = context.peerManager().getDirectory().getPeer(queueId.origin());
        List<Connection> connections = homes.connectSharedHomes(origin, destination);
        if (lastCopyMillis == Scheduler.DISTANT_PAST) {
            return connections;
        }
        // The source is probably sending the same batches to the other homes.
        if (now - lastCopyMillis < STALL_MILLIS) {
            return List.of();
        }
        lastCopyMillis = Scheduler.DISTANT_PAST;
        connections.forEach(connection -> queue.openLink(connection).requestOffer());
        return connections;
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
