package org.dunmore.weft.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.dunmore.weft.server.cli.LocalFederation.waitUntil;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.server.storage.DataDirectories;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** What the clients of the server south see from the moment it starts on a restored disk. */
@Tag("slow")
class RestoredClientTest extends FederationFixture {
    private JsonClient bob;
    private String laterRoomId;
    private JsonNode firstResponse;

    @BeforeEach
    void restoreSouth() throws Exception {
        bob = addSouth();
        runOn("south", "backup", directory.resolve("backup"));
        laterRoomId = TrainingRun.createRoom(alice, "Later");
        TrainingRun.joinRoom(bob, laterRoomId, "north");
        firstResponse = sendText(roomId, "first");
        TrainingRun.sendMessages(bob, roomId, 5);
        awaitEqualRooms();
        waitUntil(() -> alice.get("/rooms/" + laterRoomId + "/joined_members")
                        .path("joined")
                        .size()
                == 2);
        federation.stopServer("south");
        DataDirectories.deleteDirectory(directory.resolve("south/data"));
        runOn("south", "restore", directory.resolve("backup"));
    }

    @Test
    void firstListOfRoomsIsComplete() {
        federation.startServer("south");

        assertThat(bob.get("/joined_rooms").path("joined_rooms").valueStream().map(JsonNode::asString))
                .containsExactlyInAnyOrder(roomId, laterRoomId);
    }

    @Test
    void retriedTransactionReturnsItsEventAndAnEqualNewOneDoesNot() {
        int eventCount = getSummary("north").path("event_count").asInt();
        federation.stopServer("north");
        federation.startServer("north");
        federation.startServer("south");

        assertThat(sendText(roomId, "second")).isNotEqualTo(firstResponse);
        assertThat(sendText(roomId, "first")).isEqualTo(firstResponse);

        assertThat(getSummary("south").path("event_count").asInt()).isEqualTo(eventCount + 1);
    }

    @Test
    void isolatedServerAcceptsMessagesAndDeniesNoLostRoom() throws Exception {
        federation.stopServer("north");
        federation.startServer("south");

        assertThat(sendText(roomId, "isolated").has("event_id")).isTrue();
        assertThatThrownBy(() -> sendText(laterRoomId, "lost")).hasMessageContaining("retry later");
        bob.post("/rooms/" + roomId + "/leave", Map.of());
        assertThatThrownBy(() -> sendText(roomId, "left")).hasMessageNotContaining("retry later");

        CompletableFuture<JsonNode> response = CompletableFuture.supplyAsync(() -> sendText(laterRoomId, "lost"));
        federation.startServer("north");
        assertThat(response.get().has("event_id")).isTrue();
    }

    @Test
    void profileChangeInASplitReachesARoomThatReturnsAfterARestart() throws Exception {
        federation.stopServer("north");
        federation.startServer("south");
        bob.sendRequest("PUT", "/profile/@bob:south/displayname", Map.of("displayname", "Robert"));
        federation.stopServer("south");

        federation.startServer("north");
        federation.startServer("south");

        waitUntil(() -> alice.get("/rooms/" + laterRoomId + "/state/m.room.member/@bob:south")
                .path("displayname")
                .asString("")
                .equals("Robert"));
    }

    private JsonNode sendText(String targetRoomId, String transactionId) {
        return bob.sendRequest(
                "PUT",
                "/rooms/" + targetRoomId + "/send/m.room.message/" + transactionId,
                Map.of("msgtype", "m.text", "body", "ok"));
    }
}
