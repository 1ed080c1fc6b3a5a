package org.dunmore.weft.server.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.RoomGateway.BatchProgress;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

class UrgentMessageTest {
    private final ApiFixture server = new ApiFixture("a.test");
    private final ApiFixture remoteServer = new ApiFixture("b.test");
    private final User lead = server.registerUser("lead");
    private final User nurse = server.registerUser("nurse");
    private final User remote = remoteServer.registerUser("remote");
    private final String roomId = lead.createRoom("{'preset':'public_chat'}");
    private final String roomPath = "/rooms/" + roomId;
    private int transactionCount;

    @Test
    void acknowledgementsAndHoldersFollowAHealAndARedaction() {
        joinUsers();
        String eventId = sendUrgent(lead);
        String path = "/_weft/client/v1" + roomPath + "/acknowledgements/" + eventId;
        sendReaction(nurse, eventId, "👍");
        lead.get(path)
                .assertBody(
                        "{'acknowledged':[],'pending':['@nurse:a.test','@remote:b.test'],'pending_servers':['b.test']}");
        assertThat(listUrgentIds(nurse)).containsExactly(eventId);
        assertThat(listUrgentIds(lead)).isEmpty();

        String reactionId = sendReaction(nurse, eventId, "✅");
        assertThat(listUrgentIds(nurse)).isEmpty();
        remoteServer.pullFrom(server, roomId);
        assertThat(listUrgentIds(remote)).containsExactly(eventId);
        sendReaction(remote, eventId, "✅\uFE0F");
        server.pullFrom(remoteServer, roomId);
        nurse.put(roomPath + "/redact/" + reactionId + "/1", "{}").assertOk();
        server.restartServer();
        lead.get(path)
                .assertBody("{'acknowledged':['@remote:b.test'],'pending':['@nurse:a.test'],'pending_servers':[]}");
        assertThat(listUrgentIds(nurse)).containsExactly(eventId);
        server.registerUser("outsider").get(path).assertError(403, "M_FORBIDDEN");
        lead.get(path + "x").assertError(400, "M_INVALID_PARAM");
    }

    @Test
    @ExpectedToFail(value = "CLIENT-75", withExceptions = AssertionError.class)
    void urgentMessageOfAnUpgradedRoomCanBeAcknowledged() {
        joinUsers();
        String eventId = sendUrgent(lead);
        lead.post(roomPath + "/upgrade", "{'new_version':'11'}").assertOk();
        nurse.put(roomPath + "/send/m.reaction/acknowledgement", createReaction(eventId, "✅"))
                .assertOk();
        assertThat(listUrgentIds(nurse)).isEmpty();
    }

    @Test
    @ExpectedToFail(value = "CLIENT-76", withExceptions = AssertionError.class)
    void firstAcknowledgementHoldsAfterTheRedactionOfASecond() {
        joinUsers();
        String eventId = sendUrgent(lead);
        sendReaction(nurse, eventId, "✅");
        String secondId = sendReaction(nurse, eventId, "✅\uFE0F");
        assertThat(listUrgentIds(nurse)).isEmpty();
        nurse.put(roomPath + "/redact/" + secondId + "/1", "{}").assertOk();
        assertThat(listUrgentIds(nurse)).isEmpty();
    }

    @Test
    void onlyItsOwnReceiptMakesACampAHolder() {
        joinUsers();
        String path = "/_weft/client/v1" + roomPath + "/acknowledgements/" + sendUrgent(lead);
        server.gateway.batchProgress = (_, _) -> BatchProgress.AT_HOME;
        assertThat(lead.get(path).assertOk().get("pending_servers")).hasSize(1);
        server.gateway.batchProgress = (_, _) -> BatchProgress.DELIVERED;
        assertThat(lead.get(path).assertOk().get("pending_servers")).isEmpty();
    }

    @Test
    void serverThatHasAnsweredOnceStaysAHolder() {
        joinUsers();
        String path = "/_weft/client/v1" + roomPath + "/acknowledgements/" + sendUrgent(lead);
        for (Set<String> holderNames : List.of(Set.of("a.test", "b.test"), Set.of("a.test"))) {
            server.gateway.holderNames = holderNames;
            assertThat(lead.get(path).assertOk().get("pending_servers")).isEmpty();
        }
    }

