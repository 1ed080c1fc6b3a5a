package org.dunmore.weft.federation.relay;

import java.util.LinkedHashMap;
import java.util.Map;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.peer.TrunkRole;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.RelayMessage;
import org.jspecify.annotations.Nullable;

/** The relay protocol's state on one direct connection. */
final class RelayLink {
    final Connection connection;

    /** By the ID that this side sends. */
    final Map<Integer, Circuit> circuits = new LinkedHashMap<>();

    private final Scheduler scheduler;
    private @Nullable TrunkQueue trunk;
    private int lastCircuitId;

    RelayLink(Connection connection, Scheduler scheduler) {
        this.connection = connection;
        this.scheduler = scheduler;
    }

    Peer getPeer() {
        return connection.getPeer();
    }

    void sendMessage(RelayMessage message) {
        connection.sendMessage(new Message.Relay(message));
    }

    Circuit openCircuit(boolean forward, String serverName, Circuit.Listener listener) {
        int id = allocateCircuitId();
        sendMessage(new RelayMessage.Open(id, forward, serverName));
        return addCircuit(id, listener);
    }

    /** {@code isGateway} says that this server forwards the circuit, and is not its end. */
    Circuit openTrunkCircuit(long callerHash, long targetHash, boolean isGateway, Circuit.Listener listener) {
        RelayMessage.TrunkOpen request =
                new RelayMessage.TrunkOpen(allocateCircuitId(), !getPeer().isShared(), callerHash, targetHash);
        Circuit circuit = addTrunkCircuit(request.circuitId(), request.withinSite(), isGateway, listener);
        circuit.sendControlMessage(request);
        return circuit;
    }

    Circuit acceptTrunkCircuit(RelayMessage.TrunkOpen request, boolean isGateway, Circuit.Listener listener) {
        return addTrunkCircuit(getOwnId(request), request.withinSite(), isGateway, listener);
    }

    Circuit acceptCircuit(RelayMessage.Open request, Circuit.Listener listener) {
        return addCircuit(getOwnId(request), listener);
    }

    void refuseCircuit(RelayMessage.CircuitMessage request) {
        sendMessage(new RelayMessage.Close(getOwnId(request)));
    }

    @Nullable
    Circuit findCircuit(RelayMessage.CircuitMessage message) {
        return circuits.get(getOwnId(message));
    }

    void removeCircuit(int id) {
        circuits.remove(id);
        connection.setHasCircuits(!circuits.isEmpty());
    }

    private int allocateCircuitId() {
        lastCircuitId = (lastCircuitId + 2) & Integer.MAX_VALUE;
        return lastCircuitId;
    }

    /** Returns the queue for circuits between sites, or null if the peer is at this site. */
    private @Nullable TrunkQueue findTrunk() {
        if (trunk == null && getPeer().isShared()) {
            trunk = new TrunkQueue(connection, scheduler);
            connection.setTrunkRole(TrunkRole.TRUNK);
        }
        return trunk;
    }

    private Circuit addTrunkCircuit(int id, boolean withinSite, boolean isGateway, Circuit.Listener listener) {
        CircuitWindow toGateway = withinSite ? CircuitWindow.TO_GATEWAY : CircuitWindow.TRUNK;
        CircuitWindow toEnd = withinSite ? CircuitWindow.ORDINARY : CircuitWindow.TRUNK;
        return registerCircuit(
                id,
                new Circuit(
                        this,
                        id,
                        isGateway ? toEnd : toGateway,
                        isGateway ? toGateway : toEnd,
                        findTrunk(),
                        scheduler,
                        listener));
    }

    private Circuit addCircuit(int id, Circuit.Listener listener) {
        return registerCircuit(
                id, new Circuit(this, id, CircuitWindow.ORDINARY, CircuitWindow.ORDINARY, null, scheduler, listener));
    }

    private Circuit registerCircuit(int id, Circuit circuit) {
        circuits.put(id, circuit);
        connection.setHasCircuits(true);
        return circuit;
    }

    private static int getOwnId(RelayMessage.CircuitMessage received) {
        return received.circuitId() ^ 1;
    }
}
