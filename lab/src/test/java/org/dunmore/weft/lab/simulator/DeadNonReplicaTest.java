package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Server 6 loses its disk while a server that holds none of its data is dead. */
@Tag("slow")
class DeadNonReplicaTest {
    @Test
    @ExpectedToFail(
            value = "a server that has not answered could have become a replica in a split",
            withExceptions = AssertionError.class)
    void deadServerThatIsNoReplicaDelaysNoRegistration() {
        Simulation simulation = new Simulation(1, 7);
        LogOwner owner = new LogOwner(simulation, simulation.getServer(6));
        simulation.enableServerLogs();
        simulation.startServers();
        simulation.runFor(10_000);
        owner.putRows(0, 1, "first");
        simulation.runFor(30_000);
        owner.awaitReplication(30_000);
        List<SimulatedServer> holders = owner.listHolders();
        simulation.getServers().subList(0, 6).reversed().stream()
                .filter(other -> !holders.contains(other))
                .findFirst()
                .orElseThrow()
                .cutPower();

        owner.restartServer(SimulatedServer::wipeDisk);
        simulation.runFor(600_000);
        if (owner.getLog().mayLackRows()) {
            throw new IllegalStateException("the replicas have not returned the log");
        }

        assertThat(owner.getLog().mayRowsReturn())
                .as("mayRowsReturn, which defers registrations")
                .isFalse();
    }
}
