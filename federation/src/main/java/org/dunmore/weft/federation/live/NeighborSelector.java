package org.dunmore.weft.federation.live;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.dunmore.weft.federation.catchup.GapSize;
import org.dunmore.weft.federation.peer.DialPriority;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.peer.PeerManager;
import org.dunmore.weft.federation.reconcile.RoomReplica;
import org.jspecify.annotations.Nullable;

/** Orders the members that rank above this server by preference, and requests connections to the first three. */
final class NeighborSelector {
    private static final int NEIGHBOR_COUNT = 3;
    private static final int MAX_PARALLEL_PROBES = 4;

    private final RoomReplica replica;
    private final PeerManager peers;
    private final DialRequests dials;
    private final RoomTopology topology;
    private final RelayPenalties penalties;
    private List<Peer> usableCandidates = List.of();
    private List<Peer> neighbors = List.of();
    private boolean distancesPending;
    private DialPriority lazyPriority = DialPriority.FIRST_LAZY;

    /** The room's length at the last update that had a parent, or else at the first update. */
    private int lengthWithParent = Integer.MAX_VALUE;

    NeighborSelector(
            RoomReplica replica,
            PeerManager peers,
            DialRequests dials,
            RoomTopology topology,
            RelayPenalties penalties) {
        this.replica = replica;
        this.peers = peers;
        this.topology = topology;
        this.penalties = penalties;
        this.dials = dials;
    }

    /** Returns the first three of {@link #getUsableCandidates}. */
    List<Peer> getNeighbors() {
        return neighbors;
    }

    /** Returns the reachable candidates in order of preference. The search ends with the third in this site. */
    List<Peer> getUsableCandidates() {
        return usableCandidates;
    }

    /** Returns whether a candidate in this site exists, or may exist because its distance is unknown. */
    boolean mayHaveLocalCandidate() {
        return distancesPending || !neighbors.stream().allMatch(Peer::isShared);
    }

    /** Returns whether every neighbor is connected and {@code parent} is the preferred one. */
    boolean isSettled(@Nullable Peer parent) {
        return neighbors.stream().allMatch(Peer::isConnected)
                && (neighbors.isEmpty() || neighbors.getFirst().equals(parent))
                && neighbors.size()
                        == Math.min(NEIGHBOR_COUNT, topology.getCandidates().size());
    }

    /** Updates the neighbors, and probes the candidates that could be better. */
    void selectNeighbors(@Nullable Peer parent, boolean skipsOverdue, long now) {
        lazyPriority =
                neighbors.stream().anyMatch(peer -> peer.isConnected() && peer.isShared() && !peer.equals(parent))
                        ? DialPriority.LAZY
                        : DialPriority.FIRST_LAZY;
        List<Peer> usable = new ArrayList<>();
        List<Peer> failed = new ArrayList<>();
        int nearCount = 0;
        int probeCount = 0;
        for (Peer candidate : topology.getCandidates()) {
            if (nearCount == NEIGHBOR_COUNT || probeCount == MAX_PARALLEL_PROBES) {
                break;
            }
            if (candidate.isUnreachable()) {
                failed.add(candidate);
            } else if (candidate.getDistanceClass() < 0) {
                dials.requestProbe(candidate, DialPriority.REQUIRED);
                probeCount++;
            } else if (!replica.isSuspended(candidate) && !(skipsOverdue && ParentSearch.isLate(candidate))) {
                usable.add(candidate);
                nearCount += candidate.isShared() || penalties.isDemoted(candidate, now) ? 0 : 1;
            }
        }
        distancesPending = probeCount > 0;

        boolean orphaned = usable.stream().allMatch(peer -> penalties.isDemoted(peer, now));
        boolean hasOnlyCamps = parent == null && usable.stream().allMatch(topology::isAtRemoteCamp);
        DialPriority parentPriority = getParentPriority();
        if (orphaned && !failed.isEmpty()) {
            dials.prioritizePeer(failed.getFirst());
        }
        for (Peer candidate : nearCount < NEIGHBOR_COUNT ? failed : List.<Peer>of()) {
            // The top server of a site must find a candidate in it before a gap starts to cross from another site.
            boolean lacksBetterParent = orphaned || (hasOnlyCamps && !topology.isAtRemoteCamp(candidate));
            boolean likelyParent = lacksBetterParent
                    ? topology.getRankInSite(candidate) < RoomTopology.GATEWAY_COUNT
                    : nearCount == 0 && candidate.getDistanceClass() == 0;
            if (likelyParent || topology.getRankInSite(candidate) < 2 * RoomTopology.GATEWAY_COUNT) {
                dials.requestProbe(candidate, likelyParent ? parentPriority : lazyPriority);
            }
        }

        boolean healing = peers.isHealing();
        usable.sort(Comparator.comparing((Peer peer) -> penalties.isDemoted(peer, now))
                .thenComparing(Peer::isShared)
                .thenComparingInt(topology::getRankInSite)
                .thenComparing(penalties::wasDemoted)
                .thenComparing(topology::isAtRemoteCamp)
                .thenComparing(peer -> penalties.saturatedLinks.isAvoided(peer, now))
                .thenComparingInt(this::getPathCost)
                // In a heal, working links are not exchanged for equal ones, whose handshakes would delay the gaps.
                .thenComparing(peer -> healing && !peer.isConnected()));
        usableCandidates = usable;
        neighbors = usable.subList(0, Math.min(usable.size(), NEIGHBOR_COUNT));
    }

    /** Requests the lazy links, which check {@code parent}. A server without one first dials its next parent. */
    void requestLazyLinks(@Nullable Peer parent) {
        int length = replica.getRoom().getLength();
        lengthWithParent = parent == null ? Math.min(lengthWithParent, length) : length;
        for (Peer neighbor : parent == null ? List.<Peer>of() : neighbors) {
            if (lazyPriority == DialPriority.LAZY && topology.isAtRemoteCamp(neighbor) && peers.yieldsToHeal()) {
                // Its uplink has no capacity for a handshake that convergence does not need.
                break;
            }
            dials.requestConnection(neighbor, lazyPriority);
            if (!neighbor.isConnected() && neighbor.isOverWan()) {
                // Every room gets its first lazy link before any gets a second.
                break;
            }
        }
    }

    /** Nearly every server is the top member of some small room, so those need a large gap or an urgent message for the highest priority. */
    DialPriority getParentPriority() {
        return topology.isLargeRoom()
                        || replica.getRoom().getUrgentPosition() >= lengthWithParent
                        || GapSize.isLarge(replica.getRoom(), lengthWithParent)
                ? DialPriority.GAP
                : DialPriority.REQUIRED;
    }

    /** Orders paths by their measured capacity, and then by their round trip. */
    int getPathCost(Peer peer) {
        return peer.isShared() ? Byte.MAX_VALUE * peers.getSites().getCapacityClass(peer) + peer.getDistanceClass() : 0;
    }
}
