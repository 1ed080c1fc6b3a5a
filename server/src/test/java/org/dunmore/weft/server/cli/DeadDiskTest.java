package org.dunmore.weft.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.dunmore.weft.server.cli.LocalFederation.waitUntil;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.dunmore.weft.core.serverlog.LogIndex;
import org.dunmore.weft.core.serverlog.RecoveryKey;
import org.dunmore.weft.server.Server;
import org.dunmore.weft.server.SystemTime;
import org.dunmore.weft.server.config.HostAndPort;
import org.dunmore.weft.server.config.ServerConfig;
import org.dunmore.weft.server.storage.DataDirectories;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/** North loses its disk. South shares no room with it, and stores its server log. */
@Tag("slow")
class DeadDiskTest extends FederationFixture {
    private static final String ACCOUNT_DATA_PATH = "/user/@alice:north/account_data/m.direct";
    private static final String ALIAS_PATH = "/directory/room/%23ward:north";
    private static final String PROFILE_PATH = "/profile/@alice:north/displayname";

    @Test
    void firstAnswersAfterAWipeAreThoseFromBeforeIt() throws Exception {
        alice.sendRequest("PUT", ACCOUNT_DATA_PATH, Map.of("@bob:north", List.of(roomId)));
        alice.sendRequest("PUT", ALIAS_PATH, Map.of("room_id", roomId));
        alice.sendRequest("PUT", PROFILE_PATH, Map.of("displayname", "Alice"));
        alice.sendRequest("PUT", "/directory/list/room/" + roomId, Map.of("visibility", "public"));
        assertThat(runOn("north", "doctor")).contains("Only this disk holds these records", "accounts=1");
        addReplica();
        assertThat(runOn("north", "doctor")).contains("copied to [south]").doesNotContain("Only this disk");
        List<String> paths =
                List.of("/joined_rooms", ACCOUNT_DATA_PATH, ALIAS_PATH, PROFILE_PATH, "/devices", "/publicRooms");
        List<JsonNode> expected = paths.stream().map(alice::get).toList();
        JsonNode summary = getSummary("north");

        wipeDisk();
        federation.startServer("north");

        assertThat(paths.stream().map(alice::get)).isEqualTo(expected);
        assertThat(getSummary("north")).isEqualTo(summary);
    }

    @Test
    void recoveryKeyReturnsTheAccountsOfALostKey() throws Exception {
        addReplica();
        assertThatThrownBy(() -> runOn("north", "key", "create-recovery")).hasMessageContaining("--replace");
        String printedLine = replaceRecoveryKey();
        awaitReplication();
        JsonNode summary = getSummary("north");
        loseDiskAndKey();

        assertThatThrownBy(() -> alice.get("/account/whoami")).hasMessageContaining("retry later");
        assertThatThrownBy(() -> runRecover(RecoveryKey.generateKey().formatKey()))
                .hasMessageContaining("not the recovery key");
        assertThatThrownBy(() -> runRecover("")).hasMessageContaining("40 characters");
        runRecover("\uFEFF" + printedLine + "\r\n");

        assertThat(alice.get("/joined_rooms").toString()).contains(roomId);
        assertThat(getSummary("north")).isEqualTo(summary);
    }

    @Test
    void credentialsOfABackupWaitForTheRecoveryKey() throws Exception {
        JsonClient revoked = federation.registerUser("north", "revoked");
        setPassword("/users", "nurse", "old password");
        runOn("north", "backup", directory.resolve("backup"));
        revoked.sendRequest("POST", "/logout", Map.of());
        setPassword("/users/reset_password", "nurse", "new password");
        String recoveryKey = replaceRecoveryKey();
        addReplica();
        wipeDisk();
        runOn("north", "restore", directory.resolve("backup"));
        startWithNewKey();

        assertThatThrownBy(() -> revoked.get("/account/whoami")).hasMessageContaining("weft key recover");
        federation.stopServer("south");
        federation.stopServer("north");
        federation.startServer("north");
        assertThatThrownBy(() -> logIn("nurse", "old password")).hasMessageContaining("weft key recover");
        assertThatThrownBy(() -> logIn("nurse", "new password")).hasMessageContaining("weft key recover");
        setPassword("/users/reset_password", "alice", "granted password");
        logIn("alice", "granted password");

        federation.startServer("south");
        runRecover(recoveryKey);
        waitUntil(() -> String.valueOf(catchThrowable(() -> revoked.get("/account/whoami")))
                .contains("not valid"));
        assertThatThrownBy(() -> logIn("nurse", "old password")).hasMessageContaining("password");
        logIn("nurse", "new password");
    }

