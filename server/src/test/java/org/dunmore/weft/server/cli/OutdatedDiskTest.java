package org.dunmore.weft.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.dunmore.weft.server.cli.LocalFederation.waitUntil;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.dunmore.weft.server.config.HostAndPort;
import org.dunmore.weft.server.config.ServerConfig;
import org.dunmore.weft.server.storage.DataDirectories;
import org.dunmore.weft.server.storage.FileFault;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/** North starts from a backup, an earlier data directory or an empty one. South is a member of its room, and its replica. */
@Tag("slow")
class OutdatedDiskTest extends FederationFixture {
    private static final String PASSWORD = "first password";
    private static final String OLD_KEY = "A".repeat(43);
    private static final String NEW_KEY = "B".repeat(43);

    private JsonClient bob;

    @BeforeEach
    void addReplica() throws Exception {
        bob = addSouth();
        String address = HostAndPort.format(ServerConfig.load(federation.getConfigFile("south"))
                .federation()
                .listen());
        federation.editConfig("north", "seeds = []", "seeds = [\"" + address + "\"]");
        createUser("north");
        awaitReplication(1);
    }

    @Test
    void upgradeAfterARestoreInASplitIsRefusedUntilItCanCopyTheState() throws Exception {
        runOn("north", "backup", directory.resolve("backup"));
        restoreInSplit();
        Supplier<JsonNode> upgrade =
                () -> alice.post("/rooms/" + roomId + "/upgrade", Map.of("new_version", "org.dunmore.weft.2"));

        assertThatThrownBy(upgrade::get).hasMessageContaining("compared with another member");
        assertThatThrownBy(() -> runOn("north", "room", "upgrade", roomId, "--force"))
                .hasMessageContaining("compared with another member");
        assertThat(alice.get("/rooms/" + roomId + "/messages?dir=b").findValuesAsString("type"))
                .doesNotContain("m.room.tombstone");
        assertThat(runOn("north", "doctor")).containsPattern("recovery .*1 rooms are uncompared.*south");

        federation.startServer("south");
        waitUntil(() -> upgrade.get().has("replacement_room"));

        assertThat(alice.get("/rooms/" + upgrade.get().path("replacement_room").asString() + "/messages?dir=b&limit=50")
                        .findValuesAsString("type"))
                .contains("m.room.name");
    }

    @Test
    void restoreInASplitServesNoReplacedKeyOfALocalDevice() throws Exception {
        replaceKeyAfterBackup("north", bob);

        restoreInSplit();

        assertThat(queryKey(alice, "north")).isEqualTo(NEW_KEY);
    }

    /** A server that has started in a split publishes only a patch, so its record has the replaced key. */
    @Test
    void restoreInASplitServesNoKeyThatWasReplacedInThatSplit() throws Exception {
        uploadKey("north", OLD_KEY, bob);
        runOn("north", "backup", directory.resolve("backup"));
        federation.stopServer("south");
        federation.stopServer("north");
        federation.startServer("north");
        uploadKey("north", NEW_KEY, alice);

        restoreNorth();

        assertThat(queryKey(alice, "north")).isEqualTo(NEW_KEY);
    }

    @Test
    void restoreInASplitServesNoReplacedKeyOfARemoteDevice() throws Exception {
        createUser("south");
        replaceKeyAfterBackup("south", alice);

        restoreInSplit();

        assertThat(queryKey(alice, "south")).isEqualTo(NEW_KEY);
    }

    @Test
    void rebuildInASplitKeepsTheKeyOfARemoteDevice() throws Exception {
        createUser("south");
        uploadKey("south", NEW_KEY, alice);
        federation.stopServer("south");
        federation.stopServer("north");

        FileFault.deleteMirror(directory.resolve("north/data"));
        Files.delete(directory.resolve("north/data/CURRENT"));
        federation.startServer("north");

        waitUntil(() -> !alice.get("/account/whoami").isEmpty());
        assertThat(queryKey(alice, "south")).isEqualTo(NEW_KEY);
    }

