package org.dunmore.weft.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.server.cli.MediaTest.citeFile;
import static org.dunmore.weft.server.cli.MediaTest.downloadFile;
import static org.dunmore.weft.server.cli.MediaTest.uploadFile;

import java.io.IOException;
import java.nio.file.Files;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The files of an application service. */
@Tag("slow")
class ServiceMediaTest extends FederationFixture {
    private static final String TOKEN = "token-of-the-service";
    private static final byte[] CONTENT = MediaTest.createContent(1000);

    private JsonClient service;

    @BeforeEach
    void registerService() throws IOException {
        federation.stopServer("north");
        Files.writeString(federation.getConfigFile("north").resolveSibling("sms.yaml"), """
                {id: sms, url: null, as_token: %s, hs_token: token-of-the-server, sender_localpart: sms,
                 namespaces: {users: [{exclusive: true, regex: "@sms_"}], rooms: [{exclusive: false, regex: "%s"}]}}
                """.formatted(TOKEN, roomId));
        federation.editConfig("north", "[client]", "[client]\napplication_service_files = [\"sms.yaml\"]");
        federation.startServer("north");
        service = federation.createClient("north", TOKEN);
    }

    @Test
    void serviceGetsOnlyTheFilesOfTheEventsThatItReceives() throws Exception {
        String uri = uploadFile(alice, CONTENT);
        citeFile(alice, TrainingRun.createRoom(alice, "private"), uri);
        assertThat(downloadFile(service, uri).statusCode()).isEqualTo(404);

        citeFile(alice, roomId, uri);

        assertThat(downloadFile(service, uri).body()).isEqualTo(CONTENT);
    }

    @Test
    void userOfAServiceCitesAnUploadOfItsSender() throws Exception {
        JsonClient phone = registerServiceUser("sms_Phone");
        TrainingRun.joinRoom(phone, roomId, "north");
        String uri = uploadFile(service, CONTENT);

        citeFile(phone, roomId, uri);

        assertThat(downloadFile(alice, uri).body()).isEqualTo(CONTENT);
        assertThat(downloadFile(federation.registerUser("north", "carol"), uri).statusCode())
                .isEqualTo(404);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void redactionEndsTheRightToAnUploadOfAnotherUserOfTheService(boolean isCitedBySender) throws Exception {
        JsonClient author = isCitedBySender ? service : registerServiceUser("sms_author");
        TrainingRun.joinRoom(author, roomId, "north");
        String uri = uploadFile(registerServiceUser("sms_uploader"), CONTENT);
        String eventId = citeFile(author, roomId, uri);
        assertThat(downloadFile(alice, uri).body()).isEqualTo(CONTENT);

        author.sendRequest("PUT", "/rooms/" + roomId + "/redact/" + eventId + "/1", Map.of());

        assertThat(downloadFile(alice, uri).statusCode()).isEqualTo(404);
    }

    @Test
    void serviceIsNotTheUploaderOfAFileOfAnotherUser() throws Exception {
        JsonClient author = registerServiceUser("sms_author");
        TrainingRun.joinRoom(author, roomId, "north");
        String uri = uploadFile(alice, CONTENT);
        citeFile(alice, TrainingRun.createRoom(alice, "private"), uri);

        citeFile(author, roomId, uri);

        assertThat(downloadFile(author, uri).statusCode()).isEqualTo(404);
    }

    private JsonClient registerServiceUser(String username) {
        return federation.createClient(
                "north",
                service.post("/register", Map.of("type", "m.login.application_service", "username", username))
                        .path("access_token")
                        .asString());
    }
}
