package org.dunmore.weft.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.server.cli.LocalFederation.waitUntil;
import static org.dunmore.weft.server.cli.MediaTest.citeFile;
import static org.dunmore.weft.server.cli.MediaTest.downloadFile;
import static org.dunmore.weft.server.cli.MediaTest.uploadFile;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.dunmore.weft.server.config.HostAndPort;
import org.dunmore.weft.server.config.ServerConfig;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The end of the right to a file by its ID, and the availability of such a file during faults. */
@Tag("slow")
class FileRightByIdTest extends FederationFixture {
    private static final byte[] CONTENT = MediaTest.createContent(1000);

    @Test
    void redactionEndsTheRightOnAMemberServerThatFetchedTheFileByItsId() throws Exception {
        JsonClient bob = addSouth();
        String uri = uploadFile(alice, CONTENT);
        downloadFile(bob, uri);
        String eventId = citeFile(alice, roomId, uri);
        awaitEqualRooms();
        downloadFile(bob, uri);

        alice.sendRequest("PUT", "/rooms/" + roomId + "/redact/" + eventId + "/1", Map.of());
        awaitEqualRooms();

        assertThat(downloadFile(bob, uri).statusCode()).isEqualTo(404);
    }

    @Test
    void forwardOfAnEncryptedAttachmentAndItsRedactionKeepTheFile() throws Exception {
        JsonClient bob = addSouth();
        JsonClient carol = federation.registerUser("north", "carol");
        JsonClient dave = federation.registerUser("south", "dave");
        String uri = uploadFile(alice, CONTENT);
        String thumbnailUri = uploadFile(alice, CONTENT);
        Map<String, Object> content = Map.of(
                "msgtype",
                "m.image",
                "body",
                "photo",
                "file",
                Map.of("url", uri),
                "info",
                Map.of("thumbnail_file", Map.of("url", thumbnailUri)));
        List<JsonClient> readers = List.of(bob, alice, carol, dave);

        String eventId = alice.sendRequest("PUT", "/rooms/" + roomId + "/send/m.room.message/forward", content)
                .path("event_id")
                .asString();
        awaitEqualRooms();
        for (JsonClient reader : readers) {
            assertThat(downloadFile(reader, uri).statusCode()).isEqualTo(200);
        }
        alice.sendRequest("PUT", "/rooms/" + roomId + "/redact/" + eventId + "/1", Map.of());
        awaitEqualRooms();

        for (JsonClient reader : readers) {
            assertThat(downloadFile(reader, uri).statusCode()).isEqualTo(200);
            assertThat(downloadFile(reader, thumbnailUri).statusCode()).isEqualTo(200);
        }
    }

    @Test
    @ExpectedToFail(value = "no server can read the forward", withExceptions = AssertionError.class)
    void recipientOfAnEncryptedForwardGetsACitedFile() throws Exception {
        JsonClient carol = federation.registerUser("north", "carol");
        String uri = uploadFile(alice, CONTENT);
        citeFile(alice, TrainingRun.createRoom(alice, "other"), uri);
        TrainingRun.joinRoom(carol, roomId, "north");

        sendEncryptedEvent(Map.of("ciphertext", "AwgA"));

        assertThat(downloadFile(carol, uri).statusCode()).isEqualTo(200);
    }

    @Test
    void expiryOfAnEncryptedEventHidesTheFileThatItCites() throws Exception {
        JsonClient carol = federation.registerUser("north", "carol");
        TrainingRun.joinRoom(carol, roomId, "north");
        String uri = uploadFile(alice, CONTENT);
        sendEncryptedEvent(Map.of("org.dunmore.weft.files", List.of(Map.of("url", uri))));

        alice.sendRequest("PUT", "/rooms/" + roomId + "/state/m.room.retention/", Map.of("max_lifetime", 1000));
        waitUntil(() ->
                !carol.get("/rooms/" + roomId + "/messages?dir=b").toString().contains(uri));

        assertThat(downloadFile(carol, uri).statusCode()).isEqualTo(404);
    }

