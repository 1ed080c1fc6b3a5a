package org.dunmore.weft.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.dunmore.weft.server.cli.LocalFederation.waitUntil;

import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.config.HostAndPort;
import org.dunmore.weft.server.config.ServerConfig;
import org.dunmore.weft.server.storage.DataDirectories;
import org.dunmore.weft.server.storage.FileFault;
import org.dunmore.weft.server.storage.StoredRows;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** The disk of north is damaged in a split, while it holds the only copy of its newest messages. */
@Tag("slow")
class DiskDamageTest extends FederationFixture {
    private static final int SEGMENT_ROW_COUNT = 256;
    private static final int UNSHARED_COUNT = 30;

    private final Random random = new Random(Long.getLong("weft.damage.seed", 1));
    private final List<String> sentTexts = new ArrayList<>();
    private Path data;

    @BeforeEach
    void locateData() {
        data = directory.resolve("north/data");
    }

    @Test
    void damageToEveryFileLosesNothingAndIsReported() throws Exception {
        JsonClient bob = startSplit();
        JsonClient carol = federation.registerUser("north", "carol");
        carol.post("/logout", Map.of());
        JsonNode expected = getSummary("north");
        federation.stopServer("north");
        for (Path file : FileFault.listFiles(data)) {
            selectFault().damageFile(file, random);
        }
        assertThatThrownBy(() -> runOn("north", "verify")).hasMessageContaining("repairs them from its mirror");

        federation.startServer("north");

        assertThat(getSummary("north")).isEqualTo(expected);
        assertThat(listTexts(alice)).isEqualTo(sentTexts);
        assertThatThrownBy(() -> carol.get("/account/whoami")).hasMessageContaining("token");
        assertThat(listReports("repaired")).anyMatch(report -> report.contains(".log"));
        try (InputStream metrics = URI.create("http://"
                        + HostAndPort.format(ServerConfig.load(federation.getConfigFile("north"))
                                .admin()
                                .listen()) + "/metrics")
                .toURL()
                .openConnection(Proxy.NO_PROXY)
                .getInputStream()) {
            assertThat(new String(metrics.readAllBytes(), UTF_8))
                    .containsPattern("damage_reports_total.outcome=\"repaired\". [1-9]");
        }
        assertThat(runOn("north", "doctor")).containsPattern("warning +damage .*repaired: [0-9]+\\.log");
        healSplit();
        assertThat(listTexts(bob)).isEqualTo(sentTexts);
    }

    /** Only the write-ahead log holds the unshared messages, and an inverted bit there destroys at most one of them. */
    @Test
    void randomDamageWithoutAMirrorLosesNoIntactMessage() throws Exception {
        JsonClient bob = startSplit();
        federation.stopServer("north");
        for (String name : List.of("north", "south")) {
            DataDirectories.copyFiles(directory.resolve(name + "/data"), directory.resolve(name + "/saved"));
        }
        List<String> kinds = List.of(".log", ".sst", ".blob", "MANIFEST");
        for (int round = 0; round < Integer.getInteger("weft.damage.rounds", kinds.size()); round++) {
            for (String name : List.of("north", "south")) {
                DataDirectories.deleteDirectory(directory.resolve(name + "/data"));
                DataDirectories.copyFiles(directory.resolve(name + "/saved"), directory.resolve(name + "/data"));
            }
            String kind = kinds.get(round % kinds.size());
            List<Path> files = FileFault.listFiles(data).stream()
                    .filter(file -> String.valueOf(file.getFileName()).contains(kind))
                    .toList();
            FileFault fault = kind.equals(".log") ? FileFault.BIT_FLIP : selectFault();
            fault.damageFile(files.get(random.nextInt(files.size())), random);
            Files.createFile(data.resolve("DAMAGED"));

            federation.startServer("north");
            federation.startServer("south");

            int minCount = sentTexts.size() - (kind.equals(".log") ? 1 : 0);
            assertThatCode(() -> waitUntil(() -> listTexts(bob).size() >= minCount))
                    .as("%s of %s in round %d", fault, kind, round)
                    .doesNotThrowAnyException();
            awaitEqualRooms();
            assertThat(sentTexts).containsSubsequence(listTexts(bob));
            federation.stopServer("south");
            federation.stopServer("north");
            runOn("north", "verify");
        }
    }

