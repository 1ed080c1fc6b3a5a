package org.dunmore.weft.federation.relay;

import java.util.LinkedHashMap;
import java.util.Map;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.Peer;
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
        lastCircuitId = (lastCircuitId + 2) & Integer.MAX_VALUE;
        sendMessage(new RelayMessage.Open(lastCircuitId, forward, serverName));
        return addCircuit(lastCircuitId, listener);
    }

    Circuit acceptCircuit(RelayMessage.Open request, Circuit.Listener listener) {
        return addCircuit(getOwnId(request), listener);
    }

    void refuseCircuit(RelayMessage.Open request) {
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

    private Circuit addCircuit(int id, Circuit.Listener listener) {
        Circuit circuit = new Circuit(this, id, scheduler, listener);
        circuits.put(id, circuit);
        connection.setHasCircuits(true);
        return circuit;
    }

    private static int getOwnId(RelayMessage.CircuitMessage received) {
        return received.circuitId() ^ 1;
    }
}
