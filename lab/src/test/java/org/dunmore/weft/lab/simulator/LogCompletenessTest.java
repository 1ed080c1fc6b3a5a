package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Server 6 loses its disk. Three of the six others are its replicas. */
@Tag("slow")
class LogCompletenessTest {
    private final Simulation simulation = new Simulation(1, 7);
    private final SimulatedServer server = simulation.getServer(6);
    private final List<SimulatedServer> others = simulation.getServers().subList(0, 6);
    private final LogOwner owner = new LogOwner(simulation, server);

    @BeforeEach
    void startServers() {
        simulation.enableServerLogs();
        simulation.startServers();
        simulation.runFor(10_000);
        owner.putRows(0, 1, "first");
        simulation.runFor(30_000);
        owner.awaitReplication(30_000);
    }

    @Test
    void outdatedReplicaDoesNotCompleteTheLog() {
        List<SimulatedServer> holders = owner.listHolders();
        SimulatedServer outdated = holders.getFirst();
        outdated.cutPower();
        owner.putRows(0, 1, "second");
        simulation.runFor(5000);
        holders.subList(1, 3).forEach(SimulatedServer::cutPower);
        server.kill();
        server.wipeDisk();
        outdated.start();
        server.start();
        simulation.runFor(120_000);
        assertThat(owner.readRows()).isEqualTo(Map.of(0, "first"));
        assertThat(owner.getLog().mayLackRows()).isTrue();

        owner.restartServer(_ -> {});
        simulation.runFor(120_000);
        assertThat(owner.getLog().mayLackRows()).isTrue();

        holders.subList(1, 3).forEach(SimulatedServer::start);
        awaitCompleteLog();
        assertThat(owner.readRows()).isEqualTo(Map.of(0, "second"));
    }

    @Test
    void unlockedLogStaysIncompleteAfterARestartInASplit() {
        owner.restartServer(_ -> {
            server.wipeDisk();
            server.replaceKey();
        });
        simulation.runFor(120_000);
        simulation.getNetwork().isolateServer(server);
        owner.unlockLog();
        simulation.runFor(5000);

        owner.restartServer(_ -> {});
        simulation.runFor(120_000);

        assertThat(owner.getLog().mayLackRows()).isTrue();
        simulation.getNetwork().healNetwork();
        awaitCompleteLog();
        assertThat(owner.readRows()).containsOnlyKeys(0);
    }

    @Test
    void bundlesDoNotCompleteTheLog() {
        simulation.getNetwork().isolateServer(server);
        owner.restartServer(SimulatedServer::wipeDisk);
        server.getProcess().runTask(server.getNode().getRecovery()::suspectLoss);
        Fixture fixture = new Fixture(simulation, simulation.createRoom(others.subList(0, 1)));
        for (SimulatedServer other : others) {
            for (int round = 0; round < 2; round++) {
                BundleTransport.exchangeBundles(fixture, other.getIndex(), server.getIndex());
            }
        }
        simulation.runFor(60_000);

        assertThat(server.getNode().getRecovery().getStatus().uncomparedServerNames())
                .isEmpty();
        assertThat(owner.getLog().mayLackRows()).isTrue();
        simulation.getNetwork().healNetwork();
        awaitCompleteLog();
        assertThat(owner.readRows()).containsOnlyKeys(0);
    }

