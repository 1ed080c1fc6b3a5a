package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.dunmore.weft.core.event.Decline;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.view.RoomView;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Servers 0 and 1 share a private room, to which server 1 invites the user of server 2. */
class DeclineTest {
    private final Simulation simulation = new Simulation(1, 4);
    private final Fixture fixture = Fixture.createFixture(simulation, 2);
    private final SimulatedUser invitee = fixture.getUser(2);
    private final EventId inviteId;

    DeclineTest() {
        fixture.awaitEvent(1, fixture.setJoinRule("invite"));
        inviteId = fixture.setMembership(1, 2, "invite");
        simulation.runFor(5000);
    }

    @AfterEach
    void assertInviteeHoldsNoEvent() {
        assertThat(invitee.server().findRoom(fixture.roomId())).isNull();
    }

    @Test
    void inviteOfAUserWhoMayNotKickCanBeDeclinedInALargeRoom() {
        simulation.disableEventChecks();
        fixture.awaitEvent(1, fixture.sendMessages(0, 6000));

        declineInvite();

        assertThat(fixture.isDeclined(0, invitee)).isTrue();
        assertThatThrownBy(() -> simulation.awaitResult(invitee.joinRoom(fixture.roomId(), fixture.getServer(0))))
                .hasMessageContaining("may not join");
    }

    @Test
    void declineOutlastsASplitAndARestart() {
        fixture.splitNetwork(2);
        declineInvite();
        fixture.restartServer(2, _ -> {});
        assertThat(fixture.isDeclined(1, invitee)).isFalse();

        healNetwork();

        assertThat(fixture.isDeclined(0, invitee)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void declineEndsNoLaterInvite(boolean isWithdrawnFirst) {
        fixture.splitNetwork(2);
        declineInvite();
        if (isWithdrawnFirst) {
            fixture.setMembership(0, 2, "leave");
        }
        EventId laterId = fixture.setMembership(0, 2, "invite");

        healNetwork();

        assertThat(fixture.isDeclined(0, invitee)).isFalse();
        assertThat(fixture.listInviteIds(2)).containsExactly(laterId);
    }

    @Test
    void declineCancelsAJoinThatWaitsForALink() {
        fixture.splitNetwork(2);
        simulation.runFor(Simulation.CONVERGENCE_MILLIS);
        CompletableFuture<EventId> join = invitee.joinRoom(fixture.roomId());
        simulation.runFor(1000);

        invitee.declineInvite(fixture.roomId());
        healNetwork();

        assertThat(join).isCompletedExceptionally();
    }

    @Test
    void declineKeepsAConcurrentInvite() {
        fixture.splitNetwork(0);
        declineInvite();
        assertThat(fixture.isDeclined(1, invitee)).isTrue();
        EventId concurrentId = fixture.setMembership(0, 2, "invite");

        healNetwork();

        assertThat(fixture.isDeclined(1, invitee)).isFalse();
        assertThat(fixture.listInviteIds(2)).containsExactly(concurrentId);
    }

    @Test
    void oneDeclineEndsTheInvitesOfTwoServers() {
        EventId secondId = fixture.setMembership(0, 2, "invite");
        simulation.runFor(5000);
        assertThat(fixture.listInviteIds(2)).containsExactly(secondId);

        declineInvite();

        assertThat(fixture.isDeclined(1, invitee)).isTrue();
    }

    @Test
    void memberPublishesTheDeclineIfTheInvitersServerHasLeftAndIsDown() {
        fixture.awaitEvent(0, fixture.setMembership(1, 1, "leave"));
        fixture.getServer(1).cutPower();

        declineInvite();

        assertThat(fixture.isDeclined(0, invitee)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void historyShowsOneLeaveIfTheInvitersServerHasLeft(boolean publishesTwice) {
        fixture.awaitEvent(0, fixture.setMembership(1, 1, "leave"));
        simulation.runFor(10_000);
        int startLength = fixture.getRoom(0).getLength();
        if (publishesTwice) {
            fixture.splitNetwork(1);
            authorDecline(2);
        }
        declineInvite();
        assertThat(countShownEvents(startLength)).isOne();

        healNetwork();

        assertThat(fixture.getRoom(0).getLength() - startLength).isEqualTo(publishesTwice ? 2 : 1);
        assertThat(countShownEvents(startLength)).isOne();
    }

    @Test
    void declineIsPublishedAgainAfterARestoreOfItsPublisher() {
        SimulatedServer.Snapshot backup = fixture.getServer(1).takeSnapshot();
        fixture.splitNetwork(0);
        declineInvite();
        fixture.restartServer(1, server -> server.restoreBackup(backup));
        assertThat(fixture.isDeclined(1, invitee)).isFalse();

        healNetwork();

        assertThat(fixture.isDeclined(0, invitee)).isTrue();
        assertThat(fixture.listInviteIds(2)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void otherServerCannotDeclineAnInvite(int signerIndex) {
        publishDecline(signerIndex);

        assertThat(fixture.isDeclined(0, invitee)).isFalse();
        assertThat(fixture.listInviteIds(2)).containsExactly(inviteId);
    }

    @Test
    void replayedDeclineEndsNoLaterInvite() {
        declineInvite();
        EventId laterId = fixture.setMembership(1, 2, "invite");

        publishDecline(2);

        assertThat(fixture.isDeclined(0, invitee)).isFalse();
        assertThat(fixture.listInviteIds(2)).containsExactly(laterId);
    }

    private long countShownEvents(int startPosition) {
        RoomView view = fixture.getServer(0).getProcess().getView(fixture.getRoom(0));
        return IntStream.range(startPosition, view.getRoom().getLength())
                .filter(view::isShownInFull)
                .count();
    }

    private void publishDecline(int signerIndex) {
        authorDecline(signerIndex);
        fixture.awaitConvergence(0, 1);
        simulation.runFor(5000);
    }

    private void authorDecline(int signerIndex) {
        Decline decline = Decline.signDecline(fixture.getServer(signerIndex).getIdentity(), inviteId);
        SimulatedServer publisher = fixture.getServer(1);
        publisher
                .getProcess()
                .runTask(() -> publisher.getNode().getRooms().authorErasure(fixture.getRoom(1), decline.createBody()));
    }

    private void declineInvite() {
        invitee.declineInvite(fixture.roomId());
        assertThat(fixture.listInviteIds(2)).isEmpty();
        simulation.runFor(10_000);
    }

    private void healNetwork() {
        fixture.getNetwork().healNetwork();
        simulation.runFor(Simulation.CONVERGENCE_MILLIS);
    }
}
