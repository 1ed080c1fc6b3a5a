package org.dunmore.weft.federation.relay;

import java.util.LinkedHashMap;
import java.util.Map;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.peer.TrunkRole;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.RelayMessage;
import org.jspecify.annotations.Nullable;

/** The relay protocol's state on one direct connection. */
final class RelayLink {
    /** The least credit between a server and its gateway. A live event waits behind it while the trunk is full. */
    private static final int SITE_WINDOW_BYTES = 6 << 10;

    /** The least credit on a trunk, which covers the repair of a lost packet. */
    private static final int TRUNK_WINDOW_BYTES = 128 << 10;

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
        return addCircuit(id, Circuit.MIN_WINDOW_BYTES, null, listener);
    }

    Circuit openTrunkCircuit(long callerHash, long targetHash, Circuit.Listener listener) {
        int id = allocateCircuitId();
        int windowBytes = getPeer().isShared() ? TRUNK_WINDOW_BYTES : SITE_WINDOW_BYTES;
        Circuit circuit = addCircuit(id, windowBytes, findTrunk(), listener);
        circuit.sendControlMessage(new RelayMessage.TrunkOpen(id, windowBytes, callerHash, targetHash));
        return circuit;
    }

    Circuit acceptTrunkCircuit(RelayMessage.TrunkOpen request, Circuit.Listener listener) {
        if (request.windowBytes() < SITE_WINDOW_BYTES || request.windowBytes() > TRUNK_WINDOW_BYTES) {
            throw new MalformedDataException("circuit window " + request.windowBytes() + " is outside "
                    + SITE_WINDOW_BYTES + " to " + TRUNK_WINDOW_BYTES);
        }
        return addCircuit(getOwnId(request), request.windowBytes(), findTrunk(), listener);
    }

    Circuit acceptCircuit(RelayMessage.Open request, Circuit.Listener listener) {
        return addCircuit(getOwnId(request), Circuit.MIN_WINDOW_BYTES, null, listener);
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

    private Circuit addCircuit(int id, int windowBytes, @Nullable TrunkQueue queue, Circuit.Listener listener) {
        Circuit circuit = new Circuit(this, id, windowBytes, queue, scheduler, listener);
        circuits.put(id, circuit);
        connection.setHasCircuits(true);
        return circuit;
    }

    private static int getOwnId(RelayMessage.CircuitMessage received) {
        return received.circuitId() ^ 1;
    }
}
