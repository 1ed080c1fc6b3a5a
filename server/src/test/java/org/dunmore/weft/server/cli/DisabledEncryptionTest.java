package org.dunmore.weft.server.cli;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.dunmore.weft.server.cli.LocalFederation.waitUntil;

import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The server south has {@code client.max_encrypted_members = 0}. */
@Tag("slow")
class DisabledEncryptionTest extends FederationFixture {
    @Test
    void userCannotSendInOrJoinARoomThatAnotherServerHasEncrypted() throws Exception {
        JsonClient bob = addSouth();
        federation.stopServer("south");
        federation.editConfig("south", "# max_encrypted_members = 250", "max_encrypted_members = 0");
        federation.startServer("south");
        String roomPath = "/rooms/" + roomId;
        Map<String, String> encryption = Map.of("algorithm", "m.megolm.v1.aes-sha2");
        alice.sendRequest("PUT", roomPath + "/state/m.room.join_rules", Map.of("join_rule", "invite"));
        waitUntil(() -> alice.sendRequest("PUT", roomPath + "/state/m.room.encryption", encryption)
                .has("event_id"));
        awaitEqualRooms();

        assertThatThrownBy(() -> bob.sendRequest(
                        "PUT",
                        roomPath + "/send/m.room.encrypted/1",
                        Map.of("algorithm", "m.megolm.v1.aes-sha2", "ciphertext", "AwgA")))
                .hasMessageContaining("max_encrypted_members");

        bob.post(roomPath + "/leave", Map.of());
        awaitEqualRooms();
        alice.post(roomPath + "/invite", Map.of("user_id", "@bob:south"));
        waitUntil(() -> bob.get("/sync").at("/rooms/invite").has(roomId));
        assertThatThrownBy(() -> bob.post(roomPath + "/join", Map.of())).hasMessageContaining("max_encrypted_members");
    }
}
