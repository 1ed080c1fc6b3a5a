package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.serverlog.LogInbox;
import org.dunmore.weft.core.store.MemoryStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.dunmore.weft.server.client.abuse.AbuseReport;
import org.dunmore.weft.server.client.fixture.TestServer;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class AbuseTest {
    private final FakeFederation federation = new FakeFederation();
    private final ApiFixture server = federation.addServer("a.test");
    private final ApiFixture remoteServer = federation.addServer("b.test");
    private final User owner = server.registerUser("owner");
    private final User nurse = server.registerUser("nurse");
    private final User offender = remoteServer.registerUser("offender");
    private final String roomId = federation.createRoom(owner, "{'preset':'public_chat'}", nurse, offender);
    private final String roomPath = "/rooms/" + roomId;
    private final String reportsPath = "/_weft/client/v1" + roomPath + "/reports";

    @Test
    void moderatorsGetTheReportsOfTheirRoomAndTheOperatorGetsAll() {
        String eventId = sendAbuse();
        String ownId = owner.sendText(roomId, "by the moderator").getString("event_id");
        for (String path : List.of(
                roomPath + "/report/" + eventId,
                roomPath + "/report/" + eventId,
                roomPath + "/report/" + ownId,
                roomPath + "/report",
                "/users/" + offender.id + "/report")) {
            server.nowMillis++;
            nurse.post(path, "{'reason':'threats'}").assertBody("{}");
        }
        User outsider = server.registerUser("outsider");
        outsider.post(roomPath + "/report/" + eventId, "{}").assertError(404, "M_NOT_FOUND");
        server.nowMillis++;
        outsider.post(roomPath + "/report", "{'reason':'spam invite'}").assertOk();
        nurse.post(roomPath + "/report", "{'reason':'" + "x".repeat(4097) + "'}")
                .assertError(400, "M_INVALID_PARAM");
        nurse.get(reportsPath).assertError(403, "M_FORBIDDEN");
        server.restartServer();

        JsonNode chunk = owner.get(reportsPath).assertOk().get("chunk");
        assertThat(chunk.valueStream()
                        .map(report -> report.path("user_id").asString("") + " "
                                + report.path("event_id").asString("")))
                .containsExactly(" ", nurse.id + " " + eventId);
        federation.awaitAssertions(
                () -> assertThat(owner.get("/sync").assertOk().toString())
                        .containsOnlyOnce("has reported a message")
                        .containsOnlyOnce("has reported the room"));
        owner.post(reportsPath + "/" + chunk.get(1).get("id") + "/close", "{}").assertOk();
        assertThat(owner.get(reportsPath).assertOk().get("chunk")).containsExactly(chunk.get(0));
        assertThat(server.api.getReportQueue().listForOperator().stream().map(AbuseReport::reporterId))
                .containsExactly(outsider.id, nurse.id, nurse.id, nurse.id, nurse.id);
    }

    @Test
    void reportOfADirectChatReachesOnlyTheOperator() {
        String chatId = federation.createRoom(owner, "{'preset':'trusted_private_chat','is_direct':true}", nurse);
        nurse.post("/rooms/" + chatId + "/report", "{'reason':'threats'}").assertOk();
        nurse.post(roomPath + "/report", "{'reason':'spam'}").assertOk();
        federation.awaitAssertions(
                () -> assertThat(owner.get("/sync").assertOk().toString()).contains("spam"));
        assertThat(owner.get("/sync").assertOk().toString()).doesNotContain("threats");
        owner.get("/_weft/client/v1/rooms/" + chatId + "/reports").assertBody("{'chunk':[]}");
        assertThat(server.api.getReportQueue().listForOperator().stream().map(AbuseReport::reason))
                .containsExactlyInAnyOrder("threats", "spam");
    }

    @Test
    void userHasALimitedNumberOfRecentOpenReports() {
        for (int index = 0; index < 30; index++) {
            nurse.post(roomPath + "/report", "{'reason':'" + index + "'}").assertOk();
        }
        String userPath = "/users/" + offender.id + "/report";
        nurse.post(userPath, "{}").assertError(429, "M_LIMIT_EXCEEDED");
        server.nowMillis += Duration.ofDays(7).toMillis();
        nurse.post(userPath, "{}").assertOk();
        nurse.put("/sendToDevice/org.dunmore.weft.report/1", "{'messages':{}}").assertError(403, "M_FORBIDDEN");
    }

    @Test
    void remoteReportWaitsForItsEventAndAForgedOneIsNeverShown() {
        String eventId = offender.sendText(roomId, "abuse").getString("event_id");
        deliverReport(offender.id, "'event_id':'" + eventId + "','sender':'" + offender.id + "','reason':'true'");
        deliverReport(offender.id, "'event_id':'" + eventId + "','sender':'" + nurse.id + "','reason':'wrong sender'");
        deliverReport("@stranger:b.test", "'reason':'no member'");
        assertThatThrownBy(() -> deliverReport(offender.id, "'event_id':'x','reason':''"))
                .hasCauseInstanceOf(MalformedDataException.class);
        assertThat(owner.get(reportsPath).assertOk().get("chunk")).isEmpty();
        federation.awaitAssertions(
                () -> assertThat(owner.get("/sync").assertOk().toString()).containsOnlyOnce("has reported"));
        assertThat(owner.get(reportsPath).assertOk().findValuesAsString("reason"))
                .containsExactly("true");
    }

    @Test
    void noticeIsSentAgainIfOnlyTheReportReturnsAfterARestore() {
        MemoryStore backup = server.copyStore();
        nurse.post(roomPath + "/report", "{'reason':'threats'}").assertOk();
        federation.awaitAssertions(
                () -> assertThat(owner.get("/sync").assertOk().toString()).contains("threats"));
        ApiFixture restored = new ApiFixture(server, backup);
        ApiFixture.runOnLoop(() -> {
            restored.addReplacedLog(server.store, restored.store);
            LogInbox.mergeRecords(restored.gateway.replicatedStore);
        });
        User restoredOwner = restored.new User(owner.id, owner.accessToken);
        ApiFixture.awaitScheduledTasks(1500);
        federation.awaitAssertions(() ->
                assertThat(restoredOwner.get("/sync").assertOk().toString()).containsOnlyOnce("has reported the room"));

        restored.gateway.mayLackRows = true;
        restored.restartServer();
        restored.gateway.mayLackRows = false;
        ApiFixture.awaitScheduledTasks(1500);
        assertThat(restoredOwner.get("/sync").assertOk().toString()).containsOnlyOnce("has reported the room");
    }

    @Test
    void oneServerCannotFillTheQueue() {
        for (int index = 0; index < 250; index++) {
            deliverReport("@user" + index + ":b.test", "'reason':'flood'");
        }
        assertThat(server.copyStore().listKeys(Table.ABUSE_REPORTS.createKey())).hasSize(200);
    }

    @Test
    void ignoredUserNeitherHighlightsNorInvites() {
        User neighbor = server.registerUser("neighbor");
        setIgnoredUsers("'" + offender.id + "':{},'" + neighbor.id + "':{}");
        sendAbuse();
        String privateId = neighbor.createRoom("{'invite':['" + nurse.id + "']}");
        JsonNode response = nurse.get("/sync").assertOk();
        assertThat(response.at("/rooms/invite")).isEmpty();
        JsonNode counts = response.at("/rooms/join").get(roomId).get("unread_notifications");
        assertThat(List.of(
                        counts.get("highlight_count").intValue(),
                        counts.get("notification_count").intValue()))
                .containsExactly(0, 0);

        setIgnoredUsers("");
        JsonNode rooms = nurse.get("/sync?since=" + response.get("next_batch").stringValue())
                .assertOk()
                .get("rooms");
        assertThat(rooms.get("invite").has(privateId)).isTrue();
        assertThat(nurse.get("/sync")
                        .assertOk()
                        .at("/rooms/join")
                        .get(roomId)
                        .at("/unread_notifications/highlight_count")
                        .intValue())
                .isEqualTo(1);
    }

    @Test
    void aclSealsAndUnsealsTheServersThatItDenies() {
        String sealPath = roomPath + "/state/org.dunmore.weft.seal/server:";
        owner.put(sealPath + "manual.test", "{'sealed':true}").assertOk();
        putAcl("'b.t*','manual.test','other.test'").assertOk();
        String eventPath = roomPath + "/event/" + sendAbuse();
        nurse.get(eventPath).assertError(404, "M_NOT_FOUND");
        putAcl("'B.test'").assertOk();
        nurse.get(eventPath).assertError(404, "M_NOT_FOUND");
        owner.get(sealPath + "other.test").assertBody("{}");
        putAcl("").assertOk();
        nurse.get(eventPath).assertOk();
        owner.get(sealPath + "manual.test").assertBody("{'sealed':true}");
    }

    @Test
    void aclThatSealsCannotEnforceIsRefusedWhole() {
        int length = server.getRoom(roomId).getLength();
        putAcl("'b.test','a.test'").assertError(403, "M_FORBIDDEN");
        owner.put(roomPath + "/state/m.room.server_acl", "{'allow':['a.test']}").assertError(403, "M_FORBIDDEN");
        nurse.put(roomPath + "/state/m.room.server_acl", "{'allow':['*']}").assertError(403, "M_FORBIDDEN");
        owner.post("/createRoom", "{'initial_state':[{'type':'m.room.server_acl','content':{}}]}")
                .assertError(403, "M_FORBIDDEN");
        assertThat(server.getRoom(roomId).getLength()).isEqualTo(length);
    }

    private void deliverReport(String senderId, String properties) {
        byte[] payload = new ByteWriter()
                .writeString(senderId)
                .writeString("org.dunmore.weft.report")
                .writeString("@Weft:a.test")
                .writeString("")
                .writeSizedBytes(TestServer.toJson("{'room_id':'" + roomId + "'," + properties + "}"))
                .toByteArray();
        ApiFixture.runOnLoop(() -> server.gateway.mailbox.handler.deliverPayload("b.test", payload));
    }

    private String sendAbuse() {
        String eventId = offender.put(
                        roomPath + "/send/m.room.message/1",
                        "{'msgtype':'m.text','body':'abuse','m.mentions':{'user_ids':['" + nurse.id + "']}}")
                .getString("event_id");
        federation.exchangeEvents();
        return eventId;
    }

    private void setIgnoredUsers(String entries) {
        nurse.put("/user/" + nurse.id + "/account_data/m.ignored_user_list", "{'ignored_users':{" + entries + "}}")
                .assertOk();
    }

    private ApiFixture.Reply putAcl(String deniedNames) {
        return owner.put(roomPath + "/state/m.room.server_acl", "{'allow':['*'],'deny':[" + deniedNames + "]}");
    }
}
