package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.ReadReceipt.ReadRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The user of server 2 has forgotten the room, and that server deletes its copy. */
class RoomTombstoneTest {
    private final Simulation simulation = createSimulation();
    private final Fixture fixture = Fixture.createFixture(simulation, 3);
    private final SimulatedServer server = fixture.getServer(2);
    private final SimulatedUser user = fixture.getUser(2);
    private final EventId ownMessage = fixture.sendMessage(2);
    private boolean hasLostDisk;

    @Test
    void roomStaysUntilAPeerHasTheOwnEventsAndNoRestartFetchesIt() {
        fixture.splitNetwork(2);
        EventId unsent = fixture.sendMessage(2);
        fixture.setMembership(2, 2, "leave");
        server.getNode().startDeletingRooms(_ -> true);
        simulation.runFor(600_000);
        assertThat(fixture.hasEvent(2, unsent)).isTrue();

        fixture.getNetwork().healNetwork();
        awaitDeletion();
        fixture.restartServer(2, _ -> {});
        simulation.runFor(120_000);

        assertThat(fixture.hasEvent(0, unsent)).isTrue();
        assertThat(server.findRoom(fixture.roomId())).isNull();
        rejoinAndAssertOneChain();
    }

    @Test
    void interruptedRejoinShowsNoOldMembershipAndForksNoChain() {
        fixture.sendMessages(0, 9000);
        fixture.awaitConvergence(0, 1, 2);
        leaveAndDelete();
        CompletableFuture<EventId> join = user.joinRoom(fixture.roomId(), fixture.getServer(0));
        server.getNode().getRooms().addAppendListener(_ -> fixture.splitNetwork(2));
        simulation.runFor(180_000);
        assertThat(join).isCompletedExceptionally();
        fixture.restartServer(2, _ -> {});
        simulation.runFor(60_000);

        Room partialCopy = fixture.getRoom(2);
        assertThat(fixture.getMembership(2, 2)).isEqualTo(Membership.JOIN);
        assertThat(partialCopy.isMemberHidden(user.toString())).isTrue();
        assertThat(server.getNode().prepareSend(fixture.roomId())).isNotDone();

        fixture.getNetwork().healNetwork();
        simulation.runFor(60_000);
        rejoinAndAssertOneChain();
    }

    @Test
    void rejoinOfALargeRoomSucceedsAtTheFirstAttempt() {
        fixture.sendMessages(0, 20_000);
        fixture.awaitConvergence(0, 1, 2);
        leaveAndDelete();
        fixture.sendMessages(0, 9000);

        rejoinAndAssertOneChain();
    }

    @Test
    void memberThatLacksTheLeaveAdmitsNoRejoin() {
        fixture.awaitConvergence(0, 1, 2);
        var snapshot = fixture.getServer(1).takeSnapshot();
        leaveAndDelete();
        fixture.splitNetwork(0);
        fixture.restartServer(1, stale -> stale.restoreDisk(snapshot));

        CompletableFuture<EventId> join = user.joinRoom(fixture.roomId(), fixture.getServer(1));
        simulation.runFor(180_000);
        assertThat(join).isCompletedExceptionally();

        fixture.getNetwork().healNetwork();
        simulation.runFor(120_000);
        rejoinAndAssertOneChain();
    }

    @Test
    void healThatCancelsTheKickReturnsTheRoom() {
        simulation.awaitResult(fixture.getUser(0).setPowerLevels(fixture.roomId(), Map.of(fixture.getUser(1), 50)));
        fixture.awaitConvergence(0, 1, 2);
        var snapshot = fixture.getServer(0).takeSnapshot();
        fixture.setMembership(1, 2, "leave");
        server.getNode().startDeletingRooms(_ -> true);
        awaitDeletion();

        fixture.splitNetwork(0);
        fixture.restartServer(0, stale -> stale.restoreDisk(snapshot));
        fixture.setMembership(0, 1, "ban");
        fixture.getNetwork().healNetwork();
        simulation.runFor(120_000);

        fixture.awaitEvent(0, fixture.sendMessage(2));
        assertThat(server.getNode().getRecovery().getStatus().dataLoss()).isNull();
    }

