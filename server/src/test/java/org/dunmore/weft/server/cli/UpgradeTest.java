package org.dunmore.weft.server.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.server.cli.LocalFederation.waitUntil;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.config.ConfigException;
import org.dunmore.weft.server.config.HostAndPort;
import org.dunmore.weft.server.config.ServerConfig;
import org.dunmore.weft.server.storage.DataDirectories;
import org.dunmore.weft.server.storage.Database;
import org.dunmore.weft.server.storage.OverlayStore;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** Opens what the releases with data formats 3 and 5 to 8 wrote. scripts/create-upgrade-fixture.py made the archives. */
@Tag("slow")
class UpgradeTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({
        "format-3, 2, true, false",
        "format-3, 2, true, true",
        "format-3, 2, false, true",
        "format-5-damaged, 4, true, false",
        "format-5-damaged, 4, true, true",
        "format-5-damaged, 4, false, true",
        "format-6, 2, true, false",
        "format-6, 2, true, true",
        "format-6, 2, false, true",
        "format-7, 2, true, false",
        "format-7, 2, true, true",
        "format-7, 2, false, true",
        "format-8, 2, true, false",
        "format-8, 2, true, true",
        "format-8, 2, false, true"
    })
    void dataOfAnEarlierReleaseOpensWhole(String archiveName, int roomCount, boolean hasData, boolean fromBackup)
            throws Exception {
        extractFixture(archiveName);
        JsonNode expected = Json.MAPPER.readTree(directory.resolve("expected.json"));
        String roomId = expected.path("room_id").asString();
        try (LocalFederation federation = new LocalFederation(directory)) {
            Path config = federation.getConfigFile("north");
            Files.writeString(config, Files.readString(config).replaceAll("127\\.0\\.0\\.1:[0-9]+", "127.0.0.1:0"));
            if (!hasData) {
                DataDirectories.deleteDirectory(directory.resolve("north/data"));
                LocalFederation.runCommand("restore", directory.resolve("backup"), "--config", config);
            } else if (fromBackup) {
                assertThat(LocalFederation.runCommand("restore", directory.resolve("backup"), "--config", config))
                        .contains("accounts, logins, tokens, revocations and uploads are kept");
            }
            assertThat(LocalFederation.runCommand("verify", "--config", config)).contains("in " + roomCount + " rooms");
            federation.startOnFreePorts("north");
            if (!hasData) {
                // No other server runs, so the list of rooms would wait for one.
                LocalFederation.runCommand("accept-data-loss", "--config", config);
            }
            JsonClient alice = federation.createClient(
                    "north", expected.path("access_token").asString());

            JsonNode summary = federation.createAdminClient("north").get("/rooms/" + roomId);
            if (archiveName.equals("format-3") && !summary.path("tips").equals(expected.at("/summary/tips"))) {
                assertOnlyErasureIsAdded(config, summary, expected);
            } else {
                assertIncludes(summary, expected.path("summary"), "summary");
            }
            expected.path("responses")
                    .properties()
                    .forEach(entry -> assertIncludes(alice.get(entry.getKey()), entry.getValue(), entry.getKey()));
            assertSessionContinues(alice, expected);
            assertThat(alice.get("/sync").toString().contains("org.example.late"))
                    .isEqualTo(hasData);
            assertNewServerReceivesHistoryAndInvite(federation, expected);

            LocalFederation.runCommand("backup", directory.resolve("new-backup"), "--config", config);
            federation.stopServer("north");
            assertThat(LocalFederation.runCommand("verify", "--config", config)).contains("in " + roomCount + " rooms");
        }
    }

    /** A mock of 0.3.0's admin API offers that release's backup as its checkpoint. */
    @Test
    void backupOfARunningEarlierReleaseIsRefusedOrKeepsItsFormat() throws Exception {
        extractFixture("format-6");
        String checkpointName = Database.CHECKPOINT_PREFIX + 1;
        Path checkpoint = directory.resolve("north/data").resolve(checkpointName);
        DataDirectories.createPrivateDirectory(checkpoint);
        DataDirectories.copyFiles(directory.resolve("backup"), checkpoint);
        HttpServer admin =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
                    exchange.sendResponseHeaders(200, 0);
                    Json.MAPPER.writeValue(
                            exchange.getResponseBody(), Map.of("server_name", "north", "name", checkpointName));
                    exchange.close();
                });
        Path config = directory.resolve("north/weft.toml");
        Files.writeString(
                config,
                Files.readString(config)
                        .replace(
                                HostAndPort.format(
                                        ServerConfig.load(config).admin().listen()),
                                HostAndPort.format(admin.getAddress())));
        admin.start();
        try {
            LocalFederation.runCommand("backup", directory.resolve("new-backup"), "--config", config);
        } catch (ConfigException refusal) {
            assertThat(refusal).hasMessageContaining("release");
            return;
        } finally {
            admin.stop(0);
        }

        assertThat(readRunRows("new-backup")).isEqualTo(readRunRows("backup"));
    }

    private List<String> readRunRows(String backupName) {
        try (Database database = Database.openForSalvage(directory.resolve(backupName))) {
            OverlayStore store = new OverlayStore(database);
            return store.listKeys(Table.RUNS.createKey()).stream()
                    .map(key -> HexFormat.of().formatHex(requireNonNull(store.get(key))))
                    .toList();
        }
    }

    /** About a second after its start, the server confirms the redaction that format 3 stored. The old tips commit to all old events. */
    private static void assertOnlyErasureIsAdded(Path configFile, JsonNode summary, JsonNode expected)
            throws Exception {
        ServerConfig.Admin admin = ServerConfig.load(configFile).admin();
        HttpRequest request = HttpRequest.newBuilder(URI.create("http://" + HostAndPort.format(admin.listen())
                        + "/_weft/admin/v1/rooms/" + expected.path("room_id").asString() + "/export"))
                .header("Authorization", "Bearer " + admin.readToken())
                .build();
        List<JsonNode> events;
        try (HttpClient client = HttpClient.newHttpClient()) {
            events = client.send(request, HttpResponse.BodyHandlers.ofLines())
                    .body()
                    .map(Json.MAPPER::readTree)
                    .filter(line -> line.has("event_id"))
                    .toList();
        }
        assertThat(events).hasSize(expected.at("/summary/event_count").asInt() + 1);
        assertThat(events)
                .map(event -> event.path("event_id"))
                .containsAll(expected.at("/summary/tips").values());
        assertThat(new String(events.getLast().path("encoded").binaryValue(), ISO_8859_1))
                .contains("org.dunmore.weft.erasure");
        assertThat(summary.path("state_digest")).isEqualTo(expected.at("/summary/state_digest"));
    }

    private static void assertSessionContinues(JsonClient alice, JsonNode expected) {
        String roomId = expected.path("room_id").asString();
        JsonNode timeline = alice.get(
                        "/sync?since=" + expected.path("sync_token").asString())
                .path("rooms")
                .path("join")
                .path(roomId)
                .path("timeline");
        assertThat(timeline.path("events").findValues("event_id")).containsExactly(expected.path("unsynced_event_id"));
        JsonNode rooms = alice.get("/sync").path("rooms");
        assertThat(rooms.path("invite").propertyNames())
                .containsExactly(expected.path("invited_room_id").asString());
        assertThat(rooms.path("join").path(roomId).path("ephemeral").toString())
                .contains(expected.path("receipt_event_id").asString());
        JsonNode retry = alice.sendRequest("PUT", "/rooms/" + roomId + "/send/m.room.message/after-token", Map.of());
        assertThat(retry.path("event_id")).isEqualTo(expected.path("unsynced_event_id"));
        JsonNode login = alice.post(
                "/login",
                Map.of(
                        "type",
                        "m.login.password",
                        "identifier",
                        Map.of("type", "m.id.user", "user", "alice"),
                        "password",
                        expected.path("password")));
        assertThat(login.path("user_id").asString()).isEqualTo("@alice:north");
    }

    private static void assertNewServerReceivesHistoryAndInvite(LocalFederation federation, JsonNode expected)
            throws Exception {
        String roomId = expected.path("room_id").asString();
        federation.addServer("east");
        federation.createAdminClient("east").post("/users", Map.of("username", "carol", "password", "carol-password"));
        JsonClient carol = federation.createClient(
                "east",
                federation
                        .createClient("east", "")
                        .post(
                                "/login",
                                Map.of("type", "m.login.password", "user", "carol", "password", "carol-password"))
                        .path("access_token")
                        .asString());
        TrainingRun.joinRoom(carol, roomId, "north");
        TrainingRun.sendMessages(carol, roomId, 1);
        awaitEqualRooms(federation, roomId);
        waitUntil(() -> carol.get("/sync")
                .path("rooms")
                .path("invite")
                .has(expected.path("private_room_id").asString()));
        for (JsonNode damagedRoomId : expected.path("damaged_room_ids")) {
            TrainingRun.joinRoom(carol, damagedRoomId.asString(), "north");
            awaitEqualRooms(federation, damagedRoomId.asString());
        }
    }

    private static void awaitEqualRooms(LocalFederation federation, String roomId) throws InterruptedException {
        waitUntil(() -> federation
                .createAdminClient("north")
                .get("/rooms/" + roomId)
                .equals(federation.createAdminClient("east").get("/rooms/" + roomId)));
    }

    /** A later release may add fields, and encode its tokens differently. */
    private static void assertIncludes(JsonNode actual, JsonNode expected, String path) {
        if (expected.isObject()) {
            expected.properties().stream()
                    .filter(entry -> !Set.of("age", "start", "end").contains(entry.getKey()))
                    .forEach(entry ->
                            assertIncludes(actual.path(entry.getKey()), entry.getValue(), path + " " + entry.getKey()));
        } else if (expected.isArray()) {
            assertThat(actual.size()).as(path).isEqualTo(expected.size());
            for (int index = 0; index < expected.size(); index++) {
                assertIncludes(actual.path(index), expected.path(index), path + " " + index);
            }
        } else {
            assertThat(actual).as(path).isEqualTo(expected);
        }
    }

    private void extractFixture(String archiveName) throws IOException {
        try (ZipInputStream archive = new ZipInputStream(getClass().getResourceAsStream("/" + archiveName + ".zip"))) {
            for (ZipEntry entry = archive.getNextEntry(); entry != null; entry = archive.getNextEntry()) {
                Path file = directory.resolve(entry.getName());
                DataDirectories.createPrivateDirectory(requireNonNull(file.getParent()));
                Files.copy(archive, file);
                Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
            }
        }
    }
}
