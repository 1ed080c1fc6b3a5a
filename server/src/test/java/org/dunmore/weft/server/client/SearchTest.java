package org.dunmore.weft.server.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventTypes;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class SearchTest {
    private final ApiFixture server = new ApiFixture("camp.test");
    private final ApiFixture.User amal = server.registerUser("amal");
    private final ApiFixture.User bo = server.registerUser("bo");
    private final String roomId = amal.createRoom("{'preset':'public_chat'}");
    private final String roomPath = "/rooms/" + roomId;

    @Test
    void pagesCoverAllRoomsOnceWithTheNewestFirst() {
        List<String> roomIds = List.of(roomId, amal.createRoom("{}"));
        List<String> expected = new ArrayList<>();
        for (int index = 0; index < 1100; index++) {
            server.nowMillis += index % 3 == 0 ? 1 : 0;
            amal.sendText(roomIds.get(index / 3 % 2), "water " + index).assertOk();
            expected.addFirst("water " + index);
        }
        List<String> bodies = new ArrayList<>();
        for (String token = ""; token != null; ) {
            JsonNode page = getPage(sendSearch(amal, token, "'search_term':'WATER','filter':{'limit':70}"));
            assertThat(page.path("count").asInt()).isEqualTo(1000);
            bodies.addAll(listBodies(page));
            token = page.path("next_batch").stringValue(null);
        }
        assertThat(bodies).isEqualTo(expected);
    }

    @Test
    void resultsAndCountsRespectVisibilityRedactionsAndSeals() {
        amal.put(roomPath + "/state/m.room.history_visibility", "{'history_visibility':'joined'}")
                .assertOk();
        amal.sendText(roomId, "water before");
        assertThat(searchBodies(bo)).isEmpty();
        bo.joinRoom(roomId);
        String redactedId = amal.sendText(roomId, "water redacted").getString("event_id");
        amal.put(roomPath + "/redact/" + redactedId + "/1", "{}").assertOk();
        bo.sendText(roomId, "water shared");
        bo.post(roomPath + "/leave", "{}").assertOk();
        amal.sendText(roomId, "water after");

        assertThat(searchBodies(amal)).containsExactly("water after", "water shared", "water before");
        assertThat(searchBodies(bo)).containsExactly("water shared");
        assertThat(sendSearch(bo, "", "'search_term':'water','event_context':{}")
                        .assertOk()
                        .toString())
                .doesNotContain("water before", "water after", "water redacted");
        bo.post(roomPath + "/forget", "{}").assertOk();
        assertThat(searchBodies(bo)).isEmpty();

        bo.joinRoom(roomId);
        amal.put(roomPath + "/state/org.dunmore.weft.seal/user:" + bo.id, "{'sealed':true}")
                .assertOk();
        ApiFixture.runOnLoop(() -> server.rooms.authorEvent(
                server.getRoom(roomId),
                new EventBody(bo.id, EventTypes.MESSAGE, null, "{\"body\":\"water sealed\"}".getBytes(UTF_8))));
        assertThat(searchBodies(amal)).hasSize(3);
    }

    @Test
    void editMatchesByItsNewTextAndByItsBody() {
        String originalId = amal.sendText(roomId, "soap").getString("event_id");
        String edit =
                "{'body':'%s','m.new_content':{'body':'%s'},'m.relates_to':{'rel_type':'m.replace','event_id':'%s'}}";
        amal.put(roomPath + "/send/m.room.message/edit1", edit.formatted("* (edited)", "water", originalId))
                .assertOk();
        amal.put(roomPath + "/send/m.room.message/edit2", edit.formatted("* water", "rice", originalId))
                .assertOk();

        assertThat(searchBodies(amal)).containsExactly("* water", "* (edited)");
        assertThat(getPage(sendSearch(amal, "", "'search_term':'*'")).get("results"))
                .isEmpty();
    }

    @Test
    void returnsContextProfilesStateAndGroups() {
        amal.put("/profile/" + amal.id + "/displayname", "{'displayname':'Amal'}")
                .assertOk();
        amal.put(roomPath + "/state/m.room.topic", "{'topic':'water'}").assertOk();
        List.of("first", "water", "last").forEach(text -> amal.sendText(roomId, text));

        JsonNode page = getPage(sendSearch(amal, "", """
                'search_term':'water','keys':['content.body'],'include_state':true,'groupings':{'group_by':[{'key':'sender'}]},
                'event_context':{'before_limit':1,'after_limit':1,'include_profile':true}"""));
        JsonNode context = page.at("/results/0/context");
        assertThat(listBodies(page)).containsExactly("water");
        assertThat(context.findValuesAsString("body")).containsExactly("first", "last");
        assertThat(context.path("profile_info")
                        .path(amal.id)
                        .path("displayname")
                        .asString())
                .isEqualTo("Amal");
        assertThat(page.path("state").path(roomId))
                .hasSameSizeAs(amal.get(roomPath + "/state").assertOk());
        assertThat(page.at("/groups/sender").path(amal.id).path("results"))
                .containsExactly(page.at("/results/0/result/event_id"));
        assertThat(searchBodies(amal)).hasSize(2);
        assertThat(listBodies(
                        getPage(sendSearch(amal, "", "'search_term':'water','filter':{'senders':['" + bo.id + "']}"))))
                .isEmpty();
    }

    @Test
    void refusesMalformedCriteria() {
        sendSearch(amal, "1_2_9999999999", "'search_term':'a'").assertError(400, "M_INVALID_PARAM");
        sendSearch(amal, "", "'search_term':'a','keys':['content.url']").assertError(400, "M_INVALID_PARAM");
        sendSearch(amal, "", "'search_term':'a b c d e f g h i j k l m n o p q'")
                .assertError(400, "M_INVALID_PARAM");
        sendSearch(server.getAnonymousUser(), "", "'search_term':'a'").assertError(401, "M_MISSING_TOKEN");
    }

    @Test
    void findsActiveUsersByIdAndName() {
        bo.put("/profile/" + bo.id + "/displayname", "{'displayname':'أحمد'}").assertOk();
        amal.post("/user_directory/search", "{'search_term':'احمد'}")
                .assertBody("{'limited':false,'results':[{'user_id':'@bo:camp.test','display_name':'أحمد'}]}");
        amal.post("/user_directory/search", "{'search_term':'CAMP','limit':1}")
                .assertBody("{'limited':true,'results':[{'user_id':'@amal:camp.test'}]}");
        ApiFixture.runOnLoop(() -> server.api.getAccounts().deactivateUser("bo"));
        amal.post("/user_directory/search", "{'search_term':'bo'}").assertBody("{'limited':false,'results':[]}");
    }

    @Test
    void findsAUserByTheNameInEachRoom() {
        ApiFixture otherServer = new ApiFixture("town.test");
        ApiFixture.User remote = otherServer.registerUser("remote");
        List<String> names = List.of("Nurse", "Driver", "Cook");
        for (String name : names) {
            String id = amal.createRoom("{'preset':'public_chat'}");
            otherServer.pullFrom(server, id);
            for (ApiFixture.User user : List.of(remote, bo)) {
                user.joinRoom(id).assertOk();
                user.put(
                                "/rooms/" + id + "/state/m.room.member/" + user.id,
                                "{'membership':'join','displayname':'" + name + "'}")
                        .assertOk();
            }
            server.pullFrom(otherServer, id);
        }
        for (String name : names) {
            assertThat(amal.post("/user_directory/search", "{'search_term':'" + name + "'}")
                            .assertOk()
                            .findValuesAsString("user_id"))
                    .containsExactly(bo.id, remote.id);
        }
    }

    private static List<String> searchBodies(ApiFixture.User user) {
        JsonNode page = getPage(sendSearch(user, "", "'search_term':'water'"));
        assertThat(page.path("results")).hasSize(page.path("count").asInt());
        return listBodies(page);
    }

    private static ApiFixture.Reply sendSearch(ApiFixture.User user, String token, String criteria) {
        return user.post("/search?next_batch=" + token, "{'search_categories':{'room_events':{" + criteria + "}}}");
    }

    private static JsonNode getPage(ApiFixture.Reply reply) {
        return reply.assertOk().at("/search_categories/room_events");
    }

    private static List<String> listBodies(JsonNode page) {
        return page.path("results")
                .valueStream()
                .map(result -> result.at("/result/content/body").asString(""))
                .toList();
    }
}