    @Test
    void restoredServerServesAnUncitedUploadWhileAServerWithoutASharedRoomIsDown() throws Exception {
        addSouth();
        federation.addServer("east");
        waitUntil(() -> federation
                        .createAdminClient("north")
                        .get("/status")
                        .path("peers")
                        .size()
                == 2);
        JsonClient carol = federation.registerUser("north", "carol");
        // Only a replica that the backup names is awaited after the restore.
        waitUntil(() -> federation
                        .createAdminClient("north")
                        .get("/status")
                        .at("/server_log/replicas")
                        .valueStream()
                        .filter(replica -> replica.get("current").booleanValue())
                        .count()
                == 2);
        String uri = uploadFile(alice, CONTENT);
        runOn("north", "backup", directory.resolve("backup"));
        federation.stopServer("east");
        federation.stopServer("north");

        runOn("north", "restore", directory.resolve("backup"));
        federation.startServer("north");

        assertThat(pollDownloadStatus(carol, uri)).isEqualTo(200);
    }

    @Test
    void nameOfAMemberServerInTheUriGivesNoRight() throws Exception {
        JsonClient bob = addSouth();
        String uri = uploadFile(alice, CONTENT);
        citeFile(alice, roomId, uri);
        awaitEqualRooms();
        assertThat(downloadFile(bob, uri).statusCode()).isEqualTo(200);
        JsonClient stranger = federation.registerUser("north", "stranger");

        assertThat(downloadFile(stranger, uri.replace("north", "south")).statusCode())
                .isEqualTo(404);
    }

    @Test
    void forwardOfAnUnopenedEncryptedAttachmentOutlastsItsOriginal() throws Exception {
        JsonClient bob = addSouth();
        String uri = uploadFile(alice, CONTENT);
        String originalId = sendEncryptedEvent(Map.of("org.dunmore.weft.files", List.of(Map.of("url", uri))));
        awaitEqualRooms();

        forwardEncryptedFile(bob, roomId, uri);
        waitUntil(() -> Files.exists(getUploadPath("south", uri)));
        alice.sendRequest("PUT", "/rooms/" + roomId + "/redact/" + originalId + "/1", Map.of());
        awaitEqualRooms();

        assertThat(downloadFile(bob, uri).statusCode()).isEqualTo(200);
    }

    @Test
    void forwardOfAnUnopenedForwardOutlastsBothEarlierEvents() throws Exception {
        JsonClient bob = addSouth();
        federation.addServer("east");
        JsonClient carol = federation.registerUser("east", "carol");
        waitUntil(() -> federation
                        .createAdminClient("east")
                        .get("/status")
                        .path("peers")
                        .size()
                == 2);
        String forwardRoomId = TrainingRun.createRoom(bob, "first forward");
        TrainingRun.joinRoom(carol, forwardRoomId, "south");
        String uri = uploadFile(alice, CONTENT);
        String originalId = sendEncryptedEvent(Map.of("org.dunmore.weft.files", List.of(Map.of("url", uri))));
        awaitEqualRooms();
        String forwardId = forwardEncryptedFile(bob, forwardRoomId, uri);
        waitUntil(() -> Files.exists(getUploadPath("south", uri)));
        waitUntil(() -> carol.get("/rooms/" + forwardRoomId + "/messages?dir=b")
                .toString()
                .contains(uri));

        forwardEncryptedFile(carol, TrainingRun.createRoom(carol, "second forward"), uri);
        waitUntil(() -> Files.exists(getUploadPath("east", uri)));
        alice.sendRequest("PUT", "/rooms/" + roomId + "/redact/" + originalId + "/1", Map.of());
        bob.sendRequest("PUT", "/rooms/" + forwardRoomId + "/redact/" + forwardId + "/1", Map.of());
        waitUntil(() -> Files.notExists(getUploadPath("north", uri)) && Files.notExists(getUploadPath("south", uri)));

        assertThat(downloadFile(carol, uri).body()).isEqualTo(CONTENT);
    }

