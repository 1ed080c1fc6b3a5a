package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.graph.EvictedContentException;
import org.dunmore.weft.core.graph.EvictedHistory;
import org.dunmore.weft.core.graph.Room;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** The loss of one archive's disk loses no message, and the loss of all archives blocks nothing that the members can serve. */
@Tag("slow")
class ArchiveLossTest extends EvictionFixture {
    @Test
    @ExpectedToFail(value = "the departed member had the second copy", withExceptions = AssertionFailedError.class)
    void messagesSurviveTheLeaveOfTheLastHolder() {
        startFederation(ARCHIVE_INDEX);
        sendHistory(0);
        evictHistory(0);
        fixture.setMembership(1, 1, "leave");
        simulation.runFor(120_000);

        wipeFirstArchive();

        assertThat(countUnreadableEvents(0)).as("unreadable events").isEqualTo(0);
    }

    @Test
    @ExpectedToFail(
            value = "a member proves a run by its first and last event, which an erasure stores again",
            withExceptions = AssertionFailedError.class)
    void messagesBetweenTwoRedactedOnesKeepASecondCopy() {
        startFederation(ARCHIVE_INDEX);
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

    @Test
    @ExpectedToFail(
            value = "a restore prefers the backup's stubs to the replaced data's contents",
            withExceptions = AssertionFailedError.class)
    void restoreOverIntactDataKeepsTheSecondCopy() {
        startFederation(ARCHIVE_INDEX);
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

    @Test
    @ExpectedToFail(
            value = "a join needs one member that can read all events with their signatures",
            withExceptions = AssertionFailedError.class)
    void serverJoinsIfTheMembersTogetherHoldEveryMessage() {
        startFederation(ARCHIVE_INDEX);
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
    @ExpectedToFail(
            value = "only an hourly sample of one room starts the copy",
            withExceptions = AssertionFailedError.class)
    void addedArchiveIsFilledAfterAMissedSample() {
        startFederation(ARCHIVE_INDEX);
        sendHistory(0);
        evictHistory(0);
        fixture.getServer(SECOND_ARCHIVE_INDEX).kill();
        fixture.restartServer(0, server -> configureArchives(server, ARCHIVE_INDEX, SECOND_ARCHIVE_INDEX));
        simulation.runFor(120_000);

        fixture.getServer(SECOND_ARCHIVE_INDEX).start();
        simulation.runFor(600_000);

        assertThat(getHostedBytes(SECOND_ARCHIVE_INDEX))
                .as(
                        "bytes on the added archive, with the reported losses %s",
                        fixture.getServer(0).getProcess().getArchives().getMissingChunkCounts())
                .isEqualTo(getHostedBytes(ARCHIVE_INDEX));
    }

    @Test
    @ExpectedToFail(
            value = "an erased stub waits for a chunk that no archive has",
            withExceptions = AssertionFailedError.class)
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
