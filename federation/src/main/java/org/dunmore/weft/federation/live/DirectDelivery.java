package org.dunmore.weft.federation.live;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.peer.SiteMap;
import org.dunmore.weft.federation.reconcile.LinkState;
import org.dunmore.weft.federation.reconcile.RoomLink;
import org.dunmore.weft.federation.reconcile.RoomReplica;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.Message.DirectPack;
import org.dunmore.weft.federation.wire.Message.LinkMode;
import org.jspecify.annotations.Nullable;

/**
 * Sends a room's live events directly to the other sites while a tree edge between sites has failed
 * (docs/internals/live.md#direct-delivery). The sender notices that failure first, so the receivers need not.
 */
final class DirectDelivery {
    /** By then the heartbeats of a silent receiver have revealed the cut. */
    private static final long MAX_DURATION_MILLIS = 20_000;

    /** A higher {@link SiteMap#getCapacityClass} stands for less than 500 kbit/s. */
    private static final int MAX_CAPACITY_CLASS = 2;

    private record EdgeFailure(Peer peer, long unansweredSinceMillis) {}

    private final RoomReplica replica;
    private final RoomTopology topology;
    private final PresenceMap presence;
    private final SiteMap sites;
    private @Nullable EdgeFailure failure;
    private long lastDirectEventMillis = Scheduler.DISTANT_PAST;

    DirectDelivery(RoomReplica replica, RoomTopology topology, PresenceMap presence, SiteMap sites) {
        this.replica = replica;
        this.topology = topology;
        this.presence = presence;
        this.sites = sites;
    }

    /** Only the first pack of a series counts, or two sites would keep each other sending. */
    void recordDirectEvents(long now) {
        if (now - lastDirectEventMillis > MAX_DURATION_MILLIS) {
            lastDirectEventMillis = now;
            replica.wakeNow();
        }
    }

    /** Call it before the tree replaces its silent edges. */
    void detectFailure(long now) {
        if (failure != null && now - failure.unansweredSinceMillis >= MAX_DURATION_MILLIS) {
            failure = null;
        }
        for (RoomLink link : replica.getActiveLinks()) {
            Peer peer = link.getPeer();
            if (isSilent(peer)
                    && link.getState().isTreeEdge()
                    && hasWideLink(peer)
                    && (failure == null || !isCurrent(failure))) {
                failure = new EdgeFailure(
                        peer, requireNonNull(peer.getConnection()).getUnansweredSinceMillis());
            }
        }
    }

    /** Selects the highest-ranked eligible neighbor at each other site, and returns when to call again. */
    long updateTargets(long now) {
        EdgeFailure current = failure;
        if (current == null || !replica.isJoined() || replica.getRoom().isDeleted()) {
            replica.getDirectSenders().setTargets(List.of(), now);
            return Scheduler.NEVER;
        }
        Set<String> coveredSites = new HashSet<>(Set.of(current.peer.getSite()));
        List<LinkState> targets = replica.getActiveLinks().stream()
                .map(RoomLink::getState)
                .filter(link -> isEligible(link, now)
                        && (isSilent(current.peer) || presence.getAbsences().containsKey(link.getPeer())))
                .sorted(Comparator.comparingInt(link -> topology.getRanking().getIndex(link.getPeer())))
                .filter(link -> coveredSites.add(link.getPeer().getSite()))
                .toList();
        // The cut may also have destroyed events on their way from the lost site to a target.
        long inFlightMillis = 2L * current.peer.getMinRoundTripMillis()
                + targets.stream()
                        .mapToInt(link -> link.getPeer().getMinRoundTripMillis())
                        .max()
                        .orElse(0);
        replica.getDirectSenders().setTargets(targets, current.unansweredSinceMillis - inFlightMillis);
        return current.unansweredSinceMillis + MAX_DURATION_MILLIS;
    }

    /** A lost packet causes a short failure. The backlog of a later one must not start at that time. */
    private boolean isCurrent(EdgeFailure recorded) {
        return isSilent(recorded.peer)
                && requireNonNull(recorded.peer.getConnection()).getUnansweredSinceMillis()
                        <= recorded.unansweredSinceMillis;
    }

    /** Once another site has noticed a cut, this server does not wait for a delayed acknowledgement. */
    private boolean isSilent(Peer peer) {
        Connection connection = peer.getConnection();
        return ParentSearch.isLate(peer)
                || (connection != null
                        && lastDirectEventMillis
                                > connection.getUnansweredSinceMillis() + peer.getMinRoundTripMillis() / 2);
    }

    private boolean isEligible(LinkState link, long now) {
        Connection connection = link.getConnection();
        Peer peer = link.getPeer();
        return connection != null
                && connection.hasFeature(DirectPack.FEATURE)
                && link.getMode() != LinkMode.NONE
                && hasWideLink(peer)
                && !connection.isLate()
                && !peer.isPathSaturated()
                && !peer.isOnProbation(now)
                && !peer.lacksRoomVersion(replica.getRoom());
    }

    private boolean hasWideLink(Peer peer) {
        // All paths of a camp share its uplink, so a second copy would lengthen the queue that made the edge late.
        return !topology.crossesCampUplink(peer)
                && peer.isShared()
                && sites.getCapacityClass(peer) <= MAX_CAPACITY_CLASS;
    }
}