    @ParameterizedTest
    @CsvSource({"north, false", "east, false", "north, true"})
    void lostUncitedUploadReturnsFromAServerThatHasFetchedIt(String readerServerName, boolean isForwarded)
            throws Exception {
        JsonClient bob = addSouth();
        federation.addServer("east");
        JsonClient carol = federation.registerUser(readerServerName, "carol");
        TrainingRun.joinRoom(carol, roomId, "north");
        // The server log takes no upload over a metered link.
        for (String name : List.of("south", "east")) {
            federation.stopServer(name);
            federation.editConfig(name, "[federation]", "[federation]\nsite = \"hub\"");
            federation.startServer(name);
        }
        federation.stopServer("north");
        federation.editConfig("north", "[federation]", "[federation]\nsite = \"camp\"\nmetered = true");
        // Other servers rarely dial a metered one.
        String seeds = Stream.of("south", "east")
                .map(name -> ServerConfig.load(federation.getConfigFile(name))
                        .federation()
                        .listen())
                .map(address -> '"' + HostAndPort.format(address) + '"')
                .collect(Collectors.joining(", "));
        federation.editConfig("north", "seeds = []", "seeds = [" + seeds + "]");
        federation.startServer("north");
        String uri = uploadFile(alice, CONTENT);
        if (isForwarded) {
            forwardEncryptedFile(alice, roomId, uri);
            awaitEqualRooms();
        }
        assertThat(pollDownloadStatus(bob, uri)).isEqualTo(200);
        assertThat(federation
                        .createAdminClient("north")
                        .get("/status")
                        .at("/server_log/unarchived_uploads")
                        .asInt())
                .isOne();
        federation.stopServer("north");
        Files.delete(getUploadPath("north", uri));

        federation.startServer("north");

        assertThat(pollDownloadStatus(carol, uri)).isEqualTo(200);
        assertThat(downloadFile(carol, uri).body()).isEqualTo(CONTENT);
    }

    @Test
    void memberSuppliesAnUncitedUploadWhileItsOriginIsDown() throws Exception {
        JsonClient bob = addSouth();
        federation.addServer("east");
        JsonClient carol = federation.registerUser("east", "carol");
        TrainingRun.joinRoom(carol, roomId, "north");
        String uri = uploadFile(alice, CONTENT);
        sendEncryptedEvent(Map.of("ciphertext", "AwgA"));
        waitUntil(() -> getSummary("north").equals(getSummary("east")));
        awaitEqualRooms();
        downloadFile(bob, uri);

        federation.stopServer("north");

        assertThat(pollDownloadStatus(carol, uri)).isEqualTo(200);
    }

    @Test
    void redactionOfAnUnverifiedCitationEndsTheRightOnAMemberServer() throws Exception {
        JsonClient bob = addSouth();
        String uri = uploadFile(alice, CONTENT);
        assertThat(downloadFile(bob, uri).statusCode()).isEqualTo(200);
        String eventId = citeFile(alice, roomId, uri);
        awaitEqualRooms();

        alice.sendRequest("PUT", "/rooms/" + roomId + "/redact/" + eventId + "/1", Map.of());
        awaitEqualRooms();

        assertThat(downloadFile(bob, uri).statusCode()).isEqualTo(404);
    }

    @Test
    void redactionEndsTheRightOnAServerThatNeverReceivesTheCitation() throws Exception {
        JsonClient bob = addSouth();
        String uri = uploadFile(alice, CONTENT);
        assertThat(downloadFile(bob, uri).statusCode()).isEqualTo(200);
        String privateRoomId = TrainingRun.createRoom(alice, "private");
        String eventId = citeFile(alice, privateRoomId, uri);

        alice.sendRequest("PUT", "/rooms/" + privateRoomId + "/redact/" + eventId + "/1", Map.of());

        // The name in the URI does not choose the server that is asked.
        waitUntil(() -> assertDoesNotThrow(() -> downloadFile(bob, uri.replace("north", "other")))
                        .statusCode()
                == 404);
        waitUntil(() -> Files.notExists(
                directory.resolve("south/data/media/cache/" + uri.substring(uri.lastIndexOf('/') + 1))));
        federation.stopServer("north");
        assertThat(downloadFile(bob, uri + "?timeout_ms=100").statusCode()).isEqualTo(504);
    }

    @Test
    void serverWithoutTheCitationServesNoRedactedFileInALaterSplit() throws Exception {
        JsonClient bob = addSouth();
        String uri = uploadFile(alice, CONTENT);
        if (downloadFile(bob, uri).statusCode() != 200) {
            throw new IllegalStateException("south has not cached " + uri);
        }
        String privateRoomId = TrainingRun.createRoom(alice, "private");
        String eventId = citeFile(alice, privateRoomId, uri);
        alice.sendRequest("PUT", "/rooms/" + privateRoomId + "/redact/" + eventId + "/1", Map.of());
        sendEncryptedEvent(Map.of("ciphertext", "AwgA"));
        awaitEqualRooms();

        federation.stopServer("north");

        assertThat(downloadFile(bob, uri + "?timeout_ms=100").statusCode())
                .as("download status of the redacted file")
                .isNotEqualTo(200);
    }

