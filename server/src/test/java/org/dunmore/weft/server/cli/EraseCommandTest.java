package org.dunmore.weft.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.dunmore.weft.server.cli.LocalFederation.waitUntil;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.Proxy;
import java.net.URI;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.federation.TimeSource;
import org.dunmore.weft.server.Server;
import org.dunmore.weft.server.SystemTime;
import org.dunmore.weft.server.config.ConfigException;
import org.dunmore.weft.server.config.ServerConfig;
import org.dunmore.weft.server.storage.DataDirectories;
import org.dunmore.weft.server.storage.FileSearch;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.rocksdb.RocksDBException;

@Tag("slow")
class EraseCommandTest extends FederationFixture {
    private static final Pattern SECRET = Pattern.compile("patient-[a-z]+!");

    @Test
    void redactedTextLeavesExportsBackupsAndDisksAndReachesNoLaterJoiner() throws Exception {
        List<String> targets = new ArrayList<>(List.of(
                sendMessage(alice, "patient-short!"),
                sendMessage(alice, "patient-long!".repeat(500)),
                putEvent(alice, "state/m.room.topic", Map.of("topic", "patient-topic!")),
                putEvent(
                        alice,
                        "state/m.room.member/@alice:north",
                        Map.of("membership", "join", "displayname", "patient-name!"))));
        TrainingRun.sendMessages(alice, roomId, 300);
        JsonClient bob = addSouth();
        setErasureQuarantine("south", 0.0005);
        targets.add(sendMessage(bob, "patient-moderated!"));
        awaitEqualRooms();
        runOn("south", "erase");
        for (String server : List.of("north", "south")) {
            assertThat(searchDirectory(server + "/data")).hasSize(5);
            assertThat(searchExport(server)).hasSize(5);
        }

        for (String target : targets) {
            redactEvent(putEvent(alice, "redact/" + target + "/1", Map.of("reason", "patient-reason!")));
        }
        waitUntil(() -> searchExport("north").isEmpty() && searchExport("south").isEmpty());
        joinFromNewServer("west");
        assertThat(searchDirectory("west/data")).isEmpty();
        for (String server : List.of("north", "south")) {
            runOn(server, "backup", directory.resolve(server + "-backup"));
            assertThat(searchDirectory(server + "-backup")).isEmpty();
            assertThat(runOn(server, "erase")).doesNotContain("Still stored");
            assertThat(searchDirectory(server + "/data")).isEmpty();
            waitUntil(() -> getSummary(server).equals(getSummary("west")));
        }
    }

    @Test
    void theOriginsOperatorEndsTheQuarantineOnAllServers() throws Exception {
        JsonClient bob = addSouth();
        String target = sendMessage(bob, "patient-quarantined!");
        awaitEqualRooms();
        redactEvent(target);
        awaitEqualRooms();
        assertThat(bob.get("/rooms/" + roomId + "/event/" + target).path("content"))
                .isEmpty();
        assertThat(runOn("south", "erase")).contains("Still stored", target, "erasure_quarantine_hours");

        assertThat(runOn("south", "erase", roomId, target)).doesNotContain("Still stored", "--accept");

        assertThat(searchDirectory("south/data")).isEmpty();
        waitUntil(() -> searchExport("north").isEmpty());
        joinFromNewServer("west");
        assertThat(searchDirectory("west/data")).isEmpty();
    }

    @Test
    void aDepartedOriginStopsServingAnErasedTextAlsoAfterARestore() throws Exception {
        JsonClient bob = addSouth();
        setErasureQuarantine("north", 0);
        setErasureQuarantine("south", 0);
        String target = sendMessage(bob, "patient-departed!");
        runOn("south", "backup", directory.resolve("backup"));
        bob.post("/rooms/" + roomId + "/leave", Map.of());
        awaitEqualRooms();
        String path = "/rooms/" + roomId + "/messages?dir=b";
        assertThat(bob.get(path).toString()).contains("patient-departed!");

        redactEvent(target);
        waitUntil(() -> !bob.get(path).toString().contains("patient-departed!"));
        federation.stopServer("south");
        runOn("south", "restore", directory.resolve("backup"));
        federation.startServer("south");

        waitUntil(() -> searchExport("south").isEmpty());
        assertThat(bob.get(path).toString()).doesNotContain("patient-departed!");
    }

