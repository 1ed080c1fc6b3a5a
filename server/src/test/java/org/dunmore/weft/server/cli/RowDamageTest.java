package org.dunmore.weft.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.dunmore.weft.server.cli.LocalFederation.waitUntil;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.storage.FileFault;
import org.dunmore.weft.server.storage.StoredRows;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** The results of disk damage for credentials, receipts and backups. */
@Tag("slow")
class RowDamageTest extends FederationFixture {
    private static final String OLD_PASSWORD = "the old password";
    private static final String NEW_PASSWORD = "the new password";
    private static final String ALIAS_PATH = "/directory/room/%23ward:north";
    private static final String ROW_TABLES = "ACCOUNTS DEVICES ACCESS_TOKENS ALIASES";
    private static final String ALL_TABLES = ROW_TABLES + " LOG_INDEX";

    private final List<JsonClient> revokedClients = new ArrayList<>();
    private Path data;
    private int backupCount;
    private long logLengthBeforeRevocations;

    @BeforeEach
    void locateData() {
        data = directory.resolve("north/data");
    }

    @ParameterizedTest
    @ValueSource(strings = {ROW_TABLES, ALL_TABLES, "log end", "log gap"})
    void destroyedRevocationsStayInEffectAndTheOperatorCanResetAPassword(String target) throws Exception {
        createCredentials();
        revokeCredentials();

        restartWithDamage(target);

        assertRevocationsHold();
        assertThat(runOn("north", "user", "list")).contains("changed", "deactivated");
        restartWithDamage("CURRENT");
        assertRevocationsHold();
        postUserRequest("/users/reset_password", "changed", NEW_PASSWORD);
        logIn("changed", NEW_PASSWORD).get("/account/whoami");
        if (target.equals(ROW_TABLES)) {
            // The intact index shows that her rows are current.
            alice.get("/account/whoami");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {ALL_TABLES, "log end"})
    void replicaReturnsTheWithheldRows(String target) throws Exception {
        federation.addServer("south");
        createCredentials();
        revokeCredentials();
        awaitReplication();
        federation.stopServer("south");
        restartWithDamage(target);
        assertRevocationsHold();
        assertThatThrownBy(() -> alice.get("/account/whoami")).hasMessageContaining("retry later");

        federation.startServer("south");

        waitUntil(() -> alice.get("/account/whoami").has("user_id"));
        awaitReplication();
        logIn("changed", NEW_PASSWORD).get("/account/whoami");
        logIn("unchanged", OLD_PASSWORD).get("/account/whoami");
        assertRevocationsHold();
    }

    @ParameterizedTest
    @ValueSource(strings = {ROW_TABLES, "LOG_INDEX"})
    void outdatedReplicaUndoesNoRevocation(String target) throws Exception {
        federation.addServer("south");
        createCredentials();
        awaitReplication();
        federation.stopServer("south");
        revokeCredentials();
        restartWithDamage(target);

        federation.startServer("south");
        awaitReplication();

        assertRevocationsHold();
        alice.get("/account/whoami");
        if (target.equals("LOG_INDEX")) {
            logIn("changed", NEW_PASSWORD);
        }
    }

    @Test
    void operatorAcceptsTheReadablePasswordsButNoLogin() throws Exception {
        createCredentials();
        revokeCredentials();
        restartWithDamage("log end");
        assertThatThrownBy(() -> logIn("unchanged", OLD_PASSWORD)).hasMessageContaining("locked");
        assertThat(federation.createAdminClient("north").get("/status").toString())
                .contains("weft accept-withheld-rows");
        postUserRequest("/users/reset_password", "changed", NEW_PASSWORD);
        runOn("north", "user", "deactivate", "deactivated");

        runOn("north", "accept-withheld-rows");

        logIn("unchanged", OLD_PASSWORD).get(ALIAS_PATH);
        logIn("changed", NEW_PASSWORD);
        assertCredentialsAreRefused();
    }

    @Test
    void restoreWithholdsTheUncertainRowsOfTheReplacedData() throws Exception {
        Path backup = createBackup();
        createCredentials();
        revokeCredentials();
        stopAndDamage("log end");

        runOn("north", "restore", backup);
        federation.startServer("north");

        assertRevocationsHold();
        runOn("north", "accept-withheld-rows");
        logIn("unchanged", OLD_PASSWORD);
        assertLoginsAreRefused();
    }

    @ParameterizedTest
    @ValueSource(strings = {"table", "table and mirror", "manifest"})
    void backupRepairsDamageFirst(String target) throws Exception {
        JsonNode expected = getSummary("north");
        createBackup();
        switch (target) {
            case "table" -> FileFault.BIT_FLIP.damageFile(findNewestFile(".sst"), 100);
            case "manifest" ->
                Files.delete(
                        data.resolve(Files.readString(data.resolve("CURRENT")).strip()));
            default -> StoredRows.damageNewestBlocks(data, List.of(Table.LOG_UNCOPIED));
        }

        Path backup = createBackup();

        assertThat(federation
                        .createAdminClient("north")
                        .get("/status")
                        .path("damage")
                        .toString())
                .contains(target.endsWith("mirror") ? "was rebuilt" : "restored from the mirror");
        federation.stopServer("north");
        Files.move(data, directory.resolve("discarded"));
        runOn("north", "restore", backup);
        federation.startServer("north");
        waitUntil(() -> getSummary("north").equals(expected));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void receiptsAndUnreadCountsSurviveARebuildAndARestore(boolean restores) throws Exception {
        Path backup = createBackup();
        JsonClient carol = federation.registerUser("north", "carol");
        TrainingRun.joinRoom(carol, roomId, "north");
        TrainingRun.sendMessages(alice, roomId, 5);
        String eventId = carol.get("/rooms/" + roomId + "/messages?dir=b")
                .at("/chunk/2/event_id")
                .asString();
        carol.post("/rooms/" + roomId + "/read_markers", Map.of("m.read", eventId, "m.fully_read", eventId));
        carol.post("/rooms/" + roomId + "/receipt/m.read.private/" + eventId, Map.of("thread_id", "main"));
        JsonNode expected = carol.get("/sync").at("/rooms/join").path(roomId);
        assertThat(expected.path("ephemeral").toString()).contains(eventId, "m.read.private");

        if (restores) {
            federation.stopServer("north");
            runOn("north", "restore", backup);
            federation.startServer("north");
        } else {
            restartWithDamage("CURRENT");
        }
        restartWithDamage("CURRENT");

        JsonNode response = carol.get("/sync");
        JsonNode actual = response.at("/rooms/join").path(roomId);
        assertThat(actual.path("ephemeral")).isEqualTo(expected.path("ephemeral"));
        assertThat(actual.path("unread_notifications")).isEqualTo(expected.path("unread_notifications"));
    }

    private void createCredentials() throws IOException {
        for (String username : List.of("changed", "deactivated", "unchanged")) {
            postUserRequest("/users", username, OLD_PASSWORD);
            revokedClients.add(logIn(username, OLD_PASSWORD));
        }
        alice.sendRequest("PUT", ALIAS_PATH, Map.of("room_id", roomId));
        createBackup();
        logLengthBeforeRevocations = Files.size(findNewestFile(".log"));
    }

    private void revokeCredentials() {
        postUserRequest("/users/reset_password", "changed", NEW_PASSWORD);
        runOn("north", "user", "deactivate", "deactivated");
        revokedClients.getLast().post("/logout", Map.of());
        alice.sendRequest("DELETE", ALIAS_PATH, null);
        // These rows fill the blocks between those of the credentials and those of the index.
        for (int index = 0; index < 5; index++) {
            alice.sendRequest(
                    "PUT", "/user/@alice:north/account_data/filler." + index, Map.of("text", "x".repeat(3000)));
        }
    }

    private void assertRevocationsHold() {
        assertCredentialsAreRefused();
        assertThatThrownBy(() -> alice.get(ALIAS_PATH)).hasMessageFindingMatch("alias|retry later");
    }

    private void assertLoginsAreRefused() {
        for (JsonClient client : revokedClients) {
            assertThatThrownBy(() -> client.get("/account/whoami")).hasMessageFindingMatch("not valid|retry later");
        }
    }

    private void assertCredentialsAreRefused() {
        assertLoginsAreRefused();
        for (String username : List.of("changed", "deactivated")) {
            assertThatThrownBy(() -> logIn(username, OLD_PASSWORD)).hasMessageFindingMatch("password|retry later");
        }
    }

    private void restartWithDamage(String target) throws IOException {
        stopAndDamage(target);
        federation.startServer("north");
    }

    /** {@code target} is a part of the write-ahead log, the file CURRENT, or a list of tables. */
    private void stopAndDamage(String target) throws IOException {
        if (!target.startsWith("log") && !target.equals("CURRENT")) {
            createBackup();
        }
        federation.stopServer("north");
        switch (target) {
            case "log end" -> FileFault.TRUNCATION.damageFile(findNewestFile(".log"), logLengthBeforeRevocations);
            case "log gap" -> FileFault.BIT_FLIP.damageFile(findNewestFile(".log"), logLengthBeforeRevocations + 100);
            case "CURRENT" -> Files.delete(data.resolve(target));
            default ->
                StoredRows.damageNewestBlocks(
                        data, Stream.of(target.split(" ")).map(Table::valueOf).toList());
        }
        FileFault.deleteMirror(data);
        Files.createFile(data.resolve("DAMAGED"));
    }

    /** Also flushes the write-ahead log to a new table file. */
    private Path createBackup() {
        Path backup = directory.resolve("backup-" + backupCount++);
        runOn("north", "backup", backup);
        return backup;
    }

    private Path findNewestFile(String suffix) throws IOException {
        return FileFault.listFiles(data).stream()
                .filter(file -> file.toString().endsWith(suffix))
                .toList()
                .getLast();
    }

    private void awaitReplication() throws InterruptedException {
        waitUntil(() -> federation
                .createAdminClient("north")
                .get("/status")
                .at("/server_log/replicas/0/current")
                .asBoolean(false));
    }

    private void postUserRequest(String path, String username, String password) {
        federation.createAdminClient("north").post(path, Map.of("username", username, "password", password));
    }

    private JsonClient logIn(String username, String password) {
        JsonNode session = federation
                .createClient("north", "")
                .post("/login", Map.of("type", "m.login.password", "user", username, "password", password));
        return federation.createClient("north", session.path("access_token").asString());
    }
}
