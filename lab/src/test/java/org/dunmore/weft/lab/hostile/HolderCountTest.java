package org.dunmore.weft.lab.hostile;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.lab.hostile.AttackFixture.Attacker;
import org.dunmore.weft.lab.simulator.ServerProcess;
import org.dunmore.weft.lab.simulator.Simulation;
import org.junit.jupiter.api.Test;

/** Server 1 only asks every member for an eager link, so that a query reaches it on several paths. */
class HolderCountTest {
    private final AttackFixture fixture = new AttackFixture(1, 6, List.of(new Attacker(1, _ -> new Attack() {}, 1)));
    private final Simulation simulation = fixture.simulation;

    @Test
    void cycleOfEagerLinksCountsNoServerTwice() {
        simulation.getNetwork().cutGroups(simulation.selectServers(5), simulation.selectServers(0, 1, 2, 3, 4));
        simulation.runFor(Simulation.CONVERGENCE_MILLIS);
        fixture.startAttacks();
        EventId eventId = simulation.awaitResult(simulation.getUser(0).sendMessage(fixture.roomId));
        simulation.runFor(Simulation.CONVERGENCE_MILLIS);
        assertThat(countHolders(eventId)).isEqualTo(5);

        simulation.getNetwork().healNetwork();
        simulation.runFor(Simulation.CONVERGENCE_MILLIS);

        assertThat(countHolders(eventId)).isEqualTo(6);
    }

    private int countHolders(EventId eventId) {
        CompletableFuture<Integer> count = new CompletableFuture<>();
        ServerProcess process = simulation.getServer(0).getProcess();
        process.runTask(() -> {
            var _ = process.getNode().countHolders(fixture.roomId, eventId).thenAccept(count::complete);
        });
        return simulation.awaitResult(count);
    }
}
