package org.dunmore.weft.server.client.sync;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.HttpMethod;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.server.client.fixture.TestUser;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Applies sliding sync responses as matrix-js-sdk does: it keeps its events and state when a connection expires. */
final class SlidingClient {
    String body;
    String position = "";
    int expiryCount;

    private final TestUser user;
    private final Map<String, Map<String, JsonNode>> timelinesByRoom = new HashMap<>();
    private final Map<String, Map<String, JsonNode>> statesByRoom = new HashMap<>();

    SlidingClient(TestUser user, String body) {
        this.user = user;
        this.body = body;
    }

    CompletableFuture<TestUser.Reply> startRequest(int timeoutMillis) {
        return user.startRequest(
                HttpMethod.POST,
                "/unstable/org.matrix.simplified_msc3575/sync?timeout=" + timeoutMillis + "&pos=" + position,
                body.replace('\'', '"'));
    }

    JsonNode syncOnce() {
        TestUser.Reply reply = startRequest(0).resultNow();
        if (reply.status() != 200 && !position.isEmpty()) {
            reply.assertError(400, "M_UNKNOWN_POS");
            expiryCount++;
            position = "";
            return syncOnce();
        }
        position = reply.assertOk().get("pos").stringValue();
        reply.body().get("rooms").forEachEntry(this::applyRoom);
        return reply.body();
    }

    JsonNode syncRoom(RoomId roomId) {
        return syncOnce().get("rooms").path(roomId.toString());
    }

    void catchUp() {
        for (int responseCount = 0; !syncOnce().get("rooms").isEmpty(); responseCount++) {
            assertThat(responseCount).isLessThan(100);
        }
    }

    List<String> getTexts(RoomId roomId) {
        return TestUser.listTexts(timelinesByRoom.get(roomId.toString()).values());
    }

    Collection<JsonNode> getState(RoomId roomId) {
        return statesByRoom.get(roomId.toString()).values();
    }

    private void applyRoom(String roomId, JsonNode room) {
        Map<String, JsonNode> state = statesByRoom.computeIfAbsent(roomId, _ -> new HashMap<>());
        Map<String, JsonNode> timeline = timelinesByRoom.computeIfAbsent(roomId, _ -> new LinkedHashMap<>());
        room.path("required_state")
                .forEach(event -> state.put(event.get("type") + "/" + event.get("state_key"), event));
        for (JsonNode event : room.path("timeline")) {
            timeline.putIfAbsent(event.get("event_id").stringValue(), event.deepCopy());
            if (timeline.get(event.path("redacts").stringValue("")) instanceof ObjectNode target) {
                target.putObject("content");
            }
        }
    }
}