    @Test
    void aTopicInQuarantineLeavesAPendingInvite() throws Exception {
        JsonClient bob = addSouth();
        alice.sendRequest(
                "PUT", "/rooms/" + roomId + "/state/m.room.power_levels", Map.of("users", Map.of("@bob:south", 50)));
        awaitEqualRooms();
        String topic = putEvent(bob, "state/m.room.topic", Map.of("topic", "patient-invite!"));
        federation.addServer("west");
        JsonClient carol = federation.registerUser("west", "carol");
        alice.post("/rooms/" + roomId + "/invite", Map.of("user_id", "@carol:west"));
        waitUntil(() -> carol.get("/sync").toString().contains("patient-invite!"));

        redactEvent(topic);

        waitUntil(() -> !carol.get("/sync").toString().contains("patient-invite!"));
        assertThat(searchExport("north")).hasSize(1);
    }

    @Test
    void anOperatorErasesTheRedactedEventOfADeadOrigin() throws Exception {
        String target = sendMessage(addSouth(), "patient-orphaned!");
        awaitEqualRooms();
        federation.stopServer("south");
        assertThatThrownBy(() -> runOn("north", "erase", roomId, target)).hasMessageContaining("is not redacted");
        assertThatThrownBy(() -> runOn("north", "erase", roomId)).hasMessageContaining("single quotes");
        redactEvent(target);
        assertThat(runOn("north", "erase")).contains("Still stored", target);
        assertThat(searchDirectory("north/data")).hasSize(1);

        assertThat(runOn("north", "erase", roomId, target))
                .contains("--accept '" + target + "'")
                .doesNotContain("Still stored");
        assertThat(searchDirectory("north/data")).isEmpty();
        assertThat(searchExport("north")).isEmpty();
        federation.addServer("west");
        JsonClient carol = federation.registerUser("west", "carol");
        assertThatThrownBy(() -> carol.post("/join/" + roomId + "?server_name=north", Map.of()))
                .hasMessageContainingAll(target, "weft erase --accept");
        assertThat(federation
                        .createAdminClient("west")
                        .get("/status")
                        .path("throttles")
                        .toString())
                .contains(target);
        runOn("west", "erase", "--accept", target);
        TrainingRun.joinRoom(carol, roomId, "north");
        federation.stopServer("north");
        assertThat(runOn("north", "verify")).contains("in 1 rooms");
    }

    @Test
    void aRestoreKeepsALaterErasureByTheOperator() throws Exception {
        String target = sendMessage(addSouth(), "patient-orphaned!");
        awaitEqualRooms();
        federation.stopServer("south");
        redactEvent(target);
        runOn("north", "backup", directory.resolve("backup"));
        runOn("north", "erase", roomId, target);
        assertThat(searchExport("north")).as("texts before the restore").isEmpty();

        federation.stopServer("north");
        runOn("north", "restore", directory.resolve("backup"));
        federation.startServer("north");

        assertThat(runOn("north", "erase")).as("erase output after the restore").doesNotContain(target);
        assertThat(searchExport("north")).isEmpty();
    }

    @Test
    void anErasureByTheOperatorIsRepeatedOnAnEventThatReturnsAfterARestore() throws Exception {
        JsonClient bob = addSouth();
        runOn("north", "backup", directory.resolve("backup"));
        String target = sendMessage(bob, "patient-returned!");
        awaitEqualRooms();
        federation.stopServer("south");
        redactEvent(target);
        runOn("north", "erase", roomId, target);

        federation.stopServer("north");
        runOn("north", "restore", directory.resolve("backup"));
        federation.startServer("north");
        federation.startServer("south");
        awaitEqualRooms();

        runOn("north", "erase");
        assertThat(searchExport("north")).isEmpty();
        assertThat(alice.get("/rooms/" + roomId + "/messages?dir=b").toString()).doesNotContain("patient-returned!");
    }

    @Test
    void anErasureByTheOperatorIsRepeatedOnAnEventThatAPeerReturnsAfterADiskLoss() throws Exception {
        JsonClient bob = addSouth();
        runOn("north", "backup", directory.resolve("backup"));
        String target = sendMessage(bob, "patient-refetched!");
        awaitEqualRooms();
        redactEvent(target);
        runOn("north", "erase", roomId, target);
        awaitEqualRooms();
        waitUntil(() -> federation
                .createAdminClient("north")
                .get("/status")
                .at("/server_log/replicas/0/current")
                .asBoolean(false));
        assertThat(searchExport("south")).hasSize(1);

        federation.stopServer("north");
        DataDirectories.deleteDirectory(directory.resolve("north/data"));
        runOn("north", "restore", directory.resolve("backup"));
        federation.startServer("north");
        awaitEqualRooms();

        assertThat(alice.get("/rooms/" + roomId + "/event/" + target).path("content"))
                .isEmpty();
        runOn("north", "erase");
        assertThat(searchExport("north")).isEmpty();
    }

