package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.archive.ArchiveSettings;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The status reports an archive until it can deliver all evicted history alone. */
class ArchiveComparisonTest extends EvictionFixture {
    private static final int ADDED_INDEX = OUTSIDER_INDEX;

    @BeforeEach
    void evictToTwoArchives() {
        simulation.getServer(ADDED_INDEX).setArchiveSettings(createHostSettings(Long.MAX_VALUE));
        startFederation(ARCHIVE_INDEX, SECOND_ARCHIVE_INDEX);
        createEvictedHistory();
    }

    @Test
    void addedArchiveIsFilledAfterItWasUnreachableAtTheStart() {
        fixture.getServer(ADDED_INDEX).kill();
        addArchive();
        assertThat(isReported(ADDED_INDEX)).isTrue();

        fixture.getServer(ADDED_INDEX).start();

        assertDeliversAllOnceUnreported(ADDED_INDEX);
    }

    @Test
    void addedArchiveIsFilledAfterAllSourcesWereUnreachable() {
        killArchives();
        addArchive();
        assertThat(isReported(ADDED_INDEX)).isTrue();

        fixture.getServer(SECOND_ARCHIVE_INDEX).start();

        assertDeliversAllOnceUnreported(ADDED_INDEX);
    }

    @Test
    void addedArchiveIsFilledAfterItHasRefusedChunks() {
        fixture.restartServer(ADDED_INDEX, server -> server.setArchiveSettings(createHostSettings(20_000)));
        addArchive();
        assertThat(isReported(ADDED_INDEX)).isTrue();

        fixture.restartServer(ADDED_INDEX, server -> server.setArchiveSettings(createHostSettings(Long.MAX_VALUE)));

        assertDeliversAllOnceUnreported(ADDED_INDEX);
    }

    @Test
    void archiveThatClaimsWrongChunksIsRepaired() {
        ServerProcess archive = fixture.getServer(SECOND_ARCHIVE_INDEX).getProcess();
        KeyValueStore disk = archive.disk;
        archive.runTask(
                () -> disk.listKeys(Table.HOSTED_CHUNKS.createKey()).forEach(key -> disk.put(key, new byte[100])));

        fixture.restartServer(0, _ -> {});

        assertDeliversAllOnceUnreported(SECOND_ARCHIVE_INDEX);
    }

    @Test
    void wipedArchiveIsFilledWithoutARead() {
        simulation.runFor(60_000);
        fixture.restartServer(SECOND_ARCHIVE_INDEX, SimulatedServer::wipeDisk);

        simulation.runUntil(() -> isReported(SECOND_ARCHIVE_INDEX), 3_700_000, () -> "the loss is not noticed");

        assertDeliversAllOnceUnreported(SECOND_ARCHIVE_INDEX);
    }

    private ArchiveSettings createHostSettings(long quotaBytes) {
        return new ArchiveSettings(List.of(), List.of(simulation.getServer(0).getName()), quotaBytes);
    }

    private void addArchive() {
        fixture.restartServer(0, server -> configureArchives(server, ARCHIVE_INDEX, SECOND_ARCHIVE_INDEX, ADDED_INDEX));
        simulation.runFor(120_000);
    }

    private boolean isReported(int archiveIndex) {
        String name = fixture.getServer(archiveIndex).getName();
        return getArchives(0).listUnverifiedArchives().contains(name)
                || getArchives(0).getMissingChunkCounts().containsKey(name);
    }

    private void assertDeliversAllOnceUnreported(int archiveIndex) {
        simulation.runUntil(() -> !isReported(archiveIndex), 600_000, () -> "the archive is still reported");
        simulation.getServers().stream()
                .filter(server -> server.getIndex() != 0 && server.getIndex() != archiveIndex && server.isRunning())
                .forEach(SimulatedServer::kill);

        assertThat(EvictionRule.checkRoom(simulation, fixture.getServer(0), fixture.getRoom(0), true))
                .isGreaterThan(1000);
    }
}
