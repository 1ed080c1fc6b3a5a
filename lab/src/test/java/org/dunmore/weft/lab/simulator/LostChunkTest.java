package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.dunmore.weft.core.graph.EvictedContentException;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.archive.EvictionReport;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stub whose chunk no archive has replaces no readable event, and causes no endless transfer. */
@Tag("slow")
class LostChunkTest extends EvictionFixture {
    @BeforeEach
    void evictToTwoArchives() {
        startFederation(ARCHIVE_INDEX, SECOND_ARCHIVE_INDEX);
        createEvictedHistory();
    }

    @Test
    void restoreKeepsHistoryThatHasReturnedFromASoleArchive() {
        SimulatedServer.Snapshot backup = fixture.getServer(0).takeSnapshot();
        restartWithSoleArchive();
        simulation.runUntil(() -> countStubs(0) == 0, 300_000, () -> countStubs(0) + " stubs remain");
        simulation.runFor(5000);
        fixture.restartServer(ARCHIVE_INDEX, SimulatedServer::wipeDisk);

        assertRestoreKeepsAllEventsReadable(backup);
    }

    @Test
    void restoreKeepsAChunkThatWasEvictedAgainBeforeBothArchivesWereRepaired() {
        SimulatedServer.Snapshot backup = fixture.getServer(0).takeSnapshot();
        fixture.redactEvent(0, fixture.getRoom(0).getEvent(300).getId());
        simulation.runFor(120_000);
        evictHistory(0);
        repairBothArchives();

        assertRestoreKeepsAllEventsReadable(backup);
        assertThat(fixture.getRoom(0).getEvent(300).getErasureProof()).isNotNull();
        assertThat(fixture.getServer(0).getProcess().disk.listKeys(Table.UNNOTIFIED_ERASURES.createKey()))
                .isEmpty();
    }

    @Test
    void restoreKeepsHistoryThatAWipeHasReturnedFromAMember() {
        assertRestoreKeepsAllEventsReadable(wipeAfterBackup());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoreKeepsReturnedHistoryOfTwoServersThatExceedsOnePack(boolean evictsAgain) {
        for (int round = 0; round < 40; round++) {
            simulation.awaitResult(fixture.getUser(round % 2).sendMessages(fixture.roomId(), 250, 20));
            fixture.awaitConvergence(0, 1);
        }
        evictHistory(0);
        SimulatedServer.Snapshot backup = fixture.getServer(0).takeSnapshot();
        fixture.restartServer(0, SimulatedServer::wipeDisk);
        simulation.runFor(180_000);
        fixture.awaitConvergence(0, 1);
        if (evictsAgain) {
            evictHistory(0);
            repairBothArchives();
        } else {
            killArchives();
        }

        assertRestoreKeepsAllEventsReadable(backup);
    }

    @Test
    void restoreKeepsReturnedHistoryThatPrecedesATextBlock() {
        fixture.sendMessage(0);
        fixture.awaitConvergence(0, 1);
        fixture.sendMessages(1, 600);
        fixture.awaitConvergence(0, 1);
        fixture.splitNetwork(0);
        fixture.sendMessages(1, 600);
        fixture.getNetwork().healNetwork();
        fixture.awaitConvergence(0, 1);
        fixture.sendMessages(0, 2);
        evictAllBut(900);
        fixture.sendMessages(0, 600);
        assertThat(fixture.getServer(0).getProcess().disk.listKeys(Table.TEXT_BLOCKS.createKey()))
                .isNotEmpty();

        assertRestoreKeepsAllEventsReadable(wipeAfterBackup());
    }

    @Test
    void restoreKeepsReturnedHistoryOfAChainThatContinuesInTheOpenSegment() {
        fixture.sendMessage(0);
        fixture.awaitConvergence(0, 1);
        for (int count = 0; count < 4; count++) {
            fixture.sendMessages(1, 150);
            fixture.awaitConvergence(0, 1);
        }
        fixture.sendMessage(0);
        fixture.awaitConvergence(0, 1);
        evictHistory(0);

        assertRestoreKeepsAllEventsReadable(wipeAfterBackup());
    }

    private void evictAllBut(int retainedCount) {
        CompletableFuture<CompletableFuture<EvictionReport>> round = new CompletableFuture<>();
        fixture.getServer(0)
                .getProcess()
                .runTask(() -> round.complete(getArchives(0).evictHistory(Long.MAX_VALUE, retainedCount)));
        simulation.awaitResult(round.thenCompose(report -> report));
    }

    private SimulatedServer.Snapshot wipeAfterBackup() {
        fixture.awaitConvergence(0, 1);
        simulation.runFor(5000);
        SimulatedServer.Snapshot backup = fixture.getServer(0).takeSnapshot();
        fixture.restartServer(0, SimulatedServer::wipeDisk);
        simulation.runFor(180_000);
        fixture.awaitConvergence(0, 1);
        killArchives();
        return backup;
    }

    @Test
    void restoreKeepsLongTextsAndFinishesAnErasureThatTheBackupHasStarted() {
        simulation.awaitResult(fixture.getUser(0).sendMessages(fixture.roomId(), 600, 4000));
        fixture.awaitConvergence(0, 1);
        evictHistory(0);
        killArchives();
        fixture.redactEvent(0, fixture.getRoom(0).getEvent(300).getId());
        simulation.runFor(30_000);
        SimulatedServer.Snapshot backup = fixture.getServer(0).takeSnapshot();
        fixture.getServer(ARCHIVE_INDEX).start();
        restartWithSoleArchive();
        simulation.runUntil(() -> countStubs(0) == 0, 600_000, () -> countStubs(0) + " stubs remain");
        fixture.getServer(0).getProcess().runAfterSync(() -> {});
        simulation.runFor(5000);
        fixture.getServer(ARCHIVE_INDEX).kill();

        assertRestoreKeepsAllEventsReadable(backup);
        assertThat(fixture.getRoom(0).getEvent(300).getErasureProof()).isNotNull();
        assertThat(getArchives(0).hasUnfinishedErasures()).isFalse();
    }

    @Test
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

    private void repairBothArchives() {
        for (int index : new int[] {ARCHIVE_INDEX, SECOND_ARCHIVE_INDEX}) {
            fixture.restartServer(index, SimulatedServer::wipeDisk);
            restartServer(0);
            simulation.runFor(300_000);
        }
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
        // A server that joins verifies each ID and signature.
        simulation.awaitResult(fixture.getUser(OUTSIDER_INDEX).joinRoom(fixture.roomId(), fixture.getServer(0)));
        fixture.awaitConvergence(0, OUTSIDER_INDEX);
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
