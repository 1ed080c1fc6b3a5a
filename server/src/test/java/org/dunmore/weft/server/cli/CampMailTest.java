package org.dunmore.weft.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.server.cli.LocalFederation.waitUntil;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** North is the hub. The camps south and east share no room with it, and are never running together. */
@Tag("slow")
class CampMailTest extends FederationFixture {
    @Test
    void toDeviceMessageWaitsAtTheHubAcrossItsRestart() throws Exception {
        JsonClient carol = addCamp("east", "carol");
        federation.stopServer("east");
        JsonClient bob = addCamp("south", "bob");
        waitUntil(() -> bob.post("/keys/query", Map.of("device_keys", Map.of("@carol:east", List.of())))
                .at("/device_keys/@carol:east")
                .iterator()
                .hasNext());

        bob.sendRequest(
                "PUT",
                "/sendToDevice/m.test/1",
                Map.of("messages", Map.of("@carol:east", Map.of("*", Map.of("text", "a room key")))));
        waitUntil(() -> getMailbox("north").path("held").has("east"));
        assertThat(getMailbox("south").path("homes").toString()).isEqualTo("[\"north\"]");
        assertThat(getMailbox("south").path("pending_destinations").toString()).isEqualTo("[\"east\"]");
        federation.stopServer("south");
        federation.stopServer("north");
        federation.startServer("north");
        assertThat(fetchPath("/", encodeBasic(getToken())).body()).contains("<td data-heading=\"Held for\">east</td>");
        assertThat(fetchPath("/metrics", encodeBasic(getToken())).body()).contains("weft_mailbox_held_bytes 1024");

        federation.startServer("east");
        waitUntil(() -> getMailbox("north").path("held").isEmpty());
        assertThat(carol.get("/sync").at("/to_device/events").findValuesAsString("text"))
                .containsExactly("a room key");
        federation.stopServer("east");

        federation.startServer("south");
        waitUntil(() -> getMailbox("south").path("homes").size() == 1
                && getMailbox("south").path("pending_destinations").isEmpty());
    }

    /** Returns a user whose device keys the hub has received. */
    private JsonClient addCamp(String serverName, String username) throws Exception {
        federation.addServer(serverName);
        JsonClient user = federation.registerUser(serverName, username);
        String userId = "@" + username + ":" + serverName;
        String deviceId = user.get("/account/whoami").path("device_id").asString();
        Map<String, ?> deviceKeys = Map.of(
                "user_id", userId,
                "device_id", deviceId,
                "algorithms", List.of("m.megolm.v1.aes-sha2"),
                "keys", Map.of("curve25519:" + deviceId, "key"),
                "signatures", Map.of());
        user.post("/keys/upload", Map.of("device_keys", deviceKeys));
        waitUntil(() -> alice.post("/keys/query", Map.of("device_keys", Map.of(userId, List.of())))
                .path("device_keys")
                .path(userId)
                .has(deviceId));
        return user;
    }

    private JsonNode getMailbox(String serverName) {
        return federation.createAdminClient(serverName).get("/status").path("mailbox");
    }
}
