package org.dunmore.weft.federation.live;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.ConnectionPlanner;
import org.dunmore.weft.federation.peer.DialPriority;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.peer.PeerManager;
import org.dunmore.weft.federation.reconcile.RoomReplica;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.Message.Ping;
import org.jspecify.annotations.Nullable;

/** Finds a parent for a server that has none, or whose parent has fallen silent. */
final class ParentSearch {
    static final long POLL_MILLIS = 250;

    private static final long NEW_CONNECTION_MILLIS = 15_000;
    private static final int QUEUED_TIMEOUT_FACTOR = 3;
    private static final int MAX_FAILOVER_DIALS = 6;
    private static final int WIDER_LINK_PERIODS = 2;

    private final RoomReplica replica;
    private final PeerManager peers;
    private final DialRequests dials;
    private final RoomTopology topology;
    private final NeighborSelector selector;
    private final RelayPenalties penalties;

    /** The candidates being connected to while there is no parent, and when the last was added. */
    private final List<Peer> connecting = new ArrayList<>();

    private long connectingSinceMillis;
    private long startMillis = Scheduler.NEVER;

    ParentSearch(
            RoomReplica replica,
            PeerManager peers,
            DialRequests dials,
            RoomTopology topology,
            NeighborSelector selector,
            RelayPenalties penalties) {
        this.replica = replica;
        this.peers = peers;
        this.dials = dials;
        this.topology = topology;
        this.selector = selector;
        this.penalties = penalties;
    }

    /** Returns whether bytes from {@code peer} arrived after {@code millis}, or so shortly before that no cut lies between. */
    static boolean wasAliveAt(Peer peer, long millis) {
        Connection connection = peer.getConnection();
        return connection != null && connection.wasHeardSince(millis - 2 * POLL_MILLIS);
    }

    /**
     * See {@link Connection#isLate}. A new WAN connection has not measured its queue yet, so it must be overdue. On a full link
     * only a silent site counts, because new parents and direct packs would make further responses late (journal/late-on-full-links.md).
     */
    static boolean isLate(Peer peer) {
        Connection connection = peer.getConnection();
        return connection != null
                && connection.isLate()
                && (peer.isAtSilentSite() || connection.measureLiveQueueMillis() == 0)
                && (connection.isOverdue() || !hasNewConnection(peer, connection.getUnansweredSinceMillis()));
    }

    static boolean hasNewConnection(Peer peer, long millis) {
        return peer.isOverWan()
                && millis - requireNonNull(peer.getConnection()).getOpenedMillis() < NEW_CONNECTION_MILLIS;
    }

    /** A pong does not wake the room, so a new search is polled often. */
    long getNextPollMillis(long now) {
        long delayMillis = Math.max((now - startMillis) / 4, POLL_MILLIS / 16);
        return now + (connecting.isEmpty() ? delayMillis : Math.min(delayMillis, POLL_MILLIS));
    }

    void endSearch() {
        connecting.clear();
        startMillis = Scheduler.NEVER;
    }

    /** Returns a connected candidate, or else dials the next one. Those in this site get the first period. */
    @Nullable
    Peer findParent(long now) {
        startMillis = Math.min(startMillis, now);
        connecting.removeIf(peer -> peer.isUnreachable()
                || replica.isSuspended(peer)
                || !topology.getRanking().ranksAboveSelf(peer));
        boolean overdue = !connecting.isEmpty() && now - connectingSinceMillis > getTimeoutMillis(connecting.getLast());
        boolean farAllowed = overdue || connecting.size() > 1 || !selector.mayHaveLocalCandidate();
        for (Peer peer : Stream.concat(selector.getNeighbors().stream(), connecting.stream())
                .toList()) {
            if (peer.isConnected()
                    && !peer.isOverdue()
                    && !awaitsTopOfSite(peer, now)
                    && !awaitsWiderLink(peer, now)
                    && (!peer.isShared() || farAllowed || connecting.contains(peer))) {
                return peer;
            }
        }
        for (Peer neighbor : selector.getNeighbors()) {
            // A handshake with a near peer costs little, and after a cut any of them may be gone.
            boolean isAwaitedTop = topology.getRankInSite(neighbor) == 0
                    && connecting.stream().allMatch(peer -> awaitsTopOfSite(peer, now));
            if (!connecting.contains(neighbor)
                    && !awaitsWiderLink(neighbor, now)
                    && (!neighbor.isShared() || (farAllowed && (connecting.isEmpty() || overdue || isAwaitedTop)))) {
                connecting.add(neighbor);
                connectingSinceMillis = now;
                overdue = false;
            }
        }
        connecting.forEach(peer -> dials.requestConnection(peer, DialPriority.REQUIRED));
        connecting.stream().findFirst().ifPresent(dials::prioritizePeer);
        return null;
    }

