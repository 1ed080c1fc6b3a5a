package org.dunmore.weft.federation.fanout;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.dunmore.weft.federation.peer.Dialer;
import org.dunmore.weft.federation.peer.Directory;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.peer.PeerManager;
import org.dunmore.weft.federation.reconcile.Dissemination;
import org.dunmore.weft.federation.reconcile.RoomLink;
import org.dunmore.weft.federation.reconcile.RoomReplica;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.Message.LinkMode;
import org.jspecify.annotations.Nullable;

/**
 * One spanning tree for each room, for live events and gaps alike (docs/dissemination.md).
 *
 * <p>A server's parent is the nearest reachable member ranked above it. So only the top server of a site links to
 * another site, and only the top server of a side reconnects after a split: one copy crosses, with no election. Lazy
 * links to the next candidates reveal a parent that withholds, and replace one that fails.
 */
public final class TreeDissemination implements Dissemination {
    private static final int NEIGHBOR_COUNT = 3;
    private static final int MAX_PARALLEL_PROBES = 4;
    private static final long SEARCH_POLL_MILLIS = 250;

    /** How long a server without a parent waits for one candidate before it also tries the next. */
    private static final long CANDIDATE_TIMEOUT_MILLIS = 700;

    /** A working parent is exchanged for an equally near one only after this long without a change or a large gap. */
    private static final long SETTLE_MILLIS = 8000;

    /** A working parent is not exchanged for one whose last suspension ended within this time. */
    private static final long PROBATION_MILLIS = 300_000;

    /** In a larger room, a hostile link across a split would cost so much that lazy links follow a heal at once. */
    static final int LARGE_ROOM_SIZE = 16;

    private static final int LARGE_FEDERATION_SIZE = 64;
    private static final long RECOVERY_MILLIS = 15_000;

    private final NodeContext context;
    private final PeerManager peers;
    private final Directory directory;
    private final Dialer dialer;
    private final RoomReplica replica;
    private final Peer self;
    private final PresenceMap presence;
    private final BridgeFinder bridgeFinder;
    private final LinkTiming timing;
    private final Failover failover;
    private List<Peer> rankedMembers = List.of();
    private int rankedDirectoryVersion = -1;
    private List<Peer> candidates = List.of();
    private @Nullable Peer parent;
    private long parentSinceMillis;

    /** The candidates being connected to while there is no parent, and when the last was added. */
    private final List<Peer> connecting = new ArrayList<>();

    private long connectingSinceMillis;
    private boolean distancesPending;

    /** The room's length at the last update of the tree. */
    private int lengthAtLastUpdate;

    /** The room's length at the last update that had a parent, or else at the first update. */
    private int lengthWithParent = Integer.MAX_VALUE;

    public TreeDissemination(NodeContext context, PeerManager peers, RoomReplica replica) {
        this.context = context;
        this.peers = peers;
        this.replica = replica;
        directory = peers.getDirectory();
        dialer = peers.getDialer();
        self = directory.getPeer(context.getServerName());
        presence = new PresenceMap(context.scheduler(), replica, self);
        bridgeFinder = new BridgeFinder(context.scheduler(), dialer, replica, presence);
        timing = new LinkTiming(replica, presence, context.settings().metered());
        failover = new Failover(peers, replica, context.settings().metered());
    }

    @Override
    public long updateLinks(long now) {
        if (!replica.isJoined()) {
            parent = null;
            replica.getLinks().forEach(link -> link.setOwnMode(LinkMode.NONE));
            return Scheduler.NEVER;
        }
        if (!rankedMembers.equals(replica.getMembers()) || rankedDirectoryVersion != directory.getVersion()) {
            rankedMembers = replica.getMembers();
            rankedDirectoryVersion = directory.getVersion();
            candidates = MemberRanking.getParentCandidates(replica.getRoom().getId(), self, rankedMembers);
        }
        timing.countMembers();
        List<Peer> neighbors = selectNeighbors(now);
        updateParent(neighbors, now);
        lengthAtLastUpdate = replica.getRoom().getLength();
        lengthWithParent = parent == null ? Math.min(lengthWithParent, lengthAtLastUpdate) : lengthAtLastUpdate;
        boolean searching = failover.updateStandby(parent, neighbors, now) || (parent == null && !candidates.isEmpty());
        long nextMillis = bridgeFinder.updateBridge(now);
        setLinkModes(neighbors, now);
        nextMillis = Math.min(nextMillis, presence.updateReports(now));
        if (!presence.getAbsences().isEmpty()) {
            nextMillis = Math.min(nextMillis, now + 2 * SEARCH_POLL_MILLIS);
        }
        if (searching) {
            return Math.min(nextMillis, now + SEARCH_POLL_MILLIS);
        }
        boolean settled = neighbors.stream().allMatch(Peer::isConnected)
                && (neighbors.isEmpty() || neighbors.getFirst().equals(parent))
                && neighbors.size() == Math.min(NEIGHBOR_COUNT, candidates.size());
        return settled ? nextMillis : Math.min(nextMillis, now + Dialer.LEASE_MILLIS / 2);
    }

