package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.EvictedContentException;
import org.dunmore.weft.core.graph.EvictedHistory;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.store.Table;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The loss of one archive's disk loses no message, and the loss of all archives blocks nothing that the members can serve. */
@Tag("slow")
class ArchiveLossTest extends EvictionFixture {
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void messagesSurviveTheLeaveOfTheLastHolder(int archiveCount) {
        startWithArchives(archiveCount);
        sendHistory(0);
        evictHistory(0);
        fixture.setMembership(1, 1, "leave");
        simulation.runFor(120_000);

        wipeFirstArchive();

        assertThat(countUnreadableEvents(0)).as("unreadable events").isEqualTo(0);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void messagesBetweenTwoRedactedOnesKeepASecondCopy(int archiveCount) {
        startWithArchives(archiveCount);
        sendHistory(0);
        evictHistory(0);
        int segmentLength = EvictedHistory.SEGMENT_LENGTH;
        for (int position :
                List.of(segmentLength + 2, 2 * segmentLength - 1, 2 * segmentLength + 2, 3 * segmentLength - 1)) {
            fixture.redactEvent(0, fixture.getRoom(0).getEvent(position).getId());
        }
        simulation.runFor(60_000);
        evictHistory(1);

        wipeFirstArchive();

        assertThat(countUnreadableEvents(0, 1)).as("unreadable events").isEqualTo(0);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void restoreOverIntactDataKeepsTheSecondCopy(int archiveCount) {
        startWithArchives(archiveCount);
        EventId lastId = sendHistory(0);
        evictHistory(0);
        SimulatedServer.Snapshot backup = fixture.getServer(0).takeSnapshot();
        fixture.restartServer(0, SimulatedServer::wipeDisk);
        fixture.awaitEvent(0, lastId);
        simulation.runFor(120_000);
        evictHistory(1);
        fixture.restartServer(0, server -> {
            SimulatedServer.Snapshot replaced = server.takeSnapshot();
            server.restoreBackup(backup);
            server.salvageEvents(replaced);
        });
        simulation.runFor(120_000);

        wipeFirstArchive();

        assertThat(countUnreadableEvents(0, 1)).as("unreadable events").isEqualTo(0);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void serverJoinsIfTheMembersTogetherHoldEveryMessage(int archiveCount) {
        startWithArchives(archiveCount);
        // The members evict alternately, so each has stubs in every pack.
        for (int round = 0; round < 10; round++) {
            simulation.awaitResult(fixture.getUser(0).sendMessages(fixture.roomId(), 1500, 100));
            fixture.awaitConvergence(0, 1);
            evictHistory(round % 2);
        }
        wipeFirstArchive();

        CompletableFuture<EventId> join =
                fixture.getUser(OUTSIDER_INDEX).joinRoom(fixture.roomId(), fixture.getServer(0), fixture.getServer(1));
        simulation.runFor(300_000);

        assertThat(join.state()).as("state of %s", join).isEqualTo(CompletableFuture.State.SUCCESS);
    }

    @Test
    void erasureFinishesIfAllArchivesHaveLostItsChunk() {
        startFederation(ARCHIVE_INDEX, SECOND_ARCHIVE_INDEX);
        createEvictedHistory();
        fixture.restartServer(SECOND_ARCHIVE_INDEX, SimulatedServer::wipeDisk);
        wipeFirstArchive();

        EventId targetId = fixture.getRoom(0).getEvent(300).getId();
        fixture.redactEvent(0, targetId);
        simulation.runUntil(() -> fixture.isErased(0, targetId), 60_000, () -> "the target is not erased");
        simulation.runFor(300_000);

        assertThat(fixture.getServer(0).getProcess().getArchives().hasUnfinishedErasures())
                .as("hasUnfinishedErasures")
                .isFalse();
    }

    @Test
    void restoredArchiveReturnsTheOtherEventsOfALostChunkWithAnErasure() {
        startWithArchives(2);
        createEvictedHistory();
        SimulatedServer.Snapshot backup = fixture.getServer(ARCHIVE_INDEX).takeSnapshot();
        fixture.restartServer(SECOND_ARCHIVE_INDEX, SimulatedServer::wipeDisk);
        wipeFirstArchive();
        fixture.getServer(ARCHIVE_INDEX).kill();
        fixture.redactEvent(0, fixture.getRoom(0).getEvent(300).getId());
        simulation.runFor(120_000);
        assertThat(getArchives(0).hasUnfinishedErasures())
                .as("an unreachable archive may hold the chunk")
                .isTrue();
        fixture.getServer(ARCHIVE_INDEX).start();
        simulation.runUntil(() -> !getArchives(0).hasUnfinishedErasures(), 300_000, () -> "the erasure is unfinished");

        fixture.restartServer(ARCHIVE_INDEX, server -> server.restoreBackup(backup));
        simulation.runFor(900_000);

        assertThat(fixture.getRoom(0).getEvent(300).isEvicted()).isFalse();
        assertThat(fixture.getRoom(0).getEvent(301).isEvicted()).isFalse();
        assertThat(fixture.getServer(0).getProcess().disk.listKeys(Table.ERASED_STUBS.createKey()))
                .isEmpty();
    }

    @Test
    void wipedArchiveIsFilledWhenItConnects() {
        startWithArchives(2);
        sendHistory(0);
        evictHistory(0);
        long hostedBytes = getHostedBytes(ARCHIVE_INDEX);

        fixture.restartServer(ARCHIVE_INDEX, SimulatedServer::wipeDisk);
        simulation.runFor(120_000);

        assertThat(getHostedBytes(ARCHIVE_INDEX)).isPositive().isEqualTo(hostedBytes);
    }

    /** Only one of 13 rooms has chunks that the backup lacks. A sample would miss it in some restore. */
    @Test
    void restoredArchiveIsFilledWhenItConnects() {
        startWithArchives(2);
        for (int index = 0; index < 12; index++) {
            RoomId roomId = simulation.createRoom(simulation.selectServers(0, 1));
            simulation.awaitResult(fixture.getUser(0).sendMessages(roomId, 3 * EvictedHistory.SEGMENT_LENGTH, 10));
            simulation.awaitConvergence(roomId, simulation.selectServers(0, 1));
        }
        evictHistory(0);
        SimulatedServer.Snapshot backup = fixture.getServer(ARCHIVE_INDEX).takeSnapshot();
        createEvictedHistory();
        long hostedBytes = getHostedBytes(ARCHIVE_INDEX);

        for (int index = 0; index < 5; index++) {
            fixture.restartServer(ARCHIVE_INDEX, server -> server.restoreBackup(backup));
            simulation.runFor(120_000);

            assertThat(getHostedBytes(ARCHIVE_INDEX)).as("hosted bytes").isEqualTo(hostedBytes);
        }
    }

    private void startWithArchives(int archiveCount) {
        startFederation(
                IntStream.range(ARCHIVE_INDEX, ARCHIVE_INDEX + archiveCount).toArray());
    }

    private void wipeFirstArchive() {
        fixture.restartServer(ARCHIVE_INDEX, SimulatedServer::wipeDisk);
        restartServer(0);
        restartServer(1);
    }

    /** Counts the events of server 0 whose content none of the servers {@code indexes} can read within 60 s. */
    private int countUnreadableEvents(int... indexes) {
        List<EventId> remainingIds = new ArrayList<>(fixture.listEventIds(0));
        for (int attempt = 0; attempt < 12 && !remainingIds.isEmpty(); attempt++) {
            remainingIds.removeIf(eventId -> IntStream.of(indexes).anyMatch(index -> isReadable(index, eventId)));
            simulation.runFor(5000);
        }
        return remainingIds.size();
    }

    private boolean isReadable(int index, EventId eventId) {
        Room room = fixture.getRoom(index);
        try {
            var _ = room.getEvent(room.findPosition(eventId)).getBody();
            return true;
        } catch (EvictedContentException _) {
            return false;
        }
    }
}
