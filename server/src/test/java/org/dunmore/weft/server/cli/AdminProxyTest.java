package org.dunmore.weft.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.server.config.HostAndPort;
import org.dunmore.weft.server.config.ServerConfig;
import org.dunmore.weft.server.media.MediaDirectory;
import org.dunmore.weft.server.storage.DataDirectories;
import org.dunmore.weft.server.storage.Database;
import org.dunmore.weft.server.storage.OverlayStore;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Runs commands through a proxy of the admin API, which changes a response or acts just before it. */
class AdminProxyTest extends FederationFixture {
    @Test
    void doctorReadsTheStatusOfDataFormat3() throws Exception {
        ObjectNode status = (ObjectNode) federation.createAdminClient("north").get("/status");
        status.remove(List.of("wire_format", "other_wire_formats", "recovery"));

        assertThat(runThroughProxy("/status", () -> status, "doctor")).contains("peers");
    }

    @Test
    void doctorWarnsOfFewDaysOfDiskLeft() throws Exception {
        ObjectNode status = (ObjectNode) federation.createAdminClient("north").get("/status");
        assertThat(status.get("disk_days_left").isNull()).isTrue();
        status.put("disk_free_bytes", 20L << 30).put("disk_days_left", 3.5);

        assertThat(runThroughProxy("/status", () -> status, "doctor"))
                .containsPattern("warning +disk +20480 MiB free, enough for 3.5 days");
    }

    @Test
    void backupDoesNotReportAFileThatIsErasedAfterItsCheckpoint() throws Exception {
        assertThat(createBackupDuringAnErasure()).contains("Saved").doesNotContain("Warning");
        assertThatThrownBy(() -> runOn("north", "backup", directory.resolve("second")))
                .hasMessageContainingAll("Saved", "1 uploaded files are missing");
    }

    @Test
    void backupHoldsAListedFileThatIsErasedAfterItsCheckpoint() throws Exception {
        createBackupDuringAnErasure();

        Path backup = directory.resolve("first");
        ServerConfig config = ServerConfig.load(federation.getConfigFile("north"));
        try (Database database = Database.openForSalvage(backup)) {
            assertThat(new MediaDirectory(backup).listMissingUploads(new OverlayStore(database), config.media()))
                    .isEmpty();
        }
    }

    @Test
    void backupHoldsNoFileThatIsErasedBeforeItsCheckpoint() throws Exception {
        JsonClient admin = federation.createAdminClient("north");
        Path file = Files.createDirectories(directory.resolve("north/data/media/uploads"))
                .resolve("A".repeat(43));
        Files.writeString(file, "secret");
        Callable<JsonNode> handler = () -> {
            Files.delete(file);
            return admin.post("/checkpoints", Map.of());
        };

        runThroughProxy("/checkpoints", handler, "backup", directory.resolve("first"));

        assertThat(new MediaDirectory(directory.resolve("first")).listUploadIds())
                .isEmpty();
    }

    private String createBackupDuringAnErasure() throws IOException {
        JsonClient admin = federation.createAdminClient("north");
        ServerConfig config = ServerConfig.load(federation.getConfigFile("north"));
        JsonClient.forAddress(config.client().listen(), "/_matrix/media/v3", alice.token())
                .postBytes("/upload", new byte[100]);
        Path file = DataDirectories.listEntries(config.dataDirectory().resolve("media/uploads"))
                .getFirst();
        Callable<JsonNode> handler = () -> {
            JsonNode checkpoint = admin.post("/checkpoints", Map.of());
            Files.delete(file);
            return checkpoint;
        };

        return runThroughProxy("/checkpoints", handler, "backup", directory.resolve("first"));
    }

    /** Requests for other paths than {@code path} get the server's status. */
    private String runThroughProxy(String path, Callable<JsonNode> handler, Object... arguments) throws IOException {
        JsonNode status = federation.createAdminClient("north").get("/status");
        HttpServer proxy = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        proxy.createContext("/", exchange -> {
            try (exchange) {
                byte[] body = Json.MAPPER.writeValueAsBytes(
                        exchange.getRequestURI().getPath().endsWith(path) ? handler.call() : status);
                exchange.sendResponseHeaders(200, body.length);
                exchange.getResponseBody().write(body);
            } catch (Exception e) {
                throw new IOException(e);
            }
        });
        String adminAddress = HostAndPort.format(
                ServerConfig.load(federation.getConfigFile("north")).admin().listen());
        String proxyAddress = HostAndPort.format(proxy.getAddress());
        federation.editConfig("north", adminAddress, proxyAddress);
        proxy.start();
        try {
            return runOn("north", arguments);
        } finally {
            proxy.stop(0);
            federation.editConfig("north", proxyAddress, adminAddress);
        }
    }
}
