package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.federation.invite.StrippedState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.JsonNode;

/** Which invites and memberships a user keeps through a flood of invites, and through a deactivation. */
class PendingInviteTest {
    private final ApiFixture server = new ApiFixture("a.test");
    private final ApiFixture.User amal = server.registerUser("amal");
    private final ApiFixture.User bo = server.registerUser("bo");

    @Test
    void invitesOfOneServerHideNoneOfAnother() {
        for (int index = 0; index < 200; index++) {
            addRemoteInvite(index, "@flood:b.test");
        }
        String firstRoomId = addRemoteInvite(200, "@honest:c.test");
        JsonNode initial = bo.get("/sync").assertOk();
        assertThat(initial.at("/rooms/invite").propertyNames()).hasSize(64).contains(firstRoomId);

        String secondRoomId = addRemoteInvite(201, "@honest:d.test");
        server.gateway.invitesByUser.get(bo.id).removeFirst();
        assertThat(bo.get("/sync?since=" + initial.get("next_batch").stringValue())
                        .assertOk()
                        .at("/rooms/invite")
                        .propertyNames())
                .containsExactly(secondRoomId);
    }

    @Test
    void invitesThatFillAClientsListHideNoLaterOneOfAnotherServer() {
        for (int index = 0; index < 70; index++) {
            addRemoteInvite(index, "@flood:b.test");
        }
        String token = bo.get("/sync").assertOk().get("next_batch").stringValue();
        for (int index = 70; index < 140; index++) {
            addRemoteInvite(index, "@flood:c.test");
        }
        JsonNode flooded = bo.get("/sync?since=" + token).assertOk();
        assertThat(flooded.at("/rooms/invite").propertyNames()).hasSize(4);

        String roomId = addRemoteInvite(140, "@honest:d.test");
        JsonNode response =
                bo.get("/sync?since=" + flooded.get("next_batch").stringValue()).assertOk();
        assertThat(response.at("/rooms/invite").propertyNames()).containsExactly(roomId);
    }

    @Test
    void invitesOfOneUserHideNoneOfAnotherUserOfTheSameServer() {
        for (int index = 0; index < 70; index++) {
            addRemoteInvite(index, "@flood:b.test");
        }
        String roomId = addRemoteInvite(70, "@honest:b.test");

        assertThat(bo.get("/sync").assertOk().at("/rooms/invite").propertyNames())
                .contains(roomId);
    }

    @Test
    void invitesThatFillAClientsListHideNoLaterOneOfAnotherUser() {
        for (int index = 0; index < 70; index++) {
            addRemoteInvite(index, "@flood:b.test");
        }
        String token = bo.get("/sync").assertOk().get("next_batch").stringValue();

        String roomId = addRemoteInvite(70, "@honest:b.test");

        assertThat(bo.get("/sync?since=" + token).assertOk().at("/rooms/invite").propertyNames())
                .containsExactly(roomId);
    }

    @Test
    void invitesOfInventedSendersHideNoLaterOneOfAnotherServer() {
        for (int index = 0; index < 200; index++) {
            addRemoteInvite(index, "@flood" + index + ":b.test");
        }
        JsonNode flooded = bo.get("/sync").assertOk();
        assertThat(flooded.at("/rooms/invite").propertyNames()).hasSize(72);

        String roomId = addRemoteInvite(200, "@honest:c.test");

        JsonNode response =
                bo.get("/sync?since=" + flooded.get("next_batch").stringValue()).assertOk();
        assertThat(response.at("/rooms/invite").propertyNames()).containsExactly(roomId);
    }

    @Test
    void deactivationDeclinesAnInviteToARoomWithoutALocalMember() {
        String roomId = amal.createRoom("{}");
        amal.changeMembership(roomId, "invite", bo.id).assertOk();
        amal.post("/rooms/" + roomId + "/leave", "{}").assertOk();

        ApiFixture.runOnLoop(() -> server.api.getAccounts().deactivateUser("bo"));
        ApiFixture.awaitScheduledTasks(10);

        assertThat(server.getRoom(roomId).getCurrentState().getMembership(bo.id))
                .isEqualTo(Membership.LEAVE);
    }

