package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.dunmore.weft.server.client.fixture.TestServer;
import org.junit.jupiter.api.Test;

class SpaceHierarchyTest {
    private final ApiFixture server = new ApiFixture("a.test");
    private final ApiFixture remoteServer = new ApiFixture("b.test");
    private final ApiFixture.User owner = server.registerUser("owner");
    private final ApiFixture.User visitor = server.registerUser("visitor");
    private final String spaceId = createSpace(owner);

    @Test
    void roomsAreListedDepthFirstOnceAndInPages() {
        String subspaceId = createSpace(owner);
        String nestedId = owner.createRoom("{'preset':'public_chat'}");
        String privateId = owner.createRoom("{}");
        addChild(spaceId, privateId, "'via':['a.test'],'suggested':true");
        addChild(spaceId, subspaceId, "'via':['a.test'],'order':'a'");
        addChild(spaceId, owner.createRoom("{}"), "'via':[]");
        addChild(spaceId, "!other:matrix.test", "'via':['matrix.test']");
        addChild(subspaceId, nestedId, "'via':['a.test']");
        addChild(subspaceId, spaceId, "'via':['a.test']");

        assertThat(listRoomIds(owner, "")).containsExactly(spaceId, subspaceId, nestedId, privateId);
        assertThat(listRoomIds(visitor, "")).containsExactly(spaceId, subspaceId, nestedId);
        assertThat(listRoomIds(owner, "max_depth=1")).containsExactly(spaceId, subspaceId, privateId);
        assertThat(listRoomIds(owner, "suggested_only=true")).containsExactly(spaceId, privateId);
        String token = getHierarchy(owner, spaceId, "limit=3").getString("next_batch");
        assertThat(listRoomIds(owner, "from=" + token)).containsExactly(privateId);
        getHierarchy(visitor, privateId, "").assertError(403, "M_FORBIDDEN");
    }

    @Test
    void anotherServerDescribesItsOpenRoomsWhileItIsReachable() {
        ApiFixture.User remoteUser = remoteServer.registerUser("remote");
        String openId = remoteUser.createRoom("{'preset':'public_chat'}");
        addChild(spaceId, openId, "'via':['b.test']");
        addChild(spaceId, remoteUser.createRoom("{}"), "'via':['b.test']");
        assertThat(listRoomIds(owner, "")).containsExactly(spaceId);

        server.gateway.reachablePeers.put("b.test", remoteServer.gateway);
        server.nowMillis += 61_000;
        assertThat(listRoomIds(owner, "")).containsExactly(spaceId, openId);

        remoteServer.gateway.queryHandler = (_, _) -> TestServer.toJson("{'rooms':[{'room_id':5}]}");
        server.nowMillis += 61_000;
        assertThat(listRoomIds(owner, "")).containsExactly(spaceId);
    }

    @Test
    void silentServerDelaysNoRoomThatAnotherDescribes() {
        ApiFixture.User remoteUser = remoteServer.registerUser("remote");
        String subspaceId = createSpace(remoteUser);
        String openId = remoteUser.createRoom("{'preset':'public_chat'}");
        remoteUser
                .put("/rooms/" + subspaceId + "/state/m.space.child/" + openId, "{'via':['dead.test','b.test']}")
                .assertOk();
        addChild(spaceId, subspaceId, "'via':['b.test','dead.test']");
        server.gateway.reachablePeers.put("b.test", remoteServer.gateway);
        server.gateway.silentPeerNames.add("dead.test");

        assertThat(listRoomIds(owner, "")).containsExactly(spaceId, subspaceId, openId);
    }

    @Test
    void deeplyNestedChildHidesNoRoomOfItsServer() {
        ApiFixture.User remoteUser = remoteServer.registerUser("remote");
        String subspaceId = createSpace(remoteUser);
        String openId = remoteUser.createRoom("{'preset':'public_chat'}");
        remoteUser
                .put(
                        "/rooms/" + subspaceId + "/state/m.space.child/" + openId,
                        "{'via':['b.test'],'nested':" + "[".repeat(61) + "]".repeat(61) + "}")
                .assertOk();
        addChild(spaceId, subspaceId, "'via':['b.test']");
        addChild(spaceId, openId, "'via':['b.test']");
        server.gateway.reachablePeers.put("b.test", remoteServer.gateway);
        assertThat(listRoomIds(owner, "")).containsExactlyInAnyOrder(spaceId, subspaceId, openId);
    }

    @Test
    void childThatAModeratorRedactsIsNotListed() {
        String openSpaceId = owner.createRoom(
                "{'preset':'public_chat','creation_content':{'type':'m.space'},'power_level_content_override':{'state_default':0}}");
        visitor.joinRoom(openSpaceId).assertOk();
        String eventId = visitor.put("/rooms/" + openSpaceId + "/state/m.space.child/" + spaceId, "{'via':['a.test']}")
                .getString("event_id");
        assertThat(getHierarchy(owner, openSpaceId, "").assertOk().toString()).contains(spaceId);
        owner.put("/rooms/" + openSpaceId + "/redact/" + eventId + "/1", "{}").assertOk();
        assertThat(getHierarchy(owner, openSpaceId, "").assertOk().toString()).doesNotContain(spaceId);
    }

    private static String createSpace(ApiFixture.User user) {
        return user.createRoom("{'preset':'public_chat','creation_content':{'type':'m.space'}}");
    }

    private void addChild(String parentId, String childId, String properties) {
        owner.put("/rooms/" + parentId + "/state/m.space.child/" + childId, "{" + properties + "}")
                .assertOk();
    }

    private static ApiFixture.Reply getHierarchy(ApiFixture.User user, String roomId, String query) {
        return user.get("/_matrix/client/v1/rooms/" + roomId + "/hierarchy?" + query);
    }

    private List<String> listRoomIds(ApiFixture.User user, String query) {
        return getHierarchy(user, spaceId, query).assertOk().findValuesAsString("room_id");
    }
}
