package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.dunmore.weft.federation.wire.LogMessage;
import org.dunmore.weft.federation.wire.Message;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Server 2 is wiped while server 0 is down. Its only seed, server 1, runs 0.4.0, which cannot report a lost directory. */
class WipedSeedTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void seedOfAnEarlierReleaseEndsTheWaitOnlyIfItKnewTheServer(boolean isSeedWiped) {
        Simulation simulation = new Simulation(1, 3);
        SimulatedServer seed = simulation.getServer(1);
        SimulatedServer server = simulation.getServer(2);
        server.setSeeds(List.of(seed));
        Fixture.rewriteMessages(
                seed,
                message -> message instanceof Message.Hello hello
                        ? new Message.Hello(List.of(LogMessage.FEATURE), hello.siteName())
                        : message);
        SimulatedServer.Snapshot emptyDisk = server.takeSnapshot();
        simulation.enableServerLogs();
        simulation.startServers();
        simulation.runFor(30_000);
        simulation.getServers().forEach(SimulatedServer::kill);
        if (isSeedWiped) {
            seed.wipeDisk();
        }
        server.restoreBackup(emptyDisk);

        seed.start();
        server.start();
        simulation.runFor(60_000);

        assertThat(server.getNode().getRecovery().mayLackServers()).isEqualTo(isSeedWiped);
        simulation.getServer(0).start();
        simulation.runUntil(
                () -> !server.getNode().getRecovery().mayLackServers(), 600_000, () -> "the wait has not ended");
    }
}
