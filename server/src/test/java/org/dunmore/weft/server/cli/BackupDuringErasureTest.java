package org.dunmore.weft.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.server.cli.LocalFederation.waitUntil;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.sun.net.httpserver.HttpServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.dunmore.weft.server.config.HostAndPort;
import org.dunmore.weft.server.config.ServerConfig;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class BackupDuringErasureTest extends FederationFixture {
    /** A proxy of the admin API places the upload directly before the backup's checkpoint, and the erasure directly after it. */
    @Test
    void uploadThatIsErasedDuringABackupIsNotReportedAsMissing() throws Exception {
        HttpServer proxy = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        proxy.createContext("/", exchange -> {
            JsonNode response = exchange.getRequestMethod().equals("POST")
                    ? assertDoesNotThrow(this::createCheckpointWithErasedUpload)
                    : federation.createAdminClient("north").get("/status");
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(response.toString().getBytes(UTF_8));
            exchange.close();
        });
        Path file = federation.getConfigFile("north");
        Path proxiedFile = Files.writeString(
                file.resolveSibling("proxied.toml"),
                Files.readString(file)
                        .replace(
                                HostAndPort.format(
                                        ServerConfig.load(file).admin().listen()),
                                HostAndPort.format(proxy.getAddress())));

        proxy.start();
        String output;
        try {
            output = LocalFederation.runCommand("backup", directory.resolve("backup"), "--config", proxiedFile);
        } finally {
            proxy.stop(0);
        }

        assertThat(output.contains("missing")).as("a warning in: %s", output).isFalse();
    }

    private JsonNode createCheckpointWithErasedUpload() throws Exception {
        String uri = MediaTest.uploadFile(alice, MediaTest.createContent(1000));
        String eventId = MediaTest.citeFile(alice, roomId, uri);
        JsonNode checkpoint = federation.createAdminClient("north").postWithoutTimeout("/checkpoints");
        alice.sendRequest("PUT", "/rooms/" + roomId + "/redact/" + eventId + "/1", Map.of());
        Path upload = directory.resolve("north/data/media/uploads").resolve(uri.substring(uri.lastIndexOf('/') + 1));
        waitUntil(() -> Files.notExists(upload));
        return checkpoint;
    }
}
