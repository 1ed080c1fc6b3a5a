package org.dunmore.weft.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.server.cli.LocalFederation.waitUntil;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DuplicateKeyTest extends FederationFixture {
    @Test
    void cloneIsReportedEverywhereAndARestartIsNot() throws Exception {
        var _ = addSouth();
        for (int restartCount = 0; restartCount < 2; restartCount++) {
            federation.stopServer("north");
            federation.startServer("north");
            TrainingRun.joinRoom(federation.registerUser("north", "user" + restartCount), roomId, "north");
            awaitEqualRooms();
        }
        assertThat(getDuplicatedServers("south")).isEqualTo("[]");

        Path cloneConfig = federation.getConfigFile("clone");
        Files.createDirectory(cloneConfig.getParent());
        try (Stream<Path> files = Files.list(federation.getConfigFile("south").getParent())) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                Files.copy(file, cloneConfig.resolveSibling(file.getFileName()), StandardCopyOption.COPY_ATTRIBUTES);
            }
        }
        Files.writeString(
                cloneConfig, Files.readString(cloneConfig).replaceAll("(?m)^listen = .*", "listen = \"127.0.0.1:0\""));
        federation.startOnFreePorts("clone");

        for (String name : List.of("south", "north", "clone")) {
            waitUntil(() -> getDuplicatedServers(name).equals("[\"south\"]"));
        }
        assertThat(runOn("north", "doctor")).contains("another process uses the key of south");
    }

    private String getDuplicatedServers(String serverName) {
        return federation
                .createAdminClient(serverName)
                .get("/status")
                .path("duplicated_servers")
                .toString();
    }
}
