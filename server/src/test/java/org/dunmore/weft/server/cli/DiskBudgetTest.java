package org.dunmore.weft.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.dunmore.weft.server.cli.LocalFederation.waitUntil;

import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BooleanSupplier;
import org.dunmore.weft.server.config.HostAndPort;
import org.dunmore.weft.server.config.ServerConfig;
import org.dunmore.weft.server.storage.DataDirectories;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** North is always over its budget. South is a member of the room, and the archives hq and vault are not. */
@Tag("slow")
class DiskBudgetTest extends FederationFixture {
    private static final int MESSAGE_COUNT = 1700;
    private static final String NORTH_SETTINGS = "budget_mib = 1\narchives = [\"hq\", \"vault\"]";
    private static final List<String> ARCHIVE_NAMES = List.of("hq", "vault");

    private final List<String> texts = new ArrayList<>();
    private JsonClient bob;
    private JsonClient dave;
    private String daveToken;
    private String firstId;
    private String earlyToken;

    @BeforeEach
    void evictHistory() throws Exception {
        bob = addSouth();
        configureStorage("south", "");
        for (String name : ARCHIVE_NAMES) {
            federation.addServer(name);
            configureStorage(name, "archive_clients = [\"north\"]");
        }
        dave = federation.registerUser("north", "dave");
        TrainingRun.joinRoom(dave, roomId, "north");
        daveToken = dave.get("/sync").path("next_batch").asString();
        runOn("hq", "backup", directory.resolve("empty-archive"));
        runOn("north", "backup", directory.resolve("early-backup"));
        earlyToken = alice.get("/sync").path("next_batch").asString();
        firstId = sendText("first-secret-text");
        dave.post("/rooms/" + roomId + "/leave", Map.of());
        Random random = new Random(1);
        while (texts.size() < MESSAGE_COUNT) {
            byte[] bytes = new byte[texts.size() % 10 == 0 ? 6000 : 60];
            random.nextBytes(bytes);
            sendText("text " + Base64.getEncoder().encodeToString(bytes));
        }
        awaitEqualRooms();
        configureStorage("north", NORTH_SETTINGS);
        waitUntil(() -> getStorageStatus().path("evicted_events").asInt() == 512);
    }

    @Test
    void everyReaderGetsEvictedHistory() throws Exception {
        assertThat(readAllTexts(alice)).endsWith(texts.toArray(String[]::new));
        restartNorth();
        assertThat(alice.get("/rooms/" + roomId + "/context/" + firstId)
                        .at("/event/content/body")
                        .asString())
                .isEqualTo(texts.getFirst());
        restartNorth();
        assertThat(alice.post(
                                "/search",
                                Map.of("search_categories", Map.of("room_events", Map.of("search_term", "secret"))))
                        .findValuesAsString("event_id"))
                .contains(firstId);
        restartNorth();
        List<String> syncedTexts = new ArrayList<>();
        for (String token = earlyToken; syncedTexts.size() < texts.size(); ) {
            JsonNode response = alice.get("/sync?timeout=20000&since=" + token);
            assertThat(response.findValuesAsString("body")).isNotEmpty();
            syncedTexts.addAll(response.findValuesAsString("body"));
            token = response.path("next_batch").asString();
        }
        assertThat(syncedTexts).isEqualTo(texts);

        federation.stopServer("south");
        restartNorth();
        federation.addServer("east");
        JsonClient carol = federation.registerUser("east", "carol");
        TrainingRun.joinRoom(carol, roomId, "north");
        assertThat(readAllTexts(carol)).endsWith(texts.toArray(String[]::new));
        restartNorth();
        assertThat(runOn("north", "bundle", "export", "east", directory.resolve("bundle"), "--all"))
                .contains(getSummary("north").path("event_count").asInt() + " events");
    }

    @Test
    void repeatedSendReturnsItsEvictedEvent() throws Exception {
        // Only the sweep removes this property.
        waitUntil(() -> !alice.get("/rooms/" + roomId + "/event/" + firstId)
                .path("unsigned")
                .has("transaction_id"));

        JsonNode response = alice.sendRequest(
                "PUT",
                "/rooms/" + roomId + "/send/m.room.message/text1",
                Map.of("msgtype", "m.text", "body", texts.getFirst()));

        assertThat(response.path("event_id").asString()).isEqualTo(firstId);
    }

    @Test
    void backupRestoresWithItsArchive() throws Exception {
        Path backup = directory.resolve("backup");
        runOn("north", "backup", backup);
        federation.stopServer("north");
        runOn("north", "restore", backup);
        runOn("north", "verify");
        federation.startServer("north");
        assertThat(getStorageStatus().path("evicted_events").asInt()).isEqualTo(512);
        awaitEqualRooms();
        federation.stopServer("south");
        assertThat(readAllTexts(alice)).endsWith(texts.toArray(String[]::new));
    }

