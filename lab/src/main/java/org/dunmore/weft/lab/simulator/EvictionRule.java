package org.dunmore.weft.lab.simulator;

import java.util.stream.IntStream;
import org.dunmore.weft.core.crypto.Ed25519;
import org.dunmore.weft.core.event.Event;
import org.dunmore.weft.core.event.EventCodec;
import org.dunmore.weft.core.graph.EvictedContentException;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;

/** P1 and P5: an evicted event comes back with the content that its ID covers, and with its origin's signature. */
final class EvictionRule {
    private EvictionRule() {}

    /** Reads every evicted event of {@code room}, running the simulation for each fetch. Returns their number. */
    static int checkRoom(Simulation simulation, SimulatedServer server, Room room, boolean checksSignatures) {
        int[] positions = IntStream.range(0, room.getLength())
                .filter(position -> room.getEvent(position).isEvicted())
                .toArray();
        for (int position : positions) {
            simulation.runUntil(
                    () -> tryCheckEvent(server, room, room.getEvent(position), checksSignatures),
                    Simulation.CONVERGENCE_MILLIS,
                    () -> "P1: " + server + " cannot fetch its evicted event "
                            + room.getEvent(position).getId());
        }
        return positions.length;
    }

    private static boolean tryCheckEvent(
            SimulatedServer server, Room room, StoredEvent stored, boolean checksSignature) {
        try {
            Event event = room.rebuildEvent(stored);
            byte[] signature = checksSignature ? stored.getSignature() : null;
            if (!event.id().equals(stored.getId())
                    || (signature != null
                            && !Ed25519.verifySignature(
                                    event.origin(), EventCodec.getSignedBytes(event.id()), signature))) {
                throw new AssertionError(
                        "P5: " + server + " reads another content or signature for the evicted " + stored.getId());
            }
            return true;
        } catch (EvictedContentException _) {
            return false;
        }
    }
}
