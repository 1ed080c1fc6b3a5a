package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.federation.RoomGateway;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** After a merge, the invitee on server 2 has the invite of the resolved state, and no other. Servers 0 and 1 are members. */
class InviteResolutionTest {
    private final Simulation simulation = new Simulation(1, 3);
    private final Fixture fixture = Fixture.createFixture(simulation, 2);

    /** If the inviter is the moderator on server 1, its own server has completed the withdrawal before the heal. */
    @ParameterizedTest
    @CsvSource({"0, leave, false", "0, ban, true", "1, leave, false", "1, ban, true"})
    void inviteReturnsWhenItsWithdrawalIsCanceled(int inviterIndex, String membership, boolean restarts) {
        fixture.awaitEvent(1, setModeratorLevel(50));
        fixture.setMembership(inviterIndex, 2, "invite");
        simulation.runFor(10_000);
        fixture.splitNetwork(0);
        setModeratorLevel(0);
        fixture.setMembership(1, 2, membership);
        simulation.runFor(10_000);
        assertThat(listInviteIds()).isEmpty();
        if (restarts) {
            fixture.restartServer(inviterIndex, _ -> {});
        }

        healNetwork();

        assertThat(fixture.getMembership(0, 2)).isEqualTo(Membership.INVITE);
        assertThat(listInviteIds()).containsExactly(getMemberEventId());
        int length = fixture.getRoom(0).getLength();
        simulation.runFor(Simulation.CONVERGENCE_MILLIS);
        assertThat(fixture.getRoom(0).getLength()).isEqualTo(length);
    }

    @Test
    void inviteOfADepartedSenderReturnsWhenItsWithdrawalIsCanceled() {
        fixture.awaitEvent(1, setModeratorLevel(50));
        fixture.awaitEvent(0, fixture.setMembership(1, 2, "invite"));
        simulation.runFor(10_000);
        assertThat(listInviteIds()).hasSize(1);
        fixture.splitNetwork(0);
        setModeratorLevel(0);
        fixture.setMembership(1, 2, "leave");
        simulation.runFor(10_000);
        fixture.setMembership(1, 1, "leave");

        healNetwork();

        assertThat(fixture.getMembership(0, 2)).isEqualTo(Membership.INVITE);
        assertThat(listInviteIds()).as("invites after the merge").containsExactly(getMemberEventId());
    }

    @Test
    void validKickIsFollowedByNoNewInvite() {
        fixture.awaitEvent(1, setModeratorLevel(50));
        fixture.awaitEvent(1, fixture.setMembership(0, 2, "invite"));
        fixture.splitNetwork(0);
        fixture.sendMessage(0);
        EventId kick = fixture.setMembership(1, 2, "leave");

        healNetwork();

        assertThat(getMemberEventId()).isEqualTo(kick);
        assertThat(listInviteIds()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void canceledInviteOfABannedUserLeavesTheValidOne(boolean isValidFirst) {
        fixture.splitNetwork(isValidFirst ? 1 : 0);
        fixture.setMembership(0, 1, "ban");
        EventId valid = fixture.setMembership(0, 2, "invite");
        EventId canceled = fixture.setMembership(1, 2, "invite");
        simulation.runFor(10_000);
        fixture.getNetwork().healNetwork();
        fixture.splitNetwork(isValidFirst ? 0 : 1);
        simulation.runFor(Simulation.CONVERGENCE_MILLIS);
        assertThat(listInviteIds()).containsExactly(isValidFirst ? valid : canceled);
        fixture.restartServer(2, _ -> {});

        healNetwork();

        assertThat(listInviteIds()).containsExactly(valid);
    }

    /** The inbox keeps the invite, as it does in a backup from before the join. */
    @ParameterizedTest
    @ValueSource(strings = {"leave", "ban"})
    void acceptedInviteDoesNotReturnAfterARemoval(String membership) {
        fixture.setMembership(0, 2, "invite");
        simulation.runFor(10_000);
        SimulatedServer.Snapshot backup = fixture.getServer(2).takeSnapshot();
        fixture.awaitEvent(0, joinRoom());
        fixture.restartServer(2, server -> server.restoreBackup(backup));
        simulation.runFor(Simulation.CONVERGENCE_MILLIS);

        fixture.awaitEvent(2, fixture.setMembership(0, 2, membership));

        assertThat(listInviteIds()).isEmpty();
    }

    @Test
    void inviteThatLostToAJoinDoesNotReturnAfterABan() {
        fixture.splitNetwork(1);
        fixture.setMembership(1, 2, "invite");
        simulation.runFor(1000);
        fixture.awaitEvent(0, joinRoom());
        fixture.getNetwork().healNetwork();
        fixture.splitNetwork(0);
        simulation.runFor(Simulation.CONVERGENCE_MILLIS);
        healNetwork();

        fixture.awaitEvent(2, fixture.setMembership(0, 2, "ban"));

        assertThat(listInviteIds()).isEmpty();
    }

    private EventId joinRoom() {
        return simulation.awaitResult(fixture.getUser(2).joinRoom(fixture.roomId(), fixture.getServer(0)));
    }

    private EventId setModeratorLevel(int level) {
        return simulation.awaitResult(
                fixture.getUser(0).setPowerLevels(fixture.roomId(), Map.of(fixture.getUser(1), level)));
    }

    private void healNetwork() {
        fixture.getNetwork().healNetwork();
        simulation.runFor(Simulation.CONVERGENCE_MILLIS);
    }

    private EventId getMemberEventId() {
        return fixture.getRoom(0)
                .getCurrentState()
                .get(EventTypes.MEMBER, fixture.getUser(2).id())
                .getId();
    }

    private List<EventId> listInviteIds() {
        return fixture.getServer(2).getNode().getInvites(fixture.getUser(2).id()).stream()
                .map(RoomGateway.RemoteInvite::eventId)
                .toList();
    }
}
