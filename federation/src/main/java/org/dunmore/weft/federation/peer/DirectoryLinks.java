package org.dunmore.weft.federation.peer;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.dunmore.weft.federation.admission.TokenBucket;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.ReportMessage;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the graph of connections connected, so that directory records reach servers that share no room with their
 * source (docs/internals/connections.md#directory-links). Every server stays connected to servers that rank above it.
 */
final class DirectoryLinks {
    /** Two, so that no single server, such as one with a stolen key, can withhold a record. */
    private static final int LINK_COUNT = 2;

    private static final int METERED_LINK_COUNT = 1;

    /** After a start, the connections to the seeds stay open for longer than this. */
    private static final long START_DELAY_MILLIS = 30_000;

    /** While servers keep starting, a join may need a descriptor that only the seeds have. */
    private static final long SEED_RELEASE_DELAY_MILLIS = 10_000;

    private static final long POLL_MILLIS = 1000;

    // Handshakes cost at most 400 bit/s, or 27 bit/s if metered, also if a peer closes each link.
    private static final double HANDSHAKES_PER_SECOND = 1.0 / 60;
    private static final double METERED_HANDSHAKES_PER_SECOND = 1.0 / 900;
    private static final int HANDSHAKE_BURST = 4;

    private final Scheduler scheduler;
    private final boolean metered;
    private final Peer self;
    private final Directory directory;
    private final DirectoryGossip gossip;
    private final ConnectionPlanner planner;
    private final UplinkMonitor uplink;
    private final Seeds seeds;
    private final Collection<Connection> connections;
    private final TokenBucket handshakes;
    private final Alarm alarm;
    private final long firstDialMillis;

    /** The connections that this server opened for the directory, and when each was last renewed. */
    private final Map<Connection, Long> renewedMillis = new LinkedHashMap<>();

    private @Nullable Peer target;
    private long targetSinceMillis;

    /** {@code connections} is a view of the open connections. */
    DirectoryLinks(
            NodeContext context,
            Directory directory,
            DirectoryGossip gossip,
            ConnectionPlanner planner,
            UplinkMonitor uplink,
            Seeds seeds,
            Collection<Connection> connections) {
        scheduler = context.scheduler();
        metered = context.settings().metered();
        self = directory.getPeer(context.getServerName());
        this.directory = directory;
        this.gossip = gossip;
        this.planner = planner;
        this.uplink = uplink;
        this.seeds = seeds;
        this.connections = connections;
        handshakes = new TokenBucket(metered ? METERED_HANDSHAKES_PER_SECOND : HANDSHAKES_PER_SECOND, HANDSHAKE_BURST);
        alarm = new Alarm(scheduler, this::requestLink);
        firstDialMillis = scheduler.getNow() + START_DELAY_MILLIS;
    }

    /** Keeps both ends from closing the links as idle, and replaces lost ones. Returns whether it sent a frame. */
    boolean renewLinks() {
        long now = scheduler.getNow();
        requestLink();
        closeCrowdedSeeds(now);
        renewedMillis.keySet().removeIf(connection -> !connection.isOpen());
        boolean sent = false;
        for (Map.Entry<Connection, Long> link : renewedMillis.entrySet()) {
            Connection connection = link.getKey();
            connection.markUsed();
            if (now - link.getValue() >= Heartbeats.getRenewalMillis(connection.getPeer(), metered)) {
                link.setValue(now);
                gossip.sendDigest(connection);
                sent = true;
            }
        }
        return sent;
    }

    /** Closes the unused connections to the seeds once other links replace them, long before they would be idle. */
    private void closeCrowdedSeeds(long now) {
        if (!prefersOtherLinks()
                || countLinks() < LINK_COUNT
                || directory.isIncomplete()
                || now - directory.getLastNewServerMillis() < SEED_RELEASE_DELAY_MILLIS) {
            return;
        }
        connections.stream()
                .filter(connection -> connection.outbound
                        && seeds.isSeed(connection.getPeer())
                        && !renewedMillis.containsKey(connection)
                        && connection.retainingRoomIds.isEmpty()
                        && connection.receivedDirectoryDigest == directory.getDigest()
                        && now - connection.lastUsedMillis >= SEED_RELEASE_DELAY_MILLIS)
                .toList()
                .forEach(connection -> connection.close(false, "other links replace the seed"));
    }

    /** A metered server saves the handshakes, and one without an address needs its seed. */
    private boolean prefersOtherLinks() {
        return seeds.isCrowded() && !metered && !self.getAddresses().isEmpty();
    }

    private long countLinks() {
        return connections.stream().filter(this::isLink).count();
    }

    private boolean isLink(Connection connection) {
        return ranksAboveSelf(connection.getPeer())
                && !(prefersOtherLinks()
                        && seeds.isSeed(connection.getPeer())
                        && !renewedMillis.containsKey(connection));
    }

    private void requestLink() {
        long now = scheduler.getNow();
        if (target != null && target.connection != null) {
            handshakes.spendTokens(now, 1);
            renewedMillis.put(target.connection, now);
            target = null;
        }
        long linkCount = countLinks();
        Predicate<Peer> filter =
                linkCount < (metered ? METERED_LINK_COUNT : LINK_COUNT) ? _ -> true : findReportLinkFilter();
        // A server without an address stays connected to its home relays and to a seed.
        if (filter == null || self.getAddresses().isEmpty()) {
            target = null;
            return;
        }
        if (target != null && target.getLastFailedAttemptMillis() >= targetSinceMillis) {
            target = null;
            if (linkCount == 0 && !handshakes.isHalfEmpty(now)) {
                // The other servers may have new addresses, or a firewall may admit only the seeds.
                handshakes.spendTokens(now, 1);
                seeds.requestConnections();
            }
        }
        boolean mayDial = now >= firstDialMillis || (prefersOtherLinks() && !directory.isIncomplete());
        if (target == null && mayDial && handshakes.getAvailableMillis(now) <= now) {
            target = findCandidate(now, filter);
            targetSinceMillis = now;
        }
        if (target != null && !(target.isOverWan() && uplink.isEarlyInHeal(now))) {
            planner.requestConnection(target, DialPriority.LAZY);
            alarm.wakeAfter(POLL_MILLIS);
        }
    }

    /**
     * Returns which peers would provide a missing link for reports, or null if none is missing. Earlier releases pass no
     * reports on, and a link within the site saves a copy of each on the site's uplink.
     */
    private @Nullable Predicate<Peer> findReportLinkFilter() {
        List<Peer> linkedPeers = connections.stream()
                .filter(connection -> connection.getPeer().reporting || !connection.lacksFeature(ReportMessage.FEATURE))
                .filter(this::isLink)
                .map(Connection::getPeer)
                .toList();
        if (linkedPeers.isEmpty()) {
            return peer -> peer.reporting;
        }
        return !metered && linkedPeers.stream().allMatch(Peer::isShared)
                ? peer -> peer.reporting && peer.getDistanceClass() == 0
                : null;
    }

    /** Each server has its own order, so the links form a shallow tree without a hub. */
    private @Nullable Peer findCandidate(long now, Predicate<Peer> filter) {
        return directory.getPeers().stream()
                .filter(peer -> filter.test(peer) && !peer.isConnected() && ranksAboveSelf(peer))
                .filter(peer -> peer.descriptor != null && directory.isCurrent(peer.descriptor.certificate()))
                .filter(peer -> !peer.isOnProbation(now))
                .min(Comparator.comparingLong(
                                (Peer peer) -> peer.hasFailed() ? peer.getLastFailedAttemptMillis() : Long.MIN_VALUE)
                        .thenComparing(Peer::isMetered)
                        .thenComparing(Peer::isShared)
                        .thenComparingLong(peer -> HashCommon.murmurHash3(peer.getNameHash() - self.getNameHash())))
                .orElse(null);
    }

    private boolean ranksAboveSelf(Peer peer) {
        return peer.ranksAbove(self);
    }
}