    @Test
    void undetectedRollbackDropsNoMessageForALaterDevice() throws Exception {
        Path data = directory.resolve("north/data");
        federation.stopServer("north");
        Path earlierData = Files.move(data, directory.resolve("earlier"));
        federation.startServer("north");
        JsonClient phone = logIn("north");
        awaitReplication(1);
        federation.stopServer("north");
        federation.stopServer("south");
        DataDirectories.deleteDirectory(data);
        Files.move(earlierData, data);
        federation.startServer("north");

        for (String deviceId : List.of("PHONE", "*")) {
            alice.sendRequest(
                    "PUT",
                    "/sendToDevice/org.example.key/" + deviceId,
                    Map.of("messages", Map.of("@amina:north", Map.of(deviceId, Map.of()))));
        }
        assertThatThrownBy(() -> phone.get("/account/whoami")).hasMessageContaining("retry later");
        alice.post("/logout", Map.of());
        assertThatThrownBy(() -> alice.get("/account/whoami")).hasMessageContaining("the access token is not valid");
        federation.startServer("south");
        waitUntil(() -> catchThrowable(() -> phone.get("/account/whoami")) == null);

        assertThat(phone.get("/sync").at("/to_device/events")).hasSize(2);
    }

    @Test
    void outdatedReplicaRevivesNoPasswordAfterAWipe() throws Exception {
        wipeAfterResetThatSouthMissed();

        assertThatThrownBy(() -> logIn("north")).hasMessageContaining("operator for a new password");

        TrainingRun.createRoom(alice, "Sends of returned logins work");
        federation
                .createAdminClient("north")
                .post("/users/reset_password", Map.of("username", "amina", "password", PASSWORD));
        logIn("north");
    }

    @Test
    void restoreAfterAWipeAdmitsOnlyThePasswordsOfItsBackup() throws Exception {
        JsonClient admin = federation.createAdminClient("north");
        admin.post("/users", Map.of("username", "joseph", "password", PASSWORD));
        runOn("north", "backup", directory.resolve("backup"));
        admin.post("/users/reset_password", Map.of("username", "amina", "password", PASSWORD));
        wipeAfterResetThatSouthMissed();

        restoreNorth();
        federation.stopServer("north");
        federation.startServer("north");

        assertThatThrownBy(() -> logIn("north")).hasMessageContaining("operator for a new password");
        JsonClient client = new JsonClient(alice.baseUrl(), null);
        assertThat(client.post("/login", Map.of("type", "m.login.password", "user", "joseph", "password", PASSWORD))
                        .has("access_token"))
                .isTrue();
    }

    @Test
    void rebuildAfterAWipeRevivesNoPassword() throws Exception {
        wipeAfterResetThatSouthMissed();
        federation.stopServer("north");
        FileFault.deleteMirror(directory.resolve("north/data"));
        Files.delete(directory.resolve("north/data/CURRENT"));

        federation.startServer("north");

        assertThatThrownBy(() -> logIn("north")).hasMessageContaining("operator for a new password");
    }

    @Test
    @ExpectedToFail(
            value = "an outdated replica is indistinguishable from a current one, and a split must refuse no send",
            withExceptions = AssertionError.class)
    void outdatedReplicaRevivesNoLoginAfterAWipe() throws Exception {
        JsonClient phone = logIn("north");
        wipeAfterResetThatSouthMissed();

        assertThat(catchThrowable(() -> phone.get("/account/whoami"))).isNotNull();
    }

    @Test
    @ExpectedToFail(value = "the passwords of a restored backup work in a split", withExceptions = AssertionError.class)
    void restoreInASplitRevivesNoReplacedPassword() throws Exception {
        runOn("north", "backup", directory.resolve("backup"));
        runOn("north", "user", "reset-password", "amina");
        awaitReplication(1);
        federation.stopServer("south");
        federation.stopServer("north");
        DataDirectories.deleteDirectory(directory.resolve("north/data"));
        runOn("north", "restore", directory.resolve("backup"));
        federation.startServer("north");

        assertThat(catchThrowable(() -> logIn("north"))).isNotNull();
    }

    @Test
    void currentReplicaEndsWhatAnOutdatedOneHasRevived() throws Exception {
        JsonClient phone = logIn("north");
        wipeAfterResetThatSouthMissed();

        federation.startServer("east");

        waitUntil(() -> String.valueOf(catchThrowable(() -> phone.get("/account/whoami")))
                .contains("the access token is not valid"));
        assertThatThrownBy(() -> logIn("north")).hasMessageContaining("the password is wrong");
    }