    @Override
    public long getAnnounceIntervalMillis(RoomLink link) {
        return timing.getAnnounceIntervalMillis(link);
    }

    @Override
    public long getRepairDelayMillis(RoomLink link) {
        return timing.getRepairDelayMillis(link);
    }

    @Override
    public Map<String, Long> getUnreachableMembers() {
        Map<String, Long> unreachable = new TreeMap<>();
        presence.getAbsences().forEach((member, absence) -> {
            if (!member.isConnected()) {
                unreachable.put(member.getName(), absence.sinceWallMillis());
            }
        });
        return unreachable;
    }

    /** Returns the nearest usable candidates in order of preference, and probes those that could be better. */
    private List<Peer> selectNeighbors(long now) {
        List<Peer> usable = new ArrayList<>();
        List<Peer> failed = new ArrayList<>();
        int nearCount = 0;
        int probeCount = 0;
        for (Peer candidate : candidates) {
            if (nearCount == NEIGHBOR_COUNT || probeCount == MAX_PARALLEL_PROBES) {
                break;
            }
            if (candidate.isUnreachable()) {
                failed.add(candidate);
            } else if (candidate.getDistanceClass() < 0) {
                dialer.renewDemand(candidate, Dialer.Demand.PROBE);
                probeCount++;
            } else if (!replica.isSuspended(candidate) && (!candidate.isOverdue() || peers.isHealing())) {
                usable.add(candidate);
                nearCount += candidate.isShared() ? 0 : 1;
            }
        }
        distancesPending = probeCount > 0;
        if (usable.isEmpty()) {
            failed.forEach(candidate -> dialer.renewDemand(candidate, selectParentProbe(candidate)));
        } else if (nearCount < NEIGHBOR_COUNT) {
            boolean needsStandby = usable.size() == 1 && failover.isLargeGapInTransit(now);
            // The top server of a site must find a near candidate before a gap starts to cross from a far one.
            for (Peer candidate : failed) {
                boolean urgent = nearCount == 0
                        && candidate.getDistanceClass() == 0
                        && !context.settings().metered();
                Dialer.Demand demand = needsStandby ? Dialer.Demand.PARENT_PROBE : Dialer.Demand.RECHECK;
                dialer.renewDemand(candidate, urgent ? Dialer.Demand.FAST_PROBE : demand);
            }
        }
        // After a heal, working links are not exchanged for new ones across the link until its gaps have crossed.
        usable.sort(Comparator.comparingInt(Peer::getDistanceClass)
                .thenComparing(peer -> !peer.isConnected() && isRecentlyRecovered(peer, now)));
        return usable.subList(0, Math.min(usable.size(), NEIGHBOR_COUNT));
    }

    private Dialer.Demand selectParentProbe(Peer candidate) {
        int length = replica.getRoom().getLength();
        if (length > lengthAtLastUpdate
                && length - lengthWithParent >= Failover.LARGE_GAP_EVENT_COUNT
                && candidate.hasShortRoundTrip()) {
            return Dialer.Demand.GAP_PROBE;
        }
        // Nearly every server tops some small room.
        boolean fast = rankedMembers.size() >= LARGE_ROOM_SIZE
                || (directory.getPeers().size() <= LARGE_ROOM_SIZE && !candidate.hasLongRoundTrip());
        return fast ? Dialer.Demand.FAST_PROBE : Dialer.Demand.PARENT_PROBE;
    }

