package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.federation.RemoteFailureException;
import org.dunmore.weft.federation.RemoteFailureException.Reason;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Server 0 invites the user of server 2, which then reaches only server 1, a member that lacks the invite. */
class LaggingMemberTest {
    private final Simulation simulation = new Simulation(1, 3);
    private final Fixture fixture = Fixture.createFixture(simulation, 2);

    @Test
    void invitedJoinCanBeRetried() {
        inviteInASplit("invite");

        assertFailure(startJoin(), Reason.UNREACHABLE);

        healNetwork();
        fixture.awaitEvent(1, simulation.awaitResult(startJoin()));
    }

    @Test
    void anotherUsersJoinHidesNoInviteThatTheRoomLacks() {
        EventId inviteId = inviteInASplit("public");

        simulation.awaitResult(fixture.getServer(2).getUser("first").joinRoom(fixture.roomId(), fixture.getServer(1)));

        assertThat(fixture.hasEvent(2, inviteId)).isFalse();
        assertThat(fixture.getServer(2).getNode().getInvites(fixture.getUser(2).id()))
                .hasSize(1);
        healNetwork();
        assertThat(fixture.getServer(2).getNode().getInvites(fixture.getUser(2).id()))
                .isEmpty();
    }

    @Test
    void joinWithoutAnInviteIsForbiddenAlthoughTheNamedServerIsUnreachable() {
        inviteInASplit("invite");

        assertFailure(
                fixture.getServer(2).getUser("stranger").joinRoom(fixture.roomId(), fixture.getServer(0)),
                Reason.FORBIDDEN);
    }

    @ParameterizedTest
    @ValueSource(strings = {"invite", "public"})
    void declineWaitsForAServerThatHoldsTheInvite(String joinRule) {
        inviteInASplit(joinRule);
        fixture.getUser(2).declineInvite(fixture.roomId());
        simulation.runFor(Simulation.CONVERGENCE_MILLIS);

        healNetwork();

        assertThat(fixture.isDeclined(1, fixture.getUser(2))).isTrue();
        assertThat(fixture.getServer(2).findRoom(fixture.roomId())).isNull();
    }

    @Test
    void memberWritesTheLeaveOnceItsRoomHasTheDeclinedInvite() {
        inviteInASplit("public");
        simulation.awaitResult(fixture.getServer(2).getUser("first").joinRoom(fixture.roomId(), fixture.getServer(1)));
        fixture.getUser(2).declineInvite(fixture.roomId());
        simulation.runFor(1000);
        fixture.restartServer(2, _ -> {});

        BundleTransport.importBundle(fixture, 1, BundleTransport.exportBundle(fixture, 0, 1, false));
        simulation.runFor(Simulation.CONVERGENCE_MILLIS);

        assertThat(fixture.getMembership(1, 2)).isEqualTo(Membership.LEAVE);
    }

    private EventId inviteInASplit(String joinRule) {
        fixture.awaitEvent(1, fixture.setJoinRule(joinRule));
        RoomId otherRoomId = simulation.createRoom(simulation.selectServers(1, 2));
        fixture.splitNetwork(1);
        EventId inviteId = fixture.setMembership(0, 2, "invite");
        simulation.runFor(10_000);
        assertThat(fixture.getServer(2).getNode().getInvites(fixture.getUser(2).id()))
                .hasSize(1);
        fixture.getNetwork().healNetwork();
        fixture.splitNetwork(0);
        simulation.awaitResult(fixture.getUser(1).sendMessage(otherRoomId));
        simulation.awaitConvergence(otherRoomId, simulation.selectServers(1, 2));
        return inviteId;
    }

    private void healNetwork() {
        fixture.getNetwork().healNetwork();
        simulation.runFor(Simulation.CONVERGENCE_MILLIS);
    }

    private CompletableFuture<EventId> startJoin() {
        return fixture.getUser(2).joinRoom(fixture.roomId());
    }

    private void assertFailure(CompletableFuture<?> request, Reason expected) {
        assertThatThrownBy(() -> simulation.awaitResult(request))
                .cause()
                .isInstanceOfSatisfying(
                        RemoteFailureException.class,
                        failure -> assertThat(failure.getReason()).isEqualTo(expected));
    }
}
