package org.dunmore.weft.lab.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.crypto.ServerIdentity;
import org.dunmore.weft.core.event.Decline;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.federation.invite.StrippedState;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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
    void concurrentInviteIsRepeatedIfTheDeclinedOneWinsTheMerge() {
        fixture.splitNetwork(0);
        fixture.setMembership(0, 2, "invite");
        // Each repetition is deeper and later than the invite of server 0.
        for (int count = 0; count < 3; count++) {
            fixture.setMembership(1, 2, "invite");
            simulation.runFor(5000);
        }
        declineInvite();
        assertThat(fixture.isDeclined(1, invitee)).isTrue();

        healNetwork();
        assertThat(fixture.isDeclined(1, invitee)).isFalse();
        assertThat(fixture.listInviteIds(2)).hasSize(1);

        declineInvite();
        simulation.runFor(Simulation.CONVERGENCE_MILLIS);
        assertThat(fixture.isDeclined(0, invitee)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void declineOfAForgedInviteWithTheSameIdEndsNoOtherInvite(boolean forgesRoom) {
        SimulatedUser decliner = forgesRoom ? invitee : fixture.getServer(2).getUser("other");
        RoomId roomId = forgesRoom ? new RoomId(EventId.ZERO) : fixture.roomId();
        Message.Invite forged = new Message.Invite(
                roomId,
                inviteId,
                List.of(StrippedState.createMemberBody(fixture.getUser(3).id(), decliner.id(), Membership.INVITE)));
        List<Decline> declines = new ArrayList<>();
        simulation.addFrameListener((_, _, frame) -> {
            if (MessageCodec.decode(frame) instanceof Message.InviteDecline message) {
                declines.add(message.decline());
            }
        });
        fixture.restartServer(
                3,
                server -> Fixture.rewriteMessages(server, message -> switch (message) {
                    case Message.Query _ -> new Message.InviteReport(forged, 1, inviteId, 0);
                    case Message.Pull _ -> new Message.Ping();
                    default -> message;
                }));
        SimulatedServer forger = fixture.getServer(3);
        forger.getProcess().runTask(() -> {
            var _ = forger.getNode().sendQuery(invitee.server().getName(), new byte[0]);
        });
        simulation.runFor(5000);
        decliner.declineInvite(roomId);
        simulation.runFor(5000);

        authorErasure(declines.getFirst().createBody());
        simulation.runFor(10_000);

        assertThat(fixture.isDeclined(0, invitee)).isFalse();
        assertThat(fixture.listInviteIds(2)).containsExactly(inviteId);
    }

    @Test
    void declineWithTheSignatureOfDataFormat7IsValid() {
        publishLegacyDecline();

        assertThat(fixture.isDeclined(0, invitee)).isTrue();
    }

    @Test
    @ExpectedToFail(
            value = "the signature of data format 7 covers neither the room nor the user",
            withExceptions = AssertionError.class)
    void legacyDeclineOfAForgedInviteWithTheSameIdEndsNoOtherInvite() {
        // A server of 0.4.0 signs these bytes when any of its users declines an invented invite under this ID.
        publishLegacyDecline();

        assertThat(fixture.isDeclined(0, invitee)).isFalse();
    }

    private void publishLegacyDecline() {
        ServerIdentity signer = invitee.server().getIdentity();
        byte[] signedBytes = new ByteWriter()
                .writeBytes("weft decline v1\0".getBytes(UTF_8))
                .writeBytes(inviteId.toBytes())
                .toByteArray();

        authorErasure(new Decline(
                        inviteId,
                        signer.signingKey().sign(signedBytes),
                        signer.certificate().encoded())
                .createBody());
        simulation.runFor(5000);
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
        Decline decline = Decline.signDecline(
                fixture.getServer(signerIndex).getIdentity(), fixture.roomId(), invitee.id(), inviteId);
        authorErasure(decline.createBody());
    }

    private void authorErasure(EventBody body) {
        SimulatedServer publisher = fixture.getServer(1);
        publisher.getProcess().runTask(() -> publisher.getNode().getRooms().authorErasure(fixture.getRoom(1), body));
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
