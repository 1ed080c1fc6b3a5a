package org.dunmore.weft.server.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Aliases, the room directory and profiles, from the server that owns them and from another. */
class DirectoryTest {
    private final ApiFixture server = new ApiFixture("a.test");
    private final ApiFixture remoteServer = new ApiFixture("b.test");
    private final User amal = server.registerUser("amal");
    private final User remoteUser = remoteServer.registerUser("bo");
    private final String roomId = amal.createRoom("{'visibility':'public','room_alias_name':'water','name':'Water'}");

    @BeforeEach
    void connectServers() {
        remoteServer.gateway.reachablePeers.put("a.test", server.gateway);
    }

    @Test
    void aliasResolvesOnBothServers() {
        for (User user : List.of(server.getAnonymousUser(), remoteUser)) {
            user.get("/directory/room/#water:a.test").assertBody("{'room_id':'" + roomId + "','servers':['a.test']}");
            user.get("/directory/room/#fire:a.test").assertError(404, "M_NOT_FOUND");
        }
        remoteServer.getAnonymousUser().get("/directory/room/#water:a.test").assertError(401, "M_MISSING_TOKEN");
        remoteUser.get("/directory/room/#water:c.test").assertError(502, "M_UNKNOWN");
        assertThat(server.registerUser("cy").joinRoom("#water:a.test").getString("room_id"))
                .isEqualTo(roomId);
    }

    @Test
    void aliasesAreManagedByTheirCreatorOrAModerator() {
        User member = server.registerUser("cy");
        String body = "{'room_id':'" + roomId + "'}";
        member.put("/directory/room/#wells:a.test", body).assertError(403, "M_FORBIDDEN");
        member.joinRoom(roomId).assertOk();
        member.put("/directory/room/#wells:a.test", body).assertOk();
        member.put("/directory/room/#water:a.test", body).assertError(409, "M_UNKNOWN");
        member.put("/directory/room/#wells:b.test", body).assertError(400, "M_INVALID_PARAM");
        member.delete("/directory/room/#water:a.test", "").assertError(403, "M_FORBIDDEN");
        amal.delete("/directory/room/#wells:a.test", "").assertOk();
        member.get("/rooms/" + roomId + "/aliases").assertBody("{'aliases':['#water:a.test']}");
        amal.put("/rooms/" + roomId + "/state/m.room.canonical_alias", "{'alias':'#wells:a.test'}")
                .assertError(400, "M_BAD_ALIAS");
    }

    @Test
    void creatorCannotDeleteAnAliasThatTheRoomListsOrAfterARemoval() {
        User member = server.registerUser("cy");
        member.joinRoom(roomId).assertOk();
        for (String name : List.of("listed", "unlisted", "deleted")) {
            member.put("/directory/room/#" + name + ":a.test", "{'room_id':'" + roomId + "'}")
                    .assertOk();
        }
        amal.put("/rooms/" + roomId + "/state/m.room.canonical_alias", "{'alias':'#listed:a.test'}")
                .assertOk();
        member.delete("/directory/room/#deleted:a.test", "").assertOk();
        member.delete("/directory/room/#listed:a.test", "").assertError(403, "M_FORBIDDEN");
        amal.changeMembership(roomId, "ban", member.id).assertOk();
        member.delete("/directory/room/#unlisted:a.test", "").assertError(403, "M_FORBIDDEN");
    }

    @Test
    void directoryIsPagedSearchedAndShared() {
        server.registerUser("cy").joinRoom(roomId).assertOk();
        amal.createRoom("{'visibility':'public','topic':'Medical supplies'}");
        amal.createRoom("{'preset':'public_chat','name':'Unlisted'}");

        JsonNode firstPage =
                remoteUser.get("/publicRooms?server=a.test&limit=1").assertOk();
        assertThat(firstPage.get("total_room_count_estimate").intValue()).isEqualTo(2);
        assertThat(firstPage.at("/chunk/0/name").stringValue()).isEqualTo("Water");
        assertThat(firstPage.at("/chunk/0/num_joined_members").intValue()).isEqualTo(2);
        JsonNode lastPage = amal.get("/publicRooms?limit=1&since="
                        + firstPage.get("next_batch").stringValue())
                .assertOk();
        assertThat(lastPage.has("next_batch")).isFalse();
        assertThat(amal.post("/publicRooms", "{'filter':{'generic_search_term':'MEDIC'}}")
                        .assertOk()
                        .get("chunk"))
                .hasSize(1)
                .isEqualTo(lastPage.get("chunk"));

        amal.put("/directory/list/room/" + roomId, "{'visibility':'private'}").assertOk();
        assertThat(amal.get("/publicRooms").assertOk().get("chunk")).hasSize(1);
    }

    @Test
    void directoryDescribesOnlyOpenRooms() {
        String path = "/publicRooms?server=a.test";
        amal.put("/rooms/" + roomId + "/state/m.room.join_rules", "{'join_rule':'invite'}")
                .assertOk();
        amal.put("/directory/list/room/" + roomId, "{'visibility':'public'}").assertOk();
        for (User user : List.of(server.registerUser("cy"), remoteUser)) {
            assertThat(user.get(path).assertOk().get("chunk")).isEmpty();
        }
        amal.put("/rooms/" + roomId + "/state/m.room.history_visibility", "{'history_visibility':'world_readable'}")
                .assertOk();
        assertThat(remoteUser.get(path).assertOk().get("chunk")).hasSize(1);
    }