    @Test
    void restoreOfAnEarlierBackupKeepsEvictedHistory() throws Exception {
        federation.stopServer("south");
        stopArchives();
        federation.stopServer("north");
        runOn("north", "restore", directory.resolve("early-backup"));
        federation.startServer("north");
        assertThatThrownBy(() -> readAllTexts(alice)).hasMessageContaining("archive server");

        federation.startServer("hq");
        restartNorth();
        assertThat(readAllTexts(alice)).endsWith(texts.toArray(String[]::new));
    }

    @Test
    void archiveKeepsItsChunksInABackupAndInARestoreOfAnEarlierOne() throws Exception {
        federation.stopServer("south");
        federation.stopServer("vault");
        JsonNode hostedBytes = federation.createAdminClient("hq").get("/status").at("/storage/hosted_bytes");
        federation.stopServer("hq");
        runOn("hq", "restore", directory.resolve("empty-archive"));
        federation.startServer("hq");
        runOn("hq", "backup", directory.resolve("full-archive"));
        federation.stopServer("hq");
        DataDirectories.deleteDirectory(
                ServerConfig.load(federation.getConfigFile("hq")).dataDirectory());

        runOn("hq", "restore", directory.resolve("full-archive"));
        federation.startServer("hq");
        restartNorth();

        assertThat(readAllTexts(alice)).endsWith(texts.toArray(String[]::new));
        assertThat(federation.createAdminClient("hq").get("/status").at("/storage/hosted_bytes"))
                .isEqualTo(hostedBytes);
    }

    @Test
    void soleArchiveGetsNoHistoryAndReturnsWhatItHas() throws Exception {
        federation.stopServer("south");
        stopArchives();
        Path file = federation.getConfigFile("north");
        Files.writeString(file, Files.readString(file).replace(NORTH_SETTINGS, ""));
        configureStorage("north", "budget_mib = 1\narchives = [\"hq\"]");
        assertThat(getStorageStatus().path("problems").toString())
                .contains("Eviction needs two archives", "the only copy", "hq is not yet known to hold all chunks");

        federation.startServer("hq");
        restartNorth();
        assertThat(readAllTexts(alice)).endsWith(texts.toArray(String[]::new));
        waitUntil(() -> getStorageStatus().path("evicted_events").asInt() == 0);

        federation.stopServer("hq");
        restartNorth();
        assertThat(readAllTexts(alice)).endsWith(texts.toArray(String[]::new));
    }

    @Test
    void withoutAHolderOnlyOldHistoryFailsAndAnErasureFinishesLater() throws Exception {
        stopArchives();
        federation.stopServer("south");
        restartNorth();
        assertThatThrownBy(() -> readAllTexts(alice)).hasMessageContaining("archive server");
        assertThat(runOn("north", "bundle", "export", "south", directory.resolve("bundle"), "--all"))
                .contains("Incomplete: " + roomId);
        sendText("live");
        assertThat(alice.get("/sync").findValuesAsString("body")).contains("live");
        alice.sendRequest(
                "PUT",
                "/rooms/" + roomId + "/send/m.reaction/1",
                Map.of("m.relates_to", Map.of("rel_type", "m.annotation", "event_id", firstId, "key", "x")));
        alice.post("/rooms/" + roomId + "/receipt/m.read/" + firstId, Map.of());
        alice.sendRequest("PUT", "/rooms/" + roomId + "/redact/" + firstId + "/1", Map.of());
        assertThat(alice.get("/rooms/" + roomId + "/event/" + firstId).path("content"))
                .isEmpty();

        federation.startServer("hq");
        assertThat(runOn("north", "erase")).doesNotContain("Still stored");
        assertThat(readAllTexts(alice)).doesNotContain(texts.removeFirst()).endsWith(texts.toArray(String[]::new));
    }

    @Test
    void searchWithoutAHolderReturnsTheLocalHitsAndNoLastPage() throws Exception {
        String localId = sendText("last-secret-text");
        stopArchives();
        federation.stopServer("south");
        restartNorth();
        Map<String, ?> query = Map.of("search_categories", Map.of("room_events", Map.of("search_term", "secret-text")));

        JsonNode page = alice.post("/search", query).at("/search_categories/room_events");

        assertThat(page.findValuesAsString("event_id")).containsExactly(localId);
        assertThat(page.has("count")).isFalse();
        String nextPath = "/search?next_batch=" + page.path("next_batch").asString();
        assertThatThrownBy(() -> alice.post(nextPath, query)).hasMessageContaining("archive server");
        federation.startServer("hq");
        restartNorth();
        assertThat(alice.post(nextPath, query).findValuesAsString("event_id")).containsExactly(firstId);
    }

