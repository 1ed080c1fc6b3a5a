package org.dunmore.weft.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.dunmore.weft.server.cli.LocalFederation.waitUntil;

import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.dunmore.weft.server.storage.FileSearch;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** South has no quarantine, and its user bob leaves rooms of north. */
@Tag("slow")
class ForgottenRoomDeletionTest extends FederationFixture {
    private JsonClient bob;

    @BeforeEach
    void startSouth() throws Exception {
        federation.addServer("south");
        setErasureQuarantine("south", 0);
        bob = federation.registerUser("south", "bob");
    }

    @ParameterizedTest
    @ValueSource(strings = {"12", "org.dunmore.weft.1", "org.dunmore.weft.2"})
    void forgottenRoomLeavesTheDiskAndARejoinReturnsAllOfIt(String version) throws Exception {
        roomId = createJoinedRoom(Map.of("preset", "public_chat", "room_version", version));
        String path = "/rooms/" + roomId;
        String eventId = sendText("text-before");
        String uri = MediaTest.uploadFile(alice, "text-cached".getBytes(UTF_8));
        MediaTest.citeFile(alice, roomId, uri);
        awaitEqualRooms();
        MediaTest.downloadFile(bob, uri);
        assertThat(findStoredTexts()).contains("text-before", "text-cached");
        bob.post(path + "/receipt/m.read/" + eventId, Map.of());
        String token = bob.get("/sync").path("next_batch").asString();

        leaveAndForget(roomId);
        waitUntil(() -> listHeldRoomIds().isEmpty());
        runOn("south", "erase");

        assertThat(findStoredTexts()).isEmpty();
        JsonNode sync = bob.get("/sync?since=" + token);
        assertThat(sync.at("/rooms/leave").has(roomId)).isTrue();
        assertThatThrownBy(() -> bob.get(path + "/messages?dir=b")).hasMessageContaining("was not a member");

        TrainingRun.joinRoom(bob, roomId, "north");
        sendText("text-after");
        awaitEqualRooms();
        JsonNode window = bob.get("/sync?since=" + sync.path("next_batch").asString());
        JsonNode page = bob.get("/sync?since=" + window.path("next_batch").asString());
        assertThat(List.of(window, page))
                .flatMap(response -> response.findValuesAsString("body"))
                .containsOnlyOnce("text-before", "text-after");
        assertThat(federation
                        .createAdminClient("south")
                        .get("/status")
                        .at("/recovery/data_loss")
                        .isNull())
                .isTrue();
    }

    @Test
    void roomStaysWhileAnybodyNeedsItFromThisServer() throws Exception {
        Map<String, Object> settings = Map.of(
                "preset", "public_chat", "power_level_content_override", Map.of("invite", 0, "state_default", 0));
        String leftId = createJoinedRoom(settings);
        bob.post("/rooms/" + leftId + "/leave", Map.of());
        String uploadId = createJoinedRoom(settings);
        byte[] content = MediaTest.createContent(1000);
        String uri = MediaTest.uploadFile(bob, content);
        MediaTest.citeFile(bob, uploadId, uri);
        String inviteId = createJoinedRoom(settings);
        bob.post("/rooms/" + inviteId + "/invite", Map.of("user_id", "@carol:east"));
        String aliasId = bob.post("/createRoom", Map.of("preset", "public_chat", "room_alias_name", "ward"))
                .path("room_id")
                .asString();
        TrainingRun.joinRoom(alice, aliasId, "south");
        String unsharedId = TrainingRun.createRoom(bob, "no other server holds it");
        String unusedId = createJoinedRoom(settings);

        List.of(uploadId, inviteId, aliasId, unsharedId, unusedId).forEach(this::leaveAndForget);
        waitUntil(() -> !listHeldRoomIds().contains(unusedId));
        String laterId = createJoinedRoom(settings);
        leaveAndForget(laterId);
        waitUntil(() -> !listHeldRoomIds().contains(laterId));

        assertThat(listHeldRoomIds()).containsExactlyInAnyOrder(leftId, uploadId, inviteId, aliasId, unsharedId);
        assertThat(MediaTest.downloadFile(alice, uri).body()).isEqualTo(content);
    }

    private String createJoinedRoom(Map<String, Object> settings) throws Exception {
        String id = alice.post("/createRoom", settings).path("room_id").asString();
        TrainingRun.joinRoom(bob, id, "north");
        return id;
    }

    private Iterable<String> findStoredTexts() throws Exception {
        return FileSearch.findMatches(
                federation.getConfigFile("south").getParent(), Pattern.compile("text-(before|cached)"));
    }

    private String sendText(String text) {
        return bob.sendRequest(
                        "PUT",
                        "/rooms/" + roomId + "/send/m.room.message/" + text,
                        Map.of("msgtype", "m.text", "body", text))
                .path("event_id")
                .asString();
    }

    private void leaveAndForget(String id) {
        bob.post("/rooms/" + id + "/leave", Map.of());
        bob.post("/rooms/" + id + "/forget", Map.of());
    }

    private List<String> listHeldRoomIds() {
        return federation
                .createAdminClient("south")
                .get("/status")
                .path("rooms")
                .findValuesAsString("room_id");
    }
}
