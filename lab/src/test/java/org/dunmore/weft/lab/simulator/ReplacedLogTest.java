package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.dunmore.weft.core.store.Table;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Server 2 gets a new key while its replicas hold the only copy of some uploads, or soon will. */
class ReplacedLogTest {
    private static final int CHUNK_COUNT = 100;

    private final Simulation simulation = new Simulation(1, 6);
    private final SimulatedServer server = simulation.getServer(2);
    private final LogOwner owner = new LogOwner(simulation, server);

    @BeforeEach
    void replicateUploads() {
        simulation.enableServerLogs();
        simulation.selectServers(0, 1, 2).forEach(SimulatedServer::start);
        simulation.runFor(2000);
        simulation.runFor(10_000);
        owner.putRows(0, 1, "first");
        simulation.runFor(30_000);
        server.getProcess()
                .runTask(() -> IntStream.range(0, CHUNK_COUNT)
                        .forEach(number -> server.getNode()
                                .getReplicatedStore()
                                .put(Table.UPLOAD_CHUNKS.createKey(1, number), new byte[16 << 10])));
        owner.awaitReplication(60_000);
        simulation.getNetwork().addLink(List.of(server), simulation.selectServers(0, 1), 256_000, 100, 0);
    }

    @Test
    void wipeDuringTheUploadOfTheNewLogKeepsTheOldLog() {
        owner.restartServer(SimulatedServer::replaceKey);
        simulation.runFor(20_000);

        owner.restartServer(SimulatedServer::wipeDisk);

        assertOldLogReturnsAllChunks();
    }

    @Test
    void newKeyDuringTheReturnOfUploadsKeepsTheOldLog() {
        owner.restartServer(SimulatedServer::wipeDisk);
        simulation.runUntil(
                () -> server.getNode().getRecovery().findLossId() == null, 60_000, () -> "the recovery continues");
        assertThat(countChunks()).isLessThan(CHUNK_COUNT);

        replaceKeyAfterSync();

        assertOldLogReturnsAllChunks();
    }

    @Test
    void newKeyAfterTheReplacementOfAReplicaWithUnreturnedUploadsKeepsTheOldLog() {
        owner.restartServer(SimulatedServer::wipeDisk);
        simulation.runUntil(
                () -> server.getNode().getRecovery().findLossId() == null, 60_000, () -> "the recovery continues");
        simulation.selectServers(0, 1).forEach(SimulatedServer::kill);
        simulation.getNetwork().addLink(List.of(server), simulation.selectServers(3, 4, 5), 256_000, 100, 0);
        simulation.selectServers(3, 4, 5).forEach(SimulatedServer::start);
        simulation.runFor(1_800_000);
        assertThat(countChunks()).isLessThan(CHUNK_COUNT);

        replaceKeyAfterSync();
        simulation.runFor(60_000);
        simulation.selectServers(0, 1).forEach(SimulatedServer::start);

        assertOldLogReturnsAllChunks();
    }

    @Test
    void newKeyAfterTheReturnOfUploadsNeedsNoRecoveryKeyAfterAWipe() {
        owner.restartServer(SimulatedServer::wipeDisk);
        simulation.runFor(300_000);
        replaceKeyAfterSync();
        simulation.runFor(300_000);

        owner.restartServer(SimulatedServer::wipeDisk);
        simulation.runFor(300_000);

        assertThat(owner.getLog().getStatus().lockedGenerations()).isEmpty();
        assertThat(countChunks()).isEqualTo(CHUNK_COUNT);
    }

    @Test
    void unlockedLogStaysOpenWhileItsReplicasAreDown() {
        owner.restartServer(stopped -> {
            stopped.wipeDisk();
            stopped.replaceKey();
        });
        simulation.runFor(300_000);
        owner.unlockLog();
        simulation.runUntil(() -> owner.getLog().isVerified(), 60_000, () -> "the log is not verified");
        simulation.selectServers(0, 1).forEach(SimulatedServer::kill);
        simulation.runFor(TimeUnit.HOURS.toMillis(25));
        assertThat(countChunks()).isLessThan(CHUNK_COUNT);

        simulation.selectServers(0, 1).forEach(SimulatedServer::start);
        simulation.runFor(1_800_000);

        assertThat(countChunks()).isEqualTo(CHUNK_COUNT);
    }

    private void replaceKeyAfterSync() {
        // A simulated disk keeps the progress of the recovery across a kill only after a sync.
        server.getProcess().runTask(() -> server.getProcess().runAfterSync(() -> {}));
        simulation.runFor(1000);
        owner.restartServer(SimulatedServer::replaceKey);
    }

    private void assertOldLogReturnsAllChunks() {
        simulation.runFor(300_000);
        assertThat(owner.getLog().getStatus().lockedGenerations()).containsExactly(1);
        owner.unlockLog();
        simulation.runFor(300_000);
        assertThat(countChunks()).isEqualTo(CHUNK_COUNT);
    }

    private int countChunks() {
        return server.getNode()
                .getReplicatedStore()
                .listKeys(Table.UPLOAD_CHUNKS.createKey())
                .size();
    }
}
