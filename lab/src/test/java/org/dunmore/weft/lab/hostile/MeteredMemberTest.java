package org.dunmore.weft.lab.hostile;

import java.util.List;
import java.util.stream.IntStream;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.lab.simulator.SimulatedServer;
import org.dunmore.weft.lab.simulator.Simulation;
import org.junit.jupiter.api.Test;

class MeteredMemberTest {
    private static final int METERED_INDEX = 4;
    private static final List<AttackFixture.Attacker> ATTACKERS = IntStream.of(1, 2, 3)
            .mapToObj(index -> new AttackFixture.Attacker(index, Behavior.WITHHOLD))
            .toList();

    /** The only honest member is far away, so it never becomes a neighbor and only the audit reaches it. */
    @Test
    void auditFindsAnHonestMemberThatIsNoNeighbor() {
        AttackFixture fixture = new AttackFixture(1, 5, ATTACKERS, simulation -> {
            simulation
                    .getNetwork()
                    .addLink(simulation.selectServers(0), simulation.selectServers(1, 2, 3, 4), 10_000_000, 600, 0);
            simulation.getServer(METERED_INDEX).setMetered(true);
            simulation.getServer(METERED_INDEX).setSeeds(simulation.selectServers(1));
            simulation.getServer(0).setSeeds(simulation.selectServers(1));
        });
        fixture.startAttacks();
        fixture.simulation.runFor(400_000);

        awaitDelivery(fixture);
    }

    @Test
    void deliversPastThreeWithholdingMembers() {
        AttackFixture fixture = new AttackFixture(1, 5, ATTACKERS);
        Simulation simulation = fixture.simulation;
        SimulatedServer metered = simulation.getServer(METERED_INDEX);
        fixture.startAttacks();

        metered.kill();
        metered.setMetered(true);
        metered.setSeeds(simulation.selectServers(1));
        // Server 0 is no neighbor, because it is unreachable while the metered server chooses them.
        simulation.getNetwork().cutGroups(List.of(metered), simulation.selectServers(0));
        metered.start();
        simulation.runFor(300_000);
        simulation.getNetwork().healNetwork();

        awaitDelivery(fixture);
    }

    private static void awaitDelivery(AttackFixture fixture) {
        Simulation simulation = fixture.simulation;
        EventId eventId =
                simulation.awaitResult(simulation.getUser(METERED_INDEX).sendMessage(fixture.roomId));

        simulation.runUntil(
                () -> simulation.getServer(0).hasEvent(fixture.roomId, eventId),
                Simulation.CONVERGENCE_MILLIS,
                () -> "server 0 lacks the message");
    }
}
