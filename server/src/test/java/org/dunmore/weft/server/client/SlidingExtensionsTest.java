package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class SlidingExtensionsTest {
    private static final String PATH = "/_matrix/client/unstable/org.matrix.simplified_msc3575/sync";

    private final ApiFixture server = new ApiFixture("a.test");
    private final ApiFixture.User amal = server.registerUser("amal");

    @Test
    void onlyTheTokenOfToDeviceAcknowledgesAMessage() {
        amal.put("/sendToDevice/m.test/1", "{'messages':{'@amal:a.test':{'*':{'key':'secret'}}}}")
                .assertOk();
        String position = "";
        for (int index = 0; index < 3; index++) {
            position = amal.post(PATH + "?pos=" + position, "{'extensions':{'e2ee':{'enabled':true}}}")
                    .getString("pos");
        }
        assertThat(readToDevice("").get("events")).hasSize(1);
        JsonNode repeated = readToDevice("");
        assertThat(repeated.get("events")).hasSize(1);
        server.restartServer();
        assertThat(readToDevice(repeated.get("next_batch").stringValue()).get("events"))
                .isEmpty();
        assertThat(readToDevice("").get("events")).isEmpty();
    }

    @Test
    void tagsAndRoomTypesSelectRoomsAfterARestart() {
        String spaceId = amal.createRoom("{'creation_content':{'type':'m.space'}}");
        String taggedId = amal.createRoom("{}");
        amal.put("/user/@amal:a.test/rooms/" + taggedId + "/tags/m.favourite", "{}")
                .assertOk();
        server.restartServer();
        Map.of(
                        "'room_types':['m.space']",
                        spaceId,
                        "'not_room_types':['m.space']",
                        taggedId,
                        "'tags':['m.favourite']",
                        taggedId,
                        "'not_tags':['m.favourite']",
                        spaceId)
                .forEach((filter, expectedId) -> assertThat(
                                amal.post(PATH, "{'lists':{'a':{'filters':{" + filter + "}}}}")
                                        .assertOk()
                                        .get("rooms")
                                        .propertyNames())
                        .as(filter)
                        .containsExactly(expectedId));
    }

    @Test
    void reenabledExtensionHasTheChangesThatItMissed() {
        String roomId = amal.createRoom("{}");
        String body = "{'lists':{'a':{}},'extensions':{'account_data':{'enabled':true}}}";
        String position = amal.post(PATH, body).getString("pos");
        amal.put("/user/@amal:a.test/rooms/" + roomId + "/tags/m.favourite", "{}")
                .assertOk();
        position = amal.post(PATH + "?pos=" + position, body.replace("true", "false"))
                .getString("pos");
        assertThat(amal.post(PATH + "?pos=" + position, body)
                        .assertOk()
                        .at("/extensions/account_data/rooms")
                        .toString())
                .contains("m.favourite");
    }

    private JsonNode readToDevice(String token) {
        return amal.post(PATH, "{'conn_id':'keys','extensions':{'to_device':{'enabled':true,'since':'" + token + "'}}}")
                .assertOk()
                .at("/extensions/to_device");
    }
}
