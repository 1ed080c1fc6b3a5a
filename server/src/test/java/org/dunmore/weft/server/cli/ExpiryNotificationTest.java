package org.dunmore.weft.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.dunmore.weft.server.cli.LocalFederation.waitUntil;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** A syncing client learns what an expiry, or the end of a policy, has changed. */
@Tag("slow")
class ExpiryNotificationTest extends FederationFixture {
    private JsonClient bob;
    private String roomPath;

    @BeforeEach
    void joinReader() {
        roomPath = "/rooms/" + roomId;
        bob = federation.registerUser("north", "bob");
        TrainingRun.joinRoom(bob, roomId, "north");
    }

    @Test
    void messageThatReturnsAfterAPolicyEndsReachesTheClient() throws Exception {
        String token = getSyncToken("");
        String messageId = sendMention("hidden");
        expireMessagesThrough(messageId);
        token = getSyncToken(token);

        alice.sendRequest("PUT", roomPath + "/state/m.room.retention/", Map.of());
        waitUntil(() -> isReadable(messageId));

        assertTimelineNamesEventOrIsLimited(token, messageId);
    }

    @Test
    void expiredRedactionReachesAClientThatHoldsItsTarget() throws Exception {
        String messageId = sendMention("redacted");
        String token = getSyncToken("");
        alice.sendRequest("PUT", roomPath + "/redact/" + messageId + "/1", Map.of());

        expireMessagesThrough(sendMention("later"));

        assertTimelineNamesEventOrIsLimited(token, messageId);
    }

    @Test
    void receiptForAnExpiredMentionIsAccepted() throws Exception {
        String messageId = sendMention("unread");
        expireMessagesThrough(messageId);

        Throwable failure = catchThrowable(() -> bob.post(roomPath + "/receipt/m.read/" + messageId, Map.of()));

        assertThat(failure).isNull();
    }

    @Test
    void expiryOfAnUnreadMentionResetsTheCountOfARunningClient() throws Exception {
        alice.sendRequest("PUT", roomPath + "/state/m.room.retention/", Map.of("max_lifetime", 3000));
        // On a loaded machine a mention can expire before the first sync.
        List<JsonNode> responses = new ArrayList<>();
        waitUntil(() -> {
            sendMention("unread" + responses.size());
            responses.add(bob.get("/sync"));
            return responses.getLast().findValue("highlight_count").asInt() > 0;
        });
        JsonNode firstResponse = responses.getLast();
        waitUntil(() -> bob.get(roomPath + "/messages?dir=b").findValues("body").isEmpty());

        JsonNode response = bob.get(
                "/sync?timeout=1000&since=" + firstResponse.path("next_batch").asString());

        JsonNode lastResponseWithCount = response.findValue("highlight_count") == null ? firstResponse : response;
        assertThat(lastResponseWithCount.findValue("highlight_count").asInt())
                .as("the client's highlight_count")
                .isEqualTo(0);
    }

    private String sendMention(String text) {
        return alice.sendRequest(
                        "PUT",
                        roomPath + "/send/m.room.message/" + text,
                        Map.of(
                                "msgtype",
                                "m.text",
                                "body",
                                text,
                                "m.mentions",
                                Map.of("user_ids", List.of("@bob:north"))))
                .path("event_id")
                .asString();
    }

    private void expireMessagesThrough(String messageId) throws InterruptedException {
        alice.sendRequest("PUT", roomPath + "/state/m.room.retention/", Map.of("max_lifetime", 1000));
        waitUntil(() -> !isReadable(messageId));
    }

    private boolean isReadable(String eventId) {
        return bob.get(roomPath + "/messages?dir=b")
                .findValuesAsString("event_id")
                .contains(eventId);
    }

    private String getSyncToken(String sinceToken) {
        return bob.get("/sync?since=" + sinceToken).path("next_batch").asString();
    }

    private void assertTimelineNamesEventOrIsLimited(String token, String eventId) {
        JsonNode timeline = bob.get("/sync?since=" + token).at("/rooms/join/" + roomId + "/timeline");
        assertThat(timeline.toString().contains(eventId)
                        || timeline.path("limited").asBoolean(false))
                .as("%s names %s or is limited", timeline, eventId)
                .isTrue();
    }
}
