package org.dunmore.weft.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.server.cli.LocalFederation.waitUntil;
import static org.dunmore.weft.server.cli.MediaTest.citeFile;
import static org.dunmore.weft.server.cli.MediaTest.downloadFile;
import static org.dunmore.weft.server.cli.MediaTest.uploadFile;

import java.nio.file.Files;
import java.util.Map;
import org.dunmore.weft.server.config.ServerConfig;
import org.dunmore.weft.server.storage.DataDirectories;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The events that an alias gives a service after a wipe. One filter selects both its transactions and its files. */
@Tag("slow")
class ServiceAliasWipeTest extends FederationFixture {
    private static final String TOKEN = "token-of-the-service";

    @Test
    void newEventIsInAPeriodThatStartedAtALostEvent() throws Exception {
        federation.stopServer("north");
        Files.writeString(federation.getConfigFile("north").resolveSibling("sms.yaml"), """
                {id: sms, url: null, as_token: %s, hs_token: token-of-the-server, sender_localpart: sms,
                 namespaces: {aliases: [{exclusive: false, regex: "#sms_.*"}]}}
                """.formatted(TOKEN));
        federation.editConfig("north", "[client]", "[client]\napplication_service_files = [\"sms.yaml\"]");
        federation.startServer("north");
        addSouth();
        federation.addServer("east");
        waitUntil(() -> getLogStatus().path("replicas").size() == 2);
        federation.stopServer("south");
        for (int index = 0; index < 20; index++) {
            alice.sendRequest(
                    "PUT",
                    "/rooms/" + roomId + "/send/m.room.message/lost" + index,
                    Map.of("msgtype", "m.text", "body", "lost"));
        }
        alice.sendRequest("PUT", "/directory/room/%23sms_ward:north", Map.of("room_id", roomId));
        waitUntil(() -> getLogStatus().path("uncopied_records").isEmpty());
        federation.stopServer("north");
        DataDirectories.deleteDirectory(
                ServerConfig.load(federation.getConfigFile("north")).dataDirectory());
        federation.startServer("south");
        federation.startServer("north");
        waitUntil(() -> alice.get("/directory/room/%23sms_ward:north").has("room_id"));
        awaitEqualRooms();

        String uri = uploadFile(alice, MediaTest.createContent(1000));
        citeFile(alice, roomId, uri);
        JsonClient service = federation.createClient("north", TOKEN);
        int status = 503;
        for (int attempt = 0; attempt < 300 && status == 503; attempt++) {
            Thread.sleep(100);
            status = downloadFile(service, uri).statusCode();
        }

        assertThat(status).as("status of the service's download").isEqualTo(200);
    }

    private JsonNode getLogStatus() {
        return federation.createAdminClient("north").get("/status").path("server_log");
    }
}
