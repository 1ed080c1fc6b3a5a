package org.dunmore.weft.server.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.List;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** What a client that holds an edit receives when the original is redacted. */
class EditRetractionTest {
    private final ApiFixture server = new ApiFixture("a.test");
    private final User amal = server.registerUser("amal");
    private final User bo = server.registerUser("bo");
    private final String roomId = amal.createRoom("{'preset':'public_chat'}");

    /** The redaction is in a short page, in a whole chunk, in a skipped range, and in the window that follows one. */
    @ParameterizedTest
    @CsvSource(
            quoteCharacter = '`',
            value = {"0, 0, {}", "260, 260, {}", "0, 1001, {'limit':1}", "1001, 0, {'limit':1}"})
    void syncRedactsTheEditsOfARedactedMessage(int precedingCount, int followingCount, String timelineFilter) {
        bo.joinRoom(roomId).assertOk();
        String originalId = bo.sendText(roomId, "old").getString("event_id");
        String firstEditId = sendEdit(bo, originalId, "first");
        String secondEditId = sendEdit(bo, originalId, "second");
        sendEdit(amal, originalId, "foreign");
        sendEdit(bo, bo.sendText(roomId, "kept").getString("event_id"), "unrelated");
        String token = amal.get("/sync").getString("next_batch");

        sendTexts(precedingCount);
        redactEvent(originalId);
        sendTexts(followingCount);

        assertThat(listRedactedIds(token, timelineFilter))
                .containsExactlyInAnyOrder(originalId, firstEditId, secondEditId);
    }

    @Test
    void editThatFollowsTheTokenGetsNoRedaction() {
        bo.joinRoom(roomId).assertOk();
        String originalId = bo.sendText(roomId, "old").getString("event_id");
        String token = amal.get("/sync").getString("next_batch");
        sendEdit(bo, originalId, "new");
        redactEvent(originalId);

        assertThat(listRedactedIds(token, "{}")).containsExactly(originalId);
    }

    @ParameterizedTest
    @CsvSource(
            quoteCharacter = '`',
            value = {"false, 0, {}", "true, 0, {}", "false, 1001, {'limit':1}"})
    void syncRedactsEachOfVeryManyEdits(boolean restarts, int followingCount, String timelineFilter) {
        bo.joinRoom(roomId).assertOk();
        String originalId = bo.sendText(roomId, "old").getString("event_id");
        List<String> expectedIds = new ArrayList<>(List.of(originalId));
        for (int index = 0; index < 300; index++) {
            expectedIds.add(sendEdit(bo, originalId, "edit" + index));
        }
        sendEdit(amal, originalId, "foreign");
        String token = amal.get("/sync").getString("next_batch");

        redactEvent(originalId);
        sendTexts(followingCount);
        if (restarts) {
            amal.get("/sync?since=" + token).assertOk();
            server.restartServer();
        }

        assertThat(listRedactedIds(token, timelineFilter)).containsExactlyInAnyOrderElementsOf(expectedIds);
        assertThat(listRedactedIds(token, timelineFilter))
                .as("a second client")
                .containsExactlyInAnyOrderElementsOf(expectedIds);
    }

    private String sendEdit(User sender, String originalId, String text) {
        return sender.put(
                        "/rooms/" + roomId + "/send/m.room.message/" + text,
                        "{'body':'*','m.new_content':{'body':'%s'},'m.relates_to':{'rel_type':'m.replace','event_id':'%s'}}"
                                .formatted(text, originalId))
                .getString("event_id");
    }

    private void sendTexts(int count) {
        for (int index = 0; index < count; index++) {
            bo.sendText(roomId, "text " + index).assertOk();
        }
    }

    private void redactEvent(String eventId) {
        bo.put("/rooms/" + roomId + "/redact/" + eventId + "/redaction", "{}").assertOk();
    }

    private List<String> listRedactedIds(String firstToken, String timelineFilter) {
        String filter = URLEncoder.encode("{\"room\":{\"timeline\":" + timelineFilter.replace('\'', '"') + "}}", UTF_8);
        List<String> redactedIds = new ArrayList<>();
        for (String token = firstToken; ; ) {
            JsonNode response =
                    amal.get("/sync?filter=" + filter + "&since=" + token).assertOk();
            JsonNode room = response.at("/rooms/join/" + roomId);
            if (room.isMissingNode()) {
                return redactedIds;
            }
            room.at("/timeline/events")
                    .valueStream()
                    .filter(event -> event.has("redacts"))
                    .forEach(event -> redactedIds.add(event.get("redacts").stringValue()));
            token = response.get("next_batch").stringValue();
        }
    }
}
