package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.server.client.ApiFixture.Reply;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Mutates valid requests at random. No mutation may cause an internal error, then or in a later read. */
class MalformedRequestTest {
    private static final int ROUND_COUNT = 40;
    private static final int REQUESTS_PER_ROUND = 150;
    private static final List<String> SEGMENTS = List.of(
            "",
            "%00",
            "%zz",
            "%ff",
            "x".repeat(300),
            "@:",
            "%23:",
            "@bo:a.test",
            "@x:b.test",
            "!",
            "$",
            "-1",
            "99999999999999999999",
            "m.room.member",
            "m.room.create",
            "m.room.power_levels",
            "m.room.redaction",
            "m.room.canonical_alias",
            "m.tag");
    private static final JsonNode VALUES = Json.MAPPER.readTree("""
            [null, true, -1, 1e300, 99999999999999999999, "", "@", "#:", "\\u0000", "@bo:a.test", "join", "😀", [], [null], [""],
             [{}], {}, {"a": []}]""");
    private static final String REQUESTS = """
            POST /register {"username":"cy","device_id":"d","inhibit_login":false,"auth":{"type":"m.login.dummy"}}
            POST /login {"type":"m.login.password","identifier":{"type":"m.id.user","user":"bo"},"password":"x"}
            POST /delete_devices {"devices":["d"],"auth":{"type":"m.login.password","password":"x"}}
            POST /createRoom {"preset":"trusted_private_chat","name":"n","invite":["@bo:a.test"],"creation_content":{"additional_creators":[]}}
            POST /createRoom {"visibility":"public","power_level_content_override":{"users":{"@amal:a.test":100},"events":{"x":1}}}
            POST /createRoom {"visibility":"public","initial_state":[{"type":"m.room.name","state_key":"","content":{"name":"n"}}]}
            POST /join/<room>?via=b.test {"reason":"r"}
            POST /rooms/<room>/invite {"user_id":"@x:b.test","reason":"r"}
            POST /rooms/<room>/kick {"user_id":"@x:b.test"}
            PUT /rooms/<room>/send/m.room.redaction/TXN {"redacts":"<event>"}
            PUT /rooms/<room>/send/m.room.message/TXN {"body":"b"}
            PUT /rooms/<room>/redact/<event>/TXN {"reason":"r"}
            PUT /rooms/<room>/state/m.room.member/@amal:a.test {"membership":"join","displayname":"d"}
            PUT /rooms/<room>/state/m.room.power_levels {"users":{"@amal:a.test":100,"@bo:a.test":5},"ban":1}
            PUT /rooms/<room>/state/m.room.canonical_alias {"alias":"#w:b.test","alt_aliases":["#v:b.test"]}
            PUT /rooms/<room>/state/m.room.history_visibility {"history_visibility":"shared"}
            PUT /rooms/<room>/state/m.room.topic {"topic":"t"}
            PUT /directory/room/%23w:a.test {"room_id":"<room>"}
            DELETE /directory/room/%23w:a.test {}
            GET /directory/room/%23w:a.test {}
            POST /publicRooms?server=a.test {"limit":1,"since":"1","filter":{"generic_search_term":"n"}}
            PUT /profile/@amal:a.test/displayname {"displayname":"d"}
            PUT /user/@amal:a.test/rooms/<room>/account_data/m.tag {"tags":{"a":{}}}
            PUT /user/@amal:a.test/rooms/<room>/tags/a {"order":1}
            POST /rooms/<room>/receipt/m.read/<event> {"thread_id":"main"}
            POST /rooms/<room>/read_markers {"m.fully_read":"<event>","m.read":"<event>"}
            POST /keys/upload {"one_time_keys":{}}
            GET /_weft/client/v1/rooms/<room>/late?from=5&limit=1 {}
            GET /_weft/client/v1/rooms/<room>/holders/<event> {}
            GET /rooms/<room>/joined_members {}
            GET /rooms/<room>/context/<event>?limit=2 {}
            GET /rooms/<room>/messages?dir=b&from=h.3&limit=2 {}
            GET /rooms/<room>/members?membership=join {}
            POST /user/@amal:a.test/filter {"room":{"include_leave":true,"timeline":{"limit":1,"types":["m.*"]}}}
            GET /sync {}
            """;

    @Test
    void mutatedRequestsNeverCauseAnInternalError() {
        Set<Integer> statuses = new TreeSet<>();
        for (int seed = 0; seed < ROUND_COUNT; seed++) {
            Random random = new Random(seed);
            ApiFixture server = new ApiFixture("a.test");
            User amal = server.registerUser("amal");
            server.registerUser("bo");
            String roomId = amal.createRoom("{'visibility':'public'}");
            String eventId = amal.sendText(roomId, "target").getString("event_id");
            List<String> requests = REQUESTS.replace("<room>", roomId)
                    .replace("<event>", eventId)
                    .lines()
                    .toList();
            for (int index = 0; index < REQUESTS_PER_ROUND; index++) {
                String[] parts = drawElement(requests, random)
                        .replace("/TXN ", "/t" + index + " ")
                        .split(" ", 3);
                String path = random.nextInt(3) == 0 ? mutatePath(parts[1], random) : parts[1];
                JsonNode body = mutateValue(Json.MAPPER.readTree(parts[2]), random);
                Reply reply = amal.startRequest(parts[0], path, Json.MAPPER.writeValueAsBytes(body))
                        .join();
                assertThat(reply.status())
                        .as("seed %d: %s %s %s", seed, parts[0], path, body)
                        .isNotEqualTo(500);
                statuses.add(reply.status());
            }
        }
        assertThat(statuses).contains(200, 400, 403, 404, 413);
    }

    private static String mutatePath(String path, Random random) {
        String[] segments = path.split("(?<=[/=])|(?=[/?&])");
        segments[random.nextInt(2, segments.length + 1) - 1] = drawElement(SEGMENTS, random);
        return String.join("", segments);
    }

    private static JsonNode mutateValue(JsonNode value, Random random) {
        if (random.nextInt(7) == 0) {
            return VALUES.get(random.nextInt(VALUES.size())).deepCopy();
        }
        if (value instanceof ObjectNode object) {
            object.properties().forEach(entry -> entry.setValue(mutateValue(entry.getValue(), random)));
        } else if (value instanceof ArrayNode array && !array.isEmpty()) {
            array.set(0, mutateValue(array.get(0), random));
        }
        return value;
    }

    private static String drawElement(List<String> elements, Random random) {
        return elements.get(random.nextInt(elements.size()));
    }
}
