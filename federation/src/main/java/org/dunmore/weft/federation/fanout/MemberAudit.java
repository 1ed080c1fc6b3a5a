package org.dunmore.weft.federation.fanout;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.dunmore.weft.federation.admission.TokenBucket;
import org.dunmore.weft.federation.peer.Dialer;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.peer.PeerManager;
import org.dunmore.weft.federation.reconcile.Replicator;
import org.dunmore.weft.federation.reconcile.RoomReplica;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.runtime.Scheduler;

/**
 * Connects to one more server now and then, in rotation. Two connected members announce their tips to each other, so in
 * time this finds a gap even if every neighbor is hostile. It also lets servers deliver invites to one behind NAT.
 */
public final class MemberAudit {
    // A handshake is about 3,000 bytes: 0.2 kbit/s while idle.
    private static final long ACTIVE_INTERVAL_MILLIS = 6000;

    private static final long MIN_INTERVAL_MILLIS = ACTIVE_INTERVAL_MILLIS / 2;
    private static final long IDLE_INTERVAL_MILLIS = 120_000;
    private static final long METERED_ACTIVE_INTERVAL_MILLIS = 12_000;
    private static final long METERED_IDLE_INTERVAL_MILLIS = 900_000;

    /** A server counts as active for this long after it started, stored an event or reached a peer that had failed. */
    private static final long ACTIVE_MILLIS = 60_000;

    private final NodeContext context;
    private final PeerManager peers;
    private final Replicator replicator;
    private final Map<Peer, Long> auditedMillis = new HashMap<>();

    private final long startMillis;
    private final TokenBucket idleAudits;
    private final TokenBucket activeAudits;

    public MemberAudit(NodeContext context, PeerManager peers, Replicator replicator) {
        this.context = context;
        this.peers = peers;
        this.replicator = replicator;
        startMillis = context.scheduler().getNow();
        boolean metered = context.settings().metered();
        long idleMillis = context.settings().isBehindNat() ? MIN_INTERVAL_MILLIS : IDLE_INTERVAL_MILLIS;
        idleAudits = createBudget(metered ? METERED_IDLE_INTERVAL_MILLIS : idleMillis);
        activeAudits = createBudget(metered ? METERED_ACTIVE_INTERVAL_MILLIS : MIN_INTERVAL_MILLIS);
    }

    public void scheduleAudit() {
        Scheduler scheduler = context.scheduler();
        scheduler.scheduleAction(
                scheduler.getNow() + MIN_INTERVAL_MILLIS + scheduler.drawRandom((int) ACTIVE_INTERVAL_MILLIS), () -> {
                    auditNextPeer(scheduler.getNow());
                    scheduleAudit();
                });
    }

    /** Returns an empty budget of one audit in {@code intervalMillis}. */
    private TokenBucket createBudget(long intervalMillis) {
        TokenBucket budget = new TokenBucket(1000.0 / intervalMillis, 1);
        budget.spendTokens(context.scheduler().getNow(), 1);
        return budget;
    }

    /** After a start or a split, events may be missing although none arrives. */
    private boolean isActive(long now) {
        return now - Math.max(startMillis, replicator.getLastAppendMillis()) < ACTIVE_MILLIS
                || peers.getDirectory().getPeers().stream()
                        .anyMatch(peer -> now - peer.getRecoveredMillis() < ACTIVE_MILLIS);
    }

    private void auditNextPeer(long now) {
        if (now - replicator.getLastBulkMillis() < ACTIVE_INTERVAL_MILLIS) {
            return;
        }
        boolean idleAuditDue = idleAudits.tryAcquire(now);
        if (!idleAuditDue && (!isActive(now) || !activeAudits.tryAcquire(now))) {
            return;
        }
        boolean smallRoomsOnly = context.settings().metered() && !idleAuditDue;
        // Members of small rooms come first: there, a few hostile servers can be all of a server's neighbors.
        Map<Peer, Integer> roomSizes = new LinkedHashMap<>();
        for (RoomReplica replica : replicator.getReplicas()) {
            List<Peer> members = replica.getMembers();
            if (replica.isJoined() && (!smallRoomsOnly || members.size() < TreeDissemination.LARGE_ROOM_SIZE)) {
                members.forEach(member -> roomSizes.merge(member, members.size(), Math::min));
            }
        }
        if (context.settings().isBehindNat() && !smallRoomsOnly) {
            peers.getDirectory().getPeers().forEach(peer -> roomSizes.putIfAbsent(peer, Integer.MAX_VALUE));
            // No room probes a server that is not its member, and that server cannot dial this one.
            peers.getDirectory().getPeers().stream()
                    .filter(peer -> peer.isUnreachable() && !peer.getAddresses().isEmpty())
                    .forEach(peer -> peers.getDialer().renewDemand(peer, Dialer.Demand.PROBE));
        }
        // Each server has its own order, or all would connect to the same member at once.
        long ownHash = peers.getDirectory().getPeer(context.getServerName()).getNameHash();
        roomSizes.keySet().stream()
                .filter(peer -> !peer.isConnected() && !peer.isUnreachable() && (!peer.isMetered() || smallRoomsOnly))
                .filter(peer -> now - peer.getReachableSinceMillis() > 2 * ACTIVE_INTERVAL_MILLIS)
                .filter(peer -> !peer.getName().equals(context.getServerName()))
                .min(Comparator.comparingLong((Peer peer) -> auditedMillis.getOrDefault(peer, Scheduler.DISTANT_PAST))
                        .thenComparing(roomSizes::get)
                        .thenComparingLong(peer -> HashCommon.murmurHash3(peer.getNameHash() - ownHash)))
                .ifPresent(peer -> {
                    auditedMillis.put(peer, now);
                    peers.getDialer().renewDemand(peer, Dialer.Demand.LAZY_CONNECT);
                });
    }
}
