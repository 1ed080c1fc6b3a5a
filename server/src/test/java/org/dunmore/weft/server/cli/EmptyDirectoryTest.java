package org.dunmore.weft.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.dunmore.weft.server.cli.LocalFederation.waitUntil;

import java.io.IOException;
import java.util.Map;
import org.dunmore.weft.server.storage.DataDirectories;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** North, which has no seeds, starts on an empty data directory and reaches no other server. */
@Tag("slow")
class EmptyDirectoryTest extends FederationFixture {
    @Test
    void lostUserIdStaysReservedUntilItsReplicaReturnsIt() throws Exception {
        addSouth();
        waitUntil(() -> getStatus().at("/server_log/replicas/0/current").asBoolean(false));
        federation.stopServer("south");
        restartOnEmptyDirectory();
        federation.stopServer("north");
        federation.startServer("north");

        assertThatThrownBy(() -> federation.registerUser("north", "alice")).hasMessageContaining("retry later");
        assertThatThrownBy(() -> alice.get("/account/whoami")).hasMessageContaining("retry later");
        assertThatThrownBy(() -> logIn("alice")).hasMessageContaining("retry later");
        assertThat(getStatus().at("/recovery/data_loss").asString()).isEqualTo("empty_directory");

        federation.startServer("south");
        waitUntil(() -> getStatus().at("/server_log/complete").asBoolean());
        assertThat(alice.get("/joined_rooms").toString()).contains(roomId);
        assertThatThrownBy(() -> federation.registerUser("north", "alice")).hasMessageContaining("already exists");
    }

    @Test
    void operatorCreatesAccountsAndEndsTheWait() throws Exception {
        assertThatThrownBy(() -> runOn("north", "accept-data-loss")).hasMessageContaining("not waiting");
        restartOnEmptyDirectory();
        federation.createAdminClient("north").post("/users", Map.of("username", "nurse", "password", "password"));
        JsonClient nurse = logIn("nurse");
        TrainingRun.sendMessages(nurse, TrainingRun.createRoom(nurse, "Ward"), 1);
        assertThat(runOn("north", "doctor")).contains("weft accept-data-loss");
        assertThatThrownBy(() -> runOn("north", "user", "list")).hasMessageContainingAll("@nurse:north", "may lack");
        assertThatThrownBy(() -> runOn("north", "user", "deactivate", "alice")).hasMessageContaining("retry later");

        runOn("north", "accept-data-loss");

        waitUntil(() -> String.valueOf(catchThrowable(() -> alice.get("/account/whoami")))
                .contains("not valid"));
        federation.stopServer("north");
        federation.startServer("north");
        assertThat(federation
                        .registerUser("north", "alice")
                        .get("/joined_rooms")
                        .path("joined_rooms"))
                .isEmpty();
    }

    private void restartOnEmptyDirectory() throws IOException {
        federation.stopServer("north");
        DataDirectories.deleteDirectory(directory.resolve("north/data"));
        federation.startServer("north");
    }

    private JsonClient logIn(String username) {
        JsonNode session = federation
                .createClient("north", "")
                .post("/login", Map.of("type", "m.login.password", "user", username, "password", "password"));
        return federation.createClient("north", session.path("access_token").asString());
    }

    private JsonNode getStatus() {
        return federation.createAdminClient("north").get("/status");
    }
}
