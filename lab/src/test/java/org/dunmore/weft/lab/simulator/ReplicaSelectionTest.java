package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.dunmore.weft.core.store.Table;
import org.junit.jupiter.api.Test;

/** Which servers hold the server logs. */
class ReplicaSelectionTest {
    @Test
    void logsOfServersThatStartTogetherDoNotCrowdTheSeeds() {
        Simulation simulation = createSites(4, 20);
        for (SimulatedServer server : simulation.getServers()) {
            server.setCpuCostFactor(3);
            server.start();
            new LogOwner(simulation, server).putRows(0, 1, "written at the first start");
            simulation.runFor(10);
        }

        simulation.runFor(30_000);

        for (SimulatedServer server : simulation.getServers()) {
            assertThat(server.getNode().getLogHost().getBytesByOwner()).hasSizeLessThanOrEqualTo(12);
            assertThat(new LogOwner(simulation, server).listHolders())
                    .hasSize(3)
                    .anyMatch(holder -> holder.getIndex() / 20 != server.getIndex() / 20);
        }
    }

    @Test
    void soleReplicaWithoutSpaceForChunksStillGetsRows() {
        Simulation simulation = createSites(1, 2);
        simulation.startServers();
        LogOwner owner = new LogOwner(simulation, simulation.getServer(0));
        SimulatedServer replica = simulation.getServer(1);
        replica.getNode().getLogHost().setSpareBytes(() -> 200_000);
        owner.server()
                .getProcess()
                .runTask(() -> owner.server()
                        .getNode()
                        .getReplicatedStore()
                        .put(Table.UPLOAD_CHUNKS.createKey(1, 0), new byte[60_000]));
        simulation.runFor(10_000);

        owner.putRows(0, 1, "x".repeat(10_000));
        simulation.runFor(2000);

        assertThat(owner.getLog().getStatus().uncopiedCounts()).containsOnlyKeys(Table.UPLOAD_CHUNKS);
        replica.getNode().getLogHost().setSpareBytes(() -> 1_000_000);
        owner.awaitReplication(70_000);
    }

    /** Returns servers that have not started, at sites with links of 4 Mbit/s between them. */
    private static Simulation createSites(int siteCount, int siteSize) {
        Simulation simulation = new Simulation(1, siteCount * siteSize);
        List<SimulatedServer> servers = simulation.getServers();
        servers.forEach(server -> server.setSite("site-" + server.getIndex() / siteSize));
        for (int first = 0; first < servers.size(); first += siteSize) {
            for (int second = 0; second < first; second += siteSize) {
                simulation
                        .getNetwork()
                        .addLink(
                                servers.subList(first, first + siteSize),
                                servers.subList(second, second + siteSize),
                                4_000_000,
                                100,
                                0);
            }
        }
        simulation.enableServerLogs();
        return simulation;
    }
}
