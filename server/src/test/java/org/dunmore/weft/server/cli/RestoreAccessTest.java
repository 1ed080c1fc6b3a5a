package org.dunmore.weft.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.dunmore.weft.server.cli.LocalFederation.waitUntil;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.storage.DataDirectories;
import org.dunmore.weft.server.storage.Database;
import org.dunmore.weft.server.storage.OverlayStore;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A restore keeps the changes of access that followed its backup, or warns. */
@Tag("slow")
class RestoreAccessTest extends FederationFixture {
    private static final String WARNING = "Repeat each \"weft user deactivate\"";

    @Test
    void keepsPasswordsLoginsAndReactivationsThroughRepeatedRestores() {
        federation.registerUser("north", "bob");
        runOn("north", "user", "suspend", "bob");
        JsonClient carol = federation.registerUser("north", "carol");
        String oldPassword = setPassword("reset-password", "alice");
        JsonClient oldSession = logIn("alice", oldPassword);
        createBackup("first");
        String newPassword = setPassword("reset-password", "alice");
        createBackup("second");
        carol.post("/logout", Map.of());
        JsonClient bob = logIn("bob", setPassword("reactivate", "bob"));

        for (String backup : List.of("first", "second", "first")) {
            assertThat(restoreBackup(backup)).doesNotContain("Warning");
            federation.startServer("north");
            assertThatThrownBy(() -> logIn("alice", oldPassword)).hasMessageContaining("password is wrong");
            for (JsonClient session : List.of(oldSession, carol)) {
                assertThatThrownBy(() -> session.get("/account/whoami")).hasMessageContaining("token is not valid");
            }
            assertThat(logIn("alice", newPassword).get("/account/whoami").toString())
                    .contains("@alice:north");
            assertThat(bob.get("/account/whoami").toString()).contains("@bob:north");
        }
    }

    @Test
    void keepsRevocationsKeysErasureCodesAndDeletedTokens() throws Exception {
        JsonClient admin = federation.createAdminClient("north");
        JsonNode token = admin.post("/registration_tokens", Map.of("use_count", 1, "lifetime_hours", 1));
        createBackup("first");
        admin.post("/registration_tokens/delete", Map.of("token", token.path("token")));
        federation.addServer("south");
        // The status shows the site only once the descriptor is stored.
        federation.stopServer("south");
        federation.editConfig("south", "[federation]", "[federation]\nsite = \"camp\"");
        federation.startServer("south");
        waitUntil(() -> admin.get("/status").at("/peers/0/site").asString().equals("camp"));
        federation.stopServer("south");
        Path revocation = directory.resolve("south.revocation");
        LocalFederation.runCommand(
                "federation",
                "revoke",
                "south",
                "--generation",
                1,
                "--output",
                revocation,
                "--dir",
                federation.getRootDirectory());
        runOn("north", "key", "announce-revocation", revocation);
        runOn("north", "erase", "--accept", "$" + "A".repeat(43));
        federation.stopServer("north");
        List<String> expected = listAccessRows();

        runOn("north", "restore", directory.resolve("first"));
        federation.startServer("north");
        federation.stopServer("north");
        assertThat(listAccessRows()).isEqualTo(expected).hasSize(4);
    }

    @ParameterizedTest
    @ValueSource(strings = {"deleted", "started empty", "zeroed CURRENT", "restored without previous data"})
    void warnsIfTheReplacedDataLacksAChange(String damage) throws IOException {
        createBackup("first");
        runOn("north", "user", "deactivate", "alice");
        federation.stopServer("north");
        if (damage.equals("zeroed CURRENT")) {
            Files.write(getDataDirectory().resolve("CURRENT"), new byte[16]);
            assertThatThrownBy(() -> runOn("north", "verify")).hasMessageContaining("CURRENT is damaged");
        } else {
            DataDirectories.deleteDirectory(getDataDirectory());
        }
        if (damage.startsWith("restored")) {
            runOn("north", "restore", directory.resolve("first"));
        } else if (damage.equals("started empty")) {
            federation.startServer("north");
            federation.stopServer("north");
        }
        assertThat(runOn("north", "restore", directory.resolve("first"))).contains("Restored", WARNING);
    }

    @Test
    void keepsTheChangesBeforeTheDamageOfALog() throws IOException {
        createBackup("first");
        runOn("north", "user", "deactivate", "alice");
        federation.registerUser("north", "bob");
        federation.stopServer("north");
        Path log = DataDirectories.listEntries(getDataDirectory()).stream()
                .filter(file -> file.toString().endsWith(".log"))
                .toList()
                .getLast();
        Files.write(log, Arrays.copyOf(Files.readAllBytes(log), (int) Files.size(log) - 1));

        assertThat(runOn("north", "restore", directory.resolve("first"))).contains(WARNING);
        federation.startServer("north");
        assertThatThrownBy(() -> alice.get("/account/whoami")).hasMessageContaining("token is not valid");
    }

