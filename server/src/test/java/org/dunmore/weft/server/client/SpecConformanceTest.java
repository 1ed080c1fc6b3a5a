package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.dunmore.weft.server.client.ApiFixture.Reply;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Behavior that the announced versions of the Matrix client API specify. */
class SpecConformanceTest {
    private final ApiFixture server = new ApiFixture("a.test");
    private final User amal = server.registerUser("amal");
    private final User bo = server.registerUser("bo");
    private final String roomId = amal.createRoom("{'preset':'public_chat','room_alias_name':'ward'}");
    private final String roomPath = "/rooms/" + roomId;

    @Test
    void eventHasTheMembershipOfItsReader() {
        String earlierId = amal.sendText(roomId, "before the join").getString("event_id");
        bo.joinRoom(roomId).assertOk();
        String laterId = amal.sendText(roomId, "after the join").getString("event_id");

        assertThat(List.of(earlierId, laterId))
                .map(id -> bo.get(roomPath + "/event/" + id)
                        .assertOk()
                        .at("/unsigned/membership")
                        .asString(""))
                .containsExactly("leave", "join");
    }

    @Test
    void encryptedEventsOfATimelineHaveTheMembershipOfTheirReader() {
        amal.put(roomPath + "/send/m.room.encrypted/1", "{}").assertOk();
        amal.changeMembership(roomId, "invite", bo.id).assertOk();
        amal.put(roomPath + "/send/m.room.encrypted/2", "{}").assertOk();
        bo.joinRoom(roomId).assertOk();
        bo.put(roomPath + "/send/m.room.encrypted/3", "{}").assertOk();

        for (JsonNode events : List.of(
                bo.get(roomPath + "/messages?dir=f&limit=100").assertOk().get("chunk"),
                bo.get("/sync").assertOk().at("/rooms/join/" + roomId + "/timeline/events"))) {
            assertThat(events.valueStream()
                            .filter(event -> event.get("type").stringValue().equals("m.room.encrypted")))
                    .map(event -> event.at("/unsigned/membership").asString(""))
                    .containsExactly("leave", "invite", "join");
        }
    }

    @Test
    void inviteAndRejectionBetweenTwoSyncsGiveALeave() {
        String token = bo.get("/sync").getString("next_batch");
        amal.changeMembership(roomId, "invite", bo.id).assertOk();
        bo.post(roomPath + "/leave", "{}").assertOk();

        assertThat(bo.get("/sync?since=" + token).assertOk().at("/rooms/leave").propertyNames())
                .containsExactly(roomId);
    }

    @Test
    void withdrawnInviteOfAFormerMemberGivesOneLeave() {
        bo.joinRoom(roomId).assertOk();
        bo.post(roomPath + "/leave", "{}").assertOk();
        String token = bo.get("/sync").getString("next_batch");
        amal.changeMembership(roomId, "invite", bo.id).assertOk();
        amal.changeMembership(roomId, "kick", bo.id).assertOk();

        Reply reply = bo.get("/sync?since=" + token);
        assertThat(reply.assertOk().at("/rooms/leave").propertyNames()).containsExactly(roomId);
        amal.sendText(roomId, "later").assertOk();
        assertThat(bo.get("/sync?since=" + reply.getString("next_batch"))
                        .assertOk()
                        .at("/rooms/leave"))
                .isEmpty();
    }

    @Test
    void banOfAStrangerGivesNoLeave() {
        String token = bo.get("/sync").getString("next_batch");
        amal.changeMembership(roomId, "ban", bo.id).assertOk();

        assertThat(bo.get("/sync?since=" + token).assertOk().at("/rooms/leave")).isEmpty();
    }

    @Test
    void deletedAliasIsNoLongerCanonical() {
        amal.delete("/directory/room/#ward:a.test", "").assertOk();

        assertThat(server.getStateContent(roomId, "m.room.canonical_alias", "")).doesNotContain("#ward:a.test");
    }

    @Test
    void canonicalAliasThatItsRemoteServerLacksIsRefused() {
        server.gateway.reachablePeers.put("b.test", new ApiFixture("b.test").gateway);
        amal.get("/directory/room/#absent:b.test").assertError(404, "M_NOT_FOUND");

        amal.put(roomPath + "/state/m.room.canonical_alias", "{'alias':'#absent:b.test'}")
                .assertError(400, "M_BAD_ALIAS");
    }

    @Test
    void joinKeepsCustomContent() {
        bo.post("/join/" + roomId, "{'org.example.role':'nurse'}").assertOk();

        assertThat(server.getStateContent(roomId, "m.room.member", bo.id)).contains("'org.example.role':'nurse'");
    }

    @Test
    void repeatedStatePutReturnsTheFirstEvent() {
        String path = roomPath + "/state/m.room.topic";
        String firstId = amal.put(path, "{'topic':'water'}").getString("event_id");

        assertThat(amal.put(path, "{'topic':'water'}").getString("event_id")).isEqualTo(firstId);
    }

    @Test
    void repeatedStatePutIsWrittenAfterARedactionOrAnotherChange() {
        String path = roomPath + "/state/m.room.topic";
        String firstId = amal.put(path, "{'topic':'water'}").getString("event_id");
        amal.put(roomPath + "/redact/" + firstId + "/1", "{}").assertOk();
        String secondId = amal.put(path, "{'topic':'water'}").getString("event_id");
        bo.joinRoom(roomId).assertOk();

        assertThat(List.of(
                        firstId, secondId, amal.put(path, "{'topic':'water'}").getString("event_id")))
                .doesNotHaveDuplicates();
    }

    @Test
    void canonicalAliasOfAnUnreachableServerIsAccepted() {
        amal.put(roomPath + "/state/m.room.canonical_alias", "{'alias':'#ward:b.test'}")
                .assertOk();
    }

    @Test
    void invalidUtf8IsNotJson() {
        byte[] body = {'{', '"', 'a', '"', ':', '"', (byte) 0x81, '"', '}'};

        amal.startRequest("PUT", roomPath + "/send/m.room.message/1", body)
                .join()
                .assertError(400, "M_NOT_JSON");
    }

    @Test
    void restrictedJoinRuleIsRefusedOrAdmitsAMemberOfTheSpace() {
        String spaceId = amal.createRoom("{'preset':'public_chat','creation_content':{'type':'m.space'}}");
        bo.joinRoom(spaceId).assertOk();

        Reply creation = amal.post(
                "/createRoom",
                "{'initial_state':[{'type':'m.room.join_rules','state_key':'','content':{'join_rule':'restricted',"
                        + "'allow':[{'type':'m.room_membership','room_id':'" + spaceId + "'}]}}]}");

        if (creation.status() == 200) {
            bo.joinRoom(creation.getString("room_id")).assertOk();
        } else {
            assertThat(creation.body().path("error").asString("")).contains("restricted");
        }
    }
}
