package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.store.MemoryStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.RemoteFailureException;
import org.dunmore.weft.federation.recovery.RecoveryStatus;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.dunmore.weft.server.client.common.JsonTable;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An invite has reached the inbox of its user, but not the copy of the room that the user's server follows. */
class LostInviteTest {
    private final ApiFixture north = new ApiFixture("north.test");
    private final ApiFixture peer = new ApiFixture("peer.test");
    private final User owner = north.registerUser("owner");
    private final User member = peer.registerUser("member");
    private final User invitee = peer.registerUser("invitee");
    private final String roomId = owner.createRoom("{'preset':'private_chat','invite':['@member:peer.test']}");
    private final MemoryStore backup = ApiFixture.copyStore(north.store, new MemoryStore());

    @BeforeEach
    void deliverInvite() {
        peer.pullFrom(north, roomId);
        member.joinRoom(roomId).assertOk();
        owner.changeMembership(roomId, "invite", invitee.id).assertOk();
        Room room = north.getRoom(roomId);
        StoredEvent invite = room.getEvent(room.getLength() - 1);
        ApiFixture.runOnLoop(() -> peer.gateway.addInvite(invitee.id, room.getId(), invite.getId(), invite.getBody()));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void failedJoinEndsALostInvite(boolean isFetchRefused) {
        connectServer(new ApiFixture(north, backup));
        if (isFetchRefused) {
            peer.gateway.joinOutcome = CompletableFuture.failedFuture(
                    new RemoteFailureException(RemoteFailureException.Reason.FORBIDDEN, "the user may not join"));
        }

        assertThat(invitee.joinRoom(roomId).status()).isEqualTo(isFetchRefused ? 403 : 502);

        invitee.joinRoom(roomId).assertError(403, "M_FORBIDDEN");
        assertThat(invitee.get("/sync").assertOk().at("/rooms/invite")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void inviteStaysWhileItsServerHoldsItOrMayRecoverIt(boolean isRecovering) {
        ApiFixture inviterServer = isRecovering ? new ApiFixture(north, backup) : north;
        inviterServer.gateway.recovery = new FinishedRecovery() {
            @Override
            public boolean mayLackEvents(@Nullable RoomId id) {
                return isRecovering;
            }
        };
        connectServer(inviterServer);

        assertThat(invitee.joinRoom(roomId).status()).isEqualTo(502);

        assertThat(invitee.get("/sync").assertOk().at("/rooms/invite")).hasSize(1);
    }

    /** A server that is no known member can hold the invite, if the restore lost its join too. */
    @ParameterizedTest
    @ValueSource(strings = {"unrelated.test", "peer.test"})
    void inviteWaitsForEveryUncomparedServer(String uncomparedServerName) {
        connectRecoveringServer(uncomparedServerName);

        assertThat(invitee.joinRoom(roomId).status()).isEqualTo(502);

        assertThat(invitee.joinRoom(roomId).status()).isEqualTo(502);
    }

    /** Contradicts {@link #inviteWaitsForEveryUncomparedServer} as long as the restored server has the same input in both. */
    @Test
    @ExpectedToFail("an uncompared server may hold the invite, so the join gets 502")
    void lostInviteEndsWhileAServerOutsideTheRoomIsDown() {
        connectRecoveringServer("unrelated.test");

        invitee.joinRoom(roomId);

        assertThat(invitee.joinRoom(roomId).status()).isIn(200, 403);
    }

    @Test
    void declineOfALostInviteIsNotRetried() {
        connectServer(new ApiFixture(north, backup));

        invitee.post("/rooms/" + roomId + "/leave", "{}").assertOk();

        assertThat(new JsonTable(peer.store, Table.DECLINED_INVITES).list()).isEmpty();
    }

    private void connectRecoveringServer(String uncomparedServerName) {
        ApiFixture inviterServer = new ApiFixture(north, backup);
        inviterServer.pullFrom(peer, roomId);
        inviterServer.gateway.recovery = new FinishedRecovery() {
            @Override
            public boolean mayLackEvents(@Nullable RoomId id) {
                return true;
            }

            @Override
            public RecoveryStatus getStatus() {
                return new RecoveryStatus(null, true, 0, 0, List.of(uncomparedServerName));
            }
        };
        connectServer(inviterServer);
    }

    private void connectServer(ApiFixture inviterServer) {
        ApiFixture.runOnLoop(() -> peer.gateway.reachablePeers.put(north.serverName, inviterServer.gateway));
    }
}