    @Test
    void aServerPurgesByItselfAfterADay() throws Exception {
        redactEvent(sendMessage(alice, "patient-daily!"));
        federation.stopServer("north");
        assertThat(searchDirectory("north/data")).hasSize(1);
        SystemTime systemTime = new SystemTime();
        TimeSource nextDay = new TimeSource() {
            @Override
            public long getMonotonicMillis() {
                return systemTime.getMonotonicMillis();
            }

            @Override
            public long getWallMillis() {
                return systemTime.getWallMillis() + TimeUnit.HOURS.toMillis(21);
            }
        };
        try (var _ = Server.start(ServerConfig.load(federation.getConfigFile("north")), nextDay)) {
            waitUntil(() -> searchDirectory("north/data").isEmpty());
        }
    }

    @Test
    void aRedactedTopicLeavesAPendingInvite() throws Exception {
        String topic = putEvent(alice, "state/m.room.topic", Map.of("topic", "patient-invite!"));
        federation.addServer("south");
        JsonClient bob = federation.registerUser("south", "bob");
        alice.post("/rooms/" + roomId + "/invite", Map.of("user_id", "@bob:south"));
        waitUntil(() -> bob.get("/sync").toString().contains("patient-invite!"));
        redactEvent(topic);
        waitUntil(() -> !bob.get("/sync").toString().contains("patient-invite!"));
        assertThat(bob.get("/sync").at("/rooms/invite").has(roomId)).isTrue();
        runOn("south", "erase");
        assertThat(searchDirectory("south/data")).isEmpty();
    }

    @Test
    void aRedactedTopicLeavesAPendingInviteOfADepartedInviter() throws Exception {
        String topic = putEvent(alice, "state/m.room.topic", Map.of("topic", "patient-invite!"));
        putEvent(alice, "state/m.room.power_levels", Map.of());
        JsonClient bob = addSouth();
        federation.addServer("west");
        JsonClient carol = federation.registerUser("west", "carol");
        bob.post("/rooms/" + roomId + "/invite", Map.of("user_id", "@carol:west"));
        waitUntil(() -> carol.get("/sync").toString().contains("patient-invite!"));
        bob.post("/rooms/" + roomId + "/leave", Map.of());
        awaitEqualRooms();

        redactEvent(topic);

        waitUntil(() -> !carol.get("/sync").toString().contains("patient-invite!"));
        assertThat(carol.get("/sync").at("/rooms/invite").has(roomId)).isTrue();
        runOn("west", "erase");
        assertThat(searchDirectory("west/data")).isEmpty();
    }

    /** The command's wait for the local eraser ends at about the time when the origin confirms. */
    @Test
    void aTextThatIsConfirmedDuringThePurgeIsPurgedOrListed() throws Exception {
        JsonClient bob = addSouth();
        setErasureQuarantine("south", 0);
        String target = sendMessage(bob, "patient-late!");
        awaitEqualRooms();
        redactEvent(target);

        String output = runOn("north", "erase");

        assertThat(searchDirectory("north/data")).hasSizeLessThanOrEqualTo(output.contains(target) ? 1 : 0);
    }

    private void joinFromNewServer(String serverName) throws Exception {
        federation.addServer(serverName);
        TrainingRun.joinRoom(federation.registerUser(serverName, "carol"), roomId, "south");
    }

    private String putEvent(JsonClient user, String path, Map<String, String> content) {
        return user.sendRequest("PUT", "/rooms/" + roomId + "/" + path, content)
                .path("event_id")
                .asString();
    }

    private String sendMessage(JsonClient user, String text) {
        return putEvent(user, "send/m.room.message/" + text.hashCode(), Map.of("msgtype", "m.text", "body", text));
    }

    private void redactEvent(String eventId) {
        putEvent(alice, "redact/" + eventId + "/1", Map.of());
    }

    /** A purge can delete a file during the search, and {@code waitUntil} repeats after a {@link ConfigException}. */
    private Set<String> searchDirectory(String path) {
        try {
            return FileSearch.findMatches(directory.resolve(path), SECRET);
        } catch (IOException | UncheckedIOException | RocksDBException e) {
            throw new ConfigException("cannot search " + path, e);
        }
    }

    private Set<String> searchExport(String serverName) {
        JsonClient admin = federation.createAdminClient(serverName);
        URI uri = URI.create(admin.baseUrl() + "/rooms/" + roomId + "/export?access_token=" + admin.token());
        try (InputStream export = uri.toURL().openConnection(Proxy.NO_PROXY).getInputStream()) {
            return new String(export.readAllBytes(), UTF_8)
                    .lines()
                    .map(Json.MAPPER::readTree)
                    .flatMap(line -> Stream.of(line.path("content"), line.path("encoded")))
                    .map(field -> new String(Base64.getDecoder().decode(field.asString("")), UTF_8))
                    .flatMap(text -> SECRET.matcher(text).results().map(MatchResult::group))
                    .collect(Collectors.toSet());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