    @Test
    void deadServerThatIsNoReplicaDelaysNothing() {
        List<SimulatedServer> holders = owner.listHolders();
        others.reversed().stream()
                .filter(other -> !holders.contains(other))
                .findFirst()
                .orElseThrow()
                .cutPower();

        owner.restartServer(SimulatedServer::wipeDisk);

        awaitCompleteLog();
        assertThat(owner.readRows()).containsOnlyKeys(0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deadServerDelaysDenialsOnlyIfItHasSharedARoom(boolean sharesRoom) {
        List<SimulatedServer> holders = owner.listHolders();
        SimulatedServer dead = others.reversed().stream()
                .filter(other -> !holders.contains(other))
                .findFirst()
                .orElseThrow();
        SimulatedServer.Snapshot backup = server.takeSnapshot();
        simulation.createRoom(List.of(server, sharesRoom ? dead : holders.getFirst()));
        simulation.runFor(10_000);
        dead.cutPower();

        owner.restartServer(_ -> server.restoreBackup(backup));
        simulation.runFor(60_000);

        assertThat(server.getNode().getRecovery().mayLackEvents(null)).isEqualTo(sharesRoom);
    }

    @Test
    void replacedReplicasDoNotCompleteTheLog() {
        List<SimulatedServer> replaced = owner.listHolders();
        replaced.forEach(SimulatedServer::cutPower);
        owner.putRows(0, 1, "second");
        simulation.runFor(900_000);
        others.stream().filter(SimulatedServer::isRunning).forEach(SimulatedServer::cutPower);
        server.kill();
        server.wipeDisk();
        replaced.forEach(SimulatedServer::start);
        server.start();
        simulation.runFor(120_000);
        assertThat(owner.readRows()).isEqualTo(Map.of(0, "first"));

        assertThat(owner.getLog().mayRowsReturn()).as("mayRowsReturn").isTrue();
    }

    @Test
    void secondStageEndsWhenADeadServerThatIsNoReplicaAnswers() {
        List<SimulatedServer> holders = owner.listHolders();
        SimulatedServer dead = others.reversed().stream()
                .filter(other -> !holders.contains(other))
                .findFirst()
                .orElseThrow();
        dead.cutPower();
        owner.restartServer(SimulatedServer::wipeDisk);
        awaitCompleteLog();
        owner.restartServer(_ -> {});
        simulation.runFor(30_000);

        assertThat(owner.getLog().mayLackRows()).isFalse();
        assertThat(owner.getLog().getStatus().awaitedServerNames()).containsExactly(dead.getName());

        dead.start();
        simulation.runUntil(
                () -> !owner.getLog().mayRowsReturn(),
                90_000,
                () -> "status: " + owner.getLog().getStatus());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void dataThatReturnsAfterAnAcceptedLossRestartsNoWait(boolean restarts) {
        List<SimulatedServer> holders = owner.listHolders();
        SimulatedServer.Snapshot backup = server.takeSnapshot();
        owner.putRows(0, 1, "second");
        simulation.createRoom(List.of(server, holders.getLast()));
        simulation.runFor(10_000);
        holders.getFirst().cutPower();
        simulation.getNetwork().isolateServer(server);
        owner.restartServer(_ -> server.restoreBackup(backup));
        server.getProcess().runTask(server.getNode().getRecovery()::acceptLoss);
        simulation.runFor(30_000);
        if (restarts) {
            owner.restartServer(_ -> {});
        }

        simulation.getNetwork().healNetwork();
        simulation.runFor(120_000);

        assertThat(owner.readRows()).isEqualTo(Map.of(0, "second"));
        assertThat(owner.readRoomTips()).hasSize(1);
        assertThat(owner.getLog().mayRowsReturn()).isFalse();
    }

    @Test
    void acceptedLossEndsTheWaitForARollbackCheck() {
        SimulatedServer.Snapshot backup = server.takeSnapshot();
        others.forEach(SimulatedServer::cutPower);
        owner.restartServer(_ -> server.restoreBackup(backup));
        simulation.runFor(30_000);
        assertThat(owner.getLog().mayBeRolledBack()).isTrue();

        server.getProcess().runTask(server.getNode().getRecovery()::acceptLoss);
        simulation.runFor(30_000);
        assertThat(owner.getLog().mayBeRolledBack()).isFalse();

        owner.restartServer(_ -> {});
        assertThat(owner.getLog().mayBeRolledBack()).isFalse();
    }

    private void awaitCompleteLog() {
        simulation.runUntil(
                () -> !owner.getLog().mayLackRows(),
                90_000,
                () -> "status: " + owner.getLog().getStatus());
    }
}