    @Test
    void erasureOfAnEncryptedCitationDeletesACopyAfterRestartsOfBothServers() throws Exception {
        JsonClient bob = addSouth();
        String uri = uploadFile(alice, CONTENT);
        String privatePath = "/rooms/" + TrainingRun.createRoom(alice, "private");
        String eventId = alice.sendRequest(
                        "PUT",
                        privatePath + "/send/m.room.encrypted/1",
                        Map.of("org.dunmore.weft.files", List.of(Map.of("url", uri))))
                .get("event_id")
                .stringValue();
        assertThat(downloadFile(bob, uri).statusCode()).isEqualTo(200);
        Path copy = directory.resolve("south/data/media/cache/" + uri.substring(uri.lastIndexOf('/') + 1));
        federation.stopServer("south");
        alice.sendRequest("PUT", privatePath + "/redact/" + eventId + "/1", Map.of());
        // The erasure would abort a download that has begun.
        waitUntil(() -> Files.notExists(getUploadPath("north", uri)));
        assertThat(downloadFile(alice, uri).statusCode()).isEqualTo(404);
        federation.stopServer("north");
        assertThat(copy).exists();

        federation.startServer("north");
        federation.startServer("south");

        waitUntil(() -> Files.notExists(copy));
    }

    @Test
    void smallUploadsEnterTheServerLogWhileAnotherSiteFetchesFiles() throws Exception {
        JsonClient bob = addSouth();
        for (String name : List.of("north", "south")) {
            federation.stopServer(name);
            federation.editConfig(name, "[federation]", "[federation]\nsite = \"" + name + '"');
            federation.startServer(name);
        }
        JsonClient admin = federation.createAdminClient("north");

        int archivedCount = 0;
        for (int uploadCount = 1; uploadCount <= 100 && archivedCount < 10; uploadCount++) {
            String uri = uploadFile(alice, CONTENT);
            waitUntil(() -> assertDoesNotThrow(() -> downloadFile(bob, uri)).statusCode() == 200);
            Thread.sleep(500);
            archivedCount = uploadCount
                    - admin.get("/status").at("/server_log/unarchived_uploads").asInt();
        }

        assertThat(archivedCount).isGreaterThanOrEqualTo(10);
    }

    /** A server of release 0.4.0 asks for no file by its ID, and neither does this release if the URI names itself. */
    @Test
    @ExpectedToFail(value = "no event cites an app's encrypted attachment", withExceptions = AssertionError.class)
    void serverThatFetchesOnlyCitedFilesGetsAnAppsEncryptedAttachment() throws Exception {
        JsonClient bob = addSouth();
        String uri = uploadFile(alice, CONTENT);
        sendEncryptedEvent(Map.of("ciphertext", "AwgA"));
        awaitEqualRooms();

        assertThat(downloadFile(bob, uri.replace("north", "south")).statusCode())
                .isEqualTo(200);
    }

    /** Repeats the download for at least 20 s, or until it succeeds, and returns the last status. */
    private static int pollDownloadStatus(JsonClient user, String uri) throws Exception {
        int status = 0;
        for (int attempt = 0; attempt < 20 && status != 200; attempt++) {
            Thread.sleep(1000);
            status = downloadFile(user, uri + "?timeout_ms=100").statusCode();
        }
        return status;
    }

    private Path getUploadPath(String serverName, String uri) {
        return directory.resolve(serverName + "/data/media/uploads" + uri.substring(uri.lastIndexOf('/')));
    }

    private static String forwardEncryptedFile(JsonClient user, String targetRoomId, String uri) {
        return user.sendRequest(
                        "PUT",
                        "/rooms/" + targetRoomId + "/send/m.room.message/forward",
                        Map.of("msgtype", "m.file", "body", "report", "file", Map.of("url", uri)))
                .path("event_id")
                .asString();
    }

    private String sendEncryptedEvent(Map<String, ?> content) {
        return alice.sendRequest("PUT", "/rooms/" + roomId + "/send/m.room.encrypted/1", content)
                .path("event_id")
                .asString();
    }
}
