package org.dunmore.weft.federation.fanout;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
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

    private static final long IDLE_INTERVAL_MILLIS = 120_000;
    private static final long METERED_ACTIVE_INTERVAL_MILLIS = 12_000;
    private static final long METERED_IDLE_INTERVAL_MILLIS = 900_000;

    /** A server counts as active for this long after it stored an event. */
    private static final long ACTIVE_MILLIS = 60_000;

    private final NodeContext context;
    private final PeerManager peers;
    private final Replicator replicator;
    private final Map<Peer, Long> auditedMillis = new HashMap<>();

    private long lastAuditMillis;
    private long lastIdleAuditMillis;

    public MemberAudit(NodeContext context, PeerManager peers, Replicator replicator) {
        this.context = context;
        this.peers = peers;
        this.replicator = replicator;
        lastAuditMillis = context.scheduler().getNow();
        lastIdleAuditMillis = lastAuditMillis;
    }

    public void scheduleAudit() {
        Scheduler scheduler = context.scheduler();
        scheduler.scheduleAction(
                scheduler.getNow() + ACTIVE_INTERVAL_MILLIS / 2 + scheduler.drawRandom((int) ACTIVE_INTERVAL_MILLIS),
                () -> {
                    auditNextPeer(scheduler.getNow());
                    scheduleAudit();
                });
    }

    private void auditNextPeer(long now) {
        boolean behindNat = context.settings().isBehindNat();
        boolean metered = context.settings().metered();
        boolean active = now - replicator.getLastAppendMillis() < ACTIVE_MILLIS;
        long idleInterval = metered ? METERED_IDLE_INTERVAL_MILLIS : behindNat ? 0 : IDLE_INTERVAL_MILLIS;
        boolean idleAuditDue = now - lastIdleAuditMillis >= idleInterval;
        boolean activeAuditDue = active && (!metered || now - lastAuditMillis >= METERED_ACTIVE_INTERVAL_MILLIS);
        if ((!idleAuditDue && !activeAuditDue) || now - replicator.getLastBulkMillis() < ACTIVE_INTERVAL_MILLIS) {
            return;
        }
        lastAuditMillis = now;
        lastIdleAuditMillis = idleAuditDue || !metered ? now : lastIdleAuditMillis;
        boolean smallRoomsOnly = metered && !idleAuditDue;
        // Members of small rooms come first: there, a few hostile servers can be all of a server's neighbors.
        Set<Peer> members = replicator.getReplicas().stream()
                .filter(RoomReplica::isJoined)
                .map(RoomReplica::getMembers)
                .filter(roomMembers -> !smallRoomsOnly || roomMembers.size() < TreeDissemination.LARGE_ROOM_SIZE)
                .sorted(Comparator.comparingInt(List::size))
                .flatMap(List::stream)
                .collect(Collectors.toCollection(LinkedHashSet::new));
        if (behindNat && !smallRoomsOnly) {
            members.addAll(peers.getDirectory().getPeers());
            // No room probes a server that is not its member, and that server cannot dial this one.
            peers.getDirectory().getPeers().stream()
                    .filter(peer -> peer.isUnreachable() && !peer.getAddresses().isEmpty())
                    .forEach(peer -> peers.getDialer().renewDemand(peer, Dialer.Demand.PROBE));
        }
        members.stream()
                .filter(peer -> !peer.isConnected() && !peer.isUnreachable() && (!peer.isMetered() || smallRoomsOnly))
                .filter(peer -> now - peer.getReachableSinceMillis() > 2 * ACTIVE_INTERVAL_MILLIS)
                .filter(peer -> !peer.getName().equals(context.getServerName()))
                .min(Comparator.comparingLong(peer -> auditedMillis.getOrDefault(peer, Scheduler.DISTANT_PAST)))
                .ifPresent(peer -> {
                    auditedMillis.put(peer, now);
                    peers.getDialer().renewDemand(peer, Dialer.Demand.LAZY_CONNECT);
                });
    }
}
