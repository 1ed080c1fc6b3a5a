package org.dunmore.weft.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.dunmore.weft.server.cli.LocalFederation.waitUntil;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.dunmore.weft.server.config.HostAndPort;
import org.dunmore.weft.server.config.ServerConfig;
import org.dunmore.weft.server.storage.DataDirectories;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A thief uses the server north and its user alice. The operator of south follows docs/guide/stolen.md. */
@Tag("slow")
class StolenServerTest extends FederationFixture {
    private JsonClient bob;
    private String recoveryKey;

    @BeforeEach
    void startSouth() throws Exception {
        recoveryKey = replaceRecoveryKey();
        bob = addSouth();
        String address = HostAndPort.format(ServerConfig.load(federation.getConfigFile("south"))
                .federation()
                .listen());
        federation.editConfig("north", "seeds = []", "seeds = [\"" + address + "\"]");
    }

    @Test
    void containHidesWhatHasArrivedAndWhatASplitDelays() throws Exception {
        federation.addServer("east");
        JsonClient carol = federation.registerUser("east", "carol");
        String generalId = TrainingRun.createRoom(bob, "General");
        TrainingRun.joinRoom(carol, generalId, "south");
        TrainingRun.joinRoom(alice, generalId, "south");
        alice.post("/rooms/" + roomId + "/kick", Map.of("user_id", "@bob:south"));
        sendText(alice, generalId, "early report");
        waitUntil(() -> exportRoom("south", generalId).contains("early report"));
        federation.stopServer("south");
        sendText(alice, generalId, "delayed report");
        Instant theftTime = getNextMillisecond();
        sendText(alice, generalId, "FAKE delayed order");
        waitUntil(() -> exportRoom("east", generalId).contains("FAKE delayed order"));
        federation.stopServer("east");
        federation.stopServer("north");
        federation.startServer("south");
        assertThatThrownBy(() -> runOn("south", "contain", "north", "--since", theftTime))
                .hasMessageContaining("announce-revocation");
        revokeKey("north", "south");

        assertThat(runOn("south", "contain", "north", "--since", theftTime)).contains("Seal set");
        federation.startServer("east");

        waitUntil(() -> !exportRoom("east", generalId).contains("FAKE"));
        assertThatThrownBy(() -> runOn("south", "contain", "north", "--since", theftTime, "--lift"))
                .hasMessageContaining("no new key");
        DataDirectories.deleteDirectory(directory.resolve("north/data"));
        replaceKeyAndStart();
        waitUntil(() -> runOn("south", "contain", "north", "--since", theftTime, "--lift", "--dry-run")
                .contains("Hidden events: 1"));
        assertThat(runOn("south", "contain", "north", "--since", theftTime, "--lift"))
                .contains("Seal lifted");
        waitUntil(() -> exportRoom("east", generalId).contains("delayed report"));
        assertThat(exportRoom("east", generalId))
                .contains("early report", "@alice:north [removed]")
                .doesNotContain("FAKE");
    }

