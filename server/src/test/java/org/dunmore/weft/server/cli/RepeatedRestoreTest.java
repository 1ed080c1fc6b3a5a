package org.dunmore.weft.server.cli;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.dunmore.weft.server.cli.LocalFederation.waitUntil;

import java.util.List;
import java.util.Map;
import org.dunmore.weft.server.config.HostAndPort;
import org.dunmore.weft.server.config.ServerConfig;
import org.dunmore.weft.server.storage.DataDirectories;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** North and south lose their disks. Only south, which stores north's server log, has backups. */
@Tag("slow")
class RepeatedRestoreTest extends FederationFixture {
    @Test
    void restoreOfTheLatestBackupOverAnOldOneRevivesNoLogin() throws Exception {
        federation.addServer("south");
        String address = HostAndPort.format(ServerConfig.load(federation.getConfigFile("south"))
                .federation()
                .listen());
        federation.editConfig("north", "seeds = []", "seeds = [\"" + address + "\"]");
        JsonClient revoked = federation.registerUser("north", "revoked");
        createReplicaBackup("old");
        revoked.sendRequest("POST", "/logout", Map.of());
        createReplicaBackup("latest");
        for (String serverName : List.of("north", "south")) {
            federation.stopServer(serverName);
            DataDirectories.deleteDirectory(directory.resolve(serverName + "/data"));
        }

        runOn("south", "restore", directory.resolve("old"));
        runOn("south", "restore", directory.resolve("latest"));
        federation.startServer("south");
        federation.startServer("north");
        alice.get("/account/whoami");

        assertThatThrownBy(() -> revoked.get("/account/whoami")).hasMessageContaining("token");
    }

    private void createReplicaBackup(String name) throws InterruptedException {
        waitUntil(() -> {
            JsonNode log = federation.createAdminClient("north").get("/status").path("server_log");
            return log.at("/replicas/0/current").asBoolean(false)
                    && log.path("uncopied_records").isEmpty();
        });
        runOn("south", "backup", directory.resolve(name));
    }
}
