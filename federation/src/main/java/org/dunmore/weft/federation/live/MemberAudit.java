package org.dunmore.weft.federation.live;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.dunmore.weft.federation.peer.ConnectionPlanner;
import org.dunmore.weft.federation.peer.DialPriority;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.peer.PeerManager;
import org.dunmore.weft.federation.reconcile.Dissemination;
import org.dunmore.weft.federation.reconcile.Replicator;
import org.dunmore.weft.federation.reconcile.RoomReplica;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.runtime.Scheduler;

/**
 * Connects to the members of this server's rooms in rotation (docs/internals/connections.md#audits). Two connected members announce
 * their tips to each other, so in time this finds a gap even if every neighbor is hostile.
 */
public final class MemberAudit {
    // A handshake is about 3,000 bytes: 0.2 kbit/s while idle. While active, the planner's budget sets the rate.
    private static final long IDLE_INTERVAL_MILLIS = 120_000;
    private static final long METERED_IDLE_INTERVAL_MILLIS = 900_000;

    /** A server counts as active for this long after it started, stored an event or reached a peer that had failed. */
    private static final long ACTIVE_MILLIS = 60_000;
    /** An audit starts no sooner than this after a gap's last pack, or after its peer has become reachable. */
    private static final long SETTLE_MILLIS = 10_000;

    private static final int MIN_POLL_MILLIS = (int) ConnectionPlanner.LEASE_MILLIS / 2;

    private final NodeContext context;
    private final PeerManager peers;
    private final Replicator replicator;
    private final BatchRoutes batchRoutes;
    private final PeerChangeDetector changeDetector;
    private final long startMillis;
    /** When each peer's last audit connected, or else when it was first seen connected. */
    private final Map<Peer, Long> auditedMillis = new HashMap<>();
    /** At most one peer on the LAN and one over a WAN, whose budget is smaller. Each stays until it connects or fails. */
    private final List<Peer> targets = new ArrayList<>();

    private long lastIdleAuditMillis;

    public MemberAudit(NodeContext context, PeerManager peers, Replicator replicator, BatchRoutes batchRoutes) {
        this.batchRoutes = batchRoutes;
        this.context = context;
        this.peers = peers;
        this.replicator = replicator;
        changeDetector = new PeerChangeDetector(peers, replicator);
        startMillis = context.scheduler().getNow();
        lastIdleAuditMillis = startMillis;
    }

    public void scheduleAudit() {
        Scheduler scheduler = context.scheduler();
        scheduler.scheduleAction(scheduler.getNow() + MIN_POLL_MILLIS + scheduler.drawRandom(MIN_POLL_MILLIS), () -> {
            changeDetector.wakeAffectedRooms(scheduler.getNow());
            updateTargets(scheduler.getNow());
            scheduleAudit();
        });
    }

    private void updateTargets(long now) {
        boolean metered = context.settings().metered();
        targets.stream().filter(Peer::isConnected).forEach(peer -> auditedMillis.put(peer, now));
        targets.removeIf(peer -> peer.isConnected() || peer.isUnreachable());
        if (now - replicator.getLastBulkMillis() < SETTLE_MILLIS) {
            return;
        }
        if (now - lastIdleAuditMillis >= (metered ? METERED_IDLE_INTERVAL_MILLIS : IDLE_INTERVAL_MILLIS)) {
            lastIdleAuditMillis = now;
            findNextPeer(false, now).ifPresent(targets::add);
        } else if (targets.size() < 2 && isActive(now)) {
            findNextPeer(metered, now).ifPresent(targets::add);
        }
        // A metered server's budget for lazy links is as large as another's for audits.
        targets.forEach(
                peer -> peers.getPlanner().requestConnection(peer, metered ? DialPriority.LAZY : DialPriority.SEARCH));
    }

    /** After a start or a split, events may be missing although none arrives. */
    private boolean isActive(long now) {
        return now - Math.max(startMillis, replicator.getLastAppendMillis()) < ACTIVE_MILLIS
                || peers.getDirectory().getPeers().stream()
                        .anyMatch(peer -> now - peer.getRecoveredMillis() < ACTIVE_MILLIS);
    }

    private Optional<Peer> findNextPeer(boolean smallRoomsOnly, long now) {
        // Members of small rooms come first: there, a few hostile servers can be all of a server's neighbors.
        Map<Peer, Integer> roomSizes = new LinkedHashMap<>();
        for (RoomReplica replica : replicator.getReplicas()) {
            List<Peer> members = replica.getMembers();
            if (replica.isJoined() && (!smallRoomsOnly || members.size() < Dissemination.LARGE_ROOM_SIZE)) {
                members.stream()
                        .filter(member -> !batchRoutes.replacesDial(replica, member))
                        .forEach(member -> roomSizes.merge(member, members.size(), Math::min));
            }
        }
        // Seeds and parents are connected during the first rotation, so all servers would else audit those few next.
        roomSizes.keySet().stream().filter(Peer::isConnected).forEach(peer -> auditedMillis.putIfAbsent(peer, now));
        Predicate<Peer> hasFreeSlot =
                peer -> targets.stream().noneMatch(target -> target.isOverWan() == peer.isOverWan());
        // Each server has its own order, or all would connect to the same member at once.
        long ownHash = peers.getDirectory().getPeer(context.getServerName()).getNameHash();
        return roomSizes.keySet().stream()
                .filter(peer -> !peer.isConnected() && !peer.isUnreachable() && (!peer.isMetered() || smallRoomsOnly))
                .filter(peer -> now - peer.getReachableSinceMillis() > SETTLE_MILLIS)
                .filter(hasFreeSlot)
                .min(Comparator.comparingLong((Peer peer) -> auditedMillis.getOrDefault(peer, Scheduler.DISTANT_PAST))
                        .thenComparing(roomSizes::get)
                        .thenComparingLong(peer -> HashCommon.murmurHash3(peer.getNameHash() - ownHash)));
    }
}