    @Test
    void restoreKeepsTheRoomOfAnInviteThatABundleBrought() throws Exception {
        runOn("north", "backup", directory.resolve("backup"));
        federation.stopServer("north");
        String invitedId = bob.post("/createRoom", Map.of("invite", List.of("@alice:north")))
                .path("room_id")
                .asString();
        runOn("south", "bundle", "export", "north", directory.resolve("bundle"));
        federation.stopServer("south");
        federation.startServer("north");
        runOn("north", "bundle", "import", directory.resolve("bundle"));

        restoreNorth();

        assertThat(alice.post("/join/" + invitedId, Map.of()).path("room_id").asString())
                .isEqualTo(invitedId);
    }

    @Test
    void restoreInASplitKeepsTheReceiptsOfAnotherServer() throws Exception {
        runOn("north", "backup", directory.resolve("backup"));
        String eventId = sendMessageAndReceipt("read");
        federation.stopServer("south");

        restoreNorth();

        waitUntil(() -> hasReceiptOfBob(eventId));
    }

    @Test
    void secondRestoreWithoutAStartKeepsTheReceiptsOfAnotherServer() throws Exception {
        sendMessageAndReceipt("first");
        runOn("north", "backup", directory.resolve("backup"));
        String eventId = sendMessageAndReceipt("second");
        federation.stopServer("south");
        federation.stopServer("north");

        runOn("north", "restore", directory.resolve("backup"));
        runOn("north", "restore", directory.resolve("backup"));
        federation.startServer("north");

        for (int attempt = 0; attempt < 30 && !hasReceiptOfBob(eventId); attempt++) {
            Thread.sleep(100);
        }
        assertThat(hasReceiptOfBob(eventId)).as("north has the latest receipt").isTrue();
    }

    @Test
    void secondRestoreWithoutAStartKeepsAPrivateReceipt() throws Exception {
        alice.post("/rooms/" + roomId + "/receipt/m.read.private/" + sendMessageAndReceipt("first"), Map.of());
        runOn("north", "backup", directory.resolve("backup"));
        String eventId = sendMessageAndReceipt("second");
        alice.post("/rooms/" + roomId + "/receipt/m.read.private/" + eventId, Map.of());
        federation.stopServer("south");
        federation.stopServer("north");

        runOn("north", "restore", directory.resolve("backup"));
        runOn("north", "restore", directory.resolve("backup"));
        federation.startServer("north");

        waitUntil(() -> alice.get("/sync").findValues(eventId).stream()
                .anyMatch(receipts -> receipts.path("m.read.private").has("@alice:north")));
    }

    /** Returns the ID of a new message of bob, once north has his receipt for it. */
    private String sendMessageAndReceipt(String text) throws InterruptedException {
        String eventId = bob.sendRequest(
                        "PUT", "/rooms/" + roomId + "/send/m.room.message/" + text, Map.of("body", text))
                .path("event_id")
                .asString();
        bob.post("/rooms/" + roomId + "/receipt/m.read/" + eventId, Map.of());
        waitUntil(() -> hasReceiptOfBob(eventId));
        return eventId;
    }

    private boolean hasReceiptOfBob(String eventId) {
        return alice.get("/sync").findValues(eventId).stream()
                .anyMatch(receipts -> receipts.path("m.read").has("@bob:south"));
    }

    @Test
    void wipeRepeatsNoServerNotice() throws Exception {
        String firstId = cancelTopicOfAlice();
        waitUntil(() -> listNoticeRoomIds().contains(firstId));
        awaitReplication(1);
        federation.stopServer("north");
        DataDirectories.deleteDirectory(directory.resolve("north/data"));
        federation.startServer("north");
        waitUntil(() -> listNoticeRoomIds().contains(firstId));

        // A repeated notice would precede this one.
        String secondId = cancelTopicOfAlice();
        waitUntil(() -> listNoticeRoomIds().contains(secondId));

        assertThat(listNoticeRoomIds()).containsExactly(firstId, secondId);
    }

