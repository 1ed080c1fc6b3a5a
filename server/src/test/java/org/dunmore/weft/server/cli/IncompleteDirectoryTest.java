package org.dunmore.weft.server.cli;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.dunmore.weft.server.cli.LocalFederation.waitUntil;

import java.nio.file.Files;
import org.dunmore.weft.server.storage.DataDirectories;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** After a dead disk, the directory of a server lacks its only replica, which is stopped. */
@Tag("slow")
class IncompleteDirectoryTest extends FederationFixture {
    @Test
    void newNeighborDoesNotEndTheWaitForASeed() throws Exception {
        addSouth();
        awaitReplication("south");
        federation.stopServer("north");
        destroyData("south");
        federation.startServer("south");

        federation.addServer("east");

        assertThatThrownBy(() -> federation.registerUser("south", "bob")).hasMessageContaining("retry later");
    }

    @Test
    void backupFromBeforeTheFirstContactDoesNotEndTheWait() throws Exception {
        runOn("north", "backup", directory.resolve("backup"));
        federation.registerUser("north", "nurse");
        addSouth();
        awaitReplication("north");
        federation.stopServer("south");
        destroyData("north");

        runOn("north", "restore", directory.resolve("backup"));
        federation.startServer("north");

        assertThatThrownBy(() -> federation.registerUser("north", "nurse")).hasMessageContaining("retry later");
    }

    @Test
    @ExpectedToFail(
            value = "weft init of 0.4.0 leaves nothing that tells a first start from a wipe",
            withExceptions = AssertionError.class)
    void firstStartAfterAnEarlierInitIsNoLoss() throws Exception {
        addSouth();
        federation.stopServer("south");
        federation.initializeServer("east");
        Files.delete(directory.resolve("east/first-start"));

        federation.startOnFreePorts("east");

        assertThatCode(() -> federation.registerUser("east", "amina")).doesNotThrowAnyException();
    }

    private void awaitReplication(String serverName) throws InterruptedException {
        waitUntil(() -> federation
                .createAdminClient(serverName)
                .get("/status")
                .at("/server_log/replicas/0/current")
                .asBoolean(false));
    }

    private void destroyData(String serverName) throws Exception {
        federation.stopServer(serverName);
        DataDirectories.deleteDirectory(directory.resolve(serverName).resolve("data"));
    }
}