    /**
     * Returns a replacement for {@code silentParent}. The cut that silenced it may have taken any other candidate, so
     * all are pinged at once and the first to respond is taken.
     */
    @Nullable
    Peer findSuccessor(Peer silentParent, long now) {
        startMillis = Math.min(startMillis, now);
        boolean farAllowed = !selector.mayHaveLocalCandidate()
                || (topology.mayLinkToOtherSites() && now - startMillis >= POLL_MILLIS);
        List<Peer> options = Stream.concat(
                        topology.getCandidates().stream().filter(peer -> peer.getDistanceClass() == 0),
                        selector.getUsableCandidates().stream()
                                .filter(peer -> farAllowed && peer.isShared())
                                .filter(peer -> topology.getRankInSite(peer) < RoomTopology.GATEWAY_COUNT
                                        || selector.getNeighbors().contains(peer)))
                .filter(peer -> !peer.equals(silentParent)
                        && !peer.isUnreachable()
                        && !isLate(peer)
                        && !penalties.isDemoted(peer, now))
                .toList();
        // Most cuts separate whole sites.
        List<Peer> likelyOptions = options.stream()
                .filter(peer -> !peer.isShared() || !peer.getSite().equals(silentParent.getSite()))
                .toList();
        // Between sites, a subscription that does not wait for the pong saves a round trip. The nearest fails soonest.
        Optional<Peer> nearest = likelyOptions.stream()
                .filter(peer -> peer.isShared() && peer.isConnected())
                .min(Comparator.comparingInt(topology::getRankInSite).thenComparingInt(Peer::getMinRoundTripMillis));
        long unansweredMillis = requireNonNull(silentParent.getConnection()).getUnansweredSinceMillis();
        for (Peer option : options) {
            Connection connection = option.getConnection();
            // Such bytes may have been in flight at the cut, so a third site is preferred to the parent's.
            boolean probablyAlive = connection != null
                    && isLate(silentParent)
                    && connection.wasHeardSince(unansweredMillis)
                    && (nearest.isEmpty() || likelyOptions.contains(option));
            if (probablyAlive || wasAliveAt(option, Math.max(startMillis, now - ConnectionPlanner.LEASE_MILLIS / 2))) {
                return option;
            }
            if (connection != null && connection.mayPing()) {
                connection.sendMessage(new Ping());
            }
        }
        if (nearest.isPresent() && isLate(silentParent)) {
            return nearest.get();
        }
        likelyOptions.stream()
                .limit(MAX_FAILOVER_DIALS)
                .forEach(peer -> dials.requestConnection(peer, DialPriority.REQUIRED));
        return null;
    }

    /** Behind a queue, a small room's second handshake would mostly delay the first ones of other rooms. */
    private long getTimeoutMillis(Peer candidate) {
        boolean yields = candidate.isOverWan()
                && selector.getParentPriority() != DialPriority.GAP
                && candidate.hasQueuedSince(candidate.getReachableSinceMillis());
        return (yields ? QUEUED_TIMEOUT_FACTOR : 1) * candidate.getHandshakePeriodMillis();
    }

    /** A camp's uplink or a saturated link would delay the room's gap, so in a heal the other candidates get time to connect. */
    private boolean awaitsWiderLink(Peer peer, long now) {
        return hasNarrowLink(peer, now)
                && peers.isHealing()
                && now - Math.max(startMillis, peer.getReachableSinceMillis())
                        < WIDER_LINK_PERIODS * peer.getHandshakePeriodMillis()
                && topology.getCandidates().stream()
                        .anyMatch(candidate -> !hasNarrowLink(candidate, now) && mayRespond(candidate, now));
    }

    private boolean hasNarrowLink(Peer peer, long now) {
        return topology.isAtRemoteCamp(peer) || penalties.saturatedLinks.isAvoided(peer, now);
    }

    private boolean mayRespond(Peer candidate, long now) {
        return topology.getRankInSite(candidate) < RoomTopology.GATEWAY_COUNT
                && (!candidate.isUnreachable() || peers.getPlanner().hasFailedBeforeHeal(candidate))
                && !isLate(candidate)
                && !replica.isSuspended(candidate)
                && !penalties.isDemoted(candidate, now);
    }

    /** Only the top member of a site knows which of the site's links are in use, so it gets time to answer too. */
    private boolean awaitsTopOfSite(Peer peer, long now) {
        return selector.getParentPriority() == DialPriority.GAP
                && topology.getRankInSite(peer) > 0
                && now - peer.getReachableSinceMillis() < peer.getPeriodMillis();
    }
}