    @Test
    void messageIsUrgentOnlyWithItsSendersRightAndForEarlierMembers() {
        sendUrgent(lead);
        joinUsers();
        sendUrgent(nurse);
        assertThat(listUrgentIds(nurse)).isEmpty();
        setNurseLevel(50);
        assertThat(listUrgentIds(lead)).isEmpty();
        String eventId = sendUrgent(nurse);
        remoteServer.pullFrom(server, roomId);
        assertThat(listUrgentIds(remote)).containsExactly(eventId);
        setNurseLevel(0);
        assertThat(listUrgentIds(lead)).isEmpty();
    }

    @Test
    void backlogNamesOnlyServersThatMissedManyEvents() {
        joinUsers();
        String path = "/_weft/client/v1" + roomPath + "/backlog";
        for (int index = 0; index < 100; index++) {
            lead.sendText(roomId, "report");
        }
        lead.get(path).assertBody("{'min_event_count':100,'servers':['b.test']}");
        server.gateway.unreachableSince.put("b.test", server.nowMillis - 1);
        lead.get(path).assertBody("{'min_event_count':100,'servers':['b.test']}");
        server.gateway.unreachableSince.put("b.test", server.nowMillis + 60_000);
        lead.get(path).assertBody("{'min_event_count':100,'servers':[]}");
    }

    @Test
    void allOfSixThousandMembersAreNamed() {
        String eventId = sendUrgent(lead);
        Room room = server.getRoom(roomId);
        byte[] join = "{\"membership\":\"join\"}".getBytes(UTF_8);
        byte[] reaction = createReaction(eventId, "✅").replace('\'', '"').getBytes(UTF_8);
        ApiFixture.runOnLoop(() -> {
            for (int index = 0; index < 6000; index++) {
                String userId = "@user%04d:a.test".formatted(index);
                server.rooms.authorEvent(room, new EventBody(userId, EventTypes.MEMBER, userId, join));
                if (index % 1000 != 0) {
                    server.rooms.authorEvent(room, new EventBody(userId, "m.reaction", null, reaction));
                }
            }
        });
        JsonNode response = lead.get("/_weft/client/v1" + roomPath + "/acknowledgements/" + eventId)
                .assertOk();
        assertThat(response.get("acknowledged").valueStream().map(JsonNode::stringValue))
                .hasSize(5994)
                .isSorted();
        assertThat(response.get("pending").valueStream().map(JsonNode::stringValue))
                .hasSize(6)
                .allMatch(userId -> userId.endsWith("000:a.test"));
    }

    private void joinUsers() {
        nurse.joinRoom(roomId).assertOk();
        remoteServer.pullFrom(server, roomId);
        remote.joinRoom(roomId).assertOk();
        server.pullFrom(remoteServer, roomId);
    }

    private void setNurseLevel(int level) {
        lead.put(roomPath + "/state/m.room.power_levels", "{'users':{'" + nurse.id + "':" + level + "}}")
                .assertOk();
    }

    private String sendUrgent(User sender) {
        return sendEvent(sender, EventTypes.MESSAGE, "{'msgtype':'m.text','body':'go','org.dunmore.weft.urgent':true}");
    }

    private String sendReaction(User sender, String eventId, String key) {
        return sendEvent(sender, "m.reaction", createReaction(eventId, key));
    }

    private String sendEvent(User sender, String type, String content) {
        return sender.put(roomPath + "/send/" + type + "/" + transactionCount++, content)
                .getString("event_id");
    }

    private static String createReaction(String eventId, String key) {
        return "{'m.relates_to':{'rel_type':'m.annotation','event_id':'%s','key':'%s'}}".formatted(eventId, key);
    }

    private static List<String> listUrgentIds(User user) {
        return user.get("/_weft/client/v1/urgent").assertOk().get("chunk").findValuesAsString("event_id");
    }
}