    @Test
    @Timeout(60)
    void leaveOfADeactivatedUserWaitsForStorage() {
        String roomId = amal.createRoom("{'preset':'public_chat'}");
        bo.joinRoom(roomId).assertOk();
        server.storageAvailable = false;
        ApiFixture.runOnLoop(() -> server.api.getAccounts().deactivateUser("bo"));

        ApiFixture.awaitScheduledTasks(10);
        bo.get("/sync").assertError(401, "M_UNKNOWN_TOKEN");
        assertThat(server.getRoom(roomId).getCurrentState().getMembership(bo.id))
                .isEqualTo(Membership.JOIN);

        // The periodic sweep writes the leave, without a second command.
        ApiFixture.runOnLoop(() -> server.storageAvailable = true);
        while (server.getRoom(roomId).getCurrentState().getMembership(bo.id) == Membership.JOIN) {
            ApiFixture.awaitScheduledTasks(100);
        }
        assertThat(server.getRoom(roomId).getCurrentState().getMembership(bo.id))
                .isEqualTo(Membership.LEAVE);
    }

    @Test
    void joinCanBeRetriedWhileAFollowedRoomLacksTheInvite() {
        ApiFixture otherServer = new ApiFixture("b.test");
        ApiFixture.User cai = otherServer.registerUser("cai");
        String roomId = cai.createRoom("{'preset':'private_chat'}");
        cai.changeMembership(roomId, "invite", amal.id).assertOk();
        server.pullFrom(otherServer, roomId);
        amal.joinRoom(roomId).assertOk();
        bo.joinRoom(roomId).assertError(403, "M_FORBIDDEN");
        deliverInviteOfBo(otherServer, cai, roomId);

        bo.joinRoom(roomId).assertError(502, "M_UNKNOWN");

        server.pullFrom(otherServer, roomId);
        bo.joinRoom(roomId).assertOk();
    }

    /** Delivers the invite without its event. */
    private void deliverInviteOfBo(ApiFixture otherServer, ApiFixture.User inviter, String roomId) {
        inviter.changeMembership(roomId, "invite", bo.id).assertOk();
        Room otherRoom = otherServer.getRoom(roomId);
        StoredEvent invite = otherRoom.getEvent(otherRoom.getLength() - 1);
        server.gateway.addInvite(bo.id, otherRoom.getId(), invite.getId(), invite.getBody());
    }

    @Test
    void endedInviteInAnOutdatedRoomHidesNoNewInvite() {
        String roomId = amal.createRoom("{'preset':'public_chat'}");
        bo.joinRoom(roomId).assertOk();
        bo.post("/rooms/" + roomId + "/leave", "{}").assertOk();
        String token = bo.get("/sync").getString("next_batch");
        amal.changeMembership(roomId, "invite", bo.id).assertOk();
        amal.changeMembership(roomId, "kick", bo.id).assertOk();
        server.gateway.addInvite(
                bo.id,
                RoomId.parse(roomId),
                new EventId(1, 2, 3, 4),
                StrippedState.createMemberBody("@cy:b.test", bo.id, Membership.INVITE));
        ApiFixture.runOnLoop(server::restartServer);

        JsonNode first = bo.get("/sync?since=" + token).assertOk();
        JsonNode second =
                bo.get("/sync?since=" + first.get("next_batch").stringValue()).assertOk();

        assertThat(first.at("/rooms/leave").propertyNames()).containsExactly(roomId);
        assertThat(first.at("/rooms/invite")).isEmpty();
        assertThat(second.at("/rooms/invite").propertyNames()).containsExactly(roomId);
    }

    private String addRemoteInvite(int index, String senderId) {
        String id = "%042dA".formatted(index);
        server.gateway.addInvite(
                bo.id,
                RoomId.parse("!" + id),
                EventId.parse("$" + id),
                StrippedState.createMemberBody(senderId, bo.id, Membership.INVITE));
        return "!" + id;
    }
}