    @Test
    void rebuildKeepsExpiredMessagesHidden() throws Exception {
        sendText("expired");
        alice.sendRequest("PUT", "/rooms/" + roomId + "/state/m.room.retention/", Map.of("max_lifetime", 8000));
        waitUntil(() -> listTexts(alice).isEmpty());
        JsonNode expected = getSummary("north");

        restartWithout(Table.ROOMS.createKey());

        assertThat(listTexts(alice)).isEmpty();
        assertThat(getSummary("north")).isEqualTo(expected);
    }

    @Test
    void rebuildKeepsEventIdsLoginsAndTransactionsWithoutAnyDerivedTable() throws Exception {
        JsonClient bob = startSplit();
        String lastId = sendText("last");
        JsonNode expected = getSummary("north");
        AtomicReference<String> syncToken =
                new AtomicReference<>(alice.get("/sync").path("next_batch").asString());

        restartWithout(
                Table.ROOMS.createKey(),
                Table.ORIGINS.createKey(),
                Table.STATE_EVENTS.createKey(),
                Table.PACKS.createKey());

        assertThat(listTexts(alice)).isEqualTo(sentTexts);
        assertThat(getSummary("north")).isEqualTo(expected);
        assertThat(sendText("last")).isEqualTo(lastId);
        String newId = sendText("new");
        waitUntil(() -> {
            JsonNode response = alice.get("/sync?since=" + syncToken.get());
            syncToken.set(response.path("next_batch").asString());
            return response.toString().contains(newId);
        });
        healSplit();
        assertThat(listTexts(bob)).isEqualTo(sentTexts.stream().distinct().toList());
        assertThat(listReports("lost")).isEmpty();
        runOn("north", "erase");
        assertThat(data.resolve("rebuild.replaced")).doesNotExist();
    }

    @Test
    void eventsBehindAGapWaitForAMemberAndKeepTheirIds() throws Exception {
        String otherRoomId = TrainingRun.createRoom(alice, "other");
        JsonClient bob = startSplit();
        JsonNode expected = getSummary("north");

        restartWithout(Table.SEGMENTS.createKey(0, SEGMENT_ROW_COUNT));
        TrainingRun.sendMessages(alice, otherRoomId, 1);
        federation.stopServer("north");
        federation.startServer("north");

        assertThat(listReports("damaged")).anyMatch(report -> report.contains(roomId));
        healSplit();
        waitUntil(() -> getSummary("south").equals(expected));
        assertThat(listTexts(bob)).isEqualTo(sentTexts);
        assertThat(listReports("lost")).isEmpty();
    }

    @Test
    void eventDirectlyBehindAGapKeepsItsIdWithoutTheRowOfItsOrigin() throws Exception {
        JsonClient bob = addSouth();
        sendTexts(
                "shared",
                2 * SEGMENT_ROW_COUNT - getSummary("north").path("event_count").asInt());
        awaitEqualRooms();
        federation.stopServer("south");
        sendText("only-copy");
        JsonNode expected = getSummary("north");

        restartWithout(Table.SEGMENTS.createKey(0, SEGMENT_ROW_COUNT), Table.ORIGINS.createKey());
        federation.startServer("south");

        waitUntil(() -> getSummary("south").equals(expected));
        assertThat(listTexts(bob)).isEqualTo(sentTexts);
        assertThat(listReports("lost")).isEmpty();
    }

