package org.dunmore.weft.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.dunmore.weft.server.cli.LocalFederation.waitUntil;

import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.dunmore.weft.federation.Protocol;
import org.dunmore.weft.server.ProtocolDecorator;
import org.dunmore.weft.server.Server;
import org.dunmore.weft.server.SystemTime;
import org.dunmore.weft.server.config.ServerConfig;
import org.dunmore.weft.server.storage.DataDirectories;
import org.dunmore.weft.server.storage.StoredRows;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

class DataCommandsTest extends FederationFixture {
    @Test
    void aRestoredServerFetchesWhatItsBackupLacks() throws Exception {
        addSouth();
        JsonNode atBackup = getSummary("north");
        Path backup = directory.resolve("backups/monday");
        assertThat(runOn("north", "backup", backup)).contains(atBackup.path("event_count") + " events in 1 rooms");
        assertThatThrownBy(() -> runOn("north", "backup", backup)).hasMessageContaining("already exists");
        TrainingRun.sendMessages(alice, roomId, 5);
        awaitEqualRooms();
        JsonNode latest = getSummary("north");
        federation.stopServer("north");
        federation.stopServer("south");

        assertThatThrownBy(() -> runOn("south", "restore", backup)).hasMessageContaining("belongs to north");
        assertThat(runOn("south", "verify")).contains(latest.path("event_count") + " events");
        DataDirectories.deleteDirectory(directory.resolve("north/data"));
        runOn("north", "restore", backup);
        federation.startServer("north");
        assertThat(getSummary("north")).isEqualTo(atBackup);
        federation.startServer("south");
        waitUntil(() -> getSummary("north").equals(latest));
    }

    @Test
    void simultaneousBackupsAllSucceed() throws Exception {
        List<Callable<String>> backups = IntStream.range(0, 12)
                .<Callable<String>>mapToObj(
                        index -> () -> runOn("north", "backup", directory.resolve("backup-" + index)))
                .toList();
        try (ExecutorService executor = Executors.newFixedThreadPool(4)) {
            for (Future<String> output : executor.invokeAll(backups)) {
                assertThat(output.get()).contains(getSummary("north").path("event_count") + " events in 1 rooms");
            }
        }
    }

    @Test
    void aRestoreKeepsASymbolicLinkToTheData() throws Exception {
        Path link = directory.resolve("north/data");
        assertThatThrownBy(() -> runOn("north", "backup", link.resolve("backup")))
                .hasMessageContaining("inside data_directory");
        Path backup = directory.resolve("backup");
        runOn("north", "backup", backup);
        TrainingRun.sendMessages(alice, roomId, 1);
        JsonNode expected = getSummary("north");
        federation.stopServer("north");
        Files.createSymbolicLink(link, Files.move(link, directory.resolve("second-disk")));

        runOn("north", "restore", backup);
        assertThat(link).isSymbolicLink();
        federation.startServer("north");
        waitUntil(() -> getSummary("north").equals(expected));
    }

    @Test
    void aDamagedBackupIsRefusedAndTheDataStays() throws Exception {
        Path backup = directory.resolve("backup");
        runOn("north", "backup", backup);
        federation.stopServer("north");
        Path table = DataDirectories.listEntries(backup).stream()
                .filter(file -> file.toString().endsWith(".sst"))
                .findAny()
                .orElseThrow();
        byte[] bytes = Files.readAllBytes(table);
        bytes[100] ^= 1;
        Files.write(table, bytes);
        assertThatThrownBy(() -> runOn("north", "restore", backup)).hasMessageContaining("checksum mismatch");
        assertThat(runOn("north", "verify")).contains("in 1 rooms");
    }

    @Test
    void verifyFindsAnEventWhoseContentChanged() {
        federation.stopServer("north");
        StoredRows.replaceText(directory.resolve("north/data"), "Message", "Massage");
        assertThatThrownBy(() -> runOn("north", "verify")).hasMessageContaining("does not match its hash");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anInternalErrorDiscardsTheUnfinishedTaskAndTheServerRecovers(boolean failsFirstReload) throws Exception {
        JsonNode expected = getSummary("north");
        federation.stopServer("north");
        AtomicBoolean armed = new AtomicBoolean();
        ProtocolDecorator decorator = (node, _) -> (Protocol) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Protocol.class}, (_, method, arguments) -> {
                    if (armed.getAndSet(false)) {
                        node.getRooms().mergeTips(node.getRooms().getRooms().getFirst());
                        throw new IllegalStateException("injected");
                    }
                    return method.invoke(node, arguments);
                });
        AtomicInteger loadCount = new AtomicInteger();
        ProtocolDecorator failingDecorator = (node, setup) -> {
            if (loadCount.incrementAndGet() == 2 && failsFirstReload) {
                throw new IllegalStateException("injected into the reload");
            }
            return decorator.decorateNode(node, setup);
        };
        try (var _ = Server.start(
                ServerConfig.load(federation.getConfigFile("north")), new SystemTime(), failingDecorator)) {
            armed.set(true);
            waitUntil(() ->
                    String.valueOf(catchThrowable(() -> getSummary("north"))).contains("recovering"));
            waitUntil(() -> getSummary("north").equals(expected));
            TrainingRun.sendMessages(alice, roomId, 1);
        }
    }
}
