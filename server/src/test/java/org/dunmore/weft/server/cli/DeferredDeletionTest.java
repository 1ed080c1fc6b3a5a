package org.dunmore.weft.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.server.cli.LocalFederation.waitUntil;
import static org.dunmore.weft.server.cli.MediaTest.citeFile;
import static org.dunmore.weft.server.cli.MediaTest.createContent;
import static org.dunmore.weft.server.cli.MediaTest.downloadFile;
import static org.dunmore.weft.server.cli.MediaTest.uploadFile;

import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import org.dunmore.weft.server.storage.DataDirectories;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** North erases an upload's last citation while it awaits west after a wipe, and is then wiped again. */
class DeferredDeletionTest extends FederationFixture {
    private static final byte[] CONTENT = createContent(20_000);

    @Test
    void deferredDeletionOutlastsASecondWipe() throws Exception {
        String uri = uploadFile(alice, CONTENT);

        eraseBetweenWipes(citeFile(alice, roomId, uri));

        assertThat(runOn("north", "erase")).contains("may cite it");
        assertThat(downloadFile(alice, uri).statusCode()).isNotEqualTo(200);
        federation.startServer("west");
        waitUntil(() -> !runOn("north", "erase").contains("may cite it"));
        assertThat(downloadFile(alice, uri).statusCode()).isEqualTo(404);
    }

    @Test
    void citationKeepsAnUploadWhoseDeletionWasDeferred() throws Exception {
        String uri = uploadFile(alice, CONTENT);
        eraseBetweenWipes(citeFile(alice, roomId, uri));

        citeFile(alice, roomId, uri);
        waitUntil(() -> !runOn("north", "erase").contains("may cite it"));
        wipeNorth();

        assertThat(downloadFile(alice, uri).body()).isEqualTo(CONTENT);
    }

    @Test
    void deferredDeletionOfAnEncryptedFileOutlastsASecondWipe() throws Exception {
        String uri = uploadFile(alice, CONTENT);

        eraseBetweenWipes(alice.sendRequest(
                        "PUT",
                        "/rooms/" + roomId + "/send/m.room.encrypted/1",
                        Map.of("org.dunmore.weft.files", List.of(Map.of("url", uri))))
                .path("event_id")
                .asString());

        waitUntil(() ->
                Files.exists(directory.resolve("north/data/media/uploads/" + uri.substring(uri.lastIndexOf('/') + 1)))
                        || runOn("north", "erase").contains("may cite it"));
        assertThat(downloadFile(alice, uri).statusCode()).isNotEqualTo(200);
    }

    private void eraseBetweenWipes(String eventId) throws Exception {
        addSouth();
        federation.addServer("west");
        TrainingRun.joinRoom(federation.registerUser("west", "carol"), TrainingRun.createRoom(alice, "other"), "north");
        awaitLogCopies(2);
        federation.stopServer("west");
        wipeNorth();
        alice.sendRequest("PUT", "/rooms/" + roomId + "/redact/" + eventId + "/1", Map.of());
        waitUntil(() -> runOn("north", "erase").contains("may cite it"));
        wipeNorth();
    }

    /** Returns when south has returned the room and the server log. */
    private void wipeNorth() throws Exception {
        awaitEqualRooms();
        awaitLogCopies(1);
        federation.stopServer("north");
        DataDirectories.deleteDirectory(directory.resolve("north/data"));
        federation.startServer("north");
        awaitLogCopies(1);
        awaitEqualRooms();
    }

    private void awaitLogCopies(int replicaCount) throws InterruptedException {
        waitUntil(() -> {
            JsonNode log = federation.createAdminClient("north").get("/status").path("server_log");
            return log.path("replicas")
                                    .valueStream()
                                    .filter(replica -> replica.path("current").asBoolean(false))
                                    .count()
                            >= replicaCount
                    && log.path("uncopied_records").isEmpty()
                    && log.path("unarchived_uploads").intValue() == 0;
        });
    }
}
