package org.dunmore.weft.server.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URLEncoder;
import java.util.List;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** State that reaches a client beside the events that it asked for. */
class StateVisibilityTest {
    private final ApiFixture server = new ApiFixture("a.test");
    private final User amal = server.registerUser("amal");
    private final User bo = server.registerUser("bo");
    private final String roomId = amal.createRoom("{'preset':'public_chat','topic':'first topic'}");
    private final String roomPath = "/rooms/" + roomId;

    @Test
    void contextOfABanHoldsNoStateFromAfterTheLeave() {
        bo.joinRoom(roomId).assertOk();
        bo.post(roomPath + "/leave", "{}").assertOk();
        setTopic("secret topic");
        assertThat(readText(bo, roomPath + "/context/" + banBo()))
                .contains("first topic")
                .doesNotContain("secret topic");
    }

    @Test
    void contextOfABanHoldsNoStateFromBeforeTheRoomWasWorldReadable() {
        String banId = banBo();
        setTopic("public topic");
        setVisibility("world_readable");
        assertThat(readText(bo, roomPath + "/context/" + banId + "?limit=0"))
                .contains("public topic")
                .doesNotContain("first topic");
    }

    @Test
    void previousContentIsServedOnlyWithVisibleEvents() {
        setVisibility("joined");
        setTopic("secret topic");
        setTopic("current topic");
        String joinToken = bo.get("/sync").getString("next_batch");
        bo.joinRoom(roomId).assertOk();
        String eventId = bo.sendText(roomId, "hello").getString("event_id");
        for (String path : List.of(
                "/sync",
                "/sync?since=" + joinToken,
                roomPath + "/state",
                roomPath + "/state/m.room.topic?format=event",
                roomPath + "/context/" + eventId)) {
            assertThat(readText(bo, path)).as(path).contains("current topic").doesNotContain("secret topic");
        }
        assertThat(readText(amal, roomPath + "/state")).contains("secret topic");
        setTopic("next topic");
        assertThat(readText(bo, roomPath + "/state")).contains("next topic", "current topic");
    }

    @Test
    void contextFilterAppliesToTheState() {
        String eventId = amal.sendText(roomId, "hello").getString("event_id");
        String filter = URLEncoder.encode("{\"types\":[\"m.room.topic\"]}", UTF_8);
        JsonNode context =
                amal.get(roomPath + "/context/" + eventId + "?filter=" + filter).assertOk();
        assertThat(context.get("state").findValuesAsString("type")).containsExactly("m.room.topic");
    }

    private String banBo() {
        return amal.put(roomPath + "/state/m.room.member/" + bo.id, "{'membership':'ban'}")
                .getString("event_id");
    }

    private void setTopic(String topic) {
        amal.put(roomPath + "/state/m.room.topic", "{'topic':'" + topic + "'}").assertOk();
    }

    private void setVisibility(String visibility) {
        amal.put(roomPath + "/state/m.room.history_visibility", "{'history_visibility':'" + visibility + "'}")
                .assertOk();
    }

    private static String readText(User user, String path) {
        return user.get(path).assertOk().toString();
    }
}
