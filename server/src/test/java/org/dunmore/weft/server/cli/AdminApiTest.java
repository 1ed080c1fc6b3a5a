package org.dunmore.weft.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.crypto.Ed25519;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.crypto.TrustRoot;
import org.dunmore.weft.core.event.Event;
import org.dunmore.weft.core.event.EventCodec;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.server.admin.AdminApi;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class AdminApiTest extends FederationFixture {
    @Test
    void exportHoldsEveryEventWithAValidHashAndSignature() throws Exception {
        TrainingRun.sendMessages(addSouth(), roomId, 300);
        awaitEqualRooms();
        List<JsonNode> lines = fetchPath(AdminApi.PATH_PREFIX + "/rooms/" + roomId + "/export", "Bearer " + getToken())
                .body()
                .lines()
                .map(Json.MAPPER::readTree)
                .toList();
        TrustRoot root = TrustRoot.fromCertificate(
                lines.getFirst().get("root_certificate").binaryValue());
        assertThat(lines.subList(1, 3))
                .map(line -> root.verifyCertificate(line.get("certificate").binaryValue())
                        .name())
                .containsExactly("north", "south");
        Set<EventId> seen = new HashSet<>();
        for (JsonNode line : lines.subList(3, lines.size())) {
            Event event = new EventCodec().decode(line.get("encoded").binaryValue());
            assertThat(Sha256.hash(line.get("content").binaryValue()))
                    .isEqualTo(event.body().erasure().contentHash());
            assertThat(line.get("event_id").asString()).isEqualTo(event.id().toString());
            assertThat(seen.containsAll(List.of(event.parents()))).isTrue();
            assertThat(line.get("signature").isNull()
                            || Ed25519.verifySignature(
                                    event.origin(),
                                    EventCodec.getSignedBytes(event.id()),
                                    line.get("signature").binaryValue()))
                    .isTrue();
            seen.add(event.id());
        }
        assertThat(lines.getLast().get("signature").isNull()).isFalse();
        assertThat(seen).hasSize(getSummary("north").get("event_count").asInt());
    }

    @Test
    void requiresTheTokenExceptForMetrics() throws Exception {
        String roomPath = "/rooms/" + roomId;
        for (String path : List.of(
                "/",
                roomPath,
                "/federation",
                AdminApi.PATH_PREFIX + "/federation",
                AdminApi.PATH_PREFIX + roomPath,
                AdminApi.PATH_PREFIX + "/users",
                AdminApi.PATH_PREFIX + "/status")) {
            for (String authorization : List.of("", "Bearer wrong", "Basic !", encodeBasic("wrong"))) {
                assertThat(fetchPath(path, authorization).statusCode()).isEqualTo(401);
            }
        }
        assertThat(fetchPath(AdminApi.PATH_PREFIX + "/users", encodeBasic(getToken()))
                        .statusCode())
                .isEqualTo(401);
        assertThat(fetchPath("/metrics", "").body())
                .contains("weft_rooms 1.0", "weft_commits_total", "weft_disk_days_left +Inf")
                .doesNotContain(roomId);
    }

    @Test
    void pagesShowARoomNameAsText() throws Exception {
        for (String path : List.of("/", "/rooms/" + roomId)) {
            assertThat(fetchPath(path, encodeBasic(getToken())).body())
                    .contains("&lt;script&gt;alert(&#39;x&#39;)&lt;/script&gt; &amp; {}")
                    .doesNotContain("<script");
        }
    }

    @Test
    void addsUsersAndResetsPasswords() {
        String firstPassword = runOn("north", "user", "add", "carol").strip().split(" ", 2)[1];
        JsonClient carol = logIn("carol", firstPassword);
        assertThat(carol.get("/account/whoami").path("user_id").asString()).isEqualTo("@carol:north");
        assertThatThrownBy(() -> runOn("north", "user", "add", "carol")).hasMessageContaining("already exists");
        String secondPassword =
                runOn("north", "user", "reset-password", "carol").strip().split(" ", 2)[1];
        assertThatThrownBy(() -> carol.get("/account/whoami")).hasMessageContaining("token");
        assertThatThrownBy(() -> logIn("carol", firstPassword)).hasMessageContaining("password");
        logIn("carol", secondPassword);
        assertThat(runOn("north", "user", "list").lines()).containsExactly("@alice:north", "@carol:north");
    }

    @Test
    void acceptsLocalUserIdsAndContinuesAfterARefusedName() {
        assertThatThrownBy(() -> runOn("north", "user", "add", "a b", "@driver:south", "@medic:north"))
                .hasMessageContainingAll("cannot add \"a b\"", "cannot add \"@driver:south\"", "@medic:north ");
        assertThat(runOn("north", "user", "list")).contains("@medic:north").doesNotContain("driver");
        logIn(
                "medic",
                runOn("north", "user", "reset-password", "@medic:north").strip().split(" ", 2)[1]);
    }

    @Test
    void createsAndDeletesRegistrationTokens() throws Exception {
        assertThatThrownBy(() -> runOn("north", "token", "create")).hasMessageContaining("client.registration");
        federation.stopServer("north");
        federation.editConfig("north", "registration = \"open\"", "registration = \"token\"");
        federation.startServer("north");
        String token = runOn("north", "token", "create", "--uses", 2).strip();
        JsonClient client = new JsonClient(alice.baseUrl().replace("/v3", "/v1"), "");
        String path = "/register/m.login.registration_token/validity?token=" + token;
        assertThat(client.get(path).path("valid").asBoolean()).isTrue();
        runOn("north", "token", "delete", token);
        assertThat(client.get(path).path("valid").asBoolean()).isFalse();
    }

    private JsonClient logIn(String username, String password) {
        JsonNode session = alice.post(
                "/login",
                Map.of(
                        "type",
                        "m.login.password",
                        "identifier",
                        Map.of("type", "m.id.user", "user", username),
                        "password",
                        password));
        return new JsonClient(alice.baseUrl(), session.path("access_token").asString());
    }
}
