package org.dunmore.weft.lab.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.crypto.Revocation;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.recovery.RoomRecovery;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Server 1 has lost data, and another server that may hold it answers late or not at all. */
class UncomparedServerTest {
    private static final byte[] TRANSACTION = "transaction".getBytes(UTF_8);

    private final Simulation simulation = new Simulation(1, 3);
    private final SimulatedServer server = simulation.getServer(1);

    @Test
    void deadServerDelaysDenialsForSevenDaysOfRunningTimeAndItsRoomStillReturns() {
        server.setMetered(true);
        Fixture fixture = Fixture.createFixture(simulation, 2);
        RoomId leftRoomId = loseRoomOfServer2(fixture);
        simulation.runFor(5000);
        fixture.sendMessage(1);

        skipTime(Duration.ofDays(4));
        fixture.restartServer(
                1, stopped -> stopped.setClockSkewMillis(Duration.ofDays(30).toMillis()));
        skipTime(Duration.ofDays(3).minusMinutes(10));
        assertThat(getRecovery().getStatus().recovering()).isTrue();
        assertThat(getRecovery().mayLackEvents(leftRoomId)).isTrue();
        simulation.runFor(Duration.ofMinutes(10).toMillis());
        assertThat(getRecovery().getStatus().recovering()).isFalse();
        assertThat(getRecovery().mayLackEvents(leftRoomId)).isFalse();

        fixture.restartServer(1, _ -> {});
        simulation.runFor(60_000);
        assertThat(getRecovery().getStatus().uncomparedServerNames())
                .containsExactly(simulation.getServer(2).getName());
        fixture.getNetwork().healNetwork();
        simulation.awaitConvergence(leftRoomId, simulation.selectServers(1, 2));
    }

