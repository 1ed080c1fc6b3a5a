package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.List;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.federation.bundle.BundleImport;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** Work that needs no evicted content does not wait for the two archives. */
class ArchiveOutageTest extends EvictionFixture {
    @Test
    void redactionKeepsARoomInTheServerLog() {
        startWithServerLogs();
        createEvictedHistory();
        fixture.setMembership(1, 1, "leave");
        fixture.getServer(1).getNode().startDeletingRooms(_ -> true);
        simulation.runUntil(fixture.getRoom(1)::isDeleted, 600_000, () -> "server 1 keeps its copy");
        EventId lastId = fixture.sendMessage(0);
        simulation.runFor(60_000);
        new LogOwner(simulation, fixture.getServer(0)).awaitReplication(60_000);
        killArchives();
        restartServer(0);
        fixture.redactEvent(0, fixture.getRoom(0).getEvent(300).getId());
        simulation.runFor(120_000);

        fixture.restartServer(0, SimulatedServer::wipeDisk);
        simulation.selectServers(ARCHIVE_INDEX, SECOND_ARCHIVE_INDEX).forEach(SimulatedServer::start);
        simulation.runFor(180_000);

        assertThat(fixture.hasEvent(0, lastId))
                .as("the replicated message has returned")
                .isTrue();
    }

    @Test
    void statusReportsARoomThatCannotEnterTheServerLog() {
        startWithServerLogs();
        createEvictedHistory();
        killArchives();
        restartServer(0);

        fixture.awaitEvent(0, fixture.setMembership(1, 1, "leave"));
        simulation.runFor(60_000);

        assertThat(fixture.getServer(0).getNode().getServerLog().getStatus().unarchivedRoomCount())
                .as("unarchivedRoomCount")
                .isEqualTo(1);

        simulation.selectServers(ARCHIVE_INDEX, SECOND_ARCHIVE_INDEX).forEach(SimulatedServer::start);
        simulation.runFor(120_000);
        assertThat(fixture.getServer(0).getNode().getServerLog().getStatus().unarchivedRoomCount())
                .isZero();
    }

    @Test
    void bundleCarriesTheNewMessagesOfAnotherRoom() {
        startFederation(ARCHIVE_INDEX, SECOND_ARCHIVE_INDEX);
        fixture.awaitEvent(
                0,
                simulation.awaitResult(
                        fixture.getUser(OUTSIDER_INDEX).joinRoom(fixture.roomId(), fixture.getServer(0))));
        RoomId otherRoomId = simulation.createRoom(simulation.selectServers(0, 1));
        fixture.awaitEvent(0, sendHistory(OUTSIDER_INDEX));
        fixture.awaitConvergence(0, 1, OUTSIDER_INDEX);
        for (int index : List.of(0, 1)) {
            evictHistory(index);
        }
        for (int index : List.of(0, 1)) {
            fixture.splitNetwork(index);
            restartServer(index);
        }
        EventId messageId = simulation.awaitResult(fixture.getUser(0).sendMessage(otherRoomId));

        Throwable failure = catchThrowable(() -> {
            BundleTransport.exchangeBundles(fixture, 1, 0);
            BundleTransport.exchangeBundles(fixture, 1, 0);
        });

        assertThat(fixture.getServer(1).hasEvent(otherRoomId, messageId))
                .as("the message has arrived; failure: %s", failure)
                .isTrue();
    }

    @Test
    void bundleCarriesTheMessagesAfterUnreachableHistoryToAServerThatHoldsIt() {
        startFederation(ARCHIVE_INDEX, SECOND_ARCHIVE_INDEX);
        createEvictedHistory();
        fixture.splitNetwork(0);
        restartServer(0);
        EventId messageId = fixture.sendMessage(0);

        BundleImport.Report report =
                BundleTransport.importBundle(fixture, 1, BundleTransport.exportBundle(fixture, 0, 1, true));

        assertThat(report.incompleteRooms()).isEmpty();
        assertThat(fixture.hasEvent(1, messageId)).isTrue();
    }

    @Test
    void serverThatLacksUnreachableHistoryReportsItsBundleAsIncompleteAndCatchesUpLater() {
        startFederation(ARCHIVE_INDEX, SECOND_ARCHIVE_INDEX);
        SimulatedServer.Snapshot backup = fixture.getServer(1).takeSnapshot();
        EventId lastId = createEvictedHistory();
        fixture.splitNetwork(0);
        fixture.restartServer(1, server -> server.restoreBackup(backup));
        restartServer(0);

        BundleImport.Report report =
                BundleTransport.importBundle(fixture, 1, BundleTransport.exportBundle(fixture, 0, 1, true));

        assertThat(report.incompleteRooms()).hasSize(1);
        fixture.getNetwork().healNetwork();
        fixture.awaitEvent(1, lastId);
    }

    @Test
    @ExpectedToFail(
            value = "a rebuild imports a stub only with its content",
            withExceptions = AssertionFailedError.class)
    void rebuiltServerHasItsResidentEvents() {
        startFederation(ARCHIVE_INDEX, SECOND_ARCHIVE_INDEX);
        EventId lastId = createEvictedHistory();
        fixture.splitNetwork(0);

        fixture.restartServer(0, SalvageTest::rebuildStore);
        simulation.runFor(120_000);

        assertThat(fixture.hasEvent(0, lastId))
                .as("the last message is imported")
                .isTrue();
    }

    /** Server 0 is metered, so its only replica is server 1 at its own site. */
    private void startWithServerLogs() {
        simulation.enableServerLogs();
        simulation.getServers().forEach(server -> server.setSite(server.getIndex() < 2 ? "camp" : "hub"));
        simulation.getServer(0).setMetered(true);
        startFederation(ARCHIVE_INDEX, SECOND_ARCHIVE_INDEX);
    }
}
