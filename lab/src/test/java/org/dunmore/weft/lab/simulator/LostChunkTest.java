package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.dunmore.weft.core.graph.EvictedContentException;
import org.dunmore.weft.core.graph.Room;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A stub whose chunk no archive has replaces no readable event, and causes no endless transfer. */
@Tag("slow")
class LostChunkTest extends EvictionFixture {
    @BeforeEach
    void evictToTwoArchives() {
        startFederation(ARCHIVE_INDEX, SECOND_ARCHIVE_INDEX);
        createEvictedHistory();
    }

    @Test
    @ExpectedToFail(
            value = "a restore prefers the backup's stubs to the replaced data's contents",
            withExceptions = AssertionError.class)
    void restoreKeepsHistoryThatHasReturnedFromASoleArchive() {
        SimulatedServer.Snapshot backup = fixture.getServer(0).takeSnapshot();
        restartWithSoleArchive();
        simulation.runUntil(() -> countStubs(0) == 0, 300_000, () -> countStubs(0) + " stubs remain");
        simulation.runFor(5000);
        fixture.restartServer(ARCHIVE_INDEX, SimulatedServer::wipeDisk);

        assertRestoreKeepsAllEventsReadable(backup);
    }

    @Test
    @ExpectedToFail(
            value = "a repair copies only the current chunks, and a restore prefers the backup's keys",
            withExceptions = AssertionError.class)
    void restoreKeepsAChunkThatWasEvictedAgainBeforeBothArchivesWereRepaired() {
        SimulatedServer.Snapshot backup = fixture.getServer(0).takeSnapshot();
        fixture.redactEvent(0, fixture.getRoom(0).getEvent(300).getId());
        simulation.runFor(120_000);
        evictHistory(0);
        for (int index : new int[] {ARCHIVE_INDEX, SECOND_ARCHIVE_INDEX}) {
            fixture.restartServer(index, SimulatedServer::wipeDisk);
            restartServer(0);
            simulation.runFor(300_000);
        }

        assertRestoreKeepsAllEventsReadable(backup);
    }

    @Test
    @ExpectedToFail(
            value = "each pass fetches contents from a member, and discards them for lack of signatures",
            withExceptions = AssertionError.class)
    void lostSoleArchiveCausesNoDownloadThatRestoresNothing() {
        for (int round = 0; round < 4; round++) {
            simulation.awaitResult(fixture.getUser(0).sendMessages(fixture.roomId(), 1000, 4000));
            fixture.awaitConvergence(0, 1);
        }
        evictHistory(0);
        fixture.restartServer(ARCHIVE_INDEX, SimulatedServer::wipeDisk);
        restartWithSoleArchive();
        simulation.runFor(3 * 3_600_000);
        long stubCount = countStubs(0);
        long startBytes = countBytesFromMember();

        simulation.runFor(3_600_000);

        assertThat(countStubs(0) < stubCount ? 0 : countBytesFromMember() - startBytes)
                .as("bytes from the member in an idle hour that restored no stub")
                .isLessThan(1 << 20);
    }

    private long countBytesFromMember() {
        return fixture.getNetwork().countBytes(simulation.selectServers(1), simulation.selectServers(0));
    }

    private void restartWithSoleArchive() {
        fixture.restartServer(0, server -> configureArchives(server, ARCHIVE_INDEX));
        fixture.getServer(0).getProcess().runTask(() -> getArchives(0).setRestoringHistory(true));
    }

    private void assertRestoreKeepsAllEventsReadable(SimulatedServer.Snapshot backup) {
        fixture.getServer(1).kill();
        if (countUnreadableEvents() > 0) {
            throw new IllegalStateException("server 0 has unreadable events before the restore");
        }

        fixture.restartServer(0, server -> {
            SimulatedServer.Snapshot replaced = server.takeSnapshot();
            server.restoreBackup(backup);
            server.salvageEvents(replaced);
        });
        simulation.runFor(120_000);

        assertThat(countUnreadableEvents()).as("unreadable events").isZero();
    }

    private long countUnreadableEvents() {
        Room room = fixture.getRoom(0);
        long count = 0;
        // The first reads start the fetches.
        for (int attempt = 0; attempt < 3; attempt++) {
            count = IntStream.range(0, room.getLength())
                    .filter(position -> !isReadable(room, position))
                    .count();
            simulation.runFor(30_000);
        }
        return count;
    }

    private static boolean isReadable(Room room, int position) {
        try {
            var _ = room.getEvent(position).getBody();
            return true;
        } catch (EvictedContentException _) {
            return false;
        }
    }
}
