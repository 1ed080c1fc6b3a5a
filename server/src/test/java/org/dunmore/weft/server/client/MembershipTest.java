package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.federation.RemoteFailureException;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.junit.jupiter.api.Test;

class MembershipTest {
    private static final String UNKNOWN_ROOM = new RoomId(EventId.ZERO).toString();

    private final ApiFixture server = new ApiFixture("a.test");
    private final User amal = server.registerUser("amal");
    private final User bo = server.registerUser("bo");
    private final String roomId = amal.createRoom("{}");

    @Test
    void privateRoomNeedsAnInviteAndRepeatedRequestsAddNoEvent() {
        bo.joinRoom(roomId).assertError(403, "M_FORBIDDEN");
        amal.changeMembership(roomId, "invite", bo.id).assertBody("{}");
        int lengthBefore = server.getRoom(roomId).getLength();
        bo.joinRoom(roomId).assertBody("{'room_id':'" + roomId + "'}");
        bo.post("/rooms/" + roomId + "/join", "").assertOk();
        bo.get("/joined_rooms").assertBody("{'joined_rooms':['" + roomId + "']}");
        bo.post("/rooms/" + roomId + "/leave", "{}").assertBody("{}");
        bo.post("/rooms/" + roomId + "/leave", "{}").assertBody("{}");
        bo.get("/joined_rooms").assertBody("{'joined_rooms':[]}");
        assertThat(server.getRoom(roomId).getLength()).isEqualTo(lengthBefore + 2);
    }

    @Test
    void kickNeverUnbansAndUnbanNeverKicks() {
        inviteAndJoinBo();
        bo.changeMembership(roomId, "ban", amal.id).assertError(403, "M_FORBIDDEN");
        amal.changeMembership(roomId, "unban", bo.id).assertError(403, "M_BAD_STATE");
        amal.post("/rooms/" + roomId + "/ban", "{'user_id':'@bo:a.test','reason':'spam'}")
                .assertBody("{}");
        amal.changeMembership(roomId, "kick", bo.id).assertError(403, "M_FORBIDDEN");
        bo.post("/rooms/" + roomId + "/leave", "{}").assertOk();
        assertThat(server.getStateContent(roomId, "m.room.member", bo.id))
                .isEqualTo("{'membership':'ban','reason':'spam'}");

        amal.changeMembership(roomId, "unban", bo.id).assertOk();
        inviteAndJoinBo();
        amal.changeMembership(roomId, "kick", bo.id).assertOk();
        bo.sendText(roomId, "hello").assertError(403, "M_FORBIDDEN");
    }

    @Test
    void outsiderLearnsNothingFromErrors() {
        assertThat(bo.changeMembership(roomId, "unban", amal.id))
                .isEqualTo(bo.changeMembership(UNKNOWN_ROOM, "unban", amal.id));
        String levels = "{'users':{'" + amal.id + "':5}}";
        assertThat(bo.put("/rooms/" + roomId + "/state/m.room.power_levels", levels))
                .isEqualTo(bo.put("/rooms/" + UNKNOWN_ROOM + "/state/m.room.power_levels", levels));
    }

    @Test
    void joinPassesServersAndReportsTheFailure() {
        Map<RemoteFailureException.Reason, String> errors = Map.of(
                RemoteFailureException.Reason.UNREACHABLE, "502 M_UNKNOWN",
                RemoteFailureException.Reason.NOT_FOUND, "404 M_NOT_FOUND",
                RemoteFailureException.Reason.FORBIDDEN, "403 M_FORBIDDEN");
        errors.forEach((reason, expectedError) -> {
            server.gateway.joinOutcome = CompletableFuture.failedFuture(new RemoteFailureException(reason, "refused"));
            bo.joinRoom(UNKNOWN_ROOM + "?via=b.test&server_name=c.test&via=d.test&via=BAD!")
                    .assertError(Integer.parseInt(expectedError.substring(0, 3)), expectedError.substring(4));
        });
        assertThat(server.gateway.lastCandidateServers).containsExactly("b.test", "d.test", "c.test");
        bo.joinRoom("not-a-room").assertError(400, "M_INVALID_PARAM");
    }

    @Test
    void waitingJoinShowsProgressOnlyToUsersWhoMayReadTheRoom() {
        String path = "/_weft/client/v1/joins";
        server.gateway.joinOutcome = new CompletableFuture<>();
        server.gateway.pendingEventCount = 500;
        var fetchingJoin = bo.startRequest("POST", "/join/" + UNKNOWN_ROOM, "{}");
        amal.get(path).assertBody("{'joins':[]}");
        var waitingJoin = amal.startRequest("POST", "/join/" + UNKNOWN_ROOM, "{}");

        String prefix = "{'joins':[{'address':'%1$s','room_id':'%1$s'".formatted(UNKNOWN_ROOM);
        bo.get(path).assertBody(prefix + ",'event_count':0,'pending_event_count':500}]}");
        amal.get(path).assertBody(prefix + "}]}");

        ApiFixture.runOnLoop(() -> server.gateway.joinOutcome.completeExceptionally(
                new RemoteFailureException(RemoteFailureException.Reason.FORBIDDEN, "refused")));
        fetchingJoin.join().assertError(403, "M_FORBIDDEN");
        waitingJoin.join().assertError(403, "M_FORBIDDEN");
        bo.get(path).assertBody("{'joins':[]}");
    }

    @Test
    void leaveDeclinesARemoteInviteWhileTheInviterIsUnreachable() {
        EventBody invite = new EventBody("@cai:c.test", EventTypes.MEMBER, bo.id, new byte[0]);
        server.gateway.addInvite(bo.id, RoomId.parse(UNKNOWN_ROOM), EventId.ZERO, invite);
        server.gateway.joinOutcome = new CompletableFuture<>();
        bo.post("/rooms/" + UNKNOWN_ROOM + "/forget", "{}").assertError(400, "M_UNKNOWN");
        bo.post("/rooms/" + UNKNOWN_ROOM + "/leave", "{}").assertBody("{}");
        assertThat(server.gateway.getInvites(bo.id)).isEmpty();
        assertThat(server.gateway.lastCandidateServers).isEmpty();
    }

    @Test
    void forgetNeedsALeaveFirst() {
        inviteAndJoinBo();
        bo.post("/rooms/" + roomId + "/forget", "{}").assertError(400, "M_UNKNOWN");
        bo.post("/rooms/" + roomId + "/leave", "{}").assertOk();
        bo.post("/rooms/" + roomId + "/forget", "{}").assertBody("{}");
    }

    @Test
    void unknownLocalUserCannotBeInvitedOnAnyEndpoint() {
        amal.changeMembership(roomId, "invite", "@nobody:a.test").assertError(400, "M_INVALID_PARAM");
        amal.put("/rooms/" + roomId + "/state/m.room.member/@nobody:a.test", "{'membership':'invite'}")
                .assertError(400, "M_INVALID_PARAM");
        server.registerUser("nobody");
    }

    private void inviteAndJoinBo() {
        amal.changeMembership(roomId, "invite", bo.id).assertOk();
        bo.joinRoom(roomId).assertOk();
    }
}
