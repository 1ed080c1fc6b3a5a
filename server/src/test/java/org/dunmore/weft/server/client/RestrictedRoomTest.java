package org.dunmore.weft.server.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The owner is on a.test, and the space has a member on b.test. */
class RestrictedRoomTest {
    private final QueryFederation federation = new QueryFederation("a.test", "b.test", "c.test");
    private final ApiFixture server = federation.getServer("a.test");
    private final User owner = server.registerUser("owner");
    private final User member = federation.registerUser("b.test", "member");
    private final String spaceId =
            federation.events.createRoom(owner, "{'creation_content':{'type':'m.space'}}", member);

    @ParameterizedTest
    @ValueSource(strings = {"6", "9", "11"})
    void standardVersionGivesTheDefaultOne(String version) {
        String roomId = owner.createRoom("{'room_version':'" + version + "'}");
        String successorId = owner.post("/rooms/" + roomId + "/upgrade", "{'new_version':'" + version + "'}")
                .getString("replacement_room");
        for (String id : List.of(roomId, successorId)) {
            assertThat(server.getStateContent(id, "m.room.create", "")).contains("'room_version':'org.dunmore.weft.3'");
        }
        owner.post("/createRoom", "{'room_version':'5'}").assertError(400, "M_UNSUPPORTED_ROOM_VERSION");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyMembersOfTheSpaceSeeAndJoinItsRoom(boolean readsHierarchy) {
        String roomId = createRestrictedRoom("");
        User neighbor = federation.registerUser("b.test", "neighbor");
        owner.changeMembership(spaceId, "invite", neighbor.id).assertOk();
        federation.events.exchangeEvents();
        if (readsHierarchy) {
            assertThat(listHierarchy(member)).containsExactly(spaceId, roomId);
            assertThat(listHierarchy(neighbor)).containsExactly(spaceId);
        }
        int length = server.getRoom(roomId).getLength();
        for (User outsider :
                List.of(neighbor, server.registerUser("local"), federation.registerUser("c.test", "far"))) {
            outsider.joinRoom(roomId + "?via=a.test").assertError(403, "M_FORBIDDEN");
        }
        assertThat(server.getRoom(roomId).getLength()).isEqualTo(length);
        assertThat(federation.getServer("b.test").getRoom(roomId)).isNull();

        member.joinRoom(roomId + "?via=a.test").assertOk();
        federation.events.exchangeEvents();
        assertThat(server.getStateContent(roomId, "m.room.member", member.id)).contains("'join'");
        neighbor.joinRoom(roomId).assertError(403, "M_FORBIDDEN");
    }

    @Test
    void userWhoseJoinOfTheSpaceIsStillOnItsWaySeesAndJoinsTheRoom() {
        String roomId = createRestrictedRoom("");
        User newcomer = federation.registerUser("c.test", "newcomer");
        owner.changeMembership(spaceId, "invite", newcomer.id).assertOk();
        newcomer.joinRoom(spaceId).assertOk();
        assertThat(listHierarchy(newcomer)).containsExactly(spaceId, roomId);
        var join = newcomer.startRequest("POST", "/join/" + roomId, "{}");
        ApiFixture.awaitScheduledTasks(100);
        assertThat(server.getStateContent(roomId, "m.room.member", newcomer.id)).isEqualTo("{}");
        federation.events.exchangeEvents();
        join.join().assertOk();
    }

    @Test
    void refusalIsTheSameAsForAnUnknownRoom() {
        String roomId = createRestrictedRoom("");
        String expected = sendQuery("c.test", "!" + "A".repeat(43), "@far:c.test");
        assertThat(sendQuery("c.test", roomId, "@far:c.test")).isEqualTo(expected);
        assertThat(sendQuery("c.test", roomId, member.id)).isEqualTo(expected);
        owner.changeMembership(roomId, "ban", member.id).assertOk();
        assertThat(sendQuery("b.test", roomId, member.id)).isEqualTo(expected);
        String query = "{\"type\":\"space_rooms\",\"restricted\":true,\"room_ids\":[\"" + roomId + "\"]}";
        assertThat(server.gateway.queryHandler.apply("c.test", query.getBytes(UTF_8)))
                .asString(UTF_8)
                .doesNotContain(roomId);
    }

    @Test
    void bannedUserGetsNoDescriptionThroughAServerOutsideTheRoom() {
        String roomId = createRestrictedRoom("");
        User colleague = federation.registerUser("b.test", "colleague");
        owner.changeMembership(spaceId, "invite", colleague.id).assertOk();
        owner.changeMembership(roomId, "ban", member.id).assertOk();
        federation.events.exchangeEvents();
        colleague.joinRoom(spaceId).assertOk();

        String summaryPath = "/_matrix/client/v1/room_summary/" + roomId + "?via=a.test";
        assertThat(colleague.get(summaryPath).assertOk().toString()).doesNotContain(member.id);
        assertThat(listHierarchy(colleague)).containsExactly(spaceId, roomId);
        member.get(summaryPath).assertError(404, "M_NOT_FOUND");
        assertThat(listHierarchy(member)).containsExactly(spaceId);
    }

    @Test
    void userWhoHasLeftTheSpaceCannotReturn() {
        String roomId = createRestrictedRoom("");
        member.joinRoom(roomId + "?via=a.test").assertOk();
        for (String id : List.of(roomId, spaceId)) {
            federation.events.exchangeEvents();
            owner.changeMembership(id, "kick", member.id).assertOk();
        }
        federation.events.exchangeEvents();
        member.joinRoom(roomId + "?via=a.test").assertError(403, "M_FORBIDDEN");
    }

    @Test
    void upgradedSpaceAdmitsOnlyTheMembersOfItsReplacement() {
        String roomId = createRestrictedRoom("");
        String successorId = owner.post("/rooms/" + spaceId + "/upgrade", "{'new_version':'11'}")
                .getString("replacement_room");
        federation.events.awaitAssertions(
                () -> assertThat(server.getStateContent(successorId, "m.room.member", member.id))
                        .contains("'join'"));
        owner.changeMembership(successorId, "kick", member.id).assertOk();
        User newcomer = federation.registerUser("c.test", "newcomer");
        owner.changeMembership(successorId, "invite", newcomer.id).assertOk();
        newcomer.joinRoom(successorId).assertOk();
        federation.events.exchangeEvents();

        String summaryPath = "/_matrix/client/v1/room_summary/" + roomId + "?via=a.test";
        member.get(summaryPath).assertError(404, "M_NOT_FOUND");
        member.joinRoom(roomId + "?via=a.test").assertError(403, "M_FORBIDDEN");
        newcomer.get(summaryPath).assertOk();
        newcomer.joinRoom(roomId + "?via=a.test").assertOk();
    }

    @Test
    void joinInASplitNeedsOneReachableMemberWhoMayInvite() {
        String openId = createRestrictedRoom("");
        String moderatedId = createRestrictedRoom("'invite':50");
        User colleague = federation.registerUser("b.test", "colleague");
        owner.changeMembership(spaceId, "invite", colleague.id).assertOk();
        member.joinRoom(openId + "?via=a.test").assertOk();
        member.joinRoom(moderatedId + "?via=a.test").assertOk();
        federation.events.exchangeEvents();
        colleague.joinRoom(spaceId).assertOk();

        federation.splitOff("a.test");
        colleague.joinRoom(openId).assertOk();
        colleague.joinRoom(moderatedId).assertError(502, "M_UNKNOWN");
        federation.healSplit();
        var join = colleague.startRequest("POST", "/join/" + moderatedId, "{}");
        federation.events.awaitAssertions(() -> assertThat(join).isDone());
        join.join().assertOk();
        federation.events.exchangeEvents();
        for (String roomId : List.of(openId, moderatedId)) {
            assertThat(server.getStateContent(roomId, "m.room.member", colleague.id))
                    .contains("'join'");
        }
    }

    private String createRestrictedRoom(String levels) {
        String roomId = owner.createRoom("""
                {'room_version':'9','power_level_content_override':{%s},'initial_state':[{'type':'m.room.join_rules',
                'content':{'join_rule':'restricted','allow':[7,{'type':'m.room_membership','room_id':'%s'}]}}]}""".formatted(levels, spaceId));
        owner.put("/rooms/" + spaceId + "/state/m.space.child/" + roomId, "{'via':['a.test']}")
                .assertOk();
        return roomId;
    }

    private List<String> listHierarchy(User user) {
        return user.get("/_matrix/client/v1/rooms/" + spaceId + "/hierarchy")
                .assertOk()
                .get("rooms")
                .valueStream()
                .map(room -> room.get("room_id").stringValue())
                .toList();
    }

    private String sendQuery(String origin, String roomId, String userId) {
        return federation.sendQuery(
                origin, "a.test", "{'type':'restricted_join','room_id':'%s','user_id':'%s'}".formatted(roomId, userId));
    }
}
