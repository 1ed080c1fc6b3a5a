package org.dunmore.weft.lab.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.serverlog.ReplicatedStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.recovery.RoomRecovery;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The events that no other server holds are in the server log. */
class SoleRoomCopyTest {
    private final Simulation simulation = new Simulation(1, 3);
    private final SimulatedServer server = simulation.getServer(0);
    private final LogOwner owner = new LogOwner(simulation, server);

    SoleRoomCopyTest() {
        simulation.enableServerLogs();
    }

    /** Background tasks write into a room unless it is recovering, and would so fork it at its prefix. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void prefixOfARoomIsRecoveringUntilTheLogHasReturnedTheRest(boolean isWiped) {
        Fixture fixture = Fixture.createFixture(simulation, 1);
        simulation.runFor(30_000);
        owner.awaitReplication(60_000);
        SimulatedServer.Snapshot backup = server.takeSnapshot();
        fixture.getServer(1).kill();
        EventId messageId = fixture.sendMessage(0);
        simulation.runFor(30_000);
        fixture.getServer(2).kill();
        server.kill();
        if (isWiped) {
            server.wipeDisk();
        } else {
            server.restoreBackup(backup);
        }

        fixture.getServer(1).start();
        server.start();
        simulation.runFor(120_000);

        assertThat(server.getNode().getRooms().findRoom(fixture.roomId())).isNotNull();
        assertThat(fixture.hasEvent(0, messageId)).isFalse();
        assertThat(server.getNode().getRecovery().isRecovering(fixture.roomId()))
                .isTrue();
        fixture.sendMessage(0);
        fixture.getServer(2).start();
        simulation.runUntil(
                () -> !server.getNode().getRecovery().isRecovering(fixture.roomId()),
                600_000,
                () -> "the room is still recovering");
        assertThat(fixture.hasEvent(0, messageId)).isTrue();
    }

    @Test
    void roomThatIsCreatedAfterAWipeIsNotRecoveringAfterARestart() {
        Fixture fixture = Fixture.createFixture(simulation, 1);
        simulation.runFor(30_000);
        owner.awaitReplication(60_000);
        fixture.getServer(2).kill();
        fixture.restartServer(0, SimulatedServer::wipeDisk);
        simulation.runFor(120_000);
        RoomId roomId = simulation.awaitResult(simulation.getUser(0).createRoom("invite"));
        // The client API records the create event in this way.
        server.getProcess().runTask(() -> {
            Room room = requireNonNull(server.getNode().getRooms().findRoom(roomId));
            server.getNode().getRecovery().recordAuthoredEvent(room, room.getEvent(0));
        });
        simulation.runFor(30_000);
        assertThat(server.getNode().getRecovery().isRecovering(roomId))
                .as("isRecovering before the restart")
                .isFalse();

        fixture.restartServer(0, _ -> {});
        simulation.runFor(120_000);

        assertThat(server.getNode().getRecovery().isRecovering(roomId))
                .as("isRecovering after the restart")
                .isFalse();
    }

    @Test
    void roomWhoseOtherServerIsRevokedSurvivesAWipe() {
        Fixture fixture = Fixture.createFixture(simulation, 2);
        owner.putRows(0, 1, "account");
        owner.awaitReplication(60_000);
        fixture.getServer(1).kill();
        server.getProcess()
                .runTask(() -> server.getNode()
                        .addRevocation(Identities.AUTHORITY.revokeKey(
                                fixture.getServer(1).getIdentity().certificate().key())));
        simulation.runFor(60_000);
        EventId messageId = fixture.sendMessage(0);
        simulation.runFor(300_000);
        owner.awaitReplication(60_000);

        fixture.restartServer(0, SimulatedServer::wipeDisk);
        simulation.runFor(180_000);
        simulation.runUntil(() -> !owner.readRows().isEmpty(), 60_000, () -> "the server log has not returned");

        assertThat(fixture.hasEvent(0, messageId))
                .as("the message has returned")
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void silentRoomEntersTheLogOnceItsOtherServerIsRevokedOrUnreachableForADay(boolean isRevoked) {
        Fixture fixture = Fixture.createFixture(simulation, 2);
        owner.putRows(0, 1, "account");
        owner.awaitReplication(60_000);
        fixture.getServer(1).kill();
        EventId messageId = fixture.sendMessage(0);
        simulation.runFor(600_000);
        assertThat(listChunkStarts()).isNotEmpty().doesNotContain(0);

        if (isRevoked) {
            server.getProcess()
                    .runTask(() -> server.getNode()
                            .addRevocation(Identities.AUTHORITY.revokeKey(fixture.getServer(1)
                                    .getIdentity()
                                    .certificate()
                                    .key())));
        }
        simulation.runFor(isRevoked ? 120_000 : 86_400_000);

        assertThat(listChunkStarts()).contains(0);
        fixture.restartServer(0, SimulatedServer::wipeDisk);
        simulation.runFor(180_000);
        assertThat(fixture.hasEvent(0, messageId))
                .as("the message has returned")
                .isTrue();
    }

    @Test
    void largeRoomStopsAtItsShareAndContinuesWhenTheReplicasGrantMore() {
        simulation.startServers();
        simulation.runFor(10_000);
        owner.putRows(0, 1, "account");
        owner.awaitReplication(60_000);
        server.getProcess().runTask(() -> {
            ReplicatedStore store = server.getNode().getReplicatedStore();
            byte[] value = new byte[64 << 10];
            store.getIndex()
                    .getQuota()
                    .chargeWrites(
                            simulation.getUser(0).id(),
                            () -> IntStream.range(0, 16 * 193)
                                    .forEach(number -> store.put(Table.ACCOUNT_DATA.createKey(number), value)));
        });
        simulation.awaitResult(simulation.getUser(0).createRoom("invite"));
        simulation.runUntil(
                () -> owner.getLog().getStatus().unarchivedRoomCount() == 1,
                2000,
                () -> "the room has entered the log");

        owner.listHolders().forEach(holder -> holder.getNode().getLogHost().setPoolSize(() -> 2L << 30));

        simulation.runUntil(() -> countChunks() > 0, 20_000, () -> "the room has not entered the log");
    }

    @Test
    void messageSentWhileTheOtherServerIsDownSurvivesAWipe() {
        Fixture fixture = Fixture.createFixture(simulation, 2);
        owner.putRows(0, 1, "account");
        owner.awaitReplication(60_000);
        fixture.getServer(1).kill();
        EventId messageId = fixture.sendMessage(0);
        simulation.runFor(3_600_000);

        fixture.restartServer(0, SimulatedServer::wipeDisk);
        fixture.getServer(1).start();
        simulation.runFor(300_000);

        assertThat(fixture.hasEvent(0, messageId))
                .as("the message has returned")
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void messagesSentWhileTheOtherServerIsFullSurviveAWipe(boolean isRestarted) {
        Fixture fixture = createReplicatedFixture();
        fixture.getServer(1).getProcess().setStorageAvailable(false);
        fixture.sendMessage(0);
        if (isRestarted) {
            fixture.restartServer(0, _ -> {});
        }
        simulation.runFor(80_000);
        assertThat(listChunkStarts()).isNotEmpty();
        EventId lastId = fixture.sendMessage(0);
        simulation.runFor(5000);

        server.kill();
        server.wipeDisk();
        fixture.getServer(1).getProcess().setStorageAvailable(true);
        server.start();
        simulation.runFor(300_000);

        assertThat(List.of(0, 1)).allMatch(index -> fixture.hasEvent(index, lastId));
        assertThat(listChunkStarts()).isEmpty();
    }

    @Test
    void tailLeavesTheLogWhenTheFullServerHasSpaceAgain() {
        Fixture fixture = createReplicatedFixture();
        fixture.sendMessage(0);
        simulation.runFor(120_000);
        assertThat(listChunkStarts()).isEmpty();
        fixture.getServer(1).getProcess().setStorageAvailable(false);
        fixture.sendMessage(0);
        simulation.runFor(3_600_000);
        fixture.sendMessage(0);
        assertThat(listChunkStarts()).isNotEmpty();

        fixture.getServer(1).getProcess().setStorageAvailable(true);
        simulation.runFor(120_000);

        assertThat(listChunkStarts()).isEmpty();
    }

    @Test
    void fullDiskPausesTheImportOfReturnedChunks() {
        Fixture fixture = Fixture.createFixture(simulation, 1);
        RoomId otherRoomId = simulation.awaitResult(simulation.getUser(0).createRoom("invite"));
        simulation.runFor(30_000);
        SimulatedServer.Snapshot backup = server.takeSnapshot();
        EventId lastId = fixture.sendMessages(0, 5000);
        simulation.runFor(30_000);
        owner.awaitReplication(60_000);
        server.kill();
        server.restoreBackup(backup);
        server.start();
        int backupLength = fixture.getRoom(0).getLength();
        simulation.runUntil(
                () -> fixture.getRoom(0).getLength() > backupLength, 60_000, () -> "the import has not started");

        server.getProcess().setStorageAvailable(false);
        int pausedLength = fixture.getRoom(0).getLength();
        simulation.runFor(120_000);

        assertThat(fixture.getRoom(0).getLength()).isEqualTo(pausedLength);
        assertThat(owner.getLog().isRoomReady(fixture.roomId())).isFalse();
        assertThat(owner.getLog().isRoomReady(otherRoomId)).isTrue();
        server.getProcess().setStorageAvailable(true);
        fixture.awaitEvent(0, lastId);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sharedRoomWaitsUntilThePausedImportOfItsTailHasEnded(boolean isKeptByRestore) {
        Fixture fixture = createReplicatedFixture();
        RoomId otherRoomId = simulation.awaitResult(simulation.getUser(0).createRoom("invite"));
        EventId lastId = restoreBeforeTail(fixture, isKeptByRestore);
        int backupLength = fixture.getRoom(0).getLength();
        if (!isKeptByRestore) {
            simulation.runUntil(
                    () -> fixture.getRoom(0).getLength() > backupLength, 60_000, () -> "the import has not started");
        }

        server.getProcess().setStorageAvailable(false);
        simulation.runFor(120_000);

        RoomRecovery recovery = server.getNode().getRecovery();
        assertThat(fixture.hasEvent(0, lastId)).isFalse();
        assertThat(recovery.isServing(fixture.roomId())).isFalse();
        assertThat(recovery.isServing(otherRoomId)).isTrue();
        server.getProcess().setStorageAvailable(true);
        simulation.runUntil(() -> recovery.isServing(fixture.roomId()), 60_000, () -> "the room still waits");
        assertThat(fixture.hasEvent(0, lastId)).isTrue();
    }

    @Test
    void roomWaitsForATailThatAFullDiskCannotFetch() {
        Fixture fixture = createReplicatedFixture();
        EventId lastId = restoreBeforeTail(fixture, false);

        server.getProcess().setStorageAvailable(false);
        simulation.runFor(120_000);

        assertThat(fixture.hasEvent(0, lastId)
                        || !server.getNode().getRecovery().isServing(fixture.roomId()))
                .as("the room has its tail, or waits")
                .isTrue();
        server.getProcess().setStorageAvailable(true);
        assertTailIsImportedWhenServed(fixture, lastId);
    }

    @Test
    void fullDiskServesOnlyTheRoomsThatHaveTheirLastArchivedEvent() {
        Fixture fixture = createReplicatedFixture();
        RoomId soleRoomId = simulation.awaitResult(simulation.getUser(0).createRoom("invite"));
        RoomId unchangedRoomId = simulation.awaitResult(simulation.getUser(0).createRoom("invite"));
        simulation.runFor(30_000);
        SimulatedServer.Snapshot backup = server.takeSnapshot();
        simulation.awaitResult(simulation.getUser(0).sendMessages(soleRoomId, 100, 100));
        simulation.runFor(120_000);
        fixture.restartServer(0, restored -> restored.restoreBackup(backup));

        server.getProcess().setStorageAvailable(false);
        simulation.runFor(120_000);

        assertThat(owner.getLog().isRoomReady(soleRoomId)).isFalse();
        assertThat(owner.getLog().isRoomReady(unchangedRoomId)).isTrue();
        assertThat(server.getNode().getRecovery().isServing(fixture.roomId())).isTrue();
        server.getProcess().setStorageAvailable(true);
        simulation.runUntil(() -> owner.getLog().isRoomReady(soleRoomId), 60_000, () -> "the room still waits");
    }

    @Test
    void sharedRoomWaitsWhileAConnectedReplicaReturnsItsTail() {
        Fixture fixture = createReplicatedFixture();
        EventId lastId = restoreBeforeTail(fixture, false);
        addSlowReplicaLink(fixture);
        awaitImportStart(fixture);

        assertTailIsImportedWhenServed(fixture, lastId);
    }

    @Test
    void sharedRoomWaitsForTheRestOfItsTailAfterAPausedImport() {
        Fixture fixture = createReplicatedFixture();
        EventId lastId = restoreBeforeTail(fixture, false);
        awaitImportStart(fixture);
        server.getProcess().setStorageAvailable(false);
        simulation.runFor(120_000);
        assertThat(server.getNode().getRecovery().isServing(fixture.roomId()))
                .as("isServing on the full disk")
                .isFalse();

        addSlowReplicaLink(fixture);
        server.getProcess().setStorageAvailable(true);

        assertTailIsImportedWhenServed(fixture, lastId);
    }

    /** The member returns with the restored server, so it confirms the room without its tail. */
    @Test
    void sharedRoomWaitsForATailThatItsReachableMemberLacks() {
        Fixture fixture = createReplicatedFixture();
        EventId lastId = restoreBeforeTail(fixture, false);
        addSlowReplicaLink(fixture);

        fixture.getServer(1).start();

        assertTailIsImportedWhenServed(fixture, lastId);
    }

