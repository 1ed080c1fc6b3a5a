package org.dunmore.weft.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.dunmore.weft.server.cli.LocalFederation.waitUntil;

import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class ExpiredMessageTest extends FederationFixture {
    /** Only a new event activates the policy on a member that stored the first one under a release without retention. */
    @Test
    void repeatedPolicyIsANewEvent() throws Exception {
        addSouth();
        String path = "/rooms/" + roomId + "/state/m.room.retention/";
        Map<String, Object> policy = Map.of("max_lifetime", 600_000);

        JsonNode firstResponse = alice.sendRequest("PUT", path, policy);

        assertThat(alice.sendRequest("PUT", path, policy)).isNotEqualTo(firstResponse);
    }

    @Test
    void noClientInterfaceServesAnExpiredMessageOrItsFile() throws Exception {
        JsonClient bob = addSouth();
        JsonClient bobV1 = new JsonClient(bob.baseUrl().replace("/v3", "/v1"), bob.token());
        String path = "/rooms/" + roomId;
        String token = bob.get("/sync").path("next_batch").asString();
        String uri = MediaTest.uploadFile(alice, MediaTest.createContent(1000));
        MediaTest.citeFile(alice, roomId, uri);
        String rootId = alice.sendRequest(
                        "PUT", path + "/send/m.room.message/root", Map.of("msgtype", "m.text", "body", "needle secret"))
                .path("event_id")
                .asString();
        alice.sendRequest(
                "PUT",
                path + "/send/m.room.message/reply",
                Map.of(
                        "msgtype",
                        "m.text",
                        "body",
                        "secret",
                        "m.relates_to",
                        Map.of("rel_type", "m.thread", "event_id", rootId)));
        awaitEqualRooms();
        assertThat(MediaTest.downloadFile(bob, uri).statusCode()).isEqualTo(200);
        List<Supplier<JsonNode>> readers = List.of(
                () -> bob.get("/sync"),
                () -> bob.get("/sync?since=" + token),
                () -> bob.get(path + "/messages?dir=b"),
                () -> bobV1.get(path + "/threads"),
                () -> new JsonClient(
                                bob.baseUrl().replace("/v3", "/unstable/org.matrix.simplified_msc3575"), bob.token())
                        .post("/sync", Map.of("room_subscriptions", Map.of(roomId, Map.of("timeline_limit", 10)))),
                () -> bob.post(
                        "/search",
                        Map.of("search_categories", Map.of("room_events", Map.of("search_term", "needle")))));
        assertThat(readers)
                .allSatisfy(reader -> assertThat(reader.get().toString()).contains("secret"));

        alice.sendRequest("PUT", path + "/state/m.room.retention/", Map.of("max_lifetime", 1000));
        waitUntil(() -> !bob.get(path + "/messages?dir=b").toString().contains("secret"));

        assertThat(readers)
                .allSatisfy(reader -> assertThat(reader.get().toString()).doesNotContain("secret"));
        assertThat(bob.get("/sync").findValue("notification_count").asInt()).isZero();
        for (String endpoint : List.of("/event/", "/context/")) {
            assertThatThrownBy(() -> bob.get(path + endpoint + rootId)).hasMessageContaining("no such event");
        }
        assertThatThrownBy(() -> bobV1.get(path + "/relations/" + rootId)).hasMessageContaining("no such event");
        assertThat(MediaTest.downloadFile(bob, uri).statusCode()).isEqualTo(404);
        assertThat(bob.get(path + "/state/m.room.name/").path("name").asString())
                .isEqualTo(ROOM_NAME);
    }
}
