package org.dunmore.weft.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.dunmore.weft.server.cli.LocalFederation.waitUntil;

import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The server south is gone for good, and its key is revoked. */
@Tag("slow")
class RetiredServerTest extends FederationFixture {
    @Test
    void revokedServerIsNotCountedAsUnreachable() throws Exception {
        addSouth();
        federation.stopServer("south");
        TrainingRun.sendMessages(alice, roomId, 1);
        waitUntil(() -> readUnreachableCount() == 1);

        assertThat(fetchPath("/metrics", "").body()).contains("weft_server_unreachable_seconds{server=\"south\"} ");

        revokeKey("south", "north");
        waitUntil(() -> runOn("north", "overview").contains(" 0 unreachable"));

        assertThat(readUnreachableCount()).as("weft_peers_unreachable").isZero();
        assertThat(federation.createAdminClient("north").get("/status").findValuesAsString("unreachable_server_count"))
                .containsOnly("0");
        assertThat(new JsonClient(alice.baseUrl().replace("_matrix/client/v3", "_weft/client/v1"), alice.token())
                        .get("/rooms/" + roomId + "/status")
                        .path("unreachable"))
                .isEmpty();
    }

    @Test
    void retireHandsRoomsOverAndWaitsForTheEndOfASplit() throws Exception {
        JsonClient bob = addSouth();
        JsonClient carol = federation.registerUser("south", "carol");
        String wardId = bob.post("/createRoom", Map.of("preset", "public_chat", "room_alias_name", "ward"))
                .path("room_id")
                .asString();
        String ownId = TrainingRun.createRoom(carol, "Own");
        JsonClient dana = federation.registerUser("north", "dana");
        TrainingRun.joinRoom(alice, wardId, "south");
        TrainingRun.joinRoom(dana, wardId, "south");
        waitUntil(() -> runOn("south", "room", "members", wardId).contains("@dana:north"));
        assertThat(runOn("south", "retire"))
                .contains(wardId + ": NO ADMINISTRATOR", ownId + " Own: LOST", "#ward:south", "deactivates 2 users");
        assertThatThrownBy(() -> runOn("south", "retire", "--confirm", "north")).hasMessageContaining("is south");
        federation.stopServer("north");
        sendText(bob, roomId, "last report");

        assertThatThrownBy(() -> runOn("south", "retire", "--to", "@dana:north", "--confirm", "south", "--wait", 1))
                .hasMessageContainingAll("new administrator @dana:north", "have not confirmed");
        federation.startServer("north");
        assertThat(runOn("south", "retire", "--confirm", "south")).contains("The other servers have all events");
        federation.stopServer("south");
        revokeKey("south", "north");

        assertThat(runOn("north", "room", "members", wardId).lines())
                .containsExactly("@dana:north 100", "@alice:north 0");
        assertThat(runOn("north", "room", "export", roomId)).contains("last report");
        assertThat(alice.get("/directory/room/%23ward:south").path("room_id").asString())
                .isEqualTo(wardId);
    }

    @Test
    void retireAwaitsNoReceiptOfARevokedMember() throws Exception {
        addSouth();
        federation.addServer("east");
        TrainingRun.joinRoom(federation.registerUser("east", "carol"), roomId, "north");
        federation.stopServer("south");
        assertThatThrownBy(() -> runOn("east", "retire", "--confirm", "east", "--wait", 1))
                .hasMessageContaining("have not confirmed");

        revokeKey("south", "east");

        assertThat(runOn("east", "retire", "--confirm", "east", "--wait", 30)).contains("have all events");
    }

    private double readUnreachableCount() {
        String prefix = "weft_peers_unreachable ";
        try {
            return fetchPath("/metrics", "Bearer " + getToken())
                    .body()
                    .lines()
                    .filter(line -> line.startsWith(prefix))
                    .mapToDouble(line -> Double.parseDouble(line.substring(prefix.length())))
                    .findFirst()
                    .orElseThrow();
        } catch (Exception e) {
            throw new IllegalStateException("GET /metrics failed", e);
        }
    }
}
