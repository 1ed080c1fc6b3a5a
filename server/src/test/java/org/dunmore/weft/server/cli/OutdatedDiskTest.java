package org.dunmore.weft.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.dunmore.weft.server.cli.LocalFederation.waitUntil;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.dunmore.weft.server.config.ConfigException;
import org.dunmore.weft.server.config.HostAndPort;
import org.dunmore.weft.server.config.ServerConfig;
import org.dunmore.weft.server.storage.DataDirectories;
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
    @ExpectedToFail(
            value = "the migration waits for the comparison of the old room, but the upgrade does not",
            withExceptions = AssertionError.class)
    void upgradeAfterARestoreInASplitIsRefusedOrCopiesTheState() {
        runOn("north", "backup", directory.resolve("backup"));
        restoreInSplit();

        JsonNode response;
        try {
            response = alice.post("/rooms/" + roomId + "/upgrade", Map.of("new_version", "org.dunmore.weft.2"));
        } catch (ConfigException _) {
            return;
        }

        assertThat(alice.get("/rooms/" + response.path("replacement_room").asString() + "/messages?dir=b&limit=50")
                        .findValuesAsString("type"))
                .contains("m.room.name");
    }

    @Test
    @ExpectedToFail(
            value = "the backup's device record overrides the rows that the restore has kept",
            withExceptions = AssertionError.class)
    void restoreInASplitServesNoReplacedKeyOfALocalDevice() throws Exception {
        replaceKeyAfterBackup("north", bob);

        restoreInSplit();

        assertThat(queryKey(alice, "north")).isEqualTo(NEW_KEY);
    }

    @Test
    @ExpectedToFail(
            value = "a restore discards the device records of the replaced data",
            withExceptions = AssertionError.class)
    void restoreInASplitServesNoReplacedKeyOfARemoteDevice() throws Exception {
        createUser("south");
        replaceKeyAfterBackup("south", alice);

        restoreInSplit();

        assertThat(queryKey(alice, "south")).isEqualTo(NEW_KEY);
    }

    @Test
    @ExpectedToFail(
            value = "a message for an unknown device is dropped before any replica has been compared",
            withExceptions = AssertionError.class)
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

        alice.sendRequest(
                "PUT",
                "/sendToDevice/org.example.key/1",
                Map.of("messages", Map.of("@amina:north", Map.of("PHONE", Map.of()))));
        federation.startServer("south");
        waitUntil(() -> catchThrowable(() -> phone.get("/account/whoami")) == null);

        assertThat(phone.get("/sync").at("/to_device/events")).hasSize(1);
    }

    @Test
    @ExpectedToFail(
            value = "the first replica's credentials work while another replica is awaited",
            withExceptions = AssertionError.class)
    void outdatedReplicaRevivesNoPasswordAfterAWipe() throws Exception {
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

        assertThat(catchThrowable(() -> logIn("north"))).isNotNull();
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