    @Test
    void uploadsReturnAfterAWipeAndErasedOnesDoNot() throws Exception {
        Map<String, byte[]> contentsByUri = new HashMap<>();
        for (int length : List.of(0, 1000, 256 << 10, 600_000)) {
            byte[] content = MediaTest.createContent(length);
            contentsByUri.put(sendFile(content), content);
        }
        String erasedUri = MediaTest.uploadFile(alice, MediaTest.createContent(200_000));
        String eventId = MediaTest.citeFile(alice, roomId, erasedUri);
        assertThat(runOn("north", "doctor")).contains("5 uploads have no copy");
        addReplica();
        awaitUnarchivedUploads(0);
        awaitReplication();
        long hostedBytes = getHostedBytes();
        alice.sendRequest("PUT", "/rooms/" + roomId + "/redact/" + eventId + "/1", Map.of());
        waitUntil(() -> getHostedBytes() < hostedBytes - 190_000);

        wipeDisk();
        federation.startServer("north");

        JsonClient carol = federation.registerUser("north", "carol");
        TrainingRun.joinRoom(carol, roomId, "north");
        for (Map.Entry<String, byte[]> file : contentsByUri.entrySet()) {
            assertThat(MediaTest.downloadFile(carol, file.getKey()).body()).isEqualTo(file.getValue());
        }
        assertThat(MediaTest.downloadFile(alice, erasedUri).statusCode()).isEqualTo(404);

        // Reports are stored in order, so that of the deleted file follows any about the returned ones.
        String deletedUri = contentsByUri.keySet().iterator().next();
        Files.delete(directory.resolve("north/data/media/uploads" + deletedUri.substring(deletedUri.lastIndexOf('/'))));
        assertThat(MediaTest.downloadFile(carol, deletedUri).body()).isEqualTo(contentsByUri.get(deletedUri));
        waitUntil(() -> runOn("north", "doctor").contains("media/uploads/"));
        assertThat(runOn("north", "doctor")).containsOnlyOnce("media/uploads/");
    }