    /** The replaced data has run since its own restore, but has never held the newer backup's password. */
    @Test
    void olderDataDoesNotOverrideANewerBackup() throws IOException {
        createBackup("first");
        String password = setPassword("reset-password", "alice");
        createBackup("second");
        federation.stopServer("north");
        DataDirectories.deleteDirectory(getDataDirectory());
        runOn("north", "restore", directory.resolve("first"));
        federation.startServer("north");
        TrainingRun.sendMessages(alice, roomId, 50);

        assertThat(restoreBackup("second")).contains(WARNING);
        federation.startServer("north");
        assertThatThrownBy(() -> alice.get("/account/whoami")).hasMessageContaining("token is not valid");
        assertThat(logIn("alice", password).get("/account/whoami").toString()).contains("@alice:north");
    }

    @Test
    void restoredFilesOfAWriteProtectedBackupAreWritable() throws IOException {
        createBackup("first");
        for (Path file : DataDirectories.listEntries(directory.resolve("first"))) {
            Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("r--r--r--"));
        }
        restoreBackup("first");
        for (Path file : DataDirectories.listEntries(getDataDirectory())) {
            assertThat(Files.getPosixFilePermissions(file)).contains(PosixFilePermission.OWNER_WRITE);
        }
    }

    @Test
    void leaveWaitsForNoServerOutsideTheRoom() throws Exception {
        JsonClient bob = addSouth();
        // A replica may hold events of the local room, so three other servers take that role before east can.
        federation.addServer("west");
        federation.addServer("hill");
        JsonClient admin = federation.createAdminClient("north");
        waitUntil(() -> admin.get("/status").at("/server_log/replicas").size() == 3);
        federation.addServer("east");
        JsonClient dave = federation.registerUser("east", "dave");
        TrainingRun.joinRoom(dave, TrainingRun.createRoom(alice, "other"), "north");
        federation.stopServer("east");
        JsonClient carol = federation.registerUser("north", "carol");
        String localRoomId = TrainingRun.createRoom(carol, "local");
        TrainingRun.joinRoom(alice, localRoomId, "north");
        createBackup("first");
        restoreBackup("first");
        federation.startServer("north");
        // North has no address, and a restart makes the others dial their seed at once.
        List<String> replicaNames = List.of("south", "west", "hill");
        replicaNames.forEach(federation::stopServer);
        for (String name : replicaNames) {
            federation.startServer(name);
        }

        runOn("north", "user", "deactivate", "alice");

        waitUntil(() -> !isJoined(bob, "alice")
                && carol.get("/rooms/" + localRoomId + "/joined_members")
                                .path("joined")
                                .size()
                        == 1);
    }

    @Test
    void restoreOverAnOlderSuspensionKeepsTheRoomsOfARecreatedAccount() throws Exception {
        JsonClient bob = addSouth();
        federation.stopServer("south");
        runOn("north", "user", "suspend", "alice");
        federation.stopServer("north");
        Files.move(getDataDirectory(), directory.resolve("first-disk"));
        federation.startServer("north");
        federation.createAdminClient("north").post("/users", Map.of("username", "alice", "password", "alice-password"));
        runOn("north", "user", "confirm", "alice");
        federation.startServer("south");
        awaitEqualRooms();
        TrainingRun.joinRoom(logIn("alice", "alice-password"), roomId, "south");
        waitUntil(() -> isJoined(bob, "alice"));
        createBackup("second");
        federation.stopServer("north");
        DataDirectories.deleteDirectory(getDataDirectory());
        Files.move(directory.resolve("first-disk"), getDataDirectory());

        assertThat(runOn("north", "restore", directory.resolve("second"))).contains(WARNING);

        assertMembershipOutlastsASweep(bob);
        assertThat(runOn("north", "user", "list")).contains("@alice:north (suspended)");
    }

    @Test
    void keptLoginKeepsItsLaterFilter() {
        createBackup("first");
        String filterId = alice.post(
                        "/user/@alice:north/filter", Map.of("room", Map.of("timeline", Map.of("limit", 1))))
                .path("filter_id")
                .asString();
        restoreBackup("first");
        federation.startServer("north");
        assertThat(alice.get("/sync?filter=" + filterId).at("/rooms/join/" + roomId + "/timeline/events"))
                .hasSize(1);
    }

    @Test
    void lostReactivationEndsNoMembership() throws Exception {
        JsonClient bob = addSouth();
        runOn("north", "user", "suspend", "alice");
        createBackup("first");
        reactivateAndDeleteData();
        runOn("north", "restore", directory.resolve("first"));
        assertMembershipOutlastsASweep(bob);

        runOn("north", "user", "deactivate", "alice");
        waitUntil(() -> !isJoined(bob, "alice"));
    }

    @Test
    void reactivationThatADiskSnapshotLacksEndsNoMembership() throws Exception {
        JsonClient bob = addSouth();
        runOn("north", "user", "suspend", "alice");
        federation.stopServer("north");
        DataDirectories.copyFiles(getDataDirectory(), directory.resolve("snapshot"));
        federation.startServer("north");
        reactivateAndDeleteData();
        Files.move(directory.resolve("snapshot"), getDataDirectory());
        assertMembershipOutlastsASweep(bob);
    }

    private void reactivateAndDeleteData() throws Exception {
        TrainingRun.sendMessages(logIn("alice", setPassword("reactivate", "alice")), roomId, 1);
        awaitEqualRooms();
        federation.stopServer("north");
        DataDirectories.deleteDirectory(getDataDirectory());
    }

    /** The deactivation of another user runs a sweep at once. */
    private void assertMembershipOutlastsASweep(JsonClient observer) throws Exception {
        federation.startServer("north");
        awaitEqualRooms();
        federation.createAdminClient("north").post("/users", Map.of("username", "carol", "password", "carol-password"));
        TrainingRun.joinRoom(logIn("carol", "carol-password"), roomId, "south");
        waitUntil(() -> isJoined(observer, "carol"));
        runOn("north", "user", "deactivate", "carol");
        waitUntil(() -> !isJoined(observer, "carol"));
        assertThat(isJoined(observer, "alice")).isTrue();
    }

    private boolean isJoined(JsonClient observer, String username) {
        return observer.get("/rooms/" + roomId + "/joined_members")
                .path("joined")
                .has("@" + username + ":north");
    }

    @Test
    void sendOfAUserWhoseJoinIsLostWaitsForTheMemberThatHoldsIt() throws Exception {
        addSouth();
        JsonClient carol = federation.registerUser("north", "carol");
        alice.post("/rooms/" + roomId + "/invite", Map.of("user_id", "@carol:north"));
        createBackup("first");
        TrainingRun.joinRoom(carol, roomId, "north");
        awaitEqualRooms();
        federation.stopServer("south");
        federation.stopServer("north");
        DataDirectories.deleteDirectory(getDataDirectory());
        runOn("north", "restore", directory.resolve("first"));
        federation.startServer("north");

        String path = "/rooms/" + roomId + "/send/m.room.message/1";
        Map<String, String> content = Map.of("msgtype", "m.text", "body", "text");
        assertThatThrownBy(() -> carol.sendRequest("PUT", path, content)).hasMessageContaining("that its disk lacks");
        federation.startServer("south");
        awaitEqualRooms();
        assertThat(carol.sendRequest("PUT", path, content).has("event_id")).isTrue();
    }

    @Test
    void leavesTheKeyInTheDataDirectory() throws IOException {
        createBackup("first");
        federation.editConfig("north", "data_directory = \"data\"", "data_directory = \".\"");
        restoreBackup("first");
        assertThat(directory.resolve("north/server.key")).exists();
    }

    @Test
    void followsALinkWhoseTargetIsMissing() throws IOException {
        createBackup("first");
        federation.stopServer("north");
        DataDirectories.deleteDirectory(getDataDirectory());
        Path target = directory.resolve("second-disk");
        Files.createSymbolicLink(getDataDirectory(), target);
        runOn("north", "restore", directory.resolve("first"));
        federation.startServer("north");
        assertThatThrownBy(() -> runOn("north", "backup", target.resolve("backup")))
                .hasMessageContaining("inside data_directory");
    }

    private Path getDataDirectory() {
        return directory.resolve("north/data");
    }

    private void createBackup(String name) {
        runOn("north", "backup", directory.resolve(name));
    }

    private String restoreBackup(String name) {
        federation.stopServer("north");
        return runOn("north", "restore", directory.resolve(name));
    }

    private List<String> listAccessRows() {
        List<String> rows = new ArrayList<>();
        try (Database database = Database.openForSalvage(getDataDirectory())) {
            for (Table table :
                    List.of(Table.REVOCATIONS, Table.DESCRIPTORS, Table.ERASURE_CODES, Table.REGISTRATION_TOKENS)) {
                new OverlayStore(database)
                        .scanPrefix(
                                table.createKey(),
                                (key, value) -> rows.add(Arrays.toString(key) + Arrays.toString(value)));
            }
        }
        return rows;
    }

    private String setPassword(String command, String username) {
        return runOn("north", "user", command, username).strip().substring(username.length() + 1);
    }

    private JsonClient logIn(String username, String password) {
        JsonNode login = federation
                .createClient("north", "")
                .post("/login", Map.of("type", "m.login.password", "user", username, "password", password));
        return federation.createClient("north", login.path("access_token").asString());
    }
}