    /** Returns the ID of a new room in which alice sets the topic while bob demotes her. */
    private String cancelTopicOfAlice() throws InterruptedException {
        String id = bob.post(
                        "/createRoom",
                        Map.of(
                                "preset",
                                "public_chat",
                                "power_level_content_override",
                                Map.of("users", Map.of("@alice:north", 50))))
                .path("room_id")
                .asString();
        TrainingRun.joinRoom(alice, id, "south");
        waitUntil(() -> bob.get("/rooms/" + id + "/joined_members").toString().contains("@alice:north"));
        federation.stopServer("south");
        alice.sendRequest("PUT", "/rooms/" + id + "/state/m.room.topic", Map.of("topic", "canceled"));
        federation.stopServer("north");
        federation.startServer("south");
        bob.sendRequest("PUT", "/rooms/" + id + "/state/m.room.power_levels", Map.of("users", Map.of()));
        federation.startServer("north");
        return id;
    }

    /** Returns the room that each of alice's server notices names. */
    private List<String> listNoticeRoomIds() {
        return alice.get("/sync").findValues("org.dunmore.weft.canceled_changes").stream()
                .map(notice -> notice.path("room_id").asString())
                .toList();
    }

    /** Leaves north running with the log of south. East, which has the reset, is stopped. */
    private void wipeAfterResetThatSouthMissed() throws Exception {
        federation.addServer("east");
        awaitReplication(2);
        federation.stopServer("south");
        runOn("north", "user", "reset-password", "amina");
        waitUntil(() -> countCurrentReplicas() == 1);
        federation.stopServer("north");
        federation.stopServer("east");
        DataDirectories.deleteDirectory(directory.resolve("north/data"));
        federation.startServer("south");
        federation.startServer("north");
        waitUntil(() ->
                federation.createAdminClient("north").get("/users").toString().contains("@amina:north"));
    }

    /** Takes a backup of north, and then replaces the key of amina's device. {@code observer} is a user of the other server. */
    private void replaceKeyAfterBackup(String serverName, JsonClient observer) throws InterruptedException {
        uploadKey(serverName, OLD_KEY, observer);
        runOn("north", "backup", directory.resolve("backup"));
        uploadKey(serverName, NEW_KEY, observer);
    }

    private void uploadKey(String serverName, String key, JsonClient observer) throws InterruptedException {
        Map<String, Object> deviceKeys = Map.of(
                "user_id", "@amina:" + serverName,
                "device_id", "PHONE",
                "algorithms", List.of("m.olm.v1.curve25519-aes-sha2"),
                "keys", Map.of("curve25519:PHONE", key, "ed25519:PHONE", key),
                "signatures", Map.of());
        logIn(serverName).post("/keys/upload", Map.of("device_keys", deviceKeys));
        waitUntil(() -> queryKey(observer, serverName).equals(key));
    }

    private static String queryKey(JsonClient client, String serverName) {
        String userId = "@amina:" + serverName;
        return client.post("/keys/query", Map.of("device_keys", Map.of(userId, List.of())))
                .at("/device_keys/" + userId + "/PHONE/keys/curve25519:PHONE")
                .asString("");
    }

    private void restoreInSplit() {
        federation.stopServer("south");
        restoreNorth();
    }

    private void restoreNorth() {
        federation.stopServer("north");
        runOn("north", "restore", directory.resolve("backup"));
        federation.startServer("north");
    }

    private void createUser(String serverName) {
        federation.createAdminClient(serverName).post("/users", Map.of("username", "amina", "password", PASSWORD));
    }

    private JsonClient logIn(String serverName) {
        JsonNode session = federation
                .createClient(serverName, "")
                .post(
                        "/login",
                        Map.of(
                                "type",
                                "m.login.password",
                                "user",
                                "amina",
                                "password",
                                PASSWORD,
                                "device_id",
                                "PHONE"));
        return federation.createClient(serverName, session.path("access_token").asString());
    }

    private void awaitReplication(int replicaCount) throws InterruptedException {
        waitUntil(() -> countCurrentReplicas() == replicaCount);
    }

    private long countCurrentReplicas() {
        return federation
                .createAdminClient("north")
                .get("/status")
                .at("/server_log/replicas")
                .valueStream()
                .filter(replica -> replica.path("current").asBoolean())
                .count();
    }
}
