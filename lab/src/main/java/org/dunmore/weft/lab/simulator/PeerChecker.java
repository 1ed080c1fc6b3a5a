package org.dunmore.weft.lab.simulator;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.Node;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.MessageCodec;

/** Checks how honest servers treat their peers: what they let them read, and whom they throttle. */
final class PeerChecker implements Simulation.FrameListener {
    private record ReceiptKey(SimulatedServer offerer, EventId eventId) {}

    private final Simulation simulation;
    private final ReadRightsChecker readRights = new ReadRightsChecker();
    private final Set<ReceiptKey> settledReceipts = new HashSet<>();

    PeerChecker(Simulation simulation) {
        this.simulation = simulation;
    }

    @Override
    public void onFrame(SimulatedServer source, SimulatedServer target, byte[] frame) {
        Message message;
        try {
            message = MessageCodec.decode(frame);
        } catch (MalformedDataException e) {
            if (source.isHonest()) {
                throw new AssertionError(source + " sent a malformed frame", e);
            }
            return;
        }
        readRights.checkMessage(source, target, message);
        if (message instanceof Message.Receipt receipt && receipt.settled()) {
            settledReceipts.add(new ReceiptKey(target, receipt.eventId()));
        }
    }

    /** Returns whether any server has ever told {@code offerer} that it holds the event. */
    boolean hasReceipt(SimulatedServer offerer, EventId eventId) {
        return settledReceipts.contains(new ReceiptKey(offerer, eventId));
    }

    /** P7: no honest server is suspended for invalid data, or for withholding from a member. Forks may be throttled. */
    void checkSuspensions() {
        List<SimulatedServer> servers = simulation.getServers().stream()
                .filter(server -> server.isHonest() && server.isRunning())
                .toList();
        for (SimulatedServer server : servers) {
            for (Node.Suspension suspension : server.getNode().getSuspensions()) {
                if (servers.stream()
                        .anyMatch(peer -> peer.getName().equals(suspension.serverName())
                                && isUnjustifiedSuspension(server, peer, suspension))) {
                    throw new AssertionError("P7: " + server + " has suspended an honest server: " + suspension);
                }
            }
        }
    }

    private static boolean isUnjustifiedSuspension(
            SimulatedServer server, SimulatedServer suspendedPeer, Node.Suspension suspension) {
        if (suspension.evidence().contains("did not deliver")) {
            Room room = suspendedPeer.findRoom(suspension.roomId());
            return room != null
                    && RemovalRule.findJoinedServers(room.getCurrentState()).contains(server.getName());
        }
        return !suspension.evidence().startsWith("delivered");
    }
}
