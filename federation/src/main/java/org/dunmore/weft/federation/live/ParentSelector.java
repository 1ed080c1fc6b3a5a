package org.dunmore.weft.federation.live;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.stream.Stream;
import org.dunmore.weft.federation.admission.Backoff;
import org.dunmore.weft.federation.live.ParentExchange.Failure;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.ConnectionPlanner;
import org.dunmore.weft.federation.peer.DialPriority;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.peer.PeerManager;
import org.dunmore.weft.federation.reconcile.RoomReplica;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.Message.LinkMode;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Holds a room's parent, and decides when it is replaced: if it is lost, silent or late, or if a better one exists. */
final class ParentSelector {
    private static final Logger LOG = LoggerFactory.getLogger(ParentSelector.class);

    /** A working parent is exchanged for an equally near one only after this long without a change or a large gap. */
    static final long SETTLE_MILLIS = 8000;

    /** The pings that compare two links add under 5% to the bytes of this many events. */
    private static final int EVENTS_PER_PING = 48;

    private final String serverName;
    private final PeerManager peers;
    private final DialRequests dials;
    private final RoomReplica replica;
    private final RoomTopology topology;
    private final RelayPenalties penalties;
    private final NeighborSelector selector;
    private final ParentSearch search;

    /** Delays the return to {@link #lastSilentParent}, which may fall silent again. */
    private final Backoff returnBackoff = new Backoff(SETTLE_MILLIS / 4, 16 * SETTLE_MILLIS);

    private @Nullable Peer lastSilentParent;
    private @Nullable Peer parent;
    private long parentSinceMillis;
    private long pongCheckMillis;
    private int lengthAtLastPing;
    private long lastPingMillis = Scheduler.DISTANT_PAST;

    /** A neighbor that has delivered what the tree did not, and how many events the parent had delivered by then. */
    private @Nullable Peer challenger;

    private long parentEventCount;

    ParentSelector(
            String serverName,
            PeerManager peers,
            DialRequests dials,
            RoomReplica replica,
            RoomTopology topology,
            RelayPenalties penalties) {
        this.serverName = serverName;
        this.peers = peers;
        this.dials = dials;
        this.replica = replica;
        this.topology = topology;
        this.penalties = penalties;
        selector = new NeighborSelector(replica, peers, dials, topology, penalties);
        search = new ParentSearch(replica, peers, dials, topology, selector, penalties);
    }

    /** Updates the parent and the neighbors, and returns when to call again. */
    long updateSelection(long now) {
        if (parent != null && !isUsable(parent)) {
            parent = null;
        }

        if (lastSilentParent != null && lastSilentParent.isUnreachable()) {
            // It was cut off, which says nothing about it as a relay.
            lastSilentParent = null;
        }
        replaceParentIfLate(now);
        boolean silent = isParentSilent(now);
        selector.selectNeighbors(parent, silent || (parent == null && mayReplaceSilentParent()), now);
        Peer successor = parent == null
                ? search.findParent(now)
                : silent ? search.findSuccessor(parent, now) : findBetterParent(parent, now);
        if (successor != null) {
            if (parent != null && ParentSearch.isLate(parent)) {
                lastSilentParent = parent;
                returnBackoff.recordFailure(now);
            }
            setParent(successor, now);
        }
        selector.requestLazyLinks(parent);
        if (parent == null
                ? !topology.getCandidates().isEmpty()
                : isParentSilent(now) || (isUnconfirmed(parent) && mayReplaceSilentParent())) {
            return search.getNextPollMillis(now);
        }
        search.endSearch();
        return now < pongCheckMillis ? pongCheckMillis : Scheduler.NEVER;
    }

    boolean isSettled() {
        return selector.isSettled(parent) && challenger == null;
    }

    boolean hasParent() {
        return parent != null;
    }

    boolean hasRespondingParent() {
        return parent != null && !ParentSearch.isLate(parent) && !isUnconfirmed(parent);
    }

