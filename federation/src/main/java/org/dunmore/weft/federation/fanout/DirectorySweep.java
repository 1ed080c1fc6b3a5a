package org.dunmore.weft.federation.fanout;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.peer.Dialer;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.peer.PeerManager;
import org.dunmore.weft.federation.reconcile.Replicator;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.NodeContext;

/**
 * Connects to every server once, so that the members of lost rooms announce them. A server that does not answer is retried
 * within the budget for probes.
 *
 * <p>Nobody can dial a server behind NAT, so it sweeps after each start, which may have been from an old disk. Any
 * server sweeps if a peer proves that it has lost a room and then withholds the room, since that peer can also tell
 * the members that it is present.
 */
public final class DirectorySweep {
    private static final long INTERVAL_MILLIS = 500;

    /** A sweep that is not urgent starts after this long without part of a large gap in any room. */
    private static final long RECOVERY_TIMEOUT_MILLIS = 8000;

    /** Without evidence of a loss, a sweep covers this many servers: about 50 KB of handshakes. */
    private static final int MAX_PRECAUTIONARY_PEER_COUNT = 16;

    private final NodeContext context;
    private final PeerManager peers;
    private final Replicator replicator;
    private final Alarm alarm;
    private final boolean behindNat;
    private final Set<RoomId> lostRoomIds = new HashSet<>();
    private final Set<Peer> dialedPeers = new HashSet<>();
    private final Set<Peer> reachedPeers = new HashSet<>();
    private final boolean startedEmpty;
    private boolean lossProven;

    public DirectorySweep(NodeContext context, PeerManager peers, Replicator replicator) {
        this.context = context;
        this.peers = peers;
        this.replicator = replicator;
        alarm = new Alarm(context.scheduler(), this::advanceSweep);
        behindNat = context.settings().isBehindNat();
        startedEmpty = context.rooms().getRooms().isEmpty();
        if (behindNat) {
            alarm.wakeAfter(startedEmpty ? 0 : RECOVERY_TIMEOUT_MILLIS);
        }
    }

    /** Records that a peer has shown an event of this server in a room that it does not hold. */
    public void addLostRoom(RoomId roomId) {
        lostRoomIds.add(roomId);
        lossProven = true;
        alarm.wakeAfter(RECOVERY_TIMEOUT_MILLIS);
    }

    private void advanceSweep() {
        lostRoomIds.removeIf(this::holdsOwnEvent);
        if (!behindNat && lostRoomIds.isEmpty()) {
            return;
        }
        if (!(behindNat && startedEmpty)
                && context.scheduler().getNow() - replicator.getLastBulkMillis() < RECOVERY_TIMEOUT_MILLIS) {
            alarm.wakeAfter(INTERVAL_MILLIS);
        } else {
            dialNextPeer();
        }
    }

    private boolean holdsOwnEvent(RoomId roomId) {
        Room room = context.rooms().findRoom(roomId);
        return room != null
                && room.getChains().getOrigins().stream()
                        .anyMatch(origin -> origin.getCertificate().name().equals(context.getServerName()));
    }

    private void dialNextPeer() {
        peers.getConnections().forEach(connection -> reachedPeers.add(connection.getPeer()));
        List<Peer> remaining = peers.getDirectory().getPeers().stream()
                .filter(peer ->
                        !peer.getAddresses().isEmpty() && !peer.getName().equals(context.getServerName()))
                // The audit reaches the others in time, but not metered ones.
                .sorted(Comparator.comparing(peer -> !peer.isMetered()))
                .limit(startedEmpty || lossProven ? Long.MAX_VALUE : MAX_PRECAUTIONARY_PEER_COUNT)
                .filter(peer -> !reachedPeers.contains(peer))
                .toList();
        remaining.stream()
                .filter(dialedPeers::contains)
                .forEach(peer -> peers.getDialer().renewDemand(peer, Dialer.Demand.LAZY_CONNECT));
        remaining.stream()
                .filter(peer -> !dialedPeers.contains(peer))
                .findFirst()
                .ifPresent(peer -> {
                    dialedPeers.add(peer);
                    peers.getDialer().renewDemand(peer, Dialer.Demand.CONNECT);
                });
        if (!remaining.isEmpty()
                || reachedPeers.size() <= context.settings().seeds().size()) {
            alarm.wakeAfter(INTERVAL_MILLIS);
        }
    }
}
