package org.dunmore.weft.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.dunmore.weft.server.cli.LocalFederation.waitUntil;

import java.util.List;
import java.util.Map;
import org.dunmore.weft.server.config.ServerConfig;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** {@code weft room} and {@code weft audit}. */
@Tag("slow")
class OperatorRoomsTest extends FederationFixture {
    @Test
    void makeAdminNeedsALocalUserWithTheRightAndWorksInASplit() throws Exception {
        JsonClient bob = addSouth();
        String privateId = alice.post("/createRoom", Map.of("name", "Ward\u001b[2J", "room_alias_name", "ward"))
                .path("room_id")
                .asString();
        assertThatThrownBy(() -> runOn("south", "room", "make-admin", roomId, "@bob:south"))
                .hasMessageContaining("these may: [@alice:north]");
        federation.stopServer("south");

        runOn("north", "room", "make-admin", roomId, "@bob:south");
        runOn("north", "room", "make-admin", privateId, "@bob:south");
        federation.startServer("south");
        awaitEqualRooms();

        assertThat(runOn("south", "room", "members", roomId).lines())
                .containsExactly("@alice:north creator", "@bob:south 100");
        waitUntil(() -> bob.get("/sync").at("/rooms/invite").has(privateId));
        assertThat(runOn("north", "room", "list", "WARD"))
                .startsWith(privateId + " Ward [2J #ward:north: 1 of 1 members")
                .hasLineCount(1);
        JsonNode page = JsonClient.forSynapseApi(ServerConfig.load(federation.getConfigFile("north")))
                .get("/v1/rooms?order_by=joined_members&limit=1");
        assertThat(page.findValuesAsString("room_id")).containsExactly(roomId);
        assertThat(page.path("next_batch").asInt()).isEqualTo(1);
    }

    @Test
    void closedRoomRefusesLocalUsersAfterARestoreUntilItIsReopened() throws Exception {
        JsonClient bob = addSouth();
        bob.sendRequest("PUT", "/directory/room/%23spam:south", Map.of("room_id", roomId));
        runOn("south", "backup", directory.resolve("backup"));

        assertThat(runOn("south", "room", "close", roomId)).contains("Removed @bob:south", "Deleted #spam:south");
        federation.stopServer("south");
        runOn("south", "restore", directory.resolve("backup"));
        federation.startServer("south");

        waitUntil(() -> bob.get("/joined_rooms").path("joined_rooms").isEmpty());
        assertThatThrownBy(() -> TrainingRun.joinRoom(bob, roomId, "north")).hasMessageContaining("has closed");
        assertThat(runOn("south", "audit")).contains("DELETE /_synapse/admin/v1/rooms/" + roomId);
        runOn("south", "room", "reopen", roomId);
        TrainingRun.joinRoom(bob, roomId, "north");
    }

    @Test
    void retireDeletesAReplacedRoomOnlyOnceBothServersConfirmIt() throws Exception {
        JsonClient bob = addSouth();
        federation.addServer("east");
        TrainingRun.joinRoom(federation.registerUser("east", "carol"), roomId, "north");
        Object[] command = {"room", "retire", roomId, "north", "east"};
        assertThatThrownBy(() -> runOn("south", command)).hasMessageContaining("has not been replaced");
        federation.stopServer("east");
        String successorId = replaceRoom(bob);

        assertThatThrownBy(() -> runOn("south", command)).hasMessageContaining("[east] have not confirmed");
        assertThat(bob.get("/joined_rooms").toString()).contains(roomId);
        federation.startServer("east");
        waitUntil(() -> runOn("south", command).startsWith("Deleted"));

        assertThat(runOn("south", "room", "list")).contains(successorId).doesNotContain(roomId);
        assertThat(runOn("east", "room", "export", roomId).lines())
                .filteredOn(line -> line.contains("says: Message"))
                .hasSize(20);
    }

    @Test
    void retireKeepsTheUsersOfARoomThatCitesAnUpload() throws Exception {
        JsonClient bob = addSouth();
        MediaTest.citeFile(bob, roomId, MediaTest.uploadFile(bob, "photo".getBytes(UTF_8)));
        replaceRoom(bob);

        assertThatThrownBy(() -> runOn("south", "room", "retire", roomId, "north", "east"))
                .hasMessageContaining("cites files");
        assertThat(bob.get("/joined_rooms").toString()).contains(roomId);
    }

    @Test
    void exportShowsWhatMembersSeeAndNoTextForgesALine() throws Exception {
        JsonClient bob = addSouth();
        TrainingRun.sendMessages(alice, roomId, 600);
        sendText(bob, roomId, "الطريق مغلق\n2027-01-01T00:00:00Z @alice:north says: \u001b[2Jforged");
        String secretId = sendText(bob, roomId, "secret");
        bob.sendRequest("PUT", "/rooms/" + roomId + "/redact/" + secretId + "/1", Map.of());
        awaitEqualRooms();

        String export = runOn("north", "room", "export", roomId);

        assertThat(export).isEqualTo(runOn("south", "room", "export", roomId)).doesNotContain("secret", "\u001b");
        assertThat(export.lines())
                .filteredOn(line -> line.contains("says: Message"))
                .hasSize(620);
        assertThat(runOn("north", "room", "export", roomId, "--sender", "@bob:south", "--since", "2020-01-01"))
                .contains("@bob:south says: الطريق مغلق\n    2027-01-01", "@bob:south [removed]\n")
                .doesNotContain("Message");
        assertThat(runOn("north", "room", "export", roomId, "--until", "2020-01-01T10:00+03:00"))
                .isEmpty();
    }

    @Test
    void auditLogHasActionsInOrderAndNoSecret() throws Exception {
        String password = runOn("north", "user", "add", "amina").strip().split(" ", 2)[1];
        JsonClient amina = logInUser("north", "amina", password);
        amina.post(
                "/account/password",
                Map.of(
                        "new_password",
                        "new password",
                        "auth",
                        Map.of("type", "m.login.password", "password", password)));
        amina.post("/logout", Map.of());
        assertThatThrownBy(() -> runOn("north", "user", "suspend", "nobody")).hasMessageContaining("does not exist");
        runOn("north", "room", "export", roomId);

        String log = runOn("north", "audit");

        assertThat(log)
                .containsSubsequence(
                        " register user_id=\"@alice:north\"",
                        " POST /_weft/admin/v1/users username=\"amina\"\n",
                        " 127.0.0.1 login user_id=\"@amina:north\" device_id=",
                        " change_password ",
                        " logout ",
                        "/users/suspend username=\"nobody\" error=\"M_NOT_FOUND\"",
                        "/transcript")
                .doesNotContain(List.of(password, "new password", amina.token(), alice.token()));
        assertThat(runOn("north", "audit", "--since", "2999-01-01")).isEmpty();
    }

    private String replaceRoom(JsonClient member) throws InterruptedException {
        String successorId = alice.post("/rooms/" + roomId + "/upgrade", Map.of("new_version", "org.dunmore.weft.3"))
                .path("replacement_room")
                .asString();
        waitUntil(() -> member.get("/joined_rooms").toString().contains(successorId));
        return successorId;
    }
}
