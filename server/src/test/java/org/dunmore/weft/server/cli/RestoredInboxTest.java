package org.dunmore.weft.server.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class RestoredInboxTest extends FederationFixture {
    @Test
    void restoreReturnsOnlyTheUnacknowledgedToDeviceMessages() throws Exception {
        sendToDevice("acknowledged");
        String token = alice.get("/sync").get("next_batch").asString();
        sendToDevice("unread");
        runOn("north", "backup", directory.resolve("backup"));
        alice.get("/sync?since=" + token);
        federation.stopServer("north");

        runOn("north", "restore", directory.resolve("backup"));
        federation.startServer("north");

        assertThat(alice.get("/sync").at("/to_device/events").findValuesAsString("text"))
                .containsExactly("unread");
    }

    private void sendToDevice(String text) {
        alice.sendRequest(
                "PUT",
                "/sendToDevice/m.test/" + text,
                Map.of("messages", Map.of("@alice:north", Map.of("*", Map.of("text", text)))));
    }
}
