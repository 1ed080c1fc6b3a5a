package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** A room that no other server holds is in the server log. */
class SoleRoomCopyTest {
    private final Simulation simulation = new Simulation(1, 3);
    private final SimulatedServer server = simulation.getServer(0);
    private final LogOwner owner = new LogOwner(simulation, server);

    SoleRoomCopyTest() {
        simulation.enableServerLogs();
    }

    @Test
    @ExpectedToFail(
            value = "a joined server with a revoked key counts as a holder",
            withExceptions = AssertionFailedError.class)
    void roomWhoseOtherServerIsRevokedSurvivesAWipe() {
        Fixture fixture = Fixture.createFixture(simulation, 2);
        owner.putRows(0, 1, "account");
        owner.awaitReplication(60_000);
        fixture.getServer(1).kill();
        server.getProcess()
                .runTask(() -> server.getNode()
                        .addRevocation(Identities.AUTHORITY.revokeKey(
                                fixture.getServer(1).getIdentity().certificate().key())));
        simulation.runFor(60_000);
        EventId messageId = fixture.sendMessage(0);
        simulation.runFor(300_000);
        owner.awaitReplication(60_000);

        fixture.restartServer(0, SimulatedServer::wipeDisk);
        simulation.runFor(180_000);
        simulation.runUntil(() -> !owner.readRows().isEmpty(), 60_000, () -> "the server log has not returned");

        assertThat(fixture.hasEvent(0, messageId))
                .as("the message has returned")
                .isTrue();
    }

    /** The rows stand for the chunks of one large room, which would take several times their size of heap. */
    @Test
    @Tag("slow")
    @ExpectedToFail(value = "no room enters a log of over 192 MiB", withExceptions = AssertionFailedError.class)
    void smallRoomEntersALargeLog() {
        server.start();
        owner.putRows(0, 16 * 193, "x".repeat(64 << 10));

        RoomId roomId = simulation.awaitResult(simulation.getUser(0).createRoom("invite"));
        simulation.awaitResult(simulation.getUser(0).sendMessage(roomId));
        simulation.runFor(2000);

        assertThat(owner.getLog().getStatus().unarchivedRoomCount())
                .as("unarchivedRoomCount")
                .isEqualTo(0);
    }
}
