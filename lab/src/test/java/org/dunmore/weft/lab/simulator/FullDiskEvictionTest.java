package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.dunmore.weft.core.graph.ChunkReference;
import org.dunmore.weft.core.graph.Room;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What eviction and erasure leave undone while the disk is full, or no holder of evicted history answers. */
class FullDiskEvictionTest extends EvictionFixture {
    @Test
    @ExpectedToFail(value = "a full disk stops eviction", withExceptions = AssertionError.class)
    void fullDiskEvictsHistory() {
        startFederation(ARCHIVE_INDEX, SECOND_ARCHIVE_INDEX);
        sendHistory(0);
        fixture.getServer(0).getProcess().setStorageAvailable(false);

        evictHistory(0);

        assertThat(countStubs(0)).as("evicted events").isPositive();
    }

    /** The server does not call {@code setRestoringHistory}, as when its database takes 75% of the disk. */
    @Test
    @ExpectedToFail(value = "only a named archive gets chunks", withExceptions = AssertionError.class)
    void historyThatDoesNotFitTheDiskGetsACopyBesideItsSoleArchive() {
        startFederation(ARCHIVE_INDEX, SECOND_ARCHIVE_INDEX);
        createEvictedHistory();
        fixture.restartServer(0, server -> configureArchives(server, ARCHIVE_INDEX));
        fixture.restartServer(SECOND_ARCHIVE_INDEX, SimulatedServer::wipeDisk);

        simulation.runFor(600_000);

        assertThat(countStubs(0) == 0 || getHostedBytes(SECOND_ARCHIVE_INDEX) > 0)
                .as("a second server holds the history")
                .isTrue();
    }

    @Test
    @ExpectedToFail(value = "the key also decrypts the chunk's other events", withExceptions = AssertionError.class)
    void erasureDeletesTheKeyOfAnEvictedTextWhileNoHolderAnswers() {
        startFederation(ARCHIVE_INDEX, SECOND_ARCHIVE_INDEX);
        createEvictedHistory();
        killArchives();
        fixture.getServer(1).kill();
        Room room = fixture.getRoom(0);

        fixture.redactEvent(0, room.getEvent(300).getId());
        simulation.runFor(600_000);

        assertThat(ChunkReference.findReference(fixture.getServer(0).getProcess().disk, room.getNumber(), 300))
                .as("the chunk's key")
                .isNull();
    }
}
