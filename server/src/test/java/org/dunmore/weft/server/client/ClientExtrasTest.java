package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.dunmore.weft.server.config.ServerConfig;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Small endpoints and properties that Element and nheko rely on. */
class ClientExtrasTest {
    private final QueryFederation federation = new QueryFederation("a.test", "b.test");
    private final ApiFixture server = federation.getServer("a.test");
    private final User amal = server.registerUser("amal");

    @Test
    void turnCredentialsAndDiscoveryFollowTheConfiguration(@TempDir Path directory) throws Exception {
        Files.writeString(directory.resolve("secret"), "north\n");
        Files.writeString(
                directory.resolve("extra.json"), "{\"m.tile_server\":{\"map_style_url\":\"https://maps.test\"}}");
        Path file = directory.resolve("weft.toml");
        String text =
                "[client]\nturn_uris = ['turn:turn.test']\nturn_secret_file = 'secret'\nwell_known_file = 'extra.json'";
        server.clientServices = ServerConfig.parse(file, text).client().services();
        server.restartServer();
        // printf '1800086400:@amal:a.test' | openssl dgst -sha1 -hmac north -binary | base64
        amal.get("/voip/turnServer")
                .assertBody(
                        "{'uris':['turn:turn.test'],'username':'1800086400:@amal:a.test','password':'q+IegalTSUll9acBADjWNMqZtJU=','ttl':86400}");
        assertThat(amal.get("/.well-known/matrix/client").assertOk().propertyNames())
                .containsExactly("m.homeserver", "m.tile_server");
        assertThatThrownBy(() -> ServerConfig.parse(file, text.replace("turn:", "https://")))
                .hasMessageContaining("turn_uris");
        assertThatThrownBy(() -> ServerConfig.parse(file, text.replace("extra.json", "secret")))
                .hasMessageContaining("JSON object");
    }

    @Test
    void redactedEventNamesItsRedaction() {
        String roomId = amal.createRoom("{}");
        String eventId = amal.sendText(roomId, "typo").getString("event_id");
        String redactionId =
                amal.put("/rooms/" + roomId + "/redact/" + eventId + "/1", "{}").getString("event_id");
        assertThat(amal.get("/rooms/" + roomId + "/event/" + eventId)
                        .assertOk()
                        .at("/unsigned/redacted_by")
                        .stringValue())
                .isEqualTo(redactionId);
    }

    @Test
    void nearestEventIsFoundBesideAWrongClockAndOnlyIfVisible() {
        String roomId = amal.createRoom("""
                {'preset':'public_chat','initial_state':[{'type':'m.room.history_visibility','content':{'history_visibility':'joined'}}]}""");
        long startMillis = server.nowMillis + 10;
        List<String> eventIds = new ArrayList<>();
        for (int index = 0; index < 2200; index++) {
            server.nowMillis = startMillis + 10L * index;
            server.eventClockOffsetMillis = index == 5 ? 1_000_000 : 0;
            eventIds.add(amal.sendText(roomId, "text").getString("event_id"));
        }
        String path = "/_matrix/client/v1/rooms/" + roomId + "/timestamp_to_event?ts=";
        for (int index : List.of(0, 505, 506, 507, 1700, 2199)) {
            long millis = startMillis + 10L * index;
            for (String query :
                    List.of(millis + "&dir=f", millis + "&dir=b", (millis - 9) + "&dir=f", (millis + 9) + "&dir=b")) {
                assertThat(amal.get(path + query).getString("event_id"))
                        .as(query)
                        .isEqualTo(eventIds.get(index));
            }
        }
        amal.get(path + "0&dir=b").assertError(404, "M_NOT_FOUND");
        amal.get(path + "-1&dir=f").assertError(400, "M_INVALID_PARAM");
        User newcomer = server.registerUser("newcomer");
        newcomer.get(path + "0&dir=f").assertError(403, "M_FORBIDDEN");
        newcomer.joinRoom(roomId).assertOk();
        assertThat(newcomer.get(path + (startMillis + 100) + "&dir=f").getString("event_id"))
                .isNotIn(eventIds);
    }

    @Test
    void summaryDescribesOnlyRoomsThatTheUserMayPreview() {
        amal.createRoom("{'preset':'public_chat','name':'Water','room_alias_name':'water'}");
        String privateId = amal.createRoom("{'name':'Private'}");
        String path = "/_matrix/client/v1/room_summary/";
        for (User user : List.of(server.registerUser("local"), federation.registerUser("b.test", "remote"))) {
            JsonNode summary = user.get(path + "#water:a.test").assertOk();
            assertThat(summary.get("name").stringValue() + " "
                            + summary.get("membership").stringValue())
                    .isEqualTo("Water leave");
            user.get(path + privateId + "?via=a.test").assertError(404, "M_NOT_FOUND");
        }
        assertThat(amal.get(path + privateId).getString("membership")).isEqualTo("join");
    }
}