    @Test
    void originConfirmsALaterRedactionWithoutTheRoom() {
        leaveAndDelete();
        fixture.redactEvent(0, ownMessage);
        simulation.runFor(120_000);

        assertThat(fixture.isErased(1, ownMessage)).isTrue();
        assertThat(server.findRoom(fixture.roomId())).isNull();
    }

    @Test
    void bundleWithAnInviteCarriesTheWholeRoomAgain() {
        leaveAndDelete();
        fixture.splitNetwork(2);
        fixture.setMembership(0, 2, "invite");
        simulation.runFor(60_000);

        BundleTransport.importBundle(fixture, 2, BundleTransport.exportBundle(fixture, 0, 2, false));
        EventId join = simulation.awaitResult(user.joinRoom(fixture.roomId()));
        BundleTransport.exchangeBundles(fixture, 2, 0);

        assertThat(fixture.hasEvent(0, join)).isTrue();
        assertOneChain();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rejoinAfterARestoreOrAWipeForksNoChain(boolean wipes) {
        simulation.runFor(30_000);
        hasLostDisk = true;
        var snapshot = server.takeSnapshot();
        leaveAndDelete();
        simulation.runFor(60_000);
        fixture.restartServer(2, wipes ? SimulatedServer::wipeDisk : restored -> restored.restoreBackup(snapshot));
        simulation.runFor(120_000);

        assertThat(server.getNode().getRecovery().getStatus().recovering()).isFalse();
        assertThat(server.isJoined(fixture.roomId())).isFalse();
        rejoinAndAssertOneChain();
    }

    @Test
    void rejoinRestoresTheUnchangedReadReceipts() {
        String readerId = fixture.getUser(0).id();
        SimulatedServer reader = fixture.getServer(0);
        List<ReadRange> ranges = List.of(new ReadRange(1, true, List.of(ownMessage)));
        fixture.awaitEvent(0, ownMessage);
        reader.getProcess()
                .runTask(() -> reader.getNode().getReceipts().publishReceipt(fixture.getRoom(0), readerId, ranges));
        // A second room keeps the connections open.
        simulation.createRoom(simulation.getServers());
        simulation.runFor(120_000);
        leaveAndDelete();

        rejoinAndAssertOneChain();

        assertThat(server.getNode().getReceipts().findReceipt(fixture.getRoom(2), readerId))
                .isNotNull();
    }

    @Test
    void staleReplicaReturnsNoChunkOfADeletedRoom() {
        LogOwner owner = new LogOwner(simulation, server);
        RoomId roomId = simulation.awaitResult(user.createRoom("public"));
        simulation.awaitResult(user.sendMessage(roomId));
        owner.awaitReplication(60_000);
        SimulatedServer replica = fixture.getServer(1);
        assertThat(owner.listHolders()).contains(replica);
        simulation.awaitResult(fixture.getUser(0).joinRoom(roomId, server));
        simulation.runFor(10_000);
        replica.cutPower();
        simulation.awaitResult(user.setMembership(roomId, user, "leave"));
        Room copy = server.getRoom(roomId);
        server.getNode().startDeletingRooms(copy::equals);
        simulation.runUntil(copy::isDeleted, 180_000, () -> "server 2 keeps its copy");

        replica.start();
        simulation.runFor(600_000);

        assertThat(server.findRoom(roomId)).isNull();
        assertThat(server.getNode().getReplicatedStore().listKeys(Table.ROOM_CHUNKS.createKey()))
                .noneMatch(key -> RoomId.read(new ByteReader(key, 1 + Integer.BYTES, key.length))
                        .equals(roomId));
    }

    @Test
    void formerMemberReturnsNoOutdatedCopy() {
        assertNoCopyReturnsFromAFormerMember(false);
    }

    private void assertNoCopyReturnsFromAFormerMember(boolean joinsLater) {
        EventId leaveId = fixture.setMembership(0, 0, "leave");
        if (joinsLater) {
            fixture.awaitEvent(2, leaveId);
            simulation.awaitResult(fixture.getUser(1).joinRoom(fixture.roomId(), server));
            fixture.awaitConvergence(1, 2);
        } else {
            fixture.awaitConvergence(0, 1, 2);
        }
        leaveAndDelete();

        fixture.restartServer(2, _ -> {});
        simulation.createRoom(simulation.getServers());
        simulation.runFor(120_000);

        assertThat(server.findRoom(fixture.roomId())).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void formerMemberOfAnEarlierReleaseReturnsNoOutdatedCopy(boolean namesPresentMember) {
        omitDepartedRooms();
        if (!namesPresentMember) {
            fixture.setMembership(1, 1, "leave");
            fixture.awaitConvergence(0, 1, 2);
        }

        assertNoCopyReturnsFromAFormerMember(!namesPresentMember);
    }

    @Test
    @ExpectedToFail(value = "only a member could show that the copy is outdated", withExceptions = AssertionError.class)
    void outdatedCopyWhoseMembersAreGoneIsDeleted() {
        omitDepartedRooms();
        fixture.setMembership(0, 0, "leave");
        fixture.awaitConvergence(0, 1, 2);
        leaveAndDelete();
        fixture.getServer(1).kill();

        fixture.restartServer(2, _ -> {});
        simulation.createRoom(simulation.selectServers(0, 2));
        simulation.runFor(120_000);

        assertThat(server.findRoom(fixture.roomId())).as("the outdated copy").isNull();
    }

    /** Makes server 0 list its rooms as 0.4.0 does. */
    private void omitDepartedRooms() {
        Fixture.rewriteMessages(
                fixture.getServer(0),
                message -> message instanceof Message.RoomList list
                        ? new Message.RoomList(list.rooms(), list.nextCursor(), list.knownForMillis(), List.of())
                        : message);
        fixture.restartServer(0, _ -> {});
    }

    @Test
    void serverStartsBeforeTheSweepOfAnUndeliveredKick() {
        deleteWithUndeliveredKick();

        fixture.restartServer(2, _ -> {});

        rejoinAndAssertOneChain();
    }

    @Test
    void undeliveredKickOfTheDeletedCopyDoesNotAffectTheNewOne() {
        deleteWithUndeliveredKick();
        fixture.sendMessages(0, 1000);
        rejoinAndAssertOneChain();

        EventId inviteId = fixture.setMembership(2, 1, "invite");

        fixture.awaitEvent(0, inviteId);
        simulation.runFor(10_000);
        assertOneChain();
    }

    private void deleteWithUndeliveredKick() {
        fixture.awaitEvent(
                2, simulation.awaitResult(fixture.getUser(0).setPowerLevels(fixture.roomId(), Map.of(user, 50))));
        fixture.getServer(1).kill();
        fixture.setMembership(2, 1, "leave");
        leaveAndDelete();
    }

    private static Simulation createSimulation() {
        Simulation simulation = new Simulation(1, 3);
        simulation.serverLogsEnabled = true;
        return simulation;
    }

    private void leaveAndDelete() {
        fixture.setMembership(2, 2, "leave");
        Room copy = fixture.getRoom(2);
        server.getNode().startDeletingRooms(copy::equals);
        awaitDeletion();
    }

    private void awaitDeletion() {
        simulation.runUntil(fixture.getRoom(2)::isDeleted, 180_000, () -> "server 2 keeps its copy");
        simulation.runFor(1000);
    }

    private void rejoinAndAssertOneChain() {
        simulation.awaitResult(user.joinRoom(fixture.roomId(), fixture.getServer(0)));
        fixture.awaitEvent(0, fixture.sendMessage(2));
        simulation.runFor(60_000);
        assertOneChain();
    }

    private void assertOneChain() {
        assertThat(fixture.getRoom(2).getTipIds()).isEqualTo(fixture.getRoom(0).getTipIds());
        assertThat(server.getNode().getRooms().findOwnOrigin(fixture.getRoom(2)).getBranches())
                .hasSize(1);
        assertThat(server.getNode().getRecovery().getStatus().dataLoss() == null || hasLostDisk)
                .as("no false data loss")
                .isTrue();
    }
}