    void clearParent() {
        parent = null;
    }

    /** Returns the parent and the lazy neighbors. */
    Stream<Peer> streamLinkedPeers() {
        return Stream.concat(Stream.ofNullable(parent), selector.getNeighbors().stream());
    }

    LinkMode getLinkMode(Peer peer) {
        if (peer.equals(parent)) {
            return LinkMode.EAGER;
        }
        return selector.getNeighbors().contains(peer) ? LinkMode.LAZY : LinkMode.NONE;
    }

    /** Records that {@code winner} has delivered events that the parent had not. */
    void recordLateParent(Peer winner) {
        if (parent != null) {
            challenger = winner;
            parentEventCount = parent.getDeliveredEventCount();
            replica.wakeNow();
        }
    }

    /** A new parent has one period in which to deliver an event, before a challenger replaces it. */
    private void replaceParentIfLate(long now) {
        Peer winner = challenger;
        if (parent == null || winner == null) {
            return;
        }
        if (now - parentSinceMillis <= parent.getPeriodMillis()) {
            challenger = parent.getDeliveredEventCount() == parentEventCount ? winner : null;
            return;
        }
        challenger = null;
        if (!penalties.isDemoted(winner, now) && isUsable(winner) && !penalties.isDemoted(parent, now)) {
            penalties.demoteInAllRooms(parent, now);
            setParent(winner, now);
        }
    }

    private boolean isUsable(Peer peer) {
        return peer.isConnected()
                && !replica.isSuspended(peer)
                && topology.getRanking().ranksAboveSelf(peer);
    }

    /** A parent that was taken in a failover responds to the subscription at once, unless the same cut has taken it. */
    private boolean isParentSilent(long now) {
        return parent != null
                && (ParentSearch.isLate(parent)
                        || (isUnconfirmed(parent)
                                && now - parentSinceMillis
                                        > requireNonNull(parent.getConnection()).getExpectedRoundTripMillis()
                                                + ParentSearch.POLL_MILLIS / 4))
                && mayReplaceSilentParent();
    }

    private boolean isUnconfirmed(Peer current) {
        return !ParentSearch.wasAliveAt(current, parentSinceMillis)
                && !ParentSearch.hasNewConnection(current, parentSinceMillis);
    }

    /**
     * A parent that delivers a gap may only be busy, or behind a full link, and catch-up goes around it. The report of a
     * gap counts only if packs have arrived, because a lost parent cannot end its report.
     */
    private boolean mayReplaceSilentParent() {
        Peer edgePeer = parent != null
                ? parent
                : selector.getNeighbors().stream().findFirst().orElse(null);
        if (edgePeer != null && topology.crossesCampUplink(edgePeer) && peers.yieldsToHeal()) {
            // A heal fills that uplink, and any other parent is behind the same queue.
            return false;
        }
        return !replica.isGapReported() || !peers.isReceivingGap() || (parent != null && parent.isAtSilentSite());
    }

