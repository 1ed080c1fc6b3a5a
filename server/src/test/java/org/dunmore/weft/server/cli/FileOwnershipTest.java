package org.dunmore.weft.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.dunmore.weft.server.storage.DataDirectories;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

@EnabledIfSystemProperty(named = "user.name", matches = "root")
class FileOwnershipTest extends FederationFixture {
    @Test
    void rootCreatesNoFilesInAnotherUsersDirectory() throws Exception {
        Path backup = directory.resolve("backup");
        runOn("north", "backup", backup);
        federation.stopServer("north");
        Path serverDirectory = directory.resolve("north");
        Path dataDirectory = serverDirectory.resolve("data");
        var owner = FileSystems.getDefault().getUserPrincipalLookupService().lookupPrincipalByName("nobody");
        Files.setOwner(serverDirectory, owner);
        Files.setOwner(dataDirectory, owner);
        List<Path> serverFiles = DataDirectories.listEntries(serverDirectory);
        List<Path> dataFiles = DataDirectories.listEntries(dataDirectory);

        Path newDirectory = serverDirectory.resolve("new");
        List<Runnable> commands = List.of(
                () -> runOn("north", "verify"),
                () -> runOn("north", "backup", newDirectory),
                () -> runOn("north", "restore", backup),
                () -> runOn("north", "server"),
                () -> LocalFederation.runCommand("init", "east", "--dir", newDirectory),
                () -> LocalFederation.runCommand("key", "request", "north", "--output", newDirectory));
        for (Runnable command : commands) {
            assertThatThrownBy(command::run).hasMessageContaining("sudo -u nobody");
        }
        assertThat(DataDirectories.listEntries(serverDirectory)).isEqualTo(serverFiles);
        assertThat(DataDirectories.listEntries(dataDirectory)).isEqualTo(dataFiles);
    }
}
