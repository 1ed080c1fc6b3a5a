package org.dunmore.weft.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.dunmore.weft.server.cli.LocalFederation.waitUntil;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.dunmore.weft.server.config.HostAndPort;
import org.dunmore.weft.server.config.ServerConfig;
import org.dunmore.weft.server.storage.DataDirectories;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The operator of north follows the steps of docs/guide/backup.md. */
@Tag("slow")
class RecoveryProcedureTest extends FederationFixture {
    @Test
    void startReplacesAMissingAdminToken() throws IOException {
        federation.stopServer("north");
        Files.delete(directory.resolve("north/admin.token"));

        federation.startServer("north");

        assertThat(getStatus().path("server_name").asString()).isEqualTo("north");
    }

    @Test
    void repeatedImportAfterARestoreKeepsProfiles() throws IOException {
        Path table = Files.writeString(
                directory.resolve("staff.csv"), "username,displayname,password\namina,Amina,first password\n");
        runOn("north", "user", "import", table);
        logIn("amina", "first password")
                .sendRequest("PUT", "/profile/@amina:north/displayname", Map.of("displayname", "Dr Amina"));
        runOn("north", "backup", directory.resolve("backup"));
        restoreBackup();

        runOn("north", "user", "import", table);

        assertThat(alice.get("/profile/@amina:north").path("displayname").asString())
                .isEqualTo("Dr Amina");
    }

    @Test
    void lateRestoreKeepsThePasswordThatTheOperatorSetAfterTheLoss() throws IOException {
        recreateUserAfterAWipe();
        JsonClient amina = logIn("amina", "second password");

        restoreBackup();

        assertThat(getStatus().at("/server_log/locked_user_ids")).isEmpty();
        assertThat(amina.get("/account/whoami").path("user_id").asString()).isEqualTo("@amina:north");
        logIn("amina", "second password");
    }

    @Test
    void movedServerWithANewKeyKeepsItsLogins() throws Exception {
        moveServerAndReplaceKey();

        assertThat(alice.get("/joined_rooms").toString()).contains(roomId);
    }

    @Test
    void leftRoomStaysUntilTheRecoveryKeyReturnsItsReader() throws Exception {
        setErasureQuarantine("north", 0);
        JsonClient bob = addReplica();
        String leftId = TrainingRun.createRoom(bob, "Left");
        TrainingRun.joinRoom(alice, leftId, "south");
        alice.post("/rooms/" + leftId + "/leave", Map.of());
        waitUntil(() ->
                bob.get("/rooms/" + leftId + "/joined_members").path("joined").size() == 1);
        String recoveryKey = replaceRecoveryKey();
        waitUntil(() -> getStatus().at("/server_log/replicas/0/current").asBoolean(false));
        federation.stopServer("north");
        DataDirectories.deleteDirectory(directory.resolve("north/data"));
        startWithNewKey();
        waitUntil(() -> getStatus().at("/recovery/uncompared_servers").isEmpty());

        // Without a quarantine, the passes of the deleter are a second apart.
        Thread.sleep(5000);
        runRecover(recoveryKey);

        waitUntil(() -> getStatus().at("/server_log/complete").asBoolean());
        assertThat(alice.get("/rooms/" + leftId + "/messages?dir=b").path("chunk"))
                .isNotEmpty();
    }

    @Test
    void restoreAfterAnAcceptedLossLocksNoRecreatedAccount() throws Exception {
        recreateUserAfterAWipe();
        federation.createAdminClient("north").post("/data_loss/accept", Map.of());
        waitUntil(() -> getStatus().at("/server_log/complete").asBoolean());

        restoreBackup();

        assertThat(getStatus().at("/server_log/locked_user_ids")).isEmpty();
    }

    @Test
    void movedServerWithANewKeyAcceptsRegistrations() throws Exception {
        moveServerAndReplaceKey();
        waitUntil(() -> getStatus().at("/recovery/uncompared_servers").isEmpty());

        assertThatCode(() -> federation.registerUser("north", "amina")).doesNotThrowAnyException();
    }

    @Test
    void outdatedCopyWithANewKeyAwaitsTheRecoveryKey() throws Exception {
        addReplica();
        federation.stopServer("north");
        Path data = directory.resolve("north/data");
        Path copy = directory.resolve("copy");
        DataDirectories.createPrivateDirectory(copy);
        DataDirectories.copyFiles(data, copy);
        federation.startServer("north");
        createUser("amina", "first password");
        waitUntil(() -> getStatus().at("/server_log/uncopied_records").isEmpty());
        federation.stopServer("north");
        Files.move(data, directory.resolve("lost"));
        Files.move(copy, data);

        startWithNewKey();

        assertThat(getStatus().at("/server_log/complete").asBoolean()).isFalse();
        assertThat(alice.get("/joined_rooms").toString()).contains(roomId);
    }

    private void recreateUserAfterAWipe() throws IOException {
        createUser("amina", "first password");
        runOn("north", "backup", directory.resolve("backup"));
        federation.stopServer("north");
        DataDirectories.deleteDirectory(directory.resolve("north/data"));
        federation.startServer("north");
        createUser("amina", "second password");
    }

    private void moveServerAndReplaceKey() throws Exception {
        addReplica();
        federation.stopServer("north");
        Path data = directory.resolve("north/data");
        Path oldData = Files.move(data, directory.resolve("old"));
        DataDirectories.createPrivateDirectory(data);
        DataDirectories.copyFiles(oldData, data);
        replaceKeyAndStart();
    }

    private JsonClient addReplica() throws Exception {
        JsonClient bob = addSouth();
        String address = HostAndPort.format(ServerConfig.load(federation.getConfigFile("south"))
                .federation()
                .listen());
        federation.editConfig("north", "seeds = []", "seeds = [\"" + address + "\"]");
        waitUntil(() -> getStatus().at("/server_log/replicas/0/current").asBoolean(false));
        return bob;
    }

    private void restoreBackup() {
        federation.stopServer("north");
        runOn("north", "restore", directory.resolve("backup"));
        federation.startServer("north");
    }

    private void createUser(String username, String password) {
        federation.createAdminClient("north").post("/users", Map.of("username", username, "password", password));
    }

    private JsonClient logIn(String username, String password) {
        JsonNode session = federation
                .createClient("north", "")
                .post("/login", Map.of("type", "m.login.password", "user", username, "password", password));
        return federation.createClient("north", session.path("access_token").asString());
    }

    private JsonNode getStatus() {
        return federation.createAdminClient("north").get("/status");
    }
}