    @Test
    void directoryIsFilteredByRoomType() {
        String spaceId = amal.createRoom("{'visibility':'public','creation_content':{'type':'m.space'}}");
        String path = "/publicRooms?server=a.test";
        Map.of(
                        "['m.space']", List.of(spaceId),
                        "[null]", List.of(roomId),
                        "[null,'m.space']", List.of(roomId, spaceId),
                        "null", List.of(roomId, spaceId),
                        "['other']", List.<String>of())
                .forEach((roomTypes, expectedIds) -> assertThat(remoteUser
                                .post(path, "{'filter':{'room_types':" + roomTypes + "}}")
                                .assertOk()
                                .findValuesAsString("room_id"))
                        .containsExactlyInAnyOrderElementsOf(expectedIds));
        assertThat(remoteUser.get(path).assertOk().findValuesAsString("room_type"))
                .containsExactly("m.space");
        assertThat(amal.post(path, "{'third_party_instance_id':'irc'}")
                        .assertOk()
                        .get("chunk"))
                .isEmpty();
        amal.post(path, "{'filter':{'room_types':'m.space'}}").assertError(400, "M_BAD_JSON");
    }

    @Test
    void fullDirectoryPageFitsInAQueryResponse() {
        String longText = "\\u0001".repeat(254) + "😀".repeat(100);
        for (int i = 0; i < 51; i++) {
            amal.createRoom("{'visibility':'public','name':'%s','topic':'%s'}".formatted(longText, longText));
        }
        byte[] query = "{\"type\":\"directory\",\"limit\":1000}".getBytes(UTF_8);
        assertThat(server.gateway.queryHandler.apply("b.test", query).length).isLessThan(256 << 10);
        assertThat(remoteUser.get("/publicRooms?server=a.test").assertOk().get("chunk"))
                .hasSize(50);
    }

    @Test
    void avatarReachesRoomsAndOtherServersAndKeepsTheName() {
        String path = "/profile/@amal:a.test";
        amal.put(path + "/avatar_url", "{'avatar_url':'https://a.test/face'}").assertError(400, "M_INVALID_PARAM");
        amal.put(path + "/avatar_url", "{'avatar_url':'mxc://a.test/face'}").assertOk();
        amal.put(path + "/displayname", "{'displayname':'Amal'}").assertOk();
        remoteUser.get(path + "/avatar_url").assertBody("{'avatar_url':'mxc://a.test/face'}");
        assertThat(server.getStateContent(roomId, "m.room.member", "@amal:a.test"))
                .contains("Amal", "mxc://a.test/face");
        amal.put(path + "/avatar_url", "{'avatar_url':''}").assertOk();
        remoteUser.get(path).assertBody("{'displayname':'Amal'}");
        assertThat(server.getStateContent(roomId, "m.room.member", "@amal:a.test"))
                .contains("Amal")
                .doesNotContain("avatar_url");
    }

    @Test
    void displayNameReachesRoomsAndOtherServers() {
        amal.put("/profile/@amal:a.test/displayname", "{'displayname':'أمل'}").assertOk();
        for (String joinedRoomId : List.of(roomId, amal.createRoom("{}"))) {
            assertThat(server.getStateContent(joinedRoomId, "m.room.member", amal.id))
                    .isEqualTo("{'membership':'join','displayname':'أمل'}");
        }
        remoteUser.get("/profile/@amal:a.test").assertBody("{'displayname':'أمل'}");
        remoteUser.get("/profile/@nobody:a.test").assertError(404, "M_NOT_FOUND");
        server.registerUser("cy").put("/profile/@amal:a.test/displayname", "{}").assertError(403, "M_FORBIDDEN");
    }

    @Test
    void malformedQueriesAndAnswersAreRefused() {
        for (String text : List.of("", "[]", "{\"type\":5,\"room_id\":\"<b>\",\"displayname\":5,\"rooms\":[{}]}")) {
            assertThat(Json.parseObject(remoteServer.gateway.queryHandler.apply("a.test", text.getBytes(UTF_8)))
                            .has("errcode"))
                    .isTrue();
            server.gateway.queryHandler = (_, _) -> text.getBytes(UTF_8);
            for (String path :
                    List.of("/directory/room/#water:a.test", "/profile/@amal:a.test", "/publicRooms?server=a.test")) {
                remoteUser.get(path).assertError(502, "M_UNKNOWN");
            }
        }
    }

    @Test
    void directoryNeitherListsNorFindsARedactedName() {
        String eventId =
                amal.get("/rooms/" + roomId + "/state/m.room.name?format=event").getString("event_id");
        amal.put("/rooms/" + roomId + "/state/m.room.canonical_alias", "{}").assertOk();
        amal.put("/rooms/" + roomId + "/redact/" + eventId + "/t1", "{}").assertOk();
        assertThat(remoteUser.get("/publicRooms?server=a.test").assertOk().toString())
                .contains(roomId)
                .doesNotContain("Water");
        assertThat(amal.post("/publicRooms", "{'filter':{'generic_search_term':'water'}}")
                        .assertOk()
                        .get("chunk"))
                .isEmpty();
    }

    @Test
    void anyUserListsTheAliasesOfAWorldReadableRoom() {
        User outsider = server.registerUser("cy");
        outsider.get("/rooms/" + roomId + "/aliases").assertError(403, "M_FORBIDDEN");
        amal.put("/rooms/" + roomId + "/state/m.room.history_visibility", "{'history_visibility':'world_readable'}")
                .assertOk();
        outsider.get("/rooms/" + roomId + "/aliases").assertBody("{'aliases':['#water:a.test']}");
    }
}
