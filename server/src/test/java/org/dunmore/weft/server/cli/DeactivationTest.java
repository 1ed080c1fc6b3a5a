package org.dunmore.weft.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.dunmore.weft.server.cli.LocalFederation.waitUntil;

import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class DeactivationTest extends FederationFixture {
    @Test
    void deactivationEndsLoginsMembershipsAndInvitesPermanently() throws Exception {
        JsonClient bob = addSouth();
        String invitedRoomId = TrainingRun.createRoom(alice, "invited");
        inviteBob(invitedRoomId);
        waitUntil(() -> bob.get("/sync").at("/rooms/invite").has(invitedRoomId));
        String oldPassword = setPassword("reset-password");
        JsonClient session = logIn(oldPassword);

        assertThat(runOn("south", "user", "deactivate", "bob")).contains("@bob:south");
        assertThatThrownBy(() -> session.get("/sync")).hasMessageContaining("token is not valid");
        waitUntil(() -> hasBobLeft(roomId) && hasBobLeft(invitedRoomId));

        federation.stopServer("south");
        federation.startServer("south");
        assertThat(runOn("south", "user", "list")).contains("@bob:south (deactivated)");
        assertThatThrownBy(() -> logIn(oldPassword)).hasMessageContaining("password is wrong");
        assertThatThrownBy(() -> setPassword("reset-password")).hasMessageContaining("is deactivated");
        assertThatThrownBy(() -> federation.registerUser("south", "bob")).hasMessageContaining("already exists");
        assertThatThrownBy(() -> runOn("south", "user", "deactivate", "carol")).hasMessageContaining("does not exist");

        assertThatThrownBy(() -> setPassword("reactivate")).hasMessageContaining("is final");
    }

    @Test
    void suspensionEndsLoginsUntilReactivation() throws Exception {
        JsonClient bob = addSouth();

        assertThat(runOn("south", "user", "suspend", "bob")).contains("Suspended @bob:south");

        assertThatThrownBy(() -> bob.get("/sync")).hasMessageContaining("token is not valid");
        assertThat(runOn("south", "user", "list")).contains("@bob:south (suspended)");
        assertThat(logIn(setPassword("reactivate")).get("/joined_rooms").toString())
                .contains(roomId);
    }

    @Test
    void accountCreationStoresTheDisplayNameAndRefusesInvalidInput() {
        JsonClient admin = federation.createAdminClient("north");
        Map<String, Object> valid = Map.of("username", "carol", "password", "12345678", "displayname", "Carol N’Diaye");
        Map.of("password", "🔑".repeat(7), "displayname", "x".repeat(257), "display_name", "Carol")
                .forEach((name, value) -> {
                    Map<String, Object> invalid = new HashMap<>(valid);
                    invalid.put(name, value);
                    assertThatThrownBy(() -> admin.post("/users", invalid)).hasMessageContaining(name);
                });

        admin.post("/users", valid);

        assertThat(alice.get("/profile/@carol:north").path("displayname").asString())
                .isEqualTo("Carol N’Diaye");
    }

    @Test
    void restoreKeepsALaterDeactivation() throws Exception {
        addSouth();
        String password = setPassword("reset-password");
        JsonClient session = logIn(password);
        runOn("south", "backup", directory.resolve("backup"));
        runOn("south", "user", "deactivate", "bob");
        federation.stopServer("south");
        runOn("south", "restore", directory.resolve("backup"));
        federation.startServer("south");
        assertThatThrownBy(() -> session.get("/sync")).hasMessageContaining("token is not valid");
        assertThatThrownBy(() -> logIn(password)).hasMessageContaining("password is wrong");
    }

    private void inviteBob(String id) {
        alice.post("/rooms/" + id + "/invite", Map.of("user_id", "@bob:south"));
    }

    @Test
    void declineReachesOtherServersAfterTheLastLocalMemberHasLeft() throws Exception {
        addSouth();
        JsonClient carol = federation.registerUser("south", "carol");
        String invitedRoomId = alice.post(
                        "/createRoom",
                        Map.of("preset", "public_chat", "power_level_content_override", Map.of("invite", 0)))
                .path("room_id")
                .asString();
        TrainingRun.joinRoom(carol, invitedRoomId, "north");
        carol.post("/rooms/" + invitedRoomId + "/invite", Map.of("user_id", "@bob:south"));
        carol.post("/rooms/" + invitedRoomId + "/leave", Map.of());
        waitUntil(() -> alice.get("/rooms/" + invitedRoomId + "/members?membership=leave")
                .findValuesAsString("state_key")
                .contains("@carol:south"));

        runOn("south", "user", "deactivate", "bob");

        waitUntil(() -> hasBobLeft(invitedRoomId));
    }

    @Test
    void deactivationOfTheLastAdministratorNamesTheRoom() throws Exception {
        TrainingRun.joinRoom(federation.registerUser("north", "carol"), roomId, "north");

        assertThat(runOn("north", "user", "deactivate", "alice")).contains(roomId);
    }

    private boolean hasBobLeft(String id) {
        return alice.get("/rooms/" + id + "/state/m.room.member/@bob:south")
                .path("membership")
                .asString()
                .equals("leave");
    }

    private String setPassword(String command) {
        return runOn("south", "user", command, "bob").strip().substring("bob ".length());
    }

    private JsonClient logIn(String password) {
        JsonNode login = federation
                .createClient("south", "")
                .post("/login", Map.of("type", "m.login.password", "user", "bob", "password", password));
        return federation.createClient("south", login.path("access_token").asString());
    }
}