    @Test
    void revocationEndsTheWaitForAServer() {
        RoomId leftRoomId = loseRoomOfServer2(Fixture.createFixture(simulation, 2));
        simulation.runFor(60_000);
        assertThat(getRecovery().mayLackEvents(leftRoomId)).isTrue();

        Revocation revocation = Identities.AUTHORITY.revokeKey(
                simulation.getServer(2).getIdentity().certificate().key());
        server.getProcess().runTask(() -> server.getNode().addRevocation(revocation));
        simulation.runFor(15_000);

        assertThat(getRecovery().getStatus().recovering()).isFalse();
        assertThat(getRecovery().mayLackEvents(leftRoomId)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void roomWhoseOtherMembersAreGoneEndsItsRecoveryByRevocationOrTimeout(boolean isRevoked) {
        server.setMetered(true);
        Fixture fixture = Fixture.createFixture(simulation, 2);
        syncDisk(1);
        SimulatedServer.Snapshot snapshot = server.takeSnapshot();
        fixture.splitNetwork(0);
        fixture.restartServer(1, stopped -> stopped.restoreBackup(snapshot));
        simulation.runFor(60_000);
        assertThat(getRecovery().isRecovering(fixture.roomId())).isTrue();

        if (isRevoked) {
            Revocation revocation = Identities.AUTHORITY.revokeKey(
                    simulation.getServer(0).getIdentity().certificate().key());
            server.getProcess().runTask(() -> server.getNode().addRevocation(revocation));
        } else {
            skipTime(Duration.ofDays(7));
        }
        simulation.runFor(15_000);

        assertThat(getRecovery().getStatus().recovering()).isFalse();
    }

    @Test
    void backupFromARecoveryDoesNotKeepItsComparedServers() {
        Fixture fixture = Fixture.createFixture(simulation, 2);
        loseRoomOfServer2(fixture);
        simulation.runFor(60_000);
        SimulatedServer.Snapshot snapshot = server.takeSnapshot();
        fixture.splitNetwork(1);

        fixture.restartServer(1, stopped -> stopped.restoreBackup(snapshot));

        assertThat(getRecovery().getStatus().uncomparedServerNames()).hasSize(2);
    }

    @Test
    void staleMemberDoesNotEndTheWaitForAFarMember() {
        Fixture fixture = Fixture.createFixture(simulation, 3);
        syncDisk(1);
        syncDisk(2);
        SimulatedServer.Snapshot snapshot = server.takeSnapshot();
        simulation.getServer(2).kill();
        fixture.sendMessage(1);
        EventId eventId = fixture.sendMessage(0);
        fixture.awaitConvergence(0, 1);
        fixture.getNetwork().cutGroups(simulation.selectServers(0), simulation.selectServers(2));
        fixture.getNetwork().addLink(simulation.selectServers(0), List.of(server), 1_000_000, 600, 0);
        server.kill();
        // Its rare dials cannot cross that of server 1, which would delay its list.
        simulation.getServer(2).setMetered(true);
        simulation.getServer(2).start();
        simulation.runFor(5000);

        server.restoreBackup(snapshot);
        server.start();
        simulation.runUntil(() -> getRecovery().isReady(fixture.roomId()), 10_000, () -> "the room still waits");

        assertThat(fixture.hasEvent(1, eventId)).isTrue();
    }

    @Test
    void wipedServerThatIsKilledInALeftRoomsRecoveryFinishesIt() {
        Fixture fixture = Fixture.createFixture(simulation, 2);
        fixture.awaitEvent(0, fixture.setMembership(1, 1, "leave"));
        fixture.sendMessages(0, 5000);
        simulation.awaitResult(fixture.getUser(1).joinRoom(fixture.roomId(), simulation.getServer(0)));
        fixture.awaitConvergence(0, 1);
        EventId leaveId = fixture.setMembership(1, 1, "leave");
        simulation.runFor(600_000);
        fixture.getNetwork().addLink(simulation.selectServers(0), List.of(server), 256_000, 50, 0);
        fixture.restartServer(1, SimulatedServer::wipeDisk);
        simulation.runUntil(() -> server.findRoom(fixture.roomId()) != null, 20_000, () -> "no event has returned");
        syncDisk(1);
        assertThat(fixture.hasEvent(1, leaveId)).isFalse();

        fixture.restartServer(1, _ -> {});

        fixture.awaitEvent(1, leaveId);
    }

    /** The eraser and the automatic seal take such permits. */
    @Test
    void unusedSendPermitDoesNotKeepARoomFromWaiting() {
        addThinLink();
        assertSendWaitsDespiteAPermit(() -> {});
    }

    @Test
    void unusedSendPermitDoesNotKeepARoomFromWaitingAfterALanBecomesThin() {
        simulation.setRoomVersion(RoomVersion.WEFT_2);
        assertSendWaitsDespiteAPermit(this::addThinLink);
    }

    private void addThinLink() {
        simulation.getNetwork().addLink(simulation.selectServers(0), List.of(server), 256_000, 50, 0);
    }

    private void assertSendWaitsDespiteAPermit(Runnable beforeSplit) {
        Fixture fixture = Fixture.createFixture(simulation, 2);
        SimulatedServer.Snapshot snapshot = server.takeSnapshot();
        EventId eventId = fixture.sendMessages(1, 3000);
        fixture.awaitConvergence(0, 1);
        beforeSplit.run();
        fixture.splitNetwork(1);
        fixture.restartServer(1, stopped -> stopped.restoreBackup(snapshot));
        CompletableFuture<Void> permit = server.getNode().prepareSend(fixture.roomId());
        simulation.awaitResult(permit);

        fixture.getNetwork().healNetwork();
        // The gap fills the link for 6 s, so a later proof has waited behind it.
        simulation.runUntil(() -> getRecovery().getStatus().incompleteRoomCount() > 0, 4000, () -> "no proof");
        fixture.sendMessage(1);

        assertThat(fixture.hasEvent(1, eventId)).isTrue();
    }

    @Test
    void tagThatWasSentIntoACutIsSentAgain() {
        Fixture fixture = Fixture.createFixture(simulation, 2);
        SimulatedServer.Snapshot snapshot = server.takeSnapshot();
        fixture.splitNetwork(1);
        EventId eventId = sendTransaction(fixture);
        simulation.runFor(300_000);
        fixture.getNetwork().healNetwork();

        assertTransactionSurvivesRestore(fixture, snapshot, eventId);
    }

    @Test
    void tagOfARoomWithoutOtherMembersGoesToALaterMember() {
        simulation.startServers();
        Fixture fixture = new Fixture(simulation, simulation.createRoom(List.of(server)));
        SimulatedServer.Snapshot snapshot = server.takeSnapshot();
        EventId eventId = sendTransaction(fixture);
        simulation.runFor(60_000);
        simulation.awaitResult(fixture.getUser(0).joinRoom(fixture.roomId(), server));

        assertTransactionSurvivesRestore(fixture, snapshot, eventId);
    }

    private EventId sendTransaction(Fixture fixture) {
        EventId eventId = fixture.sendMessage(1);
        Room room = fixture.getRoom(1);
        server.getProcess()
                .runTask(() ->
                        getRecovery().recordTransaction(room, TRANSACTION, room.getEvent(room.findPosition(eventId))));
        return eventId;
    }

    private void assertTransactionSurvivesRestore(Fixture fixture, SimulatedServer.Snapshot snapshot, EventId eventId) {
        fixture.awaitConvergence(0, 1);
        simulation.runFor(5000);

        fixture.restartServer(1, stopped -> stopped.restoreBackup(snapshot));
        simulation.runUntil(() -> getRecovery().isReady(fixture.roomId()), 10_000, () -> "the room still waits");

        assertThat(getRecovery().findRecoveredEvent(fixture.getRoom(1), TRANSACTION))
                .matches(event -> event != null && event.getId().equals(eventId));
    }

    /** Returns a room that server 1 joined and left after its backup, and that only the isolated server 2 holds. */
    private RoomId loseRoomOfServer2(Fixture fixture) {
        SimulatedServer.Snapshot snapshot = server.takeSnapshot();
        RoomId roomId = simulation.createRoom(simulation.selectServers(2, 1));
        simulation.awaitResult(fixture.getUser(1).leaveRoom(roomId));
        simulation.runFor(60_000);
        fixture.splitNetwork(2);
        fixture.restartServer(1, stopped -> stopped.restoreBackup(snapshot));
        return roomId;
    }

    /** A simulated crash or snapshot may lose the events that no confirmation has followed. */
    private void syncDisk(int serverIndex) {
        simulation.awaitResult(simulation.getUser(serverIndex).createRoom("invite"));
    }

    /** Advances the monotonic clock of server 1 without the cost of simulating days of dials. */
    private void skipTime(Duration duration) {
        simulation.selectServers(0, 2).forEach(SimulatedServer::kill);
        server.getProcess().setPaused(true);
        simulation.runFor(duration.toMillis());
        server.getProcess().setPaused(false);
        simulation.selectServers(0, 2).forEach(SimulatedServer::start);
        simulation.runFor(60_000);
    }

    private RoomRecovery getRecovery() {
        return server.getNode().getRecovery();
    }
}
