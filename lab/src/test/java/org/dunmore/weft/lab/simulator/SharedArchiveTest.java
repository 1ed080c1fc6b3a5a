package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.dunmore.weft.core.graph.EvictedHistory;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.archive.ArchiveSettings;
import org.dunmore.weft.federation.archive.EvictionReport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All members of the room evict to the same two archives, which are no members. */
class SharedArchiveTest {
    private static final int[] MEMBER_INDEXES = {0, 1, 2, 3};
    private static final int ARCHIVE_INDEX = 4;
    private static final int SECOND_ARCHIVE_INDEX = 5;

    private final Map<Integer, CompletableFuture<EvictionReport>> rounds = new HashMap<>();
    private Simulation simulation;
    private Fixture fixture;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void lossOfOneArchiveLosesNoContentAfterConcurrentEvictionsAndSplits(long seed) {
        startFederation(seed);
        Random random = new Random(seed);
        for (int step = 0; step < 120; step++) {
            int index = random.nextInt(MEMBER_INDEXES.length);
            switch (random.nextInt(8)) {
                case 0 ->
                    fixture.splitNetwork(
                            index, (index + 1) % MEMBER_INDEXES.length, ARCHIVE_INDEX, SECOND_ARCHIVE_INDEX);
                case 1 -> fixture.getNetwork().healNetwork();
                case 2 -> IntStream.of(MEMBER_INDEXES).forEach(member -> startRound(member, Long.MAX_VALUE));
                case 3 -> startRound(index, random.nextInt(50_000));
                default -> fixture.sendMessages(index, 1 + random.nextInt(200));
            }
            simulation.runFor(random.nextInt(3000));
        }
        fixture.getNetwork().healNetwork();
        fixture.awaitConvergence(MEMBER_INDEXES);
        evictOnEachMember();

        fixture.restartServer(ARCHIVE_INDEX, SimulatedServer::wipeDisk);

        int evictedCount = IntStream.of(MEMBER_INDEXES)
                .map(index ->
                        EvictionRule.checkRoom(simulation, fixture.getServer(index), fixture.getRoom(index), true))
                .sum();
        assertThat(evictedCount).isGreaterThan(5 * fixture.getRoom(0).getLength() / 2);
    }

    @Test
    void backupFromBeforeTheDeletionOfARoomReadsItsEvictedHistory() {
        startFederation(1);
        fixture.sendMessages(0, 3000);
        fixture.awaitConvergence(MEMBER_INDEXES);
        evictOnEachMember();
        SimulatedServer server = fixture.getServer(2);
        // A snapshot has only synced writes, and a send syncs the eviction.
        fixture.sendMessage(2);
        SimulatedServer.Snapshot backup = server.takeSnapshot();
        fixture.setMembership(2, 2, "leave");
        server.getNode().startDeletingRooms(_ -> true);
        simulation.runUntil(() -> server.findRoom(fixture.roomId()) == null, 600_000, () -> "the room is not deleted");
        simulation.runFor(600_000);
        assertThat(server.getProcess().disk.listKeys(Table.EVICTED_CHUNKS.createKey()))
                .isEmpty();

        fixture.restartServer(2, _ -> server.restoreBackup(backup));

        assertThat(EvictionRule.checkRoom(simulation, server, fixture.getRoom(2), true))
                .isGreaterThan(2500);
    }

    private void startFederation(long seed) {
        simulation = new Simulation(seed, 6).setErasureQuarantine(Duration.ofMinutes(1));
        List<String> memberNames = IntStream.of(MEMBER_INDEXES)
                .mapToObj(index -> simulation.getServer(index).getName())
                .toList();
        IntStream.of(MEMBER_INDEXES)
                .forEach(index -> configureArchives(simulation.getServer(index), ARCHIVE_INDEX, SECOND_ARCHIVE_INDEX));
        IntStream.of(ARCHIVE_INDEX, SECOND_ARCHIVE_INDEX)
                .mapToObj(simulation::getServer)
                .forEach(server ->
                        server.setArchiveSettings(new ArchiveSettings(List.of(), memberNames, Long.MAX_VALUE)));
        fixture = Fixture.createFixture(simulation, MEMBER_INDEXES.length);
    }

    private void configureArchives(SimulatedServer server, int... archiveIndexes) {
        server.setArchiveSettings(new ArchiveSettings(
                IntStream.of(archiveIndexes)
                        .mapToObj(index -> simulation.getServer(index).getName())
                        .toList(),
                List.of(),
                0));
    }

    /** Does nothing while the server's last round is running. */
    private void startRound(int index, long targetBytes) {
        ServerProcess process = fixture.getServer(index).getProcess();
        process.runTask(() -> rounds.compute(
                index,
                (_, last) -> last != null && !last.isDone()
                        ? last
                        : process.getArchives().evictHistory(targetBytes, EvictedHistory.SEGMENT_LENGTH)));
    }

    private EvictionReport runRound(int index) {
        startRound(index, Long.MAX_VALUE);
        return simulation.awaitResult(rounds.get(index));
    }

    private void evictOnEachMember() {
        rounds.values().forEach(simulation::awaitResult);
        IntStream.of(MEMBER_INDEXES).forEach(this::runRound);
    }
}