    @Test
    void roomThatAMemberHasConfirmedDoesNotWaitForTheChunksOfOtherRooms() {
        Fixture fixture = createReplicatedFixture();
        simulation.runFor(30_000);
        SimulatedServer.Snapshot backup = server.takeSnapshot();
        fixture.getServer(1).kill();
        fixture.sendMessages(0, 10);
        simulation.runFor(60_000);
        fixture.getServer(1).start();
        RoomId soleRoomId = simulation.awaitResult(simulation.getUser(0).createRoom("invite"));
        simulation.awaitResult(simulation.getUser(0).sendMessages(soleRoomId, 20_000, 100));
        simulation.runFor(120_000);
        fixture.getNetwork().addLink(List.of(server), simulation.selectServers(1, 2), 128_000, 50, 0);

        fixture.restartServer(0, restored -> restored.restoreBackup(backup));
        simulation.runUntil(
                () -> server.getNode().getRecovery().isServing(fixture.roomId()), 60_000, () -> "the room waits");

        assertThat(owner.getLog().isRoomReady(soleRoomId)).isFalse();
    }

    private void addSlowReplicaLink(Fixture fixture) {
        fixture.getNetwork().addLink(List.of(server), List.of(fixture.getServer(2)), 128_000, 50, 0);
    }