    private @Nullable Peer findBetterParent(Peer current, long now) {
        List<Peer> neighbors = selector.getNeighbors();
        Peer alternative = neighbors.stream()
                .filter(peer -> peer.isConnected()
                        && !ParentSearch.isLate(peer)
                        && !wasRecentlySilent(peer, now)
                        && !peer.getSite().equals(current.getSite())
                        && !penalties.isDemoted(peer, now)
                        && !penalties.saturatedLinks.isAvoided(peer, now)
                        && (topology.isAtCamp(current) || !topology.isAtCamp(peer))
                        && topology.getRankInSite(peer) == 0)
                .findFirst()
                .orElse(null);
        if (alternative != null && current.isShared() && !replica.isGapReported()) {
            if (replica.getRoom().getLength() - lengthAtLastPing >= EVENTS_PER_PING && !peers.isHealing()) {
                lastPingMillis = now;
                lengthAtLastPing = replica.getRoom().getLength();
                requireNonNull(current.getConnection()).measureQueueDelay();
                requireNonNull(alternative.getConnection()).measureQueueDelay();
            }
            penalties.saturatedLinks.sampleLink(current, alternative, lastPingMillis, now);
            if (penalties.saturatedLinks.isAvoided(current, now)) {
                return alternative;
            }
        }
        boolean demoted = penalties.isDemoted(current, now);
        Peer preferred = neighbors.stream()
                .filter(peer -> demoted && peer.isConnected() && !penalties.isDemoted(peer, now))
                .findFirst()
                .orElse(neighbors.isEmpty() ? current : neighbors.getFirst());
        if ((demoted && !penalties.isDemoted(preferred, now)) || avoidsCampUplink(current, preferred)) {
            dials.requestConnection(preferred, DialPriority.REQUIRED);
        }
        Connection connection = preferred.getConnection();
        if (preferred.equals(current) || connection == null || !isWorthExchanging(current, preferred, now)) {
            return null;
        }
        // A connection that a cut has broken looks open until it is used.
        if (ParentSearch.wasAliveAt(preferred, Math.max(parentSinceMillis, now - ConnectionPlanner.LEASE_MILLIS / 2))) {
            return preferred;
        }
        connection.checkAlive(0);
        pongCheckMillis = now + ConnectionPlanner.LEASE_MILLIS / 2;
        return null;
    }

    private boolean wasRecentlySilent(Peer peer, long now) {
        return peer.equals(lastSilentParent) && now < returnBackoff.getEndMillis();
    }

    private boolean isWorthExchanging(Peer current, Peer preferred, long now) {
        if (penalties.isDemoted(preferred, now)
                || (penalties.saturatedLinks.isAvoided(preferred, now) && !penalties.isDemoted(current, now))
                || wasRecentlySilent(preferred, now)) {
            return false;
        }
        if (penalties.isDemoted(current, now)) {
            return now - replica.getLastBulkMillis() > current.getPeriodMillis();
        }
        Failure failure = penalties.wasDemoted(preferred)
                ? Failure.DEMOTED
                : preferred.equals(lastSilentParent) ? Failure.SILENT : Failure.NONE;

        if (failure == Failure.NONE && avoidsCampUplink(current, preferred)) {
            return true;
        }
        boolean hasBetterPath = avoidsCampUplink(current, preferred)
                || selector.getPathCost(preferred) < selector.getPathCost(current)
                || topology.getRankInSite(preferred) < topology.getRankInSite(current);
        return switch (ParentExchange.decideExchange(
                current.isShared(), preferred.isShared(), failure, hasBetterPath)) {
            case IMMEDIATE -> true;
            case WHEN_IDLE -> isIdle(current, now) && now - preferred.getReachableSinceMillis() > SETTLE_MILLIS;
            case NEVER -> false;
        };
    }

    /** A gap that {@code current} relayed would cross its uplink, which costs more than the packs that an exchange discards. */
    private boolean avoidsCampUplink(Peer current, Peer preferred) {
        return topology.isAtRemoteCamp(current)
                && !topology.isAtRemoteCamp(preferred)
                && !penalties.wasDemoted(preferred);
    }

    private boolean isIdle(Peer current, long now) {
        return !requireNonNull(current.getConnection()).isChunking()
                && !(current.isShared() && peers.yieldsToHeal())
                && !replica.isReceiving()
                && !replica.isGapReported()
                && now - Math.max(parentSinceMillis, replica.getLastBulkMillis()) > SETTLE_MILLIS;
    }

    private void setParent(Peer peer, long now) {
        LOG.debug(
                "{}: the parent in {} is now {}", serverName, replica.getRoom().getId(), peer.getName());
        parent = peer;
        challenger = null;
        parentSinceMillis = now;
        topology.markStale();
    }
}
