package org.dunmore.weft.lab.hostile;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.federation.recovery.RoomRecovery;
import org.dunmore.weft.lab.simulator.SimulatedServer;
import org.dunmore.weft.lab.simulator.Simulation;
import org.junit.jupiter.api.Test;

/** Server 2 withholds a room from the restored server 1, while server 0 returns a large gap in another room. */
class WithheldRoomTest {
    @Test
    void withholdingMemberEarnsNoTimeFromEventsThatAnotherPeerDelivers() {
        AttackFixture fixture = new AttackFixture(1, 3, List.of(new AttackFixture.Attacker(2, _ -> new Withhold(), 2)));
        Simulation simulation = fixture.simulation;
        RoomId withheldRoomId = simulation.createRoom(simulation.selectServers(1, 2));
        SimulatedServer server = simulation.getServer(1);
        simulation.runFor(1000);
        SimulatedServer.Snapshot snapshot = server.takeSnapshot();
        simulation.awaitResult(simulation.getUser(1).sendMessage(withheldRoomId));
        for (int batch = 0; batch < 80; batch++) {
            simulation.awaitResult(simulation.getUser(1).sendMessages(fixture.roomId, 100, 100));
            simulation.runFor(100);
        }
        EventId lastEventId = simulation.awaitResult(simulation.getUser(1).sendMessage(fixture.roomId));
        simulation.runFor(5000);
        fixture.startAttacks();
        simulation.runFor(1000);
        server.kill();
        server.restoreDisk(snapshot);
        simulation.getNetwork().addLink(simulation.selectServers(0), simulation.selectServers(1), 256_000, 50, 0);
        server.start();
        RoomRecovery recovery = server.getNode().getRecovery();

        simulation.runUntil(
                simulation.getUser(1).sendMessage(withheldRoomId)::isDone, 12_000, () -> "the send still waits");

        assertThat(recovery.isReady(fixture.roomId)).isFalse();
        simulation.runUntil(() -> recovery.isReady(fixture.roomId), 60_000, () -> "the large room still waits");
        assertThat(server.hasEvent(fixture.roomId, lastEventId)).isTrue();
    }

    /** Server 2 is in the site of the restored server 3, and the honest server 0 is behind 256 kbit/s. */
    @Test
    void restoredRoomWaitsForALargePackOfAnHonestMember() {
        for (long seed = 1; seed <= 8; seed++) {
            AttackFixture fixture =
                    new AttackFixture(seed, 4, List.of(new AttackFixture.Attacker(2, Behavior.WITHHOLD)));
            Simulation simulation = fixture.simulation;
            SimulatedServer server = simulation.getServer(3);
            SimulatedServer.Snapshot snapshot = server.takeSnapshot();
            EventId lastEventId = simulation.awaitResult(simulation.getUser(3).sendMessages(fixture.roomId, 8000, 100));
            simulation.awaitConvergence(fixture.roomId, simulation.getServers());
            fixture.startAttacks();
            simulation.runFor(1000);
            server.kill();
            server.restoreDisk(snapshot);
            simulation
                    .getNetwork()
                    .addLink(simulation.selectServers(0, 1), simulation.selectServers(2, 3), 256_000, 50, 0);
            server.start();

            simulation.runUntil(
                    () -> server.getNode().getRecovery().isReady(fixture.roomId),
                    120_000,
                    () -> "the room still waits");

            assertThat(server.hasEvent(fixture.roomId, lastEventId))
                    .as("seed %d: the ready room has its lost events", seed)
                    .isTrue();
        }
    }
}