    @Test
    void citationAfterAWipeRevokesACopyThatWasFetchedByItsId() throws Exception {
        addReplica();
        JsonClient bob = federation.registerUser("south", "bob");
        TrainingRun.joinRoom(bob, roomId, "north");
        String uri = MediaTest.uploadFile(alice, MediaTest.createContent(1000));
        assertThat(MediaTest.downloadFile(bob, uri).statusCode()).isEqualTo(200);
        Path copy = directory.resolve("south/data/media/cache/" + uri.substring(uri.lastIndexOf('/') + 1));
        awaitUnarchivedUploads(0);
        awaitReplication();
        wipeDisk();
        federation.startServer("north");
        assertThat(MediaTest.downloadFile(alice, uri).statusCode()).isEqualTo(200);
        assertThat(copy).exists();

        MediaTest.citeFile(alice, TrainingRun.createRoom(alice, "private"), uri);

        waitUntil(() -> Files.notExists(copy));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void forwardOfAnErasedOriginalKeepsItsFile(boolean isWiped) throws Exception {
        JsonClient carol = federation.registerUser("north", "carol");
        TrainingRun.joinRoom(carol, roomId, "north");
        byte[] content = MediaTest.createContent(1000);
        String uri = MediaTest.uploadFile(alice, content);
        String originalId = MediaTest.citeFile(alice, roomId, uri);
        runOn("north", "backup", directory.resolve("backup"));
        String forwardId = MediaTest.citeFile(carol, roomId, uri);
        addReplica();
        awaitUnarchivedUploads(0);
        alice.sendRequest("PUT", "/rooms/" + roomId + "/redact/" + originalId + "/1", Map.of());
        waitUntil(() ->
                getLogStatus("north").get("uncopied_records").valueStream().allMatch(count -> count.intValue() == 0));
        awaitReplication();

        if (isWiped) {
            wipeDisk();
        } else {
            federation.stopServer("north");
            runOn("north", "restore", directory.resolve("backup"));
        }
        federation.startServer("north");

        waitUntil(() -> alice.get("/rooms/" + roomId + "/event/" + originalId)
                .get("content")
                .isEmpty());
        assertThat(MediaTest.downloadFile(carol, uri).body()).isEqualTo(content);
        carol.sendRequest("PUT", "/rooms/" + roomId + "/redact/" + forwardId + "/1", Map.of());
        waitUntil(() -> carol.get("/rooms/" + roomId + "/event/" + forwardId)
                .get("content")
                .isEmpty());
        assertThat(MediaTest.downloadFile(carol, uri).statusCode()).isEqualTo(404);
    }

    @Test
    void forwardFromASharedRoomIsAddedToTheLog() throws Exception {
        addReplica();
        JsonClient carol = federation.registerUser("north", "carol");
        TrainingRun.joinRoom(carol, roomId, "north");
        TrainingRun.joinRoom(federation.registerUser("south", "bob"), roomId, "north");
        waitUntil(() ->
                alice.get("/rooms/" + roomId + "/joined_members").get("joined").size() == 3);
        String uri = sendFile(MediaTest.createContent(100_000));

        MediaTest.citeFile(carol, TrainingRun.createRoom(carol, "Local"), uri);

        waitUntil(() -> getHostedBytes() > 100_000);
    }

    @Test
    void erasureDeletesAnUploadThatReturnedAfterItsRoom() throws Exception {
        String uri = MediaTest.uploadFile(alice, MediaTest.createContent(1000));
        String eventId = MediaTest.citeFile(alice, roomId, uri);
        addReplica();
        federation.addServer("east");
        federation.addServer("west");
        awaitUnarchivedUploads(0);
        waitUntil(() -> getLogStatus("north").at("/replicas/2/current").asBoolean(false));
        federation.addServer("member");
        TrainingRun.joinRoom(federation.registerUser("member", "bob"), roomId, "north");
        wipeDisk();
        List<String> replicaNames = List.of("south", "east", "west");
        replicaNames.forEach(federation::stopServer);
        federation.startServer("north");
        waitUntil(() -> catchThrowable(() -> getSummary("north")) == null
                && getSummary("north").equals(getSummary("member")));

        for (String name : replicaNames) {
            federation.startServer(name);
        }
        waitUntil(() -> getDownloadStatus(uri) == 200);
        alice.sendRequest("PUT", "/rooms/" + roomId + "/redact/" + eventId + "/1", Map.of());

        waitUntil(() -> {
            try {
                return MediaTest.downloadFile(alice, uri).statusCode() == 404;
            } catch (Exception e) {
                // The erasure aborts a download that has begun.
                assertThat(e).hasMessageContaining("fixed content-length");
                return false;
            }
        });
    }

    @Test
    void uploadBeyondTheQuotaIsReportedAndDelaysNoOther() throws Exception {
        addSmallReplica();

        sendFile(new byte[9 << 20]);
        sendFile(MediaTest.createContent(100_000));

        awaitUnarchivedUploads(1);
        awaitReplication();
        assertThat(getHostedBytes()).isBetween(100_000L, 150_000L);
    }

    /** A copy and its mirror must leave as much space as the copy takes. */
    @Test
    void uploadBeyondTheSpareDiskSpaceIsReportedAndDelaysNoOther() throws Exception {
        addReplica();
        AtomicLong spareBytes = new AtomicLong(5_900_000);
        try (var _ = restartWithSpareBytes(_ -> spareBytes.get())) {
            sendFile(MediaTest.createContent(2_000_000));
            sendFile(MediaTest.createContent(100_000));

            waitUntil(() -> getHostedBytes() > 100_000);
            awaitUnarchivedUploads(1);
            // Several passes over the backlog.
            Thread.sleep(3000);
            awaitReplication();
            assertThat(getHostedBytes()).isBetween(100_000L, 150_000L);

            spareBytes.set(9_000_000);
            awaitUnarchivedUploads(0);
        }
    }

    /** The disk loses most of its space once the first copy has begun. */
    @Test
    void stalledCopyReleasesItsReservation() throws Exception {
        addReplica();
        try (var _ = restartWithSpareBytes(copiedBytes -> copiedBytes == 0 ? 1L << 30 : 3_500_000)) {
            sendFile(MediaTest.createContent(4_000_000));
            waitUntil(() -> getHostedBytes() > 100_000);

            sendFile(MediaTest.createContent(100_000));

            awaitUnarchivedUploads(1);
            assertThat(getHostedBytes()).isLessThan(1_000_000);
        }
    }

    /** {@code spareBytes} maps the bytes of north's copies to its free space above the reserve. */
    private Server restartWithSpareBytes(LongUnaryOperator spareBytes) {
        federation.stopServer("north");
        Server server =
                Server.start(ServerConfig.load(federation.getConfigFile("north")), new SystemTime(), (node, _) -> {
                    LogIndex index = node.getReplicatedStore().getIndex();
                    // The start sets the real supplier after this decorator.
                    node.getRooms()
                            .addAppendListener(_ -> node.getServerLog()
                                    .getUploadBudget()
                                    .setSpareBytes(() -> spareBytes.applyAsLong(index.getUploadBytes())));
                    return node;
                });
        TrainingRun.sendMessages(alice, roomId, 1);
        return server;
    }

    /** The replica leaves 8 MiB for the copies, of which files outside single-server rooms get half. */
    @Test
    void uploadsOfOneUserLeaveSpaceForAnotherUserAndForSingleServerRooms() throws Exception {
        addSmallReplica();
        JsonClient carol = federation.registerUser("north", "carol");
        for (int index = 0; index < 12; index++) {
            MediaTest.uploadFile(alice, MediaTest.createContent(700_000));
        }
        awaitUnarchivedUploads(8);

        byte[] content = MediaTest.createContent(700_000);
        String carolUri = MediaTest.uploadFile(carol, content);
        String localUri = sendFile(content);
        awaitUnarchivedUploads(8);
        awaitReplication();
        wipeDisk();
        federation.startServer("north");

        assertThat(MediaTest.downloadFile(carol, carolUri).body()).isEqualTo(content);
        assertThat(MediaTest.downloadFile(alice, localUri).body()).isEqualTo(content);
    }

    @Test
    void uploadsLeaveALogThatCrossesAMeteredLink() throws Exception {
        byte[] content = MediaTest.createContent(100_000);
        String uri = sendFile(content);
        addReplica();
        awaitUnarchivedUploads(0);

        restartWithSettings("south", "[federation]", "site = \"hub\"");
        restartWithSettings("north", "[federation]", "site = \"camp\"\nmetered = true");

        awaitUnarchivedUploads(1);
        assertThat(MediaTest.downloadFile(alice, uri).body()).isEqualTo(content);
    }

    @Test
    void discardedLogNoLongerDelaysAnswers() throws Exception {
        addReplica();
        loseDiskAndKey();

        runOn("north", "key", "recover", "--discard");

        assertThat(federation
                        .registerUser("north", "alice")
                        .get("/joined_rooms")
                        .path("joined_rooms"))
                .isEmpty();
        assertThat(runOn("north", "doctor")).doesNotContain("weft key recover");
    }

    @Test
    void damagedRecoveryPublicKeyIsReported() throws IOException {
        Path file = directory.resolve("north/recovery.pub");
        List<String> lines = new ArrayList<>(Files.readAllLines(file));
        lines.set(1, (lines.get(1).startsWith("A") ? "B" : "A") + lines.get(1).substring(1));
        Files.write(file, lines);
        federation.stopServer("north");

        assertThatThrownBy(() -> federation.startServer("north")).hasMessageContaining("checksum is wrong");
    }

    @Test
    void returnToTheValueOfTheBackupOutlastsTheLostValue() throws Exception {
        alice.sendRequest("PUT", ACCOUNT_DATA_PATH, Map.of());
        runOn("north", "backup", directory.resolve("backup"));
        alice.sendRequest("PUT", ACCOUNT_DATA_PATH, Map.of("lost", true));
        addReplica();
        federation.stopServer("south");
        wipeDisk();
        runOn("north", "restore", directory.resolve("backup"));
        federation.startServer("north");

        alice.sendRequest("PUT", ACCOUNT_DATA_PATH, Map.of());
        federation.startServer("south");
        awaitReplication();

        assertThat(alice.get(ACCOUNT_DATA_PATH).has("lost")).isFalse();
    }

    @Test
    @ExpectedToFail(value = "uploads are not copied over a metered link", withExceptions = AssertionError.class)
    void uploadSurvivesAWipeIfTheOnlyReplicaIsBeyondAMeteredLink() throws Exception {
        addReplica();
        restartWithSettings("south", "[federation]", "site = \"hub\"");
        restartWithSettings("north", "[federation]", "site = \"camp\"\nmetered = true");
        awaitReplication();
        String uri = sendFile(MediaTest.createContent(100_000));
        awaitReplication();

        wipeDisk();
        federation.startServer("north");

        assertThat(getDownloadStatus(uri)).as("download status after the wipe").isEqualTo(200);
    }

    @Test
    void uploadAboveAnEighthOfTheBudgetSurvivesAWipe() throws Exception {
        restartWithSettings("north", "[storage]", "budget_mib = 64");
        String uri = sendFile(new byte[9 << 20]);
        addReplica();
        awaitUnarchivedUploads(0);
        awaitReplication();
        assertThat(federation
                        .createAdminClient("north")
                        .get("/status")
                        .at("/storage/used_bytes")
                        .longValue())
                .isLessThan(9 << 20);

        wipeDisk();
        federation.startServer("north");

        assertThat(getDownloadStatus(uri)).as("download status after the wipe").isEqualTo(200);
    }

    private void restartWithSettings(String serverName, String table, String settings) throws IOException {
        federation.stopServer(serverName);
        federation.editConfig(serverName, table, table + "\n" + settings);
        federation.startServer(serverName);
    }

    private String sendFile(byte[] content) throws Exception {
        String uri = MediaTest.uploadFile(alice, content);
        MediaTest.citeFile(alice, roomId, uri);
        return uri;
    }

    private int getDownloadStatus(String uri) {
        return assertDoesNotThrow(() -> MediaTest.downloadFile(alice, uri)).statusCode();
    }

    private void awaitUnarchivedUploads(int expectedCount) throws InterruptedException {
        waitUntil(() -> getLogStatus("north").get("unarchived_uploads").intValue() == expectedCount);
    }

    private long getHostedBytes() {
        return getLogStatus("south").at("/hosted_bytes/north").longValue();
    }

    private JsonNode getLogStatus(String serverName) {
        return federation.createAdminClient(serverName).get("/status").get("server_log");
    }

    private void setPassword(String path, String username, String password) {
        federation
                .createAdminClient("north")
                .sendRequest("POST", path, Map.of("username", username, "password", password));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoreRevivesNoErasedUploadThatTheBackupDoesNotCite(boolean isWiped) throws Exception {
        addReplica();
        byte[] content = MediaTest.createContent(1000);
        String redactedUri = MediaTest.uploadFile(alice, content);
        String uncitedUri = MediaTest.uploadFile(alice, content);
        String keptUri = MediaTest.uploadFile(alice, content);
        runOn("north", "backup", directory.resolve("backup"));
        MediaTest.citeFile(alice, roomId, keptUri);
        String eventId = MediaTest.citeFile(alice, roomId, redactedUri);
        alice.sendRequest("PUT", "/rooms/" + roomId + "/redact/" + eventId + "/1", Map.of());
        runOn("north", "erase", "--uploads-of", "@alice:north", "--before", "9999-01-01");
        List<Path> erasedPaths = Stream.of(redactedUri, uncitedUri)
                .map(uri -> directory.resolve("north/data/media/uploads" + uri.substring(uri.lastIndexOf('/'))))
                .toList();
        waitUntil(() -> erasedPaths.stream().noneMatch(Files::exists));
        awaitReplication();
        if (isWiped) {
            wipeDisk();
        } else {
            federation.stopServer("north");
        }

        runOn("north", "restore", directory.resolve("backup"));
        assertThat(erasedPaths).allMatch(path -> Files.exists(path) == isWiped);
        federation.startServer("north");

        assertThat(MediaTest.downloadFile(alice, redactedUri).statusCode()).isEqualTo(404);
        assertThat(MediaTest.downloadFile(alice, uncitedUri).statusCode()).isEqualTo(404);
        assertThat(MediaTest.downloadFile(alice, keptUri).body()).isEqualTo(content);
        waitUntil(() -> erasedPaths.stream().noneMatch(Files::exists));
    }

    private void logIn(String username, String password) {
        alice.sendRequest("POST", "/login", Map.of("type", "m.login.password", "user", username, "password", password));
    }

    private void loseDiskAndKey() throws Exception {
        wipeDisk();
        startWithNewKey();
    }

    private void addReplica() throws Exception {
        federation.addServer("south");
        String address = HostAndPort.format(ServerConfig.load(federation.getConfigFile("south"))
                .federation()
                .listen());
        federation.editConfig("north", "seeds = []", "seeds = [\"" + address + "\"]");
        awaitReplication();
    }

    /** Its pool has 20 MiB. It announces half of that, of which north uses 80%. */
    private void addSmallReplica() throws Exception {
        addReplica();
        federation.stopServer("north");
        restartWithSettings("south", "[storage]", "budget_mib = 160");
        federation.startServer("north");
        awaitReplication();
    }

    private void awaitReplication() throws InterruptedException {
        waitUntil(() -> getLogStatus("north").at("/replicas/0/current").asBoolean(false));
    }

    private void wipeDisk() throws IOException {
        federation.stopServer("north");
        DataDirectories.deleteDirectory(directory.resolve("north/data"));
    }
}
