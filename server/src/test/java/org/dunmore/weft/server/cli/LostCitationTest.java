package org.dunmore.weft.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.server.cli.LocalFederation.waitUntil;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.util.List;
import java.util.Map;
import org.dunmore.weft.server.storage.DataDirectories;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

@Tag("slow")
class LostCitationTest extends FederationFixture {
    private static final byte[] CONTENT = {1, 2, 3};

    @Test
    void uploadOutlastsAnErasureWhileTheOnlyMemberOfAnUnrecordedRoomIsDown() throws Exception {
        JsonClient bob = addSouth();
        federation.addServer("east");
        federation.addServer("hill");
        waitUntil(() -> getStatus().at("/server_log/replicas").size() == 3);
        federation.addServer("west");
        waitUntil(() -> getStatus().get("peers").toString().contains("\"west\""));
        JsonClient carol = federation.registerUser("west", "carol");
        String uri = MediaTest.uploadFile(alice, CONTENT);
        String eventId = MediaTest.citeFile(alice, roomId, uri);
        String encryptedUri = MediaTest.uploadFile(alice, CONTENT);
        assertThat(MediaTest.downloadFile(bob, encryptedUri).statusCode()).isEqualTo(200);
        String privateRoomId = TrainingRun.createRoom(alice, "private");
        String encryptedId = alice.sendRequest(
                        "PUT",
                        "/rooms/" + privateRoomId + "/send/m.room.encrypted/1",
                        Map.of("org.dunmore.weft.files", List.of(Map.of("url", encryptedUri))))
                .path("event_id")
                .asString();
        awaitEqualRooms();
        runOn("north", "backup", directory.resolve("backup"));
        List<String> replicaNames = List.of("south", "east", "hill");
        replicaNames.forEach(federation::stopServer);
        String otherRoomId = TrainingRun.createRoom(alice, "other");
        MediaTest.citeFile(alice, otherRoomId, uri);
        TrainingRun.joinRoom(carol, otherRoomId, "north");
        federation.stopServer("north");
        federation.stopServer("west");
        DataDirectories.deleteDirectory(directory.resolve("north/data"));
        runOn("north", "restore", directory.resolve("backup"));
        federation.startServer("north");
        for (String name : replicaNames) {
            federation.startServer(name);
        }
        waitUntil(() -> !getStatus().at("/recovery/recovering").booleanValue());

        alice.sendRequest("PUT", "/rooms/" + roomId + "/redact/" + eventId + "/1", Map.of());

        assertThat(runOn("north", "erase", roomId, eventId)).contains("may cite it");
        // The deferral must not keep the right of a server that has fetched a file by its ID.
        alice.sendRequest("PUT", "/rooms/" + privateRoomId + "/redact/" + encryptedId + "/1", Map.of());
        runOn("north", "erase", privateRoomId, encryptedId);
        waitUntil(() -> assertDoesNotThrow(() -> MediaTest.downloadFile(bob, encryptedUri + "?timeout_ms=1000"))
                        .statusCode()
                != 200);
        federation.startServer("west");
        waitUntil(() -> alice.get("/joined_rooms").toString().contains(otherRoomId));
        assertThat(MediaTest.downloadFile(carol, uri).body()).isEqualTo(CONTENT);
    }

    private JsonNode getStatus() {
        return federation.createAdminClient("north").get("/status");
    }
}