    @Test
    void partialViewWithAShortEvictedBacklogSkipsNoMessageBeforeItsLeave() throws Exception {
        stopArchives();
        federation.stopServer("south");
        restartNorth();
        String path = "/sync?timeout=20000&filter="
                + URLEncoder.encode("{\"room\":{\"timeline\":{\"limit\":10}}}", UTF_8) + "&since=";

        JsonNode response = dave.get(path + daveToken);

        assertThat(response.findValuesAsString("event_id")).isEmpty();
        federation.startServer("hq");
        restartNorth();
        JsonNode timeline =
                dave.get(path + response.path("next_batch").asString()).at("/rooms/leave/" + roomId + "/timeline");
        assertThat(timeline.path("limited").asBoolean()).isFalse();
        assertThat(timeline.path("events")
                        .valueStream()
                        .map(event -> event.path("event_id").asString()))
                .hasSize(2)
                .startsWith(firstId);
        assertThat(timeline.at("/events/1/content/membership").asString()).isEqualTo("leave");
    }

    @Test
    void mirrorYieldsToTheBudgetAndReturnsWithALargerOne() throws Exception {
        Path mirror = ServerConfig.load(federation.getConfigFile("north"))
                .dataDirectory()
                .resolve("mirror");
        BooleanSupplier hasTableCopy =
                () -> Arrays.stream(mirror.toFile().list()).anyMatch(name -> name.contains(".sst"));
        waitUntil(() -> !hasTableCopy.getAsBoolean()
                && getStorageStatus().path("problems").toString().contains("has no mirror"));
        assertThat(runOn("north", "doctor")).contains("no second copy; raise storage.budget_mib");

        Path file = federation.getConfigFile("north");
        Files.writeString(file, Files.readString(file).replace("budget_mib = 1\n", "budget_mib = 100\n"));
        restartNorth();

        waitUntil(hasTableCopy);
        waitUntil(() -> getStorageStatus().path("problems").isEmpty());
    }

    @Test
    void membersReplaceAWipedArchiveForReadersAndTheStatusReportsIt() throws Exception {
        stopArchives();
        for (String name : ARCHIVE_NAMES) {
            DataDirectories.deleteDirectory(
                    ServerConfig.load(federation.getConfigFile(name)).dataDirectory());
            federation.startServer(name);
        }
        restartNorth();
        assertThat(readAllTexts(alice)).endsWith(texts.toArray(String[]::new)).isEqualTo(readAllTexts(bob));
        waitUntil(() -> getStorageStatus().path("problems").toString().contains("The archive hq has lost"));
    }

    private void stopArchives() throws Exception {
        for (String name : ARCHIVE_NAMES) {
            federation.stopServer(name);
        }
    }

    /** Also publishes the address of {@code serverName}, so that the others can dial it. */
    private void configureStorage(String serverName, String settings) throws Exception {
        federation.stopServer(serverName);
        Path file = federation.getConfigFile(serverName);
        Files.writeString(
                file,
                Files.readString(file)
                        .replaceFirst(
                                "(?m)^addresses = .*",
                                "addresses = [\""
                                        + HostAndPort.format(ServerConfig.load(file)
                                                .federation()
                                                .listen()) + "\"]")
                        .replace("[storage]", "[storage]\n" + settings));
        federation.startServer(serverName);
    }

    /** Empties the cache of fetched chunks. */
    private void restartNorth() throws Exception {
        configureStorage("north", "");
    }

    private JsonNode getStorageStatus() {
        return federation.createAdminClient("north").get("/status").path("storage");
    }

    private String sendText(String text) {
        texts.add(text);
        return alice.sendRequest(
                        "PUT",
                        "/rooms/" + roomId + "/send/m.room.message/text" + texts.size(),
                        Map.of("msgtype", "m.text", "body", text))
                .path("event_id")
                .asString();
    }

    private List<String> readAllTexts(JsonClient user) {
        List<String> result = new ArrayList<>();
        String path = "/rooms/" + roomId + "/messages?dir=b&limit=300";
        JsonNode page = user.get(path);
        for (;
                page.has("end");
                page = user.get(path + "&from=" + page.path("end").asString())) {
            result.addAll(page.findValuesAsString("body"));
        }
        result.addAll(page.findValuesAsString("body"));
        return result.reversed();
    }
}
