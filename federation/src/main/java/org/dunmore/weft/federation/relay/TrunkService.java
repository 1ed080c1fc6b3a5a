package org.dunmore.weft.federation.relay;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.dunmore.weft.federation.peer.DialPriority;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.peer.PeerManager;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.RelayMessage.TrunkOpen;

/** This server as a gateway: it finds the next hop of each circuit between its site and another, and keeps its trunks open. */
final class TrunkService {
    /** A caller has fallen back to a direct connection by then, unless it is hostile. */
    private static final long NEXT_HOP_TIMEOUT_MILLIS = 20_000;

    /** A trunk's dials may fail for this long after a circuit has arrived, because a heal loses packets. */
    private static final long TRUNK_RETRY_MILLIS = 1000;

    /** A circuit whose next hop has no connection yet. */
    private record PendingCircuit(RelayService.Splice splice, TrunkOpen request, Peer target, long openedMillis) {}

    private final Scheduler scheduler;
    private final PeerManager peers;
    private final Gateways gateways;
    private final RelayService service;
    private final List<PendingCircuit> pendingCircuits = new ArrayList<>();

    /** The sites to or from which this server has forwarded a circuit. */
    private final Set<String> remoteSites = new LinkedHashSet<>();

    TrunkService(Scheduler scheduler, PeerManager peers, Gateways gateways, RelayService service) {
        this.scheduler = scheduler;
        this.peers = peers;
        this.gateways = gateways;
        this.service = service;
    }

    /** Returns false unless the circuit leaves this site from its caller, or enters it from the caller's site. */
    boolean forwardCircuit(RelayLink source, TrunkOpen request, Peer caller, Peer target) {
        boolean leavesSite = gateways.isAtOwnSite(caller);
        Peer remoteEnd = leavesSite ? target : caller;
        boolean isPermittedPath = leavesSite
                ? source.getPeer().equals(caller) && !caller.isOverWan()
                : source.getPeer().getSiteLabel().equals(caller.getSiteLabel())
                        && gateways.isTrunkPeer(source.getPeer())
                        && gateways.isAtOwnSite(target);
        if (!gateways.isEnabled()
                || !isPermittedPath
                || !gateways.isAcrossTrunk(remoteEnd)
                || !gateways.isCandidate(remoteEnd.getSiteLabel())) {
            return false;
        }
        remoteSites.add(remoteEnd.getSiteLabel());
        PendingCircuit circuit =
                new PendingCircuit(service.acceptTrunkCircuit(source, request), request, target, scheduler.getNow());
        if (!tryFinishCircuit(circuit)) {
            pendingCircuits.add(circuit);
        }
        return true;
    }

    void advancePendingCircuits() {
        pendingCircuits.removeIf(this::tryFinishCircuit);
    }

    /** A gateway redials its trunks throughout a cut, so that they are ready for the first circuits of the heal. */
    void renewTrunks() {
        advancePendingCircuits();
        remoteSites.removeIf(site -> !gateways.isCandidate(site));
        remoteSites.forEach(gateways::connectToRemoteGateway);
    }

    /** Opens the next hop or closes the circuit. Returns false if it must wait for a connection. */
    private boolean tryFinishCircuit(PendingCircuit circuit) {
        if (circuit.splice.isClosed()) {
            return true;
        }
        Peer target = circuit.target;
        boolean isLastHop = gateways.isAtOwnSite(target);
        RelayLink nextHop =
                isLastHop ? gateways.findLink(target) : gateways.connectToRemoteGateway(target.getSiteLabel());
        if (nextHop != null) {
            circuit.splice.openNextHop(nextHop, circuit.request);
            return true;
        }
        boolean hasFailed = isLastHop
                ? !gateways.maySupportTrunks(target) || target.getLastFailedAttemptMillis() >= circuit.openedMillis
                : gateways.hasTrunkFailed(target.getSiteLabel(), circuit.openedMillis + TRUNK_RETRY_MILLIS);
        if (hasFailed || scheduler.getNow() - circuit.openedMillis >= NEXT_HOP_TIMEOUT_MILLIS) {
            circuit.splice.close();
            return true;
        }
        if (isLastHop) {
            peers.getPlanner().requestConnection(target, DialPriority.REQUIRED);
        }
        return false;
    }
}
