package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.dunmore.weft.server.client.ApiFixture.User;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a client that holds an edit receives when the original is redacted. */
class EditRetractionTest {
    private final ApiFixture server = new ApiFixture("a.test");
    private final User amal = server.registerUser("amal");
    private final User bo = server.registerUser("bo");
    private final String roomId = amal.createRoom("{'preset':'public_chat'}");

    @Test
    @ExpectedToFail(value = "only the original gets a redaction", withExceptions = AssertionError.class)
    void syncRedactsTheEditOfARedactedMessage() {
        bo.joinRoom(roomId).assertOk();
        String originalId = bo.sendText(roomId, "old").getString("event_id");
        String editId = bo.put(
                        "/rooms/" + roomId + "/send/m.room.message/edit",
                        "{'body':'* new','m.new_content':{'body':'new'},'m.relates_to':{'rel_type':'m.replace','event_id':'%s'}}"
                                .formatted(originalId))
                .getString("event_id");
        String token = amal.get("/sync").getString("next_batch");

        amal.put("/rooms/" + roomId + "/redact/" + originalId + "/redaction", "{}")
                .assertOk();

        assertThat(amal.get("/sync?since=" + token)
                        .assertOk()
                        .at("/rooms/join/" + roomId + "/timeline/events")
                        .valueStream()
                        .map(event -> event.path("redacts").stringValue("")))
                .contains(originalId, editId);
    }
}
