package org.dunmore.weft.federation.fanout;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.dunmore.weft.federation.peer.Dialer;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.peer.PeerManager;
import org.dunmore.weft.federation.runtime.NodeContext;

/**
 * Nobody can dial a server behind NAT to return its rooms, so with an empty disk it connects to every server once. A
 * server that does not answer is retried within the budget for probes.
 */
public final class DirectorySweep {
    private static final long INTERVAL_MILLIS = 500;

    private final NodeContext context;
    private final PeerManager peers;
    private final Set<Peer> dialedPeers = new HashSet<>();
    private final Set<Peer> reachedPeers = new HashSet<>();

    private DirectorySweep(NodeContext context, PeerManager peers) {
        this.context = context;
        this.peers = peers;
    }

    /** Starts a sweep if this server has no address and no room. */
    public static void startIfNeeded(NodeContext context, PeerManager peers) {
        if (context.settings().isBehindNat() && context.rooms().getRooms().isEmpty()) {
            new DirectorySweep(context, peers).dialNextPeer();
        }
    }

    private void dialNextPeer() {
        peers.getConnections().forEach(connection -> reachedPeers.add(connection.getPeer()));
        List<Peer> remaining = peers.getDirectory().getPeers().stream()
                .filter(peer ->
                        !reachedPeers.contains(peer) && !peer.getAddresses().isEmpty())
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
            context.scheduler().scheduleAction(context.scheduler().getNow() + INTERVAL_MILLIS, this::dialNextPeer);
        }
    }
}