    @Test
    void gapInARoomWithoutAnotherServerIsFilledFromTheServerLog() throws Exception {
        federation.addServer("south");
        sendTexts("private", 2 * SEGMENT_ROW_COUNT);
        JsonNode expected = getSummary("north");
        waitUntil(() -> federation
                .createAdminClient("north")
                .get("/status")
                .at("/server_log/replicas/0/current")
                .asBoolean(false));
        federation.stopServer("south");

        restartWithout(Table.SEGMENTS.createKey(0, SEGMENT_ROW_COUNT), Table.ROOM_CHUNKS.createKey());
        alice.get("/joined_rooms");
        // The messages behind the gap must not be sent again while their replica is unreachable.
        Thread.sleep(2500);
        federation.startServer("south");

        waitUntil(() -> getSummary("north").equals(expected));
        assertThat(listTexts(alice)).isEqualTo(sentTexts);
        assertThat(listReports("lost")).isEmpty();
    }

    @Test
    void unsharedEventDirectlyBehindAGapKeepsItsId() throws Exception {
        JsonClient bob = addSouth();
        sendTexts(
                "shared",
                2 * SEGMENT_ROW_COUNT
                        - 1
                        - getSummary("north").path("event_count").asInt());
        TrainingRun.sendMessages(bob, roomId, 1);
        awaitEqualRooms();
        federation.stopServer("south");
        sendTexts("unshared", UNSHARED_COUNT);
        JsonNode expected = getSummary("north");

        restartWithout(
                Table.SEGMENTS.createKey(0, SEGMENT_ROW_COUNT), Table.TAIL_ROWS.createKey(0, SEGMENT_ROW_COUNT - 2));
        healSplit();

        waitUntil(() -> getSummary("south").equals(expected));
        assertThat(listReports("lost")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"org.dunmore.weft.1", "org.dunmore.weft.2"})
    void roomIsServedInASplitUnderTheRestrictionsThatWaitBehindAGap(String version) throws Exception {
        roomId = alice.post("/createRoom", Map.of("preset", "public_chat", "room_version", version))
                .path("room_id")
                .asString();
        String path = "/rooms/" + roomId;
        JsonClient banned = federation.registerUser("north", "banned");
        JsonClient muted = federation.registerUser("north", "muted");
        JsonClient outsider = federation.registerUser("north", "outsider");
        TrainingRun.joinRoom(banned, roomId, "north");
        TrainingRun.joinRoom(muted, roomId, "north");
        String secretId = banned.sendRequest(
                        "PUT", path + "/send/m.room.message/0", Map.of("msgtype", "m.text", "body", "text-secret"))
                .path("event_id")
                .asString();
        startSplit();
        // A moderator's redaction erases nothing during its quarantine.
        alice.sendRequest("PUT", path + "/redact/" + secretId + "/1", Map.of());
        alice.post(path + "/ban", Map.of("user_id", "@banned:north"));
        alice.sendRequest("PUT", path + "/state/m.room.power_levels", Map.of("users", Map.of("@muted:north", -1)));
        alice.sendRequest("PUT", path + "/state/m.room.join_rules", Map.of("join_rule", "invite"));

        restartWithout(Table.SEGMENTS.createKey(1, SEGMENT_ROW_COUNT));
        sendText("new");
        federation.stopServer("north");
        federation.startServer("north");

        assertThat(listTexts(muted)).contains("text-new").doesNotContain("text-secret");
        assertThat(muted.get(path + "/event/" + secretId).toString()).doesNotContain("text-secret");
        assertThat(muted.post(
                                "/search",
                                Map.of("search_categories", Map.of("room_events", Map.of("search_term", "secret"))))
                        .toString())
                .doesNotContain("text-secret");
        assertThat(muted.get("/sync").toString()).contains("text-new");
        assertThat(banned.get("/sync").toString()).doesNotContain("text-new");
        assertThat(banned.get("/joined_rooms").toString()).doesNotContain(roomId);
        alice.sendRequest("PUT", path + "/state/m.room.topic", Map.of("topic", "split"));
        // During a recovery a denial waits for its timeout, so the requests run concurrently.
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<JsonNode> response : executor.<JsonNode>invokeAll(List.of(
                    () -> banned.get(path + "/messages?dir=b"),
                    () -> banned.sendRequest(
                            "PUT", path + "/send/m.room.message/1", Map.of("msgtype", "m.text", "body", "text-banned")),
                    () -> muted.sendRequest(
                            "PUT", path + "/send/m.room.message/1", Map.of("msgtype", "m.text", "body", "text-muted")),
                    () -> outsider.post(path + "/join", Map.of()),
                    () -> alice.post(path + "/upgrade", Map.of("new_version", "org.dunmore.weft.2"))))) {
                assertThatThrownBy(response::get).hasMessageContaining("retry later");
            }
        }

        healSplit();
        waitUntil(() -> listTexts(alice).size() == sentTexts.size());
        assertThat(listTexts(alice)).containsExactlyInAnyOrderElementsOf(sentTexts);
        waitUntil(() -> alice.get(path + "/state/m.room.member/@banned:north")
                .toString()
                .contains("\"ban\""));
        awaitEqualRooms();
        assertThat(listReports("lost")).isEmpty();
    }

    /** East is down, so the gap is not final. South lacks the lost events, and never learns of its ban before the heal. */
    @Test
    void serverWhoseBanWaitsBehindAGapGetsNoNewMessage() throws Exception {
        federation.addServer("east");
        TrainingRun.joinRoom(federation.registerUser("east", "carol"), roomId, "north");
        JsonClient bob = addSouth();
        federation.stopServer("east");
        federation.stopServer("south");
        sendTexts("unshared", 2 * SEGMENT_ROW_COUNT);
        alice.post("/rooms/" + roomId + "/ban", Map.of("user_id", "@bob:south"));

        restartWithout(Table.SEGMENTS.createKey(0, SEGMENT_ROW_COUNT));
        sendText("new");
        federation.stopServer("north");
        federation.startServer("south");
        federation.startServer("north");
        String otherRoomId = TrainingRun.createRoom(alice, "other");
        TrainingRun.joinRoom(bob, otherRoomId, "north");
        sendText("newer");
        alice.sendRequest("PUT", "/rooms/" + otherRoomId + "/state/m.room.topic", Map.of("topic", "delivered"));
        waitUntil(() -> bob.get("/rooms/" + otherRoomId + "/state/m.room.topic")
                .toString()
                .contains("delivered"));

        assertThat(listTexts(bob)).doesNotContain("text-new", "text-newer");
    }

    @Test
    void operatorReadsTheEventsOfARoomWhoseCreateEventIsLost() throws Exception {
        sendTexts(
                "destroyed",
                SEGMENT_ROW_COUNT - getSummary("north").path("event_count").asInt());
        String eventId = sendText("intact");
        runOn("north", "erase");
        runOn("north", "backup", directory.resolve("backup"));

        restartWithout(Table.SEGMENTS.createKey(0, 0), Table.ROOM_CHUNKS.createKey());

        String path = "/rooms/" + roomId + "/salvaged";
        waitUntil(() -> listReports("damaged").stream().anyMatch(report -> report.contains(path)));
        JsonNode line;
        try (InputStream body = federation.createAdminClient("north").openStream(path)) {
            line = Json.MAPPER.readTree(
                    new String(body.readAllBytes(), UTF_8).lines().toList().getLast());
        }
        assertThat(line.path("event_id").asString()).isEqualTo(eventId);
        assertThat(line.path("sender").asString()).isEqualTo("@alice:north");
        assertThat(line.at("/content/body").asString()).isEqualTo("text-intact");

        federation.stopServer("north");
        runOn("north", "restore", directory.resolve("backup"));
        federation.startServer("north");
        assertThat(listTexts(alice)).isEqualTo(sentTexts);
    }

    /** Either the users' lists of rooms name the room and the sender, or the returned member events name the sender. */
    @ParameterizedTest
    @ValueSource(strings = {"ROOMS", "USER_ROOMS"})
    void eventsKeepTheirIdsWithoutTheRowsThatNameTheirRoomOrSender(Table table) throws Exception {
        // A sync records the room in the user's list.
        alice.get("/sync");
        JsonClient bob = startSplit();
        JsonNode expected = getSummary("north");

        restartWithout(
                table.createKey(),
                Table.SEGMENTS.createKey(0, 0),
                Table.STATE_EVENTS.createKey(),
                Table.ROOM_CHUNKS.createKey());
        federation.startServer("south");

        waitUntil(() -> getSummary("south").equals(expected));
        assertThat(listTexts(bob)).isEqualTo(sentTexts);
        assertThat(listReports("lost")).isEmpty();
    }

    @Test
    void operatorReadsEventsWhoseRoomAndSenderNoRowNames() throws Exception {
        sendTexts(
                "destroyed",
                SEGMENT_ROW_COUNT - getSummary("north").path("event_count").asInt());
        sendTexts("intact", 2);

        restartWithout(
                Table.ROOMS.createKey(),
                Table.USER_ROOMS.createKey(),
                Table.ORIGINS.createKey(),
                Table.SEGMENTS.createKey(0, 0),
                Table.STATE_EVENTS.createKey(),
                Table.ROOM_CHUNKS.createKey());

        waitUntil(() -> listReports("damaged").toString().contains("/salvaged"));
        String path = listReports("damaged").toString().replaceAll(".*(/rooms/[^/]+/salvaged).*", "$1");
        try (InputStream body = federation.createAdminClient("north").openStream(path)) {
            assertThat(new String(body.readAllBytes(), UTF_8)).contains("text-intact-0", "text-intact-1");
        }
    }

    @Test
    void eventsBehindADestroyedOneAreSentAgainWithTheirRepliesAndBans() throws Exception {
        JsonClient bob = addSouth();
        federation.stopServer("south");
        sendTexts(
                "before",
                SEGMENT_ROW_COUNT - getSummary("north").path("event_count").asInt());
        sendTexts("destroyed", SEGMENT_ROW_COUNT);
        String questionId = sendText("question");
        alice.sendRequest(
                "PUT",
                "/rooms/" + roomId + "/send/m.reaction/1",
                Map.of("m.relates_to", Map.of("rel_type", "m.annotation", "event_id", questionId, "key", "+")));
        alice.post("/rooms/" + roomId + "/ban", Map.of("user_id", "@mallory:south"));
        runOn("north", "erase");
        runOn("north", "backup", directory.resolve("backup"));

        restartWithout(Table.SEGMENTS.createKey(0, SEGMENT_ROW_COUNT));
        federation.startServer("south");

        waitUntil(() -> !listReports("lost").isEmpty());
        awaitEqualRooms();
        assertThat(sentTexts).containsSubsequence(listTexts(bob));
        assertThat(listTexts(bob))
                .containsAll(sentTexts.stream()
                        .filter(text -> !text.contains("destroyed"))
                        .toList());
        JsonNode newest =
                bob.get("/rooms/" + roomId + "/messages?dir=b&limit=3").path("chunk");
        assertThat(newest.path(0).path("content").path("membership").asString()).isEqualTo("ban");
        assertThat(newest.path(1).path("content").path("m.relates_to").path("event_id"))
                .isEqualTo(newest.path(2).path("event_id"));
        assertThatThrownBy(() -> runOn("north", "doctor")).hasMessageContaining("lost: " + roomId);

        // A backup returns the destroyed events with the originals, which must not repeat a text or undo a redaction.
        alice.sendRequest(
                "PUT",
                "/rooms/" + roomId + "/redact/"
                        + newest.path(2).path("event_id").asString() + "/1",
                Map.of());
        sentTexts.remove("text-question");
        federation.stopServer("north");
        runOn("north", "restore", directory.resolve("backup"));
        federation.startServer("north");
        assertThat(listTexts(alice)).containsExactlyInAnyOrderElementsOf(sentTexts);
        waitUntil(() -> listTexts(bob).equals(listTexts(alice)));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoreKeepsTheEventsAndTransactionsOfTheReplacedData(boolean isDamaged) throws Exception {
        runOn("north", "backup", directory.resolve("backup"));
        JsonClient bob = startSplit();
        String laterRoomId = TrainingRun.createRoom(alice, "later");
        String lastId = sendText("last");
        JsonNode expected = getSummary("north");
        federation.stopServer("north");
        for (Path file : isDamaged ? FileFault.listFiles(data) : List.<Path>of()) {
            selectFault().damageFile(file, random);
        }

        assertThat(runOn("north", "restore", directory.resolve("backup")))
                .contains("the previous data is in")
                .containsPattern("Kept 5[0-9]{2} events");
        federation.startServer("north");

        assertThat(listTexts(alice)).isEqualTo(sentTexts);
        assertThat(alice.get("/joined_rooms").toString()).contains(laterRoomId);
        assertThat(sendText("last")).isEqualTo(lastId);
        healSplit();
        assertThat(getSummary("south")).isEqualTo(expected);
        assertThat(listTexts(bob)).endsWith("text-last");
    }

    @ParameterizedTest
    @ValueSource(strings = {"rebuild.complete", "rebuild.installing"})
    void startFinishesAnInterruptedInstallation(String stepName) throws Exception {
        JsonNode expected = getSummary("north");
        federation.stopServer("north");
        DataDirectories.copyFiles(data, data.resolve(stepName));
        Files.delete(
                stepName.equals("rebuild.complete") ? data.resolve("CURRENT") : data.resolve(stepName + "/CURRENT"));
        Files.write(Files.createDirectory(data.resolve("rows.partial-1")).resolve(".weft-lock"), new byte[1]);

        federation.startServer("north");

        assertThat(getSummary("north")).isEqualTo(expected);
        assertThat(data.resolve(stepName)).doesNotExist();
        assertThat(data.resolve("rows.partial-1")).doesNotExist();
    }

    /** Shares over two segments, which a restart moves to tables, and sends further messages without south. */
    private JsonClient startSplit() throws Exception {
        JsonClient bob = addSouth();
        sendTexts("shared", 2 * SEGMENT_ROW_COUNT);
        awaitEqualRooms();
        federation.stopServer("south");
        federation.stopServer("north");
        federation.startServer("north");
        sendTexts("unshared", UNSHARED_COUNT);
        return bob;
    }

    private void healSplit() throws InterruptedException {
        federation.startServer("south");
        awaitEqualRooms();
    }

    /** Restarts north as if damage to both copies had destroyed exactly the rows with {@code keyPrefixes}. */
    private void restartWithout(byte[]... keyPrefixes) throws IOException {
        federation.stopServer("north");
        StoredRows.deleteRows(data, keyPrefixes);
        FileFault.deleteMirror(data);
        Files.delete(data.resolve("CURRENT"));
        federation.startServer("north");
    }

    private FileFault selectFault() {
        return List.of(FileFault.values()).get(random.nextInt(FileFault.values().length));
    }

    private void sendTexts(String prefix, int count) {
        IntStream.range(0, count).forEach(index -> sendText(prefix + "-" + index));
    }

    private String sendText(String name) {
        sentTexts.add("text-" + name);
        return alice.sendRequest(
                        "PUT",
                        "/rooms/" + roomId + "/send/m.room.message/" + name,
                        Map.of("msgtype", "m.text", "body", sentTexts.getLast()))
                .path("event_id")
                .asString();
    }

    private List<String> listTexts(JsonClient user) {
        return user.get("/rooms/" + roomId + "/messages?dir=f&limit=1000")
                .path("chunk")
                .valueStream()
                .map(event -> event.path("content").path("body").asString(""))
                .filter(text -> text.startsWith("text-"))
                .toList();
    }

    private List<String> listReports(String outcome) {
        return federation
                .createAdminClient("north")
                .get("/status")
                .path("damage")
                .path("reports")
                .valueStream()
                .filter(report -> report.path("outcome").asString().equals(outcome))
                .map(JsonNode::toString)
                .toList();
    }
}
