package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.federation.RemoteFailureException;
import org.dunmore.weft.federation.RoomGateway.UndeliveredInvite;
import org.dunmore.weft.federation.peer.PeerStatus;
import org.dunmore.weft.federation.wire.MediaMessage;
import org.dunmore.weft.federation.wire.Message;
import org.junit.jupiter.api.Test;

/** Server 2 names the features of a release that refuses the root of a ranked room. */
class RoomVersionTest {
    private static final int OUTDATED = 2;

    private final Simulation simulation = Fixture.createCheckedSimulation(3);
    private final SimulatedUser invitee = simulation.getUser(OUTDATED);

    RoomVersionTest() {
        removeVersionFeatures();
    }

    private void removeVersionFeatures() {
        Fixture.rewriteMessages(
                invitee.server(),
                message -> message instanceof Message.Hello hello
                        ? new Message.Hello(List.of(MediaMessage.FEATURE), hello.siteName())
                        : message);
    }

    @Test
    void earlierReleaseJoinsARoomOfVersion12() {
        Fixture fixture = Fixture.createFixture(simulation.setRoomVersion(RoomVersion.MATRIX_12), 3);

        fixture.awaitEvent(OUTDATED, fixture.sendMessage(0));
    }

    @Test
    void missingVersionsOfAPeerOutlastARestart() {
        Fixture fixture = Fixture.createFixture(simulation.setRoomVersion(RoomVersion.MATRIX_12), 3);
        fixture.awaitEvent(OUTDATED, fixture.sendMessage(0));
        simulation.runFor(1000);
        fixture.getServer(OUTDATED).kill();

        fixture.restartServer(0, _ -> {});

        assertThat(fixture.getServer(0).getNode().getPeerStatuses())
                .filteredOn(peer -> peer.missingRoomVersions().contains(RoomVersion.WEFT_2))
                .extracting(PeerStatus::name)
                .containsExactly(invitee.server().getName());
    }

    @Test
    void serverThatReturnsToAnEarlierReleaseAwaitsNoRoomThatItCannotHold() {
        SimulatedServer server = invitee.server();
        Fixture.rewriteMessages(server, message -> message);
        Fixture fixture = Fixture.createFixture(simulation.setRoomVersion(RoomVersion.WEFT_3), 2);
        SimulatedServer.Snapshot backup = server.takeSnapshot();
        fixture.awaitEvent(0, simulation.awaitResult(invitee.joinRoom(fixture.roomId(), fixture.getServer(0))));
        simulation.runFor(5000);

        server.kill();
        server.restoreBackup(backup);
        removeVersionFeatures();
        server.start();
        simulation.runFor(120_000);

        assertThat(server.getNode().getRecovery().getStatus().recovering()).isFalse();
        assertThat(server.getNode().getRecovery().mayLackEvents(null)).isFalse();
        fixture.restartServer(OUTDATED, upgraded -> Fixture.rewriteMessages(upgraded, message -> message));
        fixture.awaitEvent(OUTDATED, fixture.sendMessage(0));
    }

    @Test
    void declineNeedsNoSupportForTheRoomVersion() {
        Fixture fixture = Fixture.createFixture(simulation.setRoomVersion(RoomVersion.WEFT_1), 2);
        fixture.setMembership(0, OUTDATED, "invite");
        simulation.runFor(5000);

        invitee.declineInvite(fixture.roomId());
        simulation.runFor(5000);

        assertThat(fixture.isDeclined(1, invitee)).isTrue();
    }

    @Test
    void earlierReleaseGetsNothingOfARankedRoomUntilItsUpgrade() {
        Fixture fixture = Fixture.createFixture(simulation.setRoomVersion(RoomVersion.WEFT_1), 2);
        simulation.awaitResult(fixture.getUser(0).setMembership(fixture.roomId(), invitee, "invite"));
        simulation.runFor(5000);
        long startMillis = simulation.getNowMillis();

        assertThatThrownBy(() -> simulation.awaitResult(invitee.joinRoom(fixture.roomId(), fixture.getServer(0))))
                .hasCauseInstanceOf(RemoteFailureException.class);
        assertThat(simulation.getNowMillis() - startMillis).isLessThan(1000);
        assertThat(invitee.server().getNode().getRooms().findRoom(fixture.roomId()))
                .isNull();
        assertThat(fixture.getServer(0).getNode().listUndeliveredInvites(fixture.roomId()))
                .extracting(UndeliveredInvite::cause)
                .containsExactly(UndeliveredInvite.Cause.OUTDATED_SERVER);

        fixture.restartServer(OUTDATED, server -> Fixture.rewriteMessages(server, message -> message));
        fixture.awaitEvent(0, simulation.awaitResult(invitee.joinRoom(fixture.roomId())));
    }
}
