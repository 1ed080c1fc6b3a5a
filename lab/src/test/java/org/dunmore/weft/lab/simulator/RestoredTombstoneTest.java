package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.graph.Room;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The backup of server 1 has the tombstone of a room that it has since joined again, and of which it is the only server. */
@Tag("slow")
class RestoredTombstoneTest {
    private static final int MAX_LOGGED_DELETION_COUNT = 65_536;

    @Test
    void roomReturns() {
        assertRoomReturns(0);
    }

    @Test
    void roomReturnsAfterManyLaterDeletions() {
        assertRoomReturns(MAX_LOGGED_DELETION_COUNT + 500);
    }

    private static void assertRoomReturns(int deletionCount) {
        Simulation simulation = new Simulation(1, 2);
        simulation.serverLogsEnabled = true;
        Fixture fixture = Fixture.createFixture(simulation, 2);
        SimulatedServer server = fixture.getServer(1);
        LogOwner owner = new LogOwner(simulation, server);
        fixture.setMembership(1, 1, "leave");
        Room copy = fixture.getRoom(1);
        server.getNode().startDeletingRooms(copy::equals);
        simulation.runUntil(copy::isDeleted, 180_000, () -> "server 1 keeps its copy");
        simulation.runFor(1000);
        SimulatedServer.Snapshot backup = server.takeSnapshot();
        simulation.awaitResult(fixture.getUser(1).joinRoom(fixture.roomId(), fixture.getServer(0)));
        fixture.awaitConvergence(0, 1);
        fixture.awaitEvent(1, fixture.setMembership(0, 0, "leave"));
        simulation.runFor(120_000);
        EventId messageId = fixture.sendMessage(1);
        simulation.runFor(10_000);
        owner.putRows(0, deletionCount, "temporary");
        simulation.runFor(10_000);
        IntStream.range(0, deletionCount).forEach(owner::deleteRow);
        simulation.runFor(600_000);
        owner.awaitReplication(600_000);

        fixture.restartServer(1, restored -> restored.restoreBackup(backup));
        simulation.runFor(600_000);

        assertThat(server.findRoom(fixture.roomId())).isNotNull();
        assertThat(fixture.hasEvent(1, messageId)).isTrue();
    }
}
