package org.dunmore.weft.server.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URLEncoder;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** What a running client gets after a restart or a rejoin. */
class ResumedSyncTest {
    private final ApiFixture server = new ApiFixture("a.test");
    private final User amal = server.registerUser("amal");
    private final User bo = server.registerUser("bo");
    private final String roomId = amal.createRoom("{'preset':'public_chat'}");
    private String token = "";

    @BeforeEach
    void joinRoom() {
        bo.joinRoom(roomId).assertOk();
    }

    @Test
    void ruleChangeBeforeTheFirstSyncOfARunUpdatesTheCount() {
        String rulePath = "/pushrules/global/room/" + roomId;
        bo.put(rulePath, "{'actions':[]}").assertOk();
        amal.sendText(roomId, "order").assertOk();
        readRoom("");
        ApiFixture.runOnLoop(server::restartServer);

        bo.delete(rulePath, "").assertOk();

        assertThat(readRoom("").at("/unread_notifications/notification_count").intValue(0))
                .isEqualTo(1);
    }

    @Test
    void rejoinDuringABacklogDeliversItsReceipts() {
        String eventId = bo.sendText(roomId, "did you read this?").getString("event_id");
        readRoom("");
        amal.post("/rooms/" + roomId + "/receipt/m.read/" + eventId, "{}").assertOk();
        for (int index = 0; index < 100; index++) {
            amal.sendText(roomId, "x".repeat(40_000)).assertOk();
        }
        bo.post("/rooms/" + roomId + "/leave", "{}").assertOk();
        readRoom("");

        bo.joinRoom(roomId).assertOk();

        assertThat(readRoom("").path("ephemeral").toString()).contains(eventId);
    }

    @Test
    void rejoinAfterACanceledKickRepeatsNoMessage() {
        ApiFixture remoteServer = new ApiFixture("b.test");
        User moderator = remoteServer.registerUser("cy");
        String filter =
                "&filter=" + URLEncoder.encode("{\"room\":{\"timeline\":{\"types\":[\"m.room.message\"]}}}", UTF_8);
        amal.put("/rooms/" + roomId + "/state/m.room.power_levels", "{'users':{'@cy:b.test':50}}")
                .assertOk();
        remoteServer.pullFrom(server, roomId);
        moderator.joinRoom(roomId).assertOk();
        server.pullFrom(remoteServer, roomId);
        readRoom(filter);
        amal.changeMembership(roomId, "ban", moderator.id).assertOk();
        moderator.changeMembership(roomId, "kick", bo.id).assertOk();
        server.pullFrom(remoteServer, roomId);
        amal.sendText(roomId, "dispatch").assertOk();
        readRoom(filter);
        bo.post("/rooms/" + roomId + "/leave", "{}").assertOk();
        readRoom(filter);

        bo.joinRoom(roomId).assertOk();

        assertThat(readRoom(filter).path("timeline").findValuesAsString("body")).isEmpty();
    }

    @Test
    void countFollowsTheNumberOfMembers() {
        User cy = server.registerUser("cy");
        cy.joinRoom(roomId).assertOk();
        bo.put("/pushrules/global/underride/.m.rule.message/actions", "{'actions':[]}")
                .assertOk();
        amal.sendText(roomId, "order").assertOk();
        readRoom("");

        cy.post("/rooms/" + roomId + "/leave", "{}").assertOk();

        assertThat(readRoom("").at("/unread_notifications/notification_count").intValue(0))
                .isEqualTo(1);
    }

    private JsonNode readRoom(String query) {
        JsonNode response = bo.get("/sync?since=" + token + query).assertOk();
        token = response.get("next_batch").stringValue();
        return response.at("/rooms/join").path(roomId);
    }
}
