package org.dunmore.weft.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.server.cli.MediaTest.citeFile;
import static org.dunmore.weft.server.cli.MediaTest.downloadFile;
import static org.dunmore.weft.server.cli.MediaTest.uploadFile;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The events that an alias gives a service after a restore. One filter selects both its transactions and its files. */
@Tag("slow")
class ServiceAliasRestoreTest extends FederationFixture {
    private static final String TOKEN = "token-of-the-service";
    private static final String ALIAS_PATH = "/directory/room/%23sms_ward:north";
    private static final byte[] CONTENT = MediaTest.createContent(1000);

    @BeforeEach
    void registerService() throws IOException {
        federation.stopServer("north");
        Files.writeString(federation.getConfigFile("north").resolveSibling("sms.yaml"), """
                {id: sms, url: null, as_token: %s, hs_token: token-of-the-server, sender_localpart: sms,
                 namespaces: {aliases: [{exclusive: false, regex: "#sms_.*"}]}}
                """.formatted(TOKEN));
        federation.editConfig("north", "[client]", "[client]\napplication_service_files = [\"sms.yaml\"]");
        federation.startServer("north");
    }

    @Test
    void restoreGivesNoEventFromAfterTheDeletionOfTheAlias() throws Exception {
        alice.sendRequest("PUT", ALIAS_PATH, Map.of("room_id", roomId));
        runOn("north", "backup", directory.resolve("backup"));
        alice.sendRequest("DELETE", ALIAS_PATH, null);
        String uri = uploadFile(alice, CONTENT);
        citeFile(alice, roomId, uri);

        restoreBackup(uri);

        assertThat(downloadFile(federation.createClient("north", TOKEN), uri).statusCode())
                .isEqualTo(404);
    }

    @Test
    void restoreGivesNoEventFromBeforeTheCreationOfTheAlias() throws Exception {
        String uri = uploadFile(alice, CONTENT);
        citeFile(alice, roomId, uri);
        runOn("north", "backup", directory.resolve("backup"));
        alice.sendRequest("PUT", ALIAS_PATH, Map.of("room_id", roomId));

        restoreBackup(uri);

        assertThat(downloadFile(federation.createClient("north", TOKEN), uri).statusCode())
                .isEqualTo(404);
    }

    @Test
    void restoreKeepsBothPeriodsOfAnAliasThatWasCreatedAgain() throws Exception {
        alice.sendRequest("PUT", ALIAS_PATH, Map.of("room_id", roomId));
        runOn("north", "backup", directory.resolve("backup"));
        String firstUri = citeNewFile();
        alice.sendRequest("DELETE", ALIAS_PATH, null);
        String unbridgedUri = citeNewFile();
        alice.sendRequest("PUT", ALIAS_PATH, Map.of("room_id", roomId));
        String lastUri = citeNewFile();

        restoreBackup(lastUri);

        JsonClient service = federation.createClient("north", TOKEN);
        assertThat(List.of(
                        downloadFile(service, firstUri).statusCode(),
                        downloadFile(service, unbridgedUri).statusCode(),
                        downloadFile(service, lastUri).statusCode()))
                .containsExactly(200, 404, 200);
    }

    private String citeNewFile() throws Exception {
        String uri = uploadFile(alice, CONTENT);
        citeFile(alice, roomId, uri);
        return uri;
    }

    /** Returns once the event that cites {@code uri} is back. */
    private void restoreBackup(String uri) throws Exception {
        federation.stopServer("north");
        runOn("north", "restore", directory.resolve("backup"));
        federation.startServer("north");
        LocalFederation.waitUntil(() ->
                alice.get("/rooms/" + roomId + "/messages?dir=b").toString().contains(uri));
    }
}
