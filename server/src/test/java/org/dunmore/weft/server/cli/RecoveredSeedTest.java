package org.dunmore.weft.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.server.cli.LocalFederation.waitUntil;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.dunmore.weft.server.config.HostAndPort;
import org.dunmore.weft.server.config.ServerConfig;
import org.dunmore.weft.server.storage.DataDirectories;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The server east and its only seed south are wiped, and no other server has known east. */
@Tag("slow")
class RecoveredSeedTest extends FederationFixture {
    private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(20);

    @Test
    void waitEndsOnceTheSeedHasRecovered() throws Exception {
        addSouth();
        federation.stopServer("north");
        // No other server can dial north unless it publishes an address.
        federation.editConfig("north", "addresses = []", "addresses = [\"" + getAddress("north") + "\"]");
        federation.addServer("east");
        federation.registerUser("east", "amina");
        destroyData("east");
        destroyData("south");
        String address = getAddress("south");
        Path file = federation.getConfigFile("east");
        Files.writeString(
                file, Files.readString(file).replaceFirst("(?m)^seeds = .*", "seeds = [\"" + address + "\"]"));
        federation.startServer("south");
        federation.startServer("east");
        waitUntil(() -> getStatus("east").path("peers").toString().contains("south")
                && getStatus("east").at("/recovery/uncompared_servers").isEmpty());

        federation.startServer("north");
        waitUntil(() -> !isRecovering("south"));
        long deadlineNanos = System.nanoTime() + RECOVERY_TIMEOUT.toNanos();
        while (isRecovering("east") && System.nanoTime() < deadlineNanos) {
            Thread.sleep(200);
        }

        assertThat(isRecovering("east"))
                .as("recovering, with the status %s", getStatus("east"))
                .isFalse();
    }

    private String getAddress(String serverName) {
        return HostAndPort.format(ServerConfig.load(federation.getConfigFile(serverName))
                .federation()
                .listen());
    }

    private boolean isRecovering(String serverName) {
        return getStatus(serverName).at("/recovery/recovering").asBoolean();
    }

    private JsonNode getStatus(String serverName) {
        return federation.createAdminClient(serverName).get("/status");
    }

    private void destroyData(String serverName) throws Exception {
        federation.stopServer(serverName);
        DataDirectories.deleteDirectory(directory.resolve(serverName).resolve("data"));
    }
}
