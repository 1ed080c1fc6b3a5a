package org.dunmore.weft.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.dunmore.weft.server.cli.LocalFederation.waitUntil;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.dunmore.weft.server.storage.DataDirectories;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** North loses data. South is a member of the room, and stores north's server log. */
@Tag("slow")
class SharedRoomRecoveryTest extends FederationFixture {
    private JsonClient bob;

    @BeforeEach
    void addMember() throws Exception {
        bob = addSouth();
    }

    @Test
    void unopenedUploadSurvivesAWipe() throws Exception {
        String uri = MediaTest.uploadFile(alice, MediaTest.createContent(1000));
        MediaTest.citeFile(alice, roomId, uri);
        awaitEqualRooms();
        awaitReplication();

        wipeDisk();
        federation.startServer("north");
        awaitEqualRooms();
        awaitReplication();

        assertThat(MediaTest.downloadFile(alice, uri + "?timeout_ms=2000").statusCode())
                .as("status of the download")
                .isEqualTo(200);
    }

    @Test
    void outdatedPublicKeyFileDoesNotReinstateAReplacedRecoveryKey() throws Exception {
        Path file = directory.resolve("north/recovery.pub");
        byte[] outdatedContent = Files.readAllBytes(file);
        String currentKey = replaceRecoveryKey();
        awaitReplication();
        wipeDisk();
        Files.write(file, outdatedContent);
        federation.startServer("north");
        awaitEqualRooms();
        awaitReplication();
        wipeDisk();
        startWithNewKey();

        Throwable failure = catchThrowable(() -> runRecover(currentKey));

        assertThat(failure).isNull();
    }

    @Test
    void publicReceiptThatARestoreKeepsReachesTheOtherServer() throws Exception {
        String eventId = bob.sendRequest(
                        "PUT",
                        "/rooms/" + roomId + "/send/m.room.message/1",
                        Map.of("msgtype", "m.text", "body", "order"))
                .path("event_id")
                .asString();
        String receiptPath = "/rooms/" + roomId + "/receipt/m.read/" + eventId;
        awaitEqualRooms();
        runOn("north", "backup", directory.resolve("backup"));
        federation.stopServer("south");
        alice.post(receiptPath, Map.of());

        federation.stopServer("north");
        runOn("north", "restore", directory.resolve("backup"));
        federation.startServer("north");
        federation.startServer("south");

        waitUntil(() ->
                bob.get("/sync").at("/rooms/join/" + roomId + "/ephemeral").findValue("@alice:north") != null);
    }

    private void awaitReplication() throws InterruptedException {
        waitUntil(() -> {
            JsonNode log = federation.createAdminClient("north").get("/status").get("server_log");
            return log.at("/replicas/0/current").asBoolean(false)
                    && log.get("unarchived_uploads").intValue() == 0;
        });
    }

    private void wipeDisk() throws IOException {
        federation.stopServer("north");
        DataDirectories.deleteDirectory(directory.resolve("north/data"));
    }
}
