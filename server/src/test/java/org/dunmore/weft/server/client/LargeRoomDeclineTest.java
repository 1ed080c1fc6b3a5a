package org.dunmore.weft.server.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.federation.RemoteFailureException;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Declines of invites to a room whose history exceeds what the invitee's server fetches for a leave. */
class LargeRoomDeclineTest {
    private final ApiFixture north = new ApiFixture("north.test");
    private final ApiFixture peer = new ApiFixture("peer.test");
    private final User owner = north.registerUser("owner");
    private final User invitee = peer.registerUser("invitee");
    private final String roomId =
            owner.createRoom("{'preset':'public_chat','power_level_content_override':{'invite':0}}");

    @BeforeEach
    void refuseFetches() {
        peer.gateway.joinOutcome = CompletableFuture.failedFuture(
                new RemoteFailureException(RemoteFailureException.Reason.FORBIDDEN, "the room has over 5000 events"));
    }

    @Test
    void inviterWithdrawsADeclinedInvite() {
        connectServers();

        inviteAndDecline(owner);

        assertThat(getMemberEvent().getMembership()).isEqualTo(Membership.LEAVE);
        assertThat(north.dumpStore()).doesNotContain("private reason");
    }

    @Test
    void declineOutlastsASplitAndARestart() {
        inviteAndDecline(owner);
        assertThat(getMemberEvent().getMembership()).isEqualTo(Membership.INVITE);

        connectServers();
        ApiFixture.runOnLoop(peer::restartServer);
        awaitWithdrawal();

        assertThat(getMemberEvent().getMembership()).isEqualTo(Membership.LEAVE);
    }

    @Test
    void declineEndsNoLaterInvite() {
        inviteAndDecline(owner);
        owner.changeMembership(roomId, "kick", invitee.id).assertOk();
        owner.changeMembership(roomId, "invite", invitee.id).assertOk();

        connectServers();
        ApiFixture.runOnLoop(peer::restartServer);
        awaitWithdrawal();

        assertThat(getMemberEvent().getMembership()).isEqualTo(Membership.INVITE);
    }

    @Test
    void otherServerCannotDeclineAnInvite() {
        owner.changeMembership(roomId, "invite", invitee.id).assertOk();
        String query =
                "{\"type\":\"decline\",\"confirmed\":true,\"room_id\":\"%s\",\"user_id\":\"%s\",\"event_id\":\"%s\"}"
                        .formatted(roomId, invitee.id, getMemberEvent().getId());

        ApiFixture.runOnLoop(() -> assertThat(north.gateway.queryHandler.apply("other.test", query.getBytes(UTF_8)))
                .asString()
                .contains("M_FORBIDDEN"));
        awaitWithdrawal();

        assertThat(getMemberEvent().getMembership()).isEqualTo(Membership.INVITE);
    }

    @Test
    @ExpectedToFail("only the invitee's leave or a kick ends an invite, and this inviter may not kick")
    void inviteOfAUserWhoMayNotKickCanBeDeclined() {
        User member = north.registerUser("member");
        member.joinRoom(roomId).assertOk();
        connectServers();

        inviteAndDecline(member);

        assertThat(getMemberEvent().getMembership()).isEqualTo(Membership.LEAVE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void joinWaitsForTheWithdrawal(boolean restarts) {
        declineInSplit();
        if (restarts) {
            ApiFixture.runOnLoop(peer::restartServer);
        }

        assertThat(invitee.joinRoom(roomId).status()).isEqualTo(502);

        peer.pullFrom(north, roomId);
        invitee.joinRoom(roomId).assertOk();
        north.pullFrom(peer, roomId);
        assertThat(getMemberEvent().getMembership()).isEqualTo(Membership.JOIN);
    }

    @Test
    void joinWaitsForTheWithdrawalForAtMostAWeek() {
        declineInSplit();

        ApiFixture.runOnLoop(
                () -> peer.wallClockOffsetMillis = Duration.ofDays(7).toMillis());

        invitee.joinRoom(roomId).assertOk();
    }

    @Test
    void declineThatReachedNoServerDelaysNoJoin() {
        inviteAndDecline(owner);
        allowFetches();
        peer.pullFrom(north, roomId);

        invitee.joinRoom(roomId).assertOk();

        connectServers();
        ApiFixture.runOnLoop(peer::restartServer);
        awaitWithdrawal();
        north.pullFrom(peer, roomId);
        assertThat(getMemberEvent().getMembership()).isEqualTo(Membership.JOIN);
    }

    @Test
    @ExpectedToFail("the withdrawal is a kick, which cancels a concurrent invite")
    void withdrawalKeepsAConcurrentInvite() {
        ApiFixture south = new ApiFixture("south.test");
        User member = south.registerUser("member");
        south.pullFrom(north, roomId);
        member.joinRoom(roomId).assertOk();
        north.pullFrom(south, roomId);
        connectServers();
        inviteAndDecline(owner);

        member.changeMembership(roomId, "invite", invitee.id).assertOk();
        north.pullFrom(south, roomId);

        assertThat(getMemberEvent().getMembership()).isEqualTo(Membership.INVITE);
    }

    /** Leaves the invitee's server with a history that lacks the withdrawal, and without a path to the inviter's server. */
    private void declineInSplit() {
        peer.pullFrom(north, roomId);
        connectServers();
        inviteAndDecline(owner);
        assertThat(getMemberEvent().getMembership()).isEqualTo(Membership.LEAVE);
        ApiFixture.runOnLoop(peer.gateway.reachablePeers::clear);
        allowFetches();
    }

    private void allowFetches() {
        ApiFixture.runOnLoop(() -> peer.gateway.joinOutcome = CompletableFuture.completedFuture(null));
    }

    private void connectServers() {
        ApiFixture.runOnLoop(() -> peer.gateway.reachablePeers.put(north.serverName, north.gateway));
    }

    private void inviteAndDecline(User inviter) {
        inviter.changeMembership(roomId, "invite", invitee.id).assertOk();
        Room room = north.getRoom(roomId);
        StateEvent invite = getMemberEvent();
        ApiFixture.runOnLoop(() -> peer.gateway.addInvite(
                invitee.id,
                room.getId(),
                invite.getId(),
                room.getEvent(invite.getPosition()).getBody()));
        invitee.post("/rooms/" + roomId + "/leave", "{'reason':'private reason'}")
                .assertOk();
        awaitWithdrawal();
    }

    /** The query and the withdrawal each take one task of the event loop. */
    private static void awaitWithdrawal() {
        ApiFixture.runOnLoop(() -> {});
        ApiFixture.runOnLoop(() -> {});
    }

    private StateEvent getMemberEvent() {
        return north.getRoom(roomId).getCurrentState().get(EventTypes.MEMBER, invitee.id);
    }
}
