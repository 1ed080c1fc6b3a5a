package org.dunmore.weft.lab.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.graph.Room;
import org.junit.jupiter.api.Test;

/** Servers 0 and 1 share a site, so server 1 is the nearest holder of the transaction tags of server 0. Server 2 is at another site. */
class StalledTagHolderTest {
    private static final byte[] TRANSACTION = Sha256.hash("transaction".getBytes(UTF_8));

    private final Simulation simulation = new Simulation(1, 3);
    private final SimulatedServer server = simulation.getServer(0);

    @Test
    void tagReturnsAfterAWipe() {
        assertTagReturns(false);
    }

    @Test
    void tagReturnsAfterAWipeIfTheOnlyNearMemberHasStalled() {
        assertTagReturns(true);
    }

    private void assertTagReturns(boolean stalls) {
        List.of(0, 1, 2).forEach(index -> simulation.getServer(index).setSite(index < 2 ? "camp" : "depot"));
        Fixture fixture = Fixture.createFixture(simulation, 3);
        simulation.runFor(60_000);
        if (stalls) {
            fixture.getServer(1).getProcess().setPaused(true);
        }
        EventId eventId = fixture.sendMessage(0);
        Room room = fixture.getRoom(0);
        server.getProcess()
                .runTask(() -> server.getNode()
                        .getRecovery()
                        .recordTransaction(room, TRANSACTION, room.getEvent(room.findPosition(eventId))));
        fixture.awaitEvent(2, eventId);
        simulation.runFor(100);

        fixture.restartServer(0, SimulatedServer::wipeDisk);
        if (stalls) {
            fixture.restartServer(1, _ -> {});
        }
        simulation.runFor(60_000);

        if (!fixture.hasEvent(0, eventId)) {
            throw new IllegalStateException("the event has not returned");
        }
        assertThat(server.getNode().getRecovery().findRecoveredEvent(fixture.getRoom(0), TRANSACTION))
                .as("the event of the transaction")
                .isNotNull();
    }
}