    private void awaitImportStart(Fixture fixture) {
        int backupLength = fixture.getRoom(0).getLength();
        simulation.runUntil(
                () -> fixture.getRoom(0).getLength() > backupLength, 60_000, () -> "the import has not started");
    }

    private void assertTailIsImportedWhenServed(Fixture fixture, EventId lastId) {
        RoomRecovery recovery = server.getNode().getRecovery();
        simulation.runUntil(() -> recovery.isServing(fixture.roomId()), 600_000, () -> "the room still waits");
        boolean hasTailWhenServed = fixture.hasEvent(0, lastId);
        simulation.runUntil(() -> fixture.hasEvent(0, lastId), 600_000, () -> "the tail has not returned");

        assertThat(hasTailWhenServed)
                .as("the room has its tail when it is served")
                .isTrue();
    }

    /** Starts from a backup that lacks a tail of 5,000 events, while the other member is down. Returns the tail's last event. */
    private EventId restoreBeforeTail(Fixture fixture, boolean isKeptByRestore) {
        simulation.runFor(30_000);
        SimulatedServer.Snapshot backup = server.takeSnapshot();
        fixture.getServer(1).kill();
        EventId lastId = fixture.sendMessages(0, 5000);
        simulation.runFor(120_000);
        server.kill();
        SimulatedServer.Snapshot replaced = server.takeSnapshot();
        server.restoreBackup(backup);
        if (isKeptByRestore) {
            server.salvageLog(replaced);
        }
        server.start();
        return lastId;
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void passwordsWaitOnlyForTheRowsOfEachReplicaOnAFullDisk(boolean isReplicaDown) {
        pauseImportAfterWipe(isReplicaDown);

        assertThat(owner.getLog().areRoomsReady()).isFalse();
        assertThat(owner.getLog().mayLackAccountRows()).isEqualTo(isReplicaDown);
    }

    private void pauseImportAfterWipe(boolean isReplicaDown) {
        Fixture fixture = Fixture.createFixture(simulation, 1);
        fixture.sendMessages(0, 5000);
        simulation.runFor(30_000);
        owner.awaitReplication(60_000);
        assertThat(owner.listHolders()).hasSize(2);
        if (isReplicaDown) {
            simulation.getServer(2).kill();
        }
        server.kill();
        server.wipeDisk();
        server.start();
        simulation.runUntil(
                () -> server.getNode().getRooms().findRoom(fixture.roomId()) != null,
                60_000,
                () -> "the import has not started");

        server.getProcess().setStorageAvailable(false);
        simulation.runFor(120_000);
    }

    @Test
    void tailThatLacksItsParentsDelaysNoRoomAfterARestartOnAFullDisk() {
        Fixture fixture = createReplicatedFixture();
        simulation.runFor(30_000);
        SimulatedServer.Snapshot backup = server.takeSnapshot();
        fixture.awaitEvent(0, fixture.sendMessage(1));
        fixture.awaitEvent(1, fixture.sendMessage(0));
        simulation.runFor(30_000);
        fixture.getServer(1).kill();
        EventId tailId = fixture.sendMessage(0);
        simulation.runFor(30_000);
        fixture.restartServer(0, _ -> server.restoreBackup(backup));
        simulation.runFor(120_000);
        // With these the room reaches the tail's start position, so each pass opens its pack.
        fixture.sendMessages(0, 10);
        simulation.runFor(30_000);

        server.kill();
        server.start();
        server.getProcess().setStorageAvailable(false);
        simulation.runFor(120_000);

        assertThat(fixture.hasEvent(0, tailId)).isFalse();
        assertThat(owner.getLog().areRoomsReady()).isTrue();
        assertThat(server.getNode().getRecovery().isServing(fixture.roomId())).isTrue();
        server.getProcess().setStorageAvailable(true);
        fixture.getServer(1).start();
        fixture.awaitEvent(0, tailId);
    }

    @Test
    void keptChunksOfUploadsDelayNoRoomOnAFullDisk() {
        Fixture.createFixture(simulation, 1);
        simulation.runFor(30_000);
        SimulatedServer.Snapshot backup = server.takeSnapshot();
        // The start merges one batch of 256 chunks before the test can report the full disk.
        int chunkCount = 1000;
        ReplicatedStore store = server.getNode().getReplicatedStore();
        server.getProcess()
                .runTask(() -> IntStream.range(0, chunkCount)
                        .forEach(number -> store.put(Table.UPLOAD_CHUNKS.createKey(1, number), new byte[10])));
        owner.awaitReplication(60_000);
        server.kill();
        SimulatedServer.Snapshot replaced = server.takeSnapshot();
        server.restoreBackup(backup);
        server.salvageLog(replaced);

        server.start();
        server.getProcess().setStorageAvailable(false);
        simulation.runFor(120_000);

        ReplicatedStore restoredStore = server.getNode().getReplicatedStore();
        assertThat(restoredStore.listKeys(Table.UPLOAD_CHUNKS.createKey())).hasSizeLessThan(chunkCount);
        assertThat(owner.getLog().areRoomsReady()).isTrue();
        assertThat(owner.getLog().getUploadBudget().areUploadsReturning()).isTrue();
        server.getProcess().setStorageAvailable(true);
        simulation.runFor(10_000);
        assertThat(restoredStore.listKeys(Table.UPLOAD_CHUNKS.createKey())).hasSize(chunkCount);
    }

    @Test
    void tailSurvivesAnErasureARestartAndTwoWipesBeforeTheOtherServerReturns() {
        Fixture fixture = createReplicatedFixture();
        fixture.sendMessages(0, 300);
        fixture.awaitEvent(0, fixture.sendMessage(1));
        fixture.getServer(1).kill();
        EventId erasedId = fixture.sendMessage(0);
        for (int count = 0; count < 40; count++) {
            simulation.runFor(2000);
            fixture.sendMessage(0);
        }
        fixture.restartServer(0, _ -> {});
        simulation.runFor(30_000);
        fixture.redactEvent(0, erasedId);
        EventId lastId = fixture.sendMessages(0, 600);
        simulation.runFor(30_000);

        for (int count = 0; count < 2; count++) {
            fixture.restartServer(0, SimulatedServer::wipeDisk);
            simulation.runFor(120_000);
        }
        fixture.getServer(1).start();
        simulation.runFor(300_000);

        assertThat(List.of(0, 1))
                .allMatch(index -> fixture.hasEvent(index, lastId) && fixture.isErased(index, erasedId));
        assertThat(listChunkStarts()).isEmpty();
    }

    @Test
    void tailOmitsConfirmedHistoryAndLeavesTheLogAfterTheHeal() {
        Fixture fixture = createReplicatedFixture();
        fixture.sendMessages(0, 1100);
        simulation.runFor(90_000);
        int confirmedLength = fixture.getRoom(0).getLength();

        fixture.splitNetwork(1);
        fixture.sendMessage(0);
        simulation.runFor(60_000);
        assertThat(listChunkStarts()).containsExactly(confirmedLength);

        fixture.getNetwork().healNetwork();
        simulation.runFor(120_000);
        assertThat(listChunkStarts()).isEmpty();
    }

    @Test
    void tailIsReportedWithoutAReplicaAndCopiedWhenOneReturns() {
        Fixture fixture = createReplicatedFixture();
        fixture.getServer(1).kill();
        fixture.getServer(2).kill();
        EventId lastId = fixture.sendMessages(0, 1000);
        simulation.runFor(60_000);
        assertThat(owner.getLog().getStatus().uncopiedCounts()).containsKey(Table.ROOM_CHUNKS);

        fixture.getServer(2).start();
        simulation.runFor(120_000);
        assertThat(owner.getLog().getStatus().getUncopiedCount()).isZero();
        fixture.restartServer(0, SimulatedServer::wipeDisk);
        fixture.getServer(1).start();
        simulation.runFor(300_000);

        assertThat(fixture.hasEvent(0, lastId)).as("the message has returned").isTrue();
    }

    @Test
    void roomIsNotServedBetweenItsReturnAndTheImportOfItsTail() {
        Fixture fixture = createReplicatedFixture();
        fixture.awaitEvent(0, fixture.sendMessage(1));
        fixture.getServer(1).kill();
        EventId lastId = fixture.sendMessages(0, 3000);
        simulation.runFor(30_000);
        fixture.restartServer(0, SimulatedServer::wipeDisk);
        simulation.runFor(30_000);

        fixture.getServer(1).start();
        simulation.runUntil(
                () -> server.isJoined(fixture.roomId())
                        && server.getNode().getRecovery().isServing(fixture.roomId()),
                120_000,
                () -> "the room is not served");

        assertThat(fixture.hasEvent(0, lastId)).as("the tail is imported").isTrue();
    }

    @Test
    void tagOfAMessageInATailSurvivesAWipe() {
        Fixture fixture = createReplicatedFixture();
        fixture.getServer(1).kill();
        simulation.runFor(30_000);
        EventId eventId = fixture.sendMessage(0);
        Room room = fixture.getRoom(0);
        byte[] transaction = new byte[32];
        server.getProcess()
                .runTask(() -> server.getNode()
                        .getRecovery()
                        .recordTransaction(room, transaction, room.getEvent(room.findPosition(eventId))));
        simulation.runFor(30_000);

        fixture.restartServer(0, SimulatedServer::wipeDisk);
        fixture.getServer(1).start();
        simulation.runFor(120_000);

        assertThat(server.getNode().getRecovery().findRecoveredEvent(fixture.getRoom(0), transaction))
                .isNotNull();
    }

    private Fixture createReplicatedFixture() {
        Fixture fixture = Fixture.createFixture(simulation, 2);
        owner.putRows(0, 1, "account");
        owner.awaitReplication(60_000);
        return fixture;
    }

    private int countChunks() {
        return listChunkStarts().size();
    }

    private List<Integer> listChunkStarts() {
        return server.getNode().getReplicatedStore().listKeys(Table.ROOM_CHUNKS.createKey()).stream()
                .map(key -> Table.getKeyPart(key, 0))
                .toList();
    }

    /** The rows stand for the chunks of one large room, which would take several times their size of heap. */
    @Test
    @Tag("slow")
    void smallRoomEntersALargeLog() {
        server.start();
        owner.putRows(0, 16 * 193, "x".repeat(64 << 10));

        RoomId roomId = simulation.awaitResult(simulation.getUser(0).createRoom("invite"));
        simulation.awaitResult(simulation.getUser(0).sendMessage(roomId));
        simulation.runFor(2000);

        assertThat(owner.getLog().getStatus().unarchivedRoomCount())
                .as("unarchivedRoomCount")
                .isEqualTo(0);
    }
}