    @Test
    void rebuiltServerRepeatsNoChangeOfTheThiefAndLosesTheSealThatAnUpgradeHasCopied() throws Exception {
        federation.addServer("east");
        JsonClient carol = federation.registerUser("east", "carol");
        federation.registerUser("east", "eve");
        String oldId = TrainingRun.createRoom(bob, "General");
        runOn("south", "room", "make-admin", oldId, "@alice:north");
        TrainingRun.joinRoom(carol, oldId, "south");
        TrainingRun.joinRoom(alice, oldId, "south");
        waitUntil(() -> runOn("south", "room", "members", oldId).lines().count() == 3);
        waitForReplica();
        federation.stopServer("south");
        Instant theftTime = getNextMillisecond();
        alice.post("/rooms/" + oldId + "/invite", Map.of("user_id", "@eve:east"));
        alice.post("/rooms/" + oldId + "/ban", Map.of("user_id", "@frank:south"));
        waitUntil(() -> exportRoom("east", oldId).contains("@frank:south"));
        federation.stopServer("east");
        federation.stopServer("north");
        federation.startServer("south");
        revokeKey("north", "south");
        runOn("south", "contain", "north", "--since", theftTime);
        String newId = bob.post("/rooms/" + oldId + "/upgrade", Map.of("new_version", "org.dunmore.weft.3"))
                .path("replacement_room")
                .asString();
        federation.startServer("east");
        roomId = oldId;
        waitUntil(() -> getSummary("east").equals(getSummary("south")));
        DataDirectories.deleteDirectory(directory.resolve("north/data"));
        startWithNewKey();
        runRecover(recoveryKey);
        waitUntil(() -> runOn("north", "user", "list").contains("@alice:north"));
        waitUntil(() -> federation
                .createAdminClient("north")
                .get("/status")
                .at("/server_log/complete")
                .asBoolean());
        String password =
                runOn("north", "user", "reset-password", "--all").strip().split("\\s", -1)[1];
        JsonClient returnedAlice = logInUser("north", "alice", password);

        waitUntil(() -> returnedAlice.get("/sync").toString().contains("a thief may have sent it"));
        assertThat(exportRoom("north", newId)).doesNotContain("@eve", "@frank");
        runOn("south", "contain", "north", "--since", theftTime, "--lift");
        sendText(returnedAlice, newId, "new report");
        waitUntil(() -> exportRoom("south", newId).contains("new report"));
    }

    @Test
    void containNamesWhatNoLocalUserMayDo() throws Exception {
        Instant theftTime = getNextMillisecond();
        sendText(alice, roomId, "FAKE order");
        awaitEqualRooms();
        revokeKey("north", "south");

        assertThatThrownBy(() -> runOn("south", "contain", "north", "--since", theftTime))
                .hasMessageContaining("these events stay: 1");
    }

