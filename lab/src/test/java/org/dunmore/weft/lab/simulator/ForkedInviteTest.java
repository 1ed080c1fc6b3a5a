package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.federation.RemoteFailureException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The only user of server 1 leaves a private room, and a user of server 2 is invited from server 1. */
class ForkedInviteTest {
    private final Simulation simulation = Fixture.createCheckedSimulation(3);
    private final Fixture fixture = Fixture.createFixture(simulation, 2);
    private final RoomId roomId = fixture.roomId();
    private final SimulatedUser creator = simulation.getUser(0);
    private final SimulatedUser former = simulation.getUser(1);
    private final SimulatedUser invitee = simulation.getUser(2);

    @BeforeEach
    void makeRoomPrivate() {
        simulation.awaitResult(creator.sendEvents(
                roomId, List.of(creator.createBody(EventTypes.JOIN_RULES, "", "{\"join_rule\":\"invite\"}"))));
        fixture.awaitConvergence(0, 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void inviteOnAForkBeforeTheLeaveGrantsNoAccess(boolean hasIntermediateUser) {
        SimulatedServer.Snapshot snapshot = former.server().takeSnapshot();
        simulation.runFor(60_000);
        simulation.awaitResult(former.leaveRoom(roomId));
        simulation.runFor(5000);
        EventId secret = fixture.sendMessage(0);
        fixture.splitNetwork(1);
        former.server().setClockSkewMillis(-600_000);
        fixture.restartServer(1, server -> server.restoreDisk(snapshot));
        SimulatedUser inviter = hasIntermediateUser ? former.server().getUser("intermediate") : former;
        if (hasIntermediateUser) {
            simulation.awaitResult(former.setMembership(roomId, inviter, "invite"));
            simulation.awaitResult(inviter.joinRoom(roomId));
        }
        simulation.awaitResult(inviter.setMembership(roomId, invitee, "invite"));
        if (hasIntermediateUser) {
            simulation.awaitResult(inviter.leaveRoom(roomId));
        }
        fixture.getNetwork().healNetwork();
        simulation.runFor(60_000);
        assertThat(creator.server().getRoom(roomId).getCurrentState().getMembership(invitee.id()))
                .isEqualTo(Membership.INVITE);

        assertThatThrownBy(this::joinInvitee).hasCauseInstanceOf(RemoteFailureException.class);
        assertThat(fixture.hasEvent(2, secret)).isFalse();
        simulation.awaitResult(creator.setMembership(roomId, invitee, "invite"));
        joinInvitee();
    }

    @Test
    void inviteBeforeTheLeaveStillAdmits() {
        simulation.awaitResult(former.setMembership(roomId, invitee, "invite"));
        simulation.awaitResult(former.leaveRoom(roomId));
        simulation.runFor(5000);

        fixture.awaitEvent(0, joinInvitee());
    }

    private EventId joinInvitee() {
        return simulation.awaitResult(invitee.joinRoom(roomId, creator.server()));
    }
}
