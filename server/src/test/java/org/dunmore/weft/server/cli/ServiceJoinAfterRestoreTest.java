package org.dunmore.weft.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.server.cli.LocalFederation.waitUntil;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.dunmore.weft.core.codec.Json;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The transactions of a service that follows a room by an alias, while the server log is incomplete. */
@Tag("slow")
class ServiceJoinAfterRestoreTest extends FederationFixture {
    private static final String TOKEN = "token-of-the-service";

    private final Set<String> receivedBodies = ConcurrentHashMap.newKeySet();
    private HttpServer service;

    @BeforeEach
    void startService() throws IOException {
        service = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
            Json.MAPPER
                    .readTree(exchange.getRequestBody().readAllBytes())
                    .path("events")
                    .forEach(event ->
                            receivedBodies.add(event.at("/content/body").asString("")));
            exchange.sendResponseHeaders(200, 2);
            exchange.getResponseBody().write("{}".getBytes(UTF_8));
            exchange.close();
        });
        service.start();
        federation.stopServer("north");
        Files.writeString(federation.getConfigFile("north").resolveSibling("sms.yaml"), """
                {id: sms, url: "http://127.0.0.1:%d", as_token: %s, hs_token: token-of-the-server, sender_localpart: sms,
                 namespaces: {aliases: [{exclusive: false, regex: "#sms_.*"}]}}
                """.formatted(
                        service.getAddress().getPort(), TOKEN));
        federation.editConfig("north", "[client]", "[client]\napplication_service_files = [\"sms.yaml\"]");
        federation.startServer("north");
    }

    @AfterEach
    void stopService() {
        service.stop(0);
    }

    @Test
    void joinOfAServiceUserSkipsNoWaitingMessage() throws Exception {
        JsonClient bob = addSouth();
        federation.addServer("east");
        alice.sendRequest("PUT", "/directory/room/%23sms_ward:north", Map.of("room_id", roomId));
        sendMessage(bob, "bridged");
        waitUntil(() -> receivedBodies.contains("bridged"));
        waitUntil(() -> federation
                        .createAdminClient("north")
                        .get("/status")
                        .at("/server_log/replicas")
                        .size()
                == 2);
        runOn("north", "backup", directory.resolve("backup"));
        federation.stopServer("north");
        federation.stopServer("east");
        runOn("north", "restore", directory.resolve("backup"));
        federation.startServer("north");
        sendMessage(bob, "waiting");
        awaitEqualRooms();

        TrainingRun.joinRoom(federation.createClient("north", TOKEN), roomId, "north");
        federation.startServer("east");
        awaitEqualRooms();
        sendMessage(bob, "later");

        waitUntil(() -> receivedBodies.contains("later"));
        assertThat(receivedBodies).contains("waiting");
    }

    private void sendMessage(JsonClient sender, String body) {
        sender.sendRequest(
                "PUT", "/rooms/" + roomId + "/send/m.room.message/" + body, Map.of("msgtype", "m.text", "body", body));
    }
}
