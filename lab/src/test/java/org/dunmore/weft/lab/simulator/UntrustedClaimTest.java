package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.federation.RoomGateway;
import org.dunmore.weft.federation.wire.Message;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Claims of a certified server on which others act without a proof. */
class UntrustedClaimTest {
    /** Server 2 has never been in the room. It sends the invite to a room of its own under that room's ID. */
    @Test
    void serverOutsideARoomCannotReplaceAnInviteToIt() {
        Simulation simulation = new Simulation(1, 3);
        List<RoomId> roomIds = new ArrayList<>();
        Fixture.rewriteMessages(
                simulation.getServer(2),
                message -> message instanceof Message.InviteReport report
                        ? new Message.InviteReport(
                                new Message.Invite(
                                        roomIds.getFirst(),
                                        report.getInviteId(),
                                        report.invite().strippedState()),
                                Integer.MAX_VALUE,
                                report.currentId(),
                                1)
                        : message);
        Fixture fixture = Fixture.createFixture(simulation, 1);
        roomIds.add(fixture.roomId());
        EventId inviteId = fixture.setMembership(0, 1, "invite");
        simulation.runFor(5000);
        RoomId otherRoomId = simulation.createRoom(simulation.selectServers(2));

        simulation.awaitResult(fixture.getUser(2).setMembership(otherRoomId, fixture.getUser(1), "invite"));
        simulation.runFor(5000);

        assertThat(fixture.getServer(1).getNode().getInvites(fixture.getUser(1).id()))
                .extracting(RoomGateway.RemoteInvite::eventId)
                .containsExactly(inviteId);
    }

    /** Server 1 ignores the revocation of server 2, whose message cites an event that followed the revocation. */
    @Test
    @ExpectedToFail(
            value = "a revocation closes connections, but invalidates no event",
            withExceptions = AssertionError.class)
    void relayDeliversNoEventThatAKeySignedAfterItsRevocation() {
        Simulation simulation = new Simulation(1, 3);
        FrameFilter filter = new FrameFilter(simulation.getServer(1));
        Fixture fixture = Fixture.createFixture(simulation, 3);
        filter.discardMessages(Message.DirectoryRecords.class::isInstance);
        SimulatedServer server = fixture.getServer(0);
        server.getProcess()
                .runTask(() -> server.getNode()
                        .addRevocation(Identities.AUTHORITY.revokeKey(
                                fixture.getServer(2).getIdentity().certificate().key())));
        fixture.awaitEvent(2, fixture.sendMessage(0));

        EventId eventId = fixture.sendMessage(2);
        simulation.runFor(Simulation.CONVERGENCE_MILLIS);

        int position = fixture.getRoom(0).findPosition(eventId);
        assertThat(position >= 0 && fixture.getRoom(0).getEvent(position).isAccepted())
                .as("server 0 accepts the event of the revoked key")
                .isFalse();
    }
}
