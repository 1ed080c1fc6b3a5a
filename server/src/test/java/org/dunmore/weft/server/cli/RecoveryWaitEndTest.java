package org.dunmore.weft.server.cli;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.dunmore.weft.server.cli.LocalFederation.waitUntil;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.dunmore.weft.server.config.HostAndPort;
import org.dunmore.weft.server.config.ServerConfig;
import org.dunmore.weft.server.storage.DataDirectories;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What ends the wait of a server whose disk was lost, and whose only replica is stopped. */
@Tag("slow")
class RecoveryWaitEndTest extends FederationFixture {
    @Test
    void acceptedLossEndsALostLogin() throws Exception {
        addSouth();
        awaitReplication("north");
        runOn("north", "backup", directory.resolve("backup"));
        String token = federation.registerUser("north", "amina").token();
        federation.stopServer("south");
        destroyData("north");
        runOn("north", "restore", directory.resolve("backup"));
        federation.startServer("north");

        runOn("north", "accept-data-loss");
        waitUntil(() -> federation
                .createAdminClient("north")
                .get("/status")
                .at("/server_log/complete")
                .asBoolean());

        assertThatThrownBy(() -> federation.createClient("north", token).get("/account/whoami"))
                .hasMessageContaining("the access token is not valid");
    }

    @Test
    void wipedSeedDoesNotEndTheWait() throws Exception {
        addSouth();
        federation.addServer("east");
        federation.registerUser("east", "amina");
        waitUntil(() -> federation
                        .createAdminClient("east")
                        .get("/status")
                        .at("/server_log/replicas")
                        .size()
                == 2);
        awaitReplication("east");
        federation.stopServer("north");
        destroyData("east");
        destroyData("south");
        String address = HostAndPort.format(ServerConfig.load(federation.getConfigFile("south"))
                .federation()
                .listen());
        Path file = federation.getConfigFile("east");
        Files.writeString(
                file, Files.readString(file).replaceFirst("(?m)^seeds = .*", "seeds = [\"" + address + "\"]"));

        federation.startServer("south");
        federation.startServer("east");

        assertThatThrownBy(() -> federation.registerUser("east", "amina")).hasMessageContaining("retry later");
    }

    private void awaitReplication(String serverName) throws InterruptedException {
        waitUntil(
                () -> federation
                        .createAdminClient(serverName)
                        .get("/status")
                        .at("/server_log/replicas")
                        .findValuesAsString("current")
                        .stream()
                        .distinct()
                        .toList()
                        .equals(List.of("true")));
    }

    private void destroyData(String serverName) throws Exception {
        federation.stopServer(serverName);
        DataDirectories.deleteDirectory(directory.resolve(serverName).resolve("data"));
    }
}
