package org.dunmore.weft.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.server.cli.LocalFederation.waitUntil;
import static org.dunmore.weft.server.cli.MediaTest.citeFile;
import static org.dunmore.weft.server.cli.MediaTest.downloadFile;
import static org.dunmore.weft.server.cli.MediaTest.uploadFile;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Map;
import org.dunmore.weft.core.codec.Json;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The files that only ciphertext names. */
@Tag("slow")
class UncitedMediaTest extends FederationFixture {
    private static final byte[] CONTENT = MediaTest.createContent(300_000);

    @Test
    void encryptedEventNamesNoUploadAndItsErasureDeletesNone() throws Exception {
        JsonClient bob = addSouth();
        HttpRequest upload = HttpRequest.newBuilder(URI.create(alice.baseUrl()).resolve("/_matrix/media/v3/upload"))
                .header("authorization", "Bearer " + alice.token())
                .header("content-type", "application/octet-stream")
                .POST(HttpRequest.BodyPublishers.ofByteArray(CONTENT))
                .build();
        String uri;
        try (HttpClient http =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
            uri = Json.MAPPER
                    .readTree(http.send(upload, HttpResponse.BodyHandlers.ofString())
                            .body())
                    .path("content_uri")
                    .asString();
        }

        String eventId = sendEncryptedEvent(Map.of("ciphertext", "AwgA"));
        assertThat(alice.get("/rooms/" + roomId + "/event/" + eventId).toString())
                .doesNotContain("mxc:");
        alice.sendRequest("PUT", "/rooms/" + roomId + "/redact/" + eventId + "/1", Map.of());
        runOn("north", "erase");

        assertThat(downloadFile(bob, uri).body()).isEqualTo(CONTENT);
    }

    @Test
    void uncitedUploadIsServedByItsIdAfterRestartsAndFromTheCacheInASplit() throws Exception {
        JsonClient bob = addSouth();
        JsonClient carol = federation.registerUser("north", "carol");
        String uri = uploadFile(alice, CONTENT);
        federation.stopServer("north");
        assertThat(downloadFile(bob, uri + "?timeout_ms=500").statusCode()).isEqualTo(504);
        federation.startServer("north");

        assertThat(downloadFile(bob, uri + "?timeout_ms=120000").body()).isEqualTo(CONTENT);
        assertThat(downloadFile(carol, uri).body()).isEqualTo(CONTENT);

        federation.stopServer("north");
        federation.stopServer("south");
        federation.startServer("south");
        assertThat(downloadFile(bob, uri).body()).isEqualTo(CONTENT);
    }

    @Test
    void onlyTheUploadersCleartextCitationEndsTheRightByIdAndItsRedactionRestoresNone() throws Exception {
        JsonClient bob = addSouth();
        JsonClient carol = federation.registerUser("north", "carol");
        String uri = uploadFile(alice, CONTENT);
        String carolRoomId = TrainingRun.createRoom(carol, "other");
        carol.sendRequest(
                "PUT", "/rooms/" + carolRoomId + "/redact/" + citeFile(carol, carolRoomId, uri) + "/1", Map.of());
        runOn("north", "erase");
        assertThat(downloadFile(carol, uri).body()).isEqualTo(CONTENT);

        String privateRoomId = TrainingRun.createRoom(alice, "private");
        String eventId = citeFile(alice, privateRoomId, uri);
        assertThat(downloadFile(bob, uri).statusCode()).isEqualTo(404);
        alice.sendRequest("PUT", "/rooms/" + privateRoomId + "/redact/" + eventId + "/1", Map.of());

        assertThat(downloadFile(bob, uri).statusCode()).isEqualTo(404);
        assertThat(downloadFile(carol, uri).statusCode()).isEqualTo(404);
    }

    @Test
    void appCanForwardAnAttachmentThatAnEncryptedEventCitesUntilThatIsRedacted() throws Exception {
        federation.addServer("south");
        JsonClient bob = federation.registerUser("south", "bob");
        TrainingRun.joinRoom(bob, TrainingRun.createRoom(alice, "other"), "north");
        String uri = uploadFile(alice, CONTENT);
        String eventId = sendEncryptedEvent(Map.of("org.dunmore.weft.files", List.of(Map.of("url", uri))));
        JsonClient carol = federation.registerUser("north", "carol");
        assertThat(downloadFile(bob, uri).body()).isEqualTo(CONTENT);

        alice.sendRequest("PUT", "/rooms/" + roomId + "/redact/" + eventId + "/1", Map.of());

        assertThat(downloadFile(carol, uri).statusCode()).isEqualTo(404);
    }

    @Test
    void operatorErasesOnlyTheOldUncitedUploadsOfOneUser() throws Exception {
        JsonClient bob = addSouth();
        JsonClient carol = federation.registerUser("north", "carol");
        String uri = uploadFile(alice, CONTENT);
        String citedUri = uploadFile(alice, CONTENT);
        String carolUri = uploadFile(carol, CONTENT);
        citeFile(alice, roomId, citedUri);
        assertThat(downloadFile(bob, uri).body()).isEqualTo(CONTENT);

        assertThat(runOn("north", "erase", "--uploads-of", "@alice:north", "--before", "2020-01-01"))
                .contains("Erased 0 uploads");
        assertThat(runOn("north", "erase", "--uploads-of", "@alice:north", "--before", "9999-01-01"))
                .contains("Erased 1 uploads");

        assertThat(downloadFile(alice, uri).statusCode()).isEqualTo(404);
        waitUntil(() -> assertDoesNotThrow(() -> downloadFile(bob, uri)).statusCode() == 404);
        assertThat(downloadFile(bob, citedUri).body()).isEqualTo(CONTENT);
        assertThat(downloadFile(bob, carolUri).body()).isEqualTo(CONTENT);
    }

    private String sendEncryptedEvent(Map<String, ?> content) {
        return alice.sendRequest("PUT", "/rooms/" + roomId + "/send/m.room.encrypted/1", content)
                .path("event_id")
                .asString();
    }
}
