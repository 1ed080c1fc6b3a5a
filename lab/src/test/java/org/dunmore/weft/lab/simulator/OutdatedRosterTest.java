package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.dunmore.weft.core.event.RoomId;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Server 6 writes in a split from all its replicas. After a restore it reaches them, but not its neighbor in that split. */
@Tag("slow")
class OutdatedRosterTest {
    private final Simulation simulation = new Simulation(1, 7);
    private final SimulatedServer server = simulation.getServer(6);
    private final List<SimulatedServer> others = simulation.getServers().subList(0, 6);
    private final LogOwner owner = new LogOwner(simulation, server);
    private SimulatedServer neighbor;
    private SimulatedServer.Snapshot backup;

    @BeforeEach
    void splitFromReplicas() {
        simulation.enableServerLogs();
        simulation.startServers();
        simulation.runFor(10_000);
        owner.putRows(0, 1, "first");
        simulation.runFor(30_000);
        owner.awaitReplication(30_000);
        backup = server.takeSnapshot();
        List<SimulatedServer> holders = owner.listHolders();
        neighbor = others.reversed().stream()
                .filter(other -> !holders.contains(other))
                .findFirst()
                .orElseThrow();
        simulation
                .getNetwork()
                .cutGroups(
                        List.of(server, neighbor),
                        others.stream().filter(other -> other != neighbor).toList());
    }

    @Test
    void roomThatWasFirstSharedInTheSplitIsNotDenied() {
        RoomId roomId = simulation.createRoom(List.of(neighbor, server));

        restoreWithoutNeighbor();

        assertThat(server.getNode().getRecovery().mayLackEvents(roomId)).isTrue();
    }

    @Test
    void replacedReplicasDoNotCompleteTheLog() {
        simulation.createRoom(List.of(neighbor, server));
        owner.putRows(1, 2, "second");
        simulation.runFor(300_000);
        if (!owner.listHolders().contains(neighbor)) {
            throw new IllegalStateException(neighbor + " has not become a replica");
        }

        restoreWithoutNeighbor();

        assertThat(owner.getLog().mayRowsReturn()).isTrue();
    }

    private void restoreWithoutNeighbor() {
        neighbor.cutPower();
        owner.restartServer(_ -> {
            server.restoreBackup(backup);
            simulation.getNetwork().healNetwork();
        });
        simulation.runFor(120_000);
    }
}