    private void updateParent(List<Peer> neighbors, long now) {
        if (parent != null && !isUsable(parent)) {
            Peer standby = failover.getStandby();
            parent = standby != null && isUsable(standby) ? standby : null;
            parentSinceMillis = now;
        }
        if (parent == null) {
            searchParent(neighbors, now);
        } else if (!neighbors.isEmpty()
                && !parent.isOverdue()
                && !neighbors.getFirst().equals(parent)
                && neighbors.getFirst().isConnected()
                && now - replica.getLink(neighbors.getFirst()).getBudget().getSuspendedUntil() > PROBATION_MILLIS) {
            Peer preferred = neighbors.getFirst();
            boolean idle = now - Math.max(parentSinceMillis, replica.getLastBulkMillis()) > SETTLE_MILLIS
                    && now - preferred.getReachableSinceMillis() > SETTLE_MILLIS;
            if ((parent.isShared() && !preferred.isShared())
                    || (idle && !preferred.isShared())
                    || (idle && preferred.getDistanceClass() < parent.getDistanceClass())) {
                setParent(preferred, now);
            }
        }
    }

    private boolean isUsable(Peer peer) {
        return peer.isConnected() && !replica.isSuspended(peer) && candidates.contains(peer);
    }

    private void searchParent(List<Peer> neighbors, long now) {
        connecting.removeIf(peer -> peer.isUnreachable() || replica.isSuspended(peer) || !candidates.contains(peer));
        boolean overdue = !connecting.isEmpty()
                && now - connectingSinceMillis
                        > CANDIDATE_TIMEOUT_MILLIS + 4L * connecting.getLast().getRoundTripMillis();
        boolean farAllowed = overdue
                || connecting.size() > 1
                || (!distancesPending && neighbors.stream().allMatch(Peer::isShared));
        for (Peer peer : Stream.concat(neighbors.stream(), connecting.stream()).toList()) {
            if (peer.isConnected() && (!peer.isShared() || farAllowed || connecting.contains(peer))) {
                setParent(peer, now);
                return;
            }
        }
        for (Peer neighbor : neighbors) {
            // A handshake with a near peer costs little, and after a cut any of them may be gone.
            if (!connecting.contains(neighbor)
                    && (!neighbor.isShared() || (farAllowed && (connecting.isEmpty() || overdue)))) {
                connecting.add(neighbor);
                connectingSinceMillis = now;
                overdue = false;
            }
        }
        connecting.forEach(peer -> dialer.renewDemand(peer, Dialer.Demand.CONNECT));
    }

    private void setParent(Peer peer, long now) {
        parent = peer;
        parentSinceMillis = now;
        connecting.clear();
    }

    private void setLinkModes(List<Peer> neighbors, long now) {
        Peer bridge = bridgeFinder.getBridge();
        for (Peer neighbor : neighbors) {
            if (parent != null && mayConnectLazily(neighbor, now)) {
                // The budget for far handshakes would leave most rooms without a check of their far parent for minutes.
                boolean bypassesBudget = neighbor.isShared()
                        && neighbor.hasShortRoundTrip()
                        && !neighbor.isMetered()
                        && !context.settings().metered();
                dialer.renewDemand(neighbor, bypassesBudget ? Dialer.Demand.CONNECT : Dialer.Demand.LAZY_CONNECT);
            }
        }
        for (RoomLink link : replica.getLinks()) {
            Peer peer = link.getPeer();
            if (peer.equals(parent) || peer.equals(failover.getStandby())) {
                link.setOwnMode(LinkMode.EAGER);
            } else {
                boolean lazy = peer.equals(bridge) || neighbors.contains(peer);
                link.setOwnMode(lazy ? LinkMode.LAZY : LinkMode.NONE);
            }
        }
    }

    private static boolean isRecentlyRecovered(Peer peer, long now) {
        return now - peer.getRecoveredMillis() < RECOVERY_MILLIS;
    }

    private boolean mayConnectLazily(Peer neighbor, long now) {
        if (!neighbor.hasLongRoundTrip()) {
            // The thousands of small rooms of a large federation would triple the handshakes of a heal.
            return rankedMembers.size() >= LARGE_ROOM_SIZE
                    || directory.getPeers().size() <= LARGE_FEDERATION_SIZE
                    || !isRecentlyRecovered(neighbor, now);
        }

        return ((rankedMembers.size() >= LARGE_ROOM_SIZE && !context.settings().metered())
                || now - Math.max(neighbor.getReachableSinceMillis(), replica.getLastBulkMillisOfAnyRoom())
                        > SETTLE_MILLIS);
    }
}