    /** The thief has changed the settings, banned carol, and admitted and promoted eve. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void roomOfTheStolenServerIsReplacedWithItsStateBeforeTheTheft(boolean thiefRemovesAdministrator) throws Exception {
        federation.addServer("east");
        JsonClient carol = federation.registerUser("east", "carol");
        JsonClient dana = federation.registerUser("east", "dana");
        JsonClient eve = federation.registerUser("south", "eve");
        roomId = alice.post(
                        "/createRoom",
                        Map.of(
                                "name",
                                "Convoys",
                                "room_alias_name",
                                "convoys",
                                "invite",
                                List.of("@bob:south", "@carol:east", "@dana:east"),
                                "power_level_content_override",
                                Map.of("users", Map.of("@bob:south", 100, "@dana:east", 50))))
                .path("room_id")
                .asString();
        String path = "/rooms/" + roomId;
        for (JsonClient member : List.of(bob, carol, dana)) {
            TrainingRun.joinRoom(member, roomId, "north");
        }
        waitUntil(() -> runOn("north", "room", "members", roomId).lines().count() == 4);
        Instant theftTime = getNextMillisecond();
        alice.sendRequest("PUT", path + "/state/m.room.name", Map.of("name", "FAKE name"));
        alice.post(path + "/ban", Map.of("user_id", "@carol:east"));
        runOn("north", "room", "make-admin", roomId, "@eve:south");
        waitUntil(() -> eve.post(path + "/join", Map.of()).has("room_id"));
        alice.sendRequest("PUT", path + "/state/m.room.join_rules", Map.of("join_rule", "public"));
        if (thiefRemovesAdministrator) {
            alice.post(path + "/ban", Map.of("user_id", "@bob:south"));
        }
        awaitEqualRooms();
        waitUntil(() -> getSummary("east").equals(getSummary("south")));
        federation.stopServer("north");
        revokeKey("north", "south");
        waitUntil(() -> federation
                .createAdminClient("east")
                .post(
                        "/containments",
                        Map.of("server_name", "north", "since_ts", theftTime.toEpochMilli(), "dry_run", true))
                .toString()
                .contains("only the server of @bob:south"));
        federation.stopServer("east");

        JsonClient admin = federation.createAdminClient("south");
        Map<String, ?> request = Map.of("server_name", "north", "since_ts", theftTime.toEpochMilli());
        List<String> successorIds = admin.post("/containments", request).findValuesAsString("replacement_room");
        assertThat(admin.post("/containments", request).findValuesAsString("replacement_room"))
                .isEqualTo(successorIds)
                .hasSize(1);
        String successorId = successorIds.getFirst();
        federation.startServer("east");

        for (JsonClient member : thiefRemovesAdministrator ? List.of(carol, dana) : List.of(carol)) {
            waitUntil(() -> member.get("/sync").at("/rooms/invite").has(successorId));
            member.post("/join/%23convoys:south", Map.of());
        }
        waitUntil(() -> runOn("south", "room", "members", successorId).lines().count() == 3);
        assertThat(runOn("south", "room", "members", successorId).lines())
                .containsExactly("@bob:south creator", "@dana:east 50", "@carol:east 0");
        assertThat(bob.get("/rooms/" + successorId + "/state/m.room.join_rules")
                        .path("join_rule")
                        .asString())
                .isEqualTo("invite");
        assertThat(exportRoom("south", successorId)).contains("Convoys").doesNotContain("FAKE", "@eve", "@alice");
        sendText(dana, successorId, "moved");
        if (!thiefRemovesAdministrator) {
            assertThat(dana.get("/directory/room/%23convoys:north")
                            .path("room_id")
                            .asString())
                    .isEqualTo(successorId);
        }
    }

    @Test
    void replacementKeepsABanThatTheThiefHasLiftedAlthoughItsTargetHasLeftSince() throws Exception {
        JsonClient eve = federation.registerUser("south", "eve");
        TrainingRun.joinRoom(federation.registerUser("south", "dana"), roomId, "north");
        String path = "/rooms/" + roomId;
        runOn("north", "room", "make-admin", roomId, "@bob:south");
        alice.post(path + "/ban", Map.of("user_id", "@eve:south"));
        Instant theftTime = getNextMillisecond();
        alice.post(path + "/unban", Map.of("user_id", "@eve:south"));
        awaitEqualRooms();
        eve.post(path + "/join", Map.of());
        eve.post(path + "/leave", Map.of());
        revokeKey("north", "south");

        String successorId = federation
                .createAdminClient("south")
                .post("/containments", Map.of("server_name", "north", "since_ts", theftTime.toEpochMilli()))
                .findValuesAsString("replacement_room")
                .getFirst();

        assertThatThrownBy(() -> eve.post("/join/" + successorId, Map.of())).hasMessageContaining("banned");
    }

    @Test
    void administratorMayUpgradeARoomWhoseCreatorsKeyIsRevoked() throws Exception {
        runOn("north", "room", "make-admin", roomId, "@bob:south");
        awaitEqualRooms();
        Map<String, String> body = Map.of("new_version", "org.dunmore.weft.3");
        assertThatThrownBy(() -> bob.post("/rooms/" + roomId + "/upgrade", body))
                .hasMessageContaining("power level");

        revokeKey("north", "south");

        assertThat(bob.post("/rooms/" + roomId + "/upgrade", body).has("replacement_room"))
                .isTrue();
    }

    @Test
    void substituteTombstoneTakesEffectWithALaterRevocation() throws Exception {
        JsonClient dana = federation.registerUser("south", "dana");
        TrainingRun.joinRoom(dana, roomId, "north");
        runOn("north", "room", "make-admin", roomId, "@bob:south");
        awaitEqualRooms();
        String successorId = bob.post(
                        "/createRoom",
                        Map.of(
                                "preset",
                                "public_chat",
                                "creation_content",
                                Map.of("predecessor", Map.of("room_id", roomId))))
                .path("room_id")
                .asString();
        bob.sendRequest(
                "PUT",
                "/rooms/" + roomId + "/state/org.dunmore.weft.tombstone",
                Map.of("replacement_room", successorId));
        // The scheduler examines a room within 250 ms of a change.
        Thread.sleep(1000);
        assertThat(dana.get("/joined_rooms").toString()).doesNotContain(successorId);

        revokeKey("north", "south");

        waitUntil(() -> dana.get("/joined_rooms").toString().contains(successorId));
    }

    @Test
    void usersOfARevokedServerCannotBeFoundOrInvited() {
        revokeKey("north", "south");

        assertThat(bob.post("/user_directory/search", Map.of("search_term", "alice"))
                        .path("results"))
                .isEmpty();
        assertThatThrownBy(() -> bob.post(
                        "/rooms/" + TrainingRun.createRoom(bob, "New") + "/invite", Map.of("user_id", "@alice:north")))
                .hasMessageContaining("key is revoked");
        assertThatThrownBy(() -> bob.get("/directory/room/%23ward:north")).hasMessageContaining("is revoked");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rebuiltServerEndsEveryCredentialOfTheStolenKey(boolean restoresBackup) throws Exception {
        JsonClient admin = federation.createAdminClient("north");
        admin.post("/users", Map.of("username", "amina", "password", "old password"));
        runOn("north", "backup", directory.resolve("backup"));
        admin.post("/users", Map.of("username", "thief", "password", "thief password"));
        JsonClient thief = logInUser("north", "thief", "thief password");
        String token =
                admin.post("/registration_tokens", Map.of()).path("token").asString();
        waitForReplica();
        federation.stopServer("north");
        revokeKey("north", "south");
        DataDirectories.deleteDirectory(directory.resolve("north/data"));
        if (restoresBackup) {
            runOn("north", "restore", directory.resolve("backup"));
        }
        startWithNewKey();

        runRecover(recoveryKey);
        waitUntil(() -> runOn("north", "user", "list").contains("@thief:north"));
        waitUntil(() -> admin.get("/status").at("/server_log/complete").asBoolean());

        assertThatThrownBy(() -> thief.get("/account/whoami")).hasMessageContaining("not valid");
        assertThatThrownBy(() -> alice.get("/account/whoami")).hasMessageContaining("not valid");
        assertThatThrownBy(() -> logInUser("north", "thief", "thief password")).hasMessageContaining("is wrong");
        assertThatThrownBy(() -> logInUser("north", "amina", "old password")).hasMessageContaining("is wrong");
        assertThat(new JsonClient(alice.baseUrl().replace("v3", "v1"), "")
                        .get("/register/m.login.registration_token/validity?token=" + token)
                        .path("valid")
                        .asBoolean())
                .isFalse();
        runOn("north", "user", "deactivate", "thief");
        String[] passwords =
                runOn("north", "user", "reset-password", "--all").strip().split("\\s", -1);
        assertThat(passwords).hasSize(4).startsWith("@alice:north");
        JsonClient returnedAlice = logInUser("north", "alice", passwords[1]);
        waitForReplica();
        federation.stopServer("north");
        DataDirectories.deleteDirectory(directory.resolve("north/data"));
        federation.startServer("north");
        waitUntil(() -> returnedAlice.get("/joined_rooms").toString().contains(roomId));
    }

    private void waitForReplica() throws Exception {
        JsonClient admin = federation.createAdminClient("north");
        waitUntil(() -> admin.get("/status")
                        .at("/server_log/replicas/0/current")
                        .asBoolean(false)
                && admin.get("/status").at("/server_log/uncopied_records").isEmpty());
    }

    private String exportRoom(String serverName, String id) {
        return runOn(serverName, "room", "export", id);
    }

    /** Returns a time that follows all earlier events, and precedes all later ones. */
    private static Instant getNextMillisecond() throws InterruptedException {
        Thread.sleep(20);
        return Instant.now();
    }
}
