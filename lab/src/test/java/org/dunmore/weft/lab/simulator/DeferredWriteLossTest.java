package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A bridge's acknowledgements are deferrable writes, and it gets the events of each lost one again. */
class DeferredWriteLossTest {
    @Test
    @ExpectedToFail(
            value = "a deferrable write reaches a replica at another site after 10 minutes",
            withExceptions = AssertionError.class)
    void deferrableWriteOutlastsAWipeOneMinuteLater() {
        Simulation simulation = new TreeFixture("hhhx").simulation;
        SimulatedServer server = simulation.getServer(3);
        LogOwner owner = new LogOwner(simulation, server);
        simulation.enableServerLogs();
        simulation.startServers();
        simulation.runFor(10_000);
        owner.putRows(0, 1, "first");
        owner.awaitReplication(60_000);
        simulation.runFor(30_000);
        server.getNode().getReplicatedStore().runDeferrableWrites(() -> owner.putRows(0, 1, "second"));
        simulation.runFor(60_000);

        owner.restartServer(SimulatedServer::wipeDisk);
        simulation.runFor(30_000);

        assertThat(owner.readRows()).isEqualTo(Map.of(0, "second"));
    }
}
