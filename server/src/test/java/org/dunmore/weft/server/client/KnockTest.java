package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The owner is on a.test, an ordinary member on b.test, and the visitor's server is not in the room. */
class KnockTest {
    private final QueryFederation federation = new QueryFederation("a.test", "b.test", "c.test");
    private final ApiFixture server = federation.getServer("a.test");
    private final ApiFixture visitorServer = federation.getServer("c.test");
    private final User owner = server.registerUser("owner");
    private final User member = federation.registerUser("b.test", "member");
    private final User visitor = visitorServer.registerUser("visitor");
    private final String roomId = federation.events.createRoom(
            owner,
            "{'name':'Clinic','initial_state':[{'type':'m.room.join_rules','content':{'join_rule':'knock'}}]}",
            member);
    private final String roomPath = "/rooms/" + roomId;

    @Test
    void knockIsShownToMembersUntilAnInviteAnswersIt() {
        visitor.put("/profile/" + visitor.id + "/displayname", "{'displayname':'visitor'}")
                .assertOk();
        sendKnock(visitor, "b.test").assertBody("{'room_id':'" + roomId + "'}");
        assertThat(visitorServer.getRoom(roomId)).isNull();
        assertThat(findOwnKnock(visitor).toString()).contains("Clinic", "\"membership\":\"knock\"");
        owner.get(roomPath + "/state/m.room.member/" + visitor.id)
                .assertBody("{'membership':'knock','displayname':'visitor','reason':'I am a nurse'}");
        User neighbor = federation.registerUser("b.test", "neighbor");
        sendKnock(neighbor, "a.test").assertOk();
        federation.events.exchangeEvents();
        assertThat(listKnockingIds(member)).containsExactly(visitor.id, neighbor.id);

        owner.changeMembership(roomId, "invite", visitor.id).assertOk();
        visitor.joinRoom(roomId).assertOk();
        assertThat(listKnockingIds(owner)).containsExactly(neighbor.id);
        assertThat(findOwnKnock(visitor).isMissingNode()).isTrue();
    }

    @Test
    void knockInASplitOutlastsARestartAndItsRefusalReturns() {
        federation.splitOff("a.test");
        sendKnock(visitor, "a.test").assertError(502, "M_UNKNOWN");
        sendKnock(visitor, "b.test").assertOk();
        visitorServer.restartServer();
        federation.healSplit();
        federation.events.awaitAssertions(
                () -> assertThat(listKnockingIds(member)).containsExactly(visitor.id));
        String token = visitor.get("/sync").getString("next_batch");
        owner.changeMembership(roomId, "kick", visitor.id).assertOk();
        federation.events.exchangeEvents();
        assertThat(listKnockingIds(owner)).isEmpty();
        assertThat(visitor.get("/sync?timeout=20000&since=" + token)
                        .assertOk()
                        .at("/rooms/leave")
                        .has(roomId))
                .isTrue();

        visitorServer.nowMillis++;
        sendKnock(visitor, "a.test").assertOk();
        assertThat(listKnockingIds(owner)).containsExactly(visitor.id);
        visitor.post(roomPath + "/leave", "{}").assertOk();
        assertThat(findOwnKnock(visitor).isMissingNode()).isTrue();
        federation.events.awaitAssertions(
                () -> assertThat(listKnockingIds(owner)).isEmpty());
    }

    @Test
    void knockNeedsTheJoinRuleAndNoBan() {
        owner.changeMembership(roomId, "ban", visitor.id).assertOk();
        sendKnock(visitor, "a.test").assertError(403, "M_FORBIDDEN");
        owner.put(roomPath + "/state/m.room.join_rules", "{'join_rule':'invite'}")
                .assertOk();
        sendKnock(visitorServer.registerUser("other"), "a.test").assertError(403, "M_FORBIDDEN");
        sendKnock(server.registerUser("local"), "a.test").assertError(403, "M_FORBIDDEN");
        assertThat(listKnockingIds(owner)).isEmpty();
    }

    @Test
    void moderatorCannotForgeAKnock() {
        sendKnock(visitor, "a.test").assertOk();
        String keyPath = roomPath + "/state/org.dunmore.weft.knock/user:";
        String content = owner.get(keyPath + visitor.id).assertOk().toString();
        owner.put(keyPath + "@victim:c.test", content).assertOk();
        assertThat(listKnockingIds(owner)).containsExactly(visitor.id);
        owner.put(keyPath + visitor.id, content.replace("nurse", "thief")).assertOk();
        assertThat(listKnockingIds(owner)).isEmpty();
    }

    @Test
    void oneServerHasALimitedNumberOfUnansweredKnocks() {
        for (int index = 0; index < 32; index++) {
            sendKnock(visitorServer.registerUser("user" + index), "a.test").assertOk();
        }
        sendKnock(visitor, "a.test").assertError(403, "M_FORBIDDEN");
        owner.changeMembership(roomId, "kick", "@user0:c.test").assertOk();
        sendKnock(visitor, "a.test").assertOk();
    }

    private ApiFixture.Reply sendKnock(User user, String serverName) {
        return user.post("/knock/" + roomId + "?via=" + serverName, "{'reason':'I am a nurse'}");
    }

    private JsonNode findOwnKnock(User user) {
        return user.get("/sync").assertOk().at("/rooms/knock").path(roomId);
    }

    private List<String> listKnockingIds(User user) {
        return user.get(roomPath + "/members?membership=knock")
                .assertOk()
                .get("chunk")
                .valueStream()
                .map(event -> event.get("sender").stringValue())
                .toList();
    }
}
