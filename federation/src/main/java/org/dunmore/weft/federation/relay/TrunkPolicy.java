package org.dunmore.weft.federation.relay;

import java.util.HashMap;
import java.util.Map;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.peer.PeerManager;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a connection of this server is a circuit, and on which trunk. A pair whose circuit has ended takes the next
 * trunk, and then a direct connection, so no gateway can cost a pair more than one timeout.
 */
final class TrunkPolicy {

    /** A shorter link is seldom thin, and gateways would double its delay. */
    private static final int MIN_ROUND_TRIP_MILLIS = 50;

    private static final int MAX_ATTEMPT_COUNT = 2;

    /** A pair's ended circuits are forgotten this long after the last. */
    private static final long MEMORY_MILLIS = 300_000;

    private record History(int endedCount, long lastEndMillis) {}

    private final NodeContext context;
    private final Scheduler scheduler;
    private final PeerManager peers;
    private final Gateways gateways;
    private final Map<Peer, History> histories = new HashMap<>();

    TrunkPolicy(NodeContext context, PeerManager peers, Gateways gateways) {
        this.context = context;
        this.peers = peers;
        this.gateways = gateways;
        scheduler = context.scheduler();
    }

    /** Returns the first hop of a circuit to {@code target}, or null for a direct connection. It connects to the gateway. */
    @Nullable
    RelayLink selectGateway(Peer target) {
        if (!permitsCircuit(target)
                || !gateways.maySupportTrunks(target)
                || gateways.isTrunkPeer(target)
                || findRoundTripMillis(target) < MIN_ROUND_TRIP_MILLIS) {
            return null;
        }
        RelayLink gateway = null;
        for (int offset = countEndedCircuits(target); offset < MAX_ATTEMPT_COUNT && gateway == null; offset++) {
            gateway = gateways.connectToLocalGateway(
                    target.getSiteLabel(), (gateways.selectTrunk(target) + offset) % Gateways.TRUNK_COUNT);
        }
        return gateway;
    }

    Circuit openCircuit(RelayLink gateway, Peer target, Circuit.Listener listener) {
        Peer self = peers.getDirectory().getPeer(context.getServerName());
        return gateway.openTrunkCircuit(self.getNameHash(), target.getNameHash(), false, listener);
    }

    boolean acceptsCircuit(Peer gateway, Peer caller) {
        return permitsCircuit(caller)
                && (gateways.isLocalCandidate(gateway, caller.getSiteLabel())
                        || (gateway.getSiteLabel().equals(caller.getSiteLabel()) && gateways.isTrunkPeer(gateway)));
    }

    private boolean permitsCircuit(Peer peer) {
        return gateways.isEnabled()
                && gateways.isAcrossTrunk(peer)
                && !context.settings().isBehindNat()
                && !peer.getAddresses().isEmpty()
                && countEndedCircuits(peer) < MAX_ATTEMPT_COUNT;
    }

    /** Returns the least round trip that this server has measured to {@code peer}, or else to its site, or else -1. */
    int findRoundTripMillis(Peer peer) {
        return peer.getMinRoundTripMillis() >= 0
                ? peer.getMinRoundTripMillis()
                : peers.getDirectory().getPeers().stream()
                        .filter(other -> other.getSiteLabel().equals(peer.getSiteLabel()))
                        .mapToInt(Peer::getMinRoundTripMillis)
                        .filter(millis -> millis >= MIN_ROUND_TRIP_MILLIS)
                        .min()
                        .orElse(-1);
    }

    void recordEndedCircuit(Tunnel tunnel) {
        Peer peer = tunnel.peer;
        // If both ends dial at once, one circuit is discarded.
        Connection connection = peer.getConnection();
        if (connection == null || connection.getId() == tunnel.connectionId) {
            int endedCount = tunnel.isGapOverdue() ? MAX_ATTEMPT_COUNT : countEndedCircuits(peer) + 1;
            histories.put(peer, new History(endedCount, scheduler.getNow()));
        }
    }

    private int countEndedCircuits(Peer peer) {
        History history = histories.get(peer);
        return history == null
                        || scheduler.getNow() - history.lastEndMillis > MEMORY_MILLIS
                        // A failed direct dial shows a cut or a stopped peer, for which no gateway is at fault.
                        || peer.getLastFailedAttemptMillis() > history.lastEndMillis
                ? 0
                : history.endedCount;
    }
}
