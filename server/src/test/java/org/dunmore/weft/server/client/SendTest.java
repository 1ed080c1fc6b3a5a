package org.dunmore.weft.server.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.server.client.ApiFixture.Reply;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.dunmore.weft.server.config.ServerConfig;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SendTest {
    private final ApiFixture server = new ApiFixture("a.test");
    private final User amal = server.registerUser("amal");
    private final User bo = server.registerUser("bo");
    private final String roomId = amal.createRoom("{'preset':'public_chat'}");
    private final String roomPath = "/rooms/" + roomId;
    private final String sendPath = roomPath + "/send/m.room.message/t1";

    @BeforeEach
    void joinRoom() {
        bo.joinRoom(roomId).assertOk();
    }

    @Test
    void repeatedTransactionReturnsItsEventAfterARestartABanAndAFullDisk() {
        String eventId = bo.put(sendPath, "{'body':'one'}").getString("event_id");
        amal.changeMembership(roomId, "ban", bo.id).assertOk();
        server.restartServer();
        server.storageAvailable = false;
        assertThat(bo.put(sendPath, "{'body':'two'}").getString("event_id")).isEqualTo(eventId);
    }

    @Test
    void conditionalSendIsRefusedInAnEncryptedRoomUnlessItIsARepetition() {
        String privatePath = "/rooms/" + amal.createRoom("{}");
        String pathTemplate = privatePath + "/send/m.room.message/%d?org.dunmore.weft.unless_encrypted=true";
        String eventId = amal.put(pathTemplate.formatted(1), "{'body':'one'}").getString("event_id");

        amal.put(privatePath + "/state/m.room.encryption", "{'algorithm':'m.megolm.v1.aes-sha2'}")
                .assertOk();

        assertThat(amal.put(pathTemplate.formatted(1), "{'body':'one'}").getString("event_id"))
                .isEqualTo(eventId);
        amal.put(pathTemplate.formatted(2), "{'body':'two'}").assertError(400, "ORG.DUNMORE.WEFT_ENCRYPTED_ROOM");
        bo.put(pathTemplate.formatted(3), "{'body':'three'}").assertError(403, "M_FORBIDDEN");
    }

    @Test
    void refusesNestedThreadsAndRepeatedAnnotations() {
        String rootId = amal.sendText(roomId, "root").getString("event_id");
        String template = "{'m.relates_to':{'rel_type':'%s','event_id':'%s','key':'%s'}}";
        String replyId =
                bo.put(sendPath, template.formatted("m.thread", rootId, "")).getString("event_id");
        amal.put(sendPath, template.formatted("m.thread", replyId, "")).assertError(400, "M_UNKNOWN");

        String path = roomPath + "/send/m.reaction/";
        String reaction = template.formatted("m.annotation", replyId, "yes");
        String reactionId = bo.put(path + 1, reaction).getString("event_id");
        assertThat(bo.put(path + 1, reaction).getString("event_id")).isEqualTo(reactionId);
        bo.put(path + 2, reaction).assertError(400, "M_DUPLICATE_ANNOTATION");
        bo.get(roomPath + "/messages?dir=b").assertOk();
        bo.put(path + 2, reaction).assertError(400, "M_DUPLICATE_ANNOTATION");
        amal.put(path + 2, reaction).assertOk();
        bo.put(path + 3, template.formatted("m.annotation", replyId, "no")).assertOk();
        bo.put(roomPath + "/redact/" + reactionId + "/4", "{}").assertOk();
        bo.put(path + 2, reaction).assertOk();
    }

    @Test
    void relationBetweenBodyAndMessageTypeIsAggregated() {
        String rootId = amal.put(sendPath, "{'body':'root','msgtype':'m.text'}").getString("event_id");
        bo.put(
                        sendPath,
                        "{'body':'x','m.relates_to':{'rel_type':'m.thread','event_id':'" + rootId
                                + "'},'msgtype':'m.text'}")
                .assertOk();
        for (int index = 0; index < 200; index++) {
            bo.put(sendPath + index, "{'body':'later','msgtype':'m.text'}").assertOk();
        }

        assertThat(amal.get(roomPath + "/event/" + rootId)
                        .assertOk()
                        .at("/unsigned/m.relations/m.thread/count")
                        .asInt(0))
                .isEqualTo(1);
    }

    @Test
    void transactionIsScopedToDeviceRoomAndEndpoint() {
        String otherRoomId = amal.createRoom("{}");
        assertThat(Stream.of(
                                amal.put(sendPath, "{}"),
                                bo.put(sendPath, "{}"),
                                amal.put(roomPath + "/send/m.reaction/t1", "{}"),
                                amal.put("/rooms/" + otherRoomId + "/send/m.room.message/t1", "{}"))
                        .map(reply -> reply.getString("event_id")))
                .doesNotHaveDuplicates();
    }

    @Test
    void duplicatesThatWaitForFederationCreateOneEvent() {
        int lengthBefore = server.getRoom(roomId).getLength();
        server.gateway.sendReadiness = new CompletableFuture<>();
        CompletableFuture<Reply> first = bo.startRequest("PUT", sendPath, "{}");
        CompletableFuture<Reply> second = bo.startRequest("PUT", sendPath, "{}");
        ApiFixture.runOnLoop(() -> {
            assertThat(server.getRoom(roomId).getLength()).isEqualTo(lengthBefore);
            server.gateway.sendReadiness.complete(null);
        });
        assertThat(first.join().getString("event_id")).isEqualTo(second.join().getString("event_id"));
        assertThat(server.getRoom(roomId).getLength()).isEqualTo(lengthBefore + 1);
    }

    @Test
    void contentIsStoredCompactlyInTheClientsOrder() {
        bo.put(sendPath, "{ 'z' : '\\u0645\\ud83d\\ude00' ,\n 'a' : [ 1, true ] }")
                .assertOk();
        assertThat(getLastContent()).isEqualTo("{\"z\":\"م😀\",\"a\":[1,true]}");
    }

    @Test
    void invalidContentIsRefused() {
        bo.put(sendPath, "").assertError(400, "M_NOT_JSON");
        bo.put(sendPath, "{'a':").assertError(400, "M_NOT_JSON");
        for (String body :
                List.of("[]", "{'a':1,'a':2}", "{'a':'\\ud800'}", "{'a':" + "[".repeat(64) + "]".repeat(64) + "}")) {
            bo.put(sendPath, body).assertError(400, "M_BAD_JSON");
        }
        bo.put(sendPath, "{'a':'" + "x".repeat(65_529) + "'}").assertError(413, "M_TOO_LARGE");
        bo.put(roomPath + "/send/" + "x".repeat(256) + "/t1", "{}").assertError(413, "M_TOO_LARGE");
        bo.put(roomPath + "/send/m.room.member/t1", "{}").assertError(403, "M_FORBIDDEN");
        bo.put(sendPath, "{'a':'" + "x".repeat(65_528) + "'}").assertOk();
    }

    @Test
    void fullDiskRefusesWritesAndRecovers() {
        server.storageAvailable = false;
        String storeBefore = server.dumpStore();
        for (Reply reply : List.of(
                bo.put(sendPath, "{}"),
                amal.post("/createRoom", "{}"),
                amal.put(roomPath + "/state/m.room.topic", "{}"))) {
            reply.assertError(507, "ORG.DUNMORE.WEFT_DISK_FULL");
        }
        assertThat(server.dumpStore()).isEqualTo(storeBefore);
        server.storageAvailable = true;
        bo.put(sendPath, "{}").assertOk();
    }

    @Test
    void fullDiskAcceptsRedactionsLeavesAndForgetting() {
        String eventId = bo.sendText(roomId, "text").getString("event_id");
        server.storageAvailable = false;
        bo.post(roomPath + "/leave", "{}").assertError(507, "ORG.DUNMORE.WEFT_DISK_FULL");
        server.hasCleanupReserve = true;

        bo.sendText(roomId, "more").assertError(507, "ORG.DUNMORE.WEFT_DISK_FULL");
        bo.put(roomPath + "/redact/" + eventId + "/1", "{}").assertOk();
        bo.post(roomPath + "/leave", "{}").assertOk();
        bo.post(roomPath + "/forget", "{}").assertOk();
    }

    @Test
    void sendsAreRateLimitedForEachUser() {
        server.restartServer(ServerConfig.Registration.CLOSED, true);
        IntStream.range(0, 100).forEach(_ -> bo.sendText(roomId, "burst").assertOk());
        bo.sendText(roomId, "excess").assertError(429, "M_LIMIT_EXCEEDED");
        amal.sendText(roomId, "other user").assertOk();
        server.nowMillis += 100;
        bo.sendText(roomId, "later").assertOk();
    }

    @Test
    void redactionOfAnotherUsersEventNeedsPowerOnBothEndpoints() {
        String amalsEvent = amal.sendText(roomId, "one").getString("event_id");
        String bosEvent = bo.sendText(roomId, "two").getString("event_id");
        bo.put(roomPath + "/redact/" + amalsEvent + "/r1", "{}").assertError(403, "M_FORBIDDEN");
        bo.put(roomPath + "/send/m.room.redaction/r1", "{'redacts':'" + amalsEvent + "'}")
                .assertError(403, "M_FORBIDDEN");
        bo.put(roomPath + "/redact/" + EventId.ZERO + "/r1", "{}").assertError(404, "M_NOT_FOUND");
        bo.put(roomPath + "/redact/" + bosEvent + "/r1", "{'redacts':'" + amalsEvent + "'}")
                .assertOk();
        assertThat(getLastContent()).isEqualTo("{\"redacts\":\"" + bosEvent + "\"}");
        amal.put(roomPath + "/redact/" + bosEvent + "/r1", "{'reason':'spam'}").assertOk();
    }

    @Test
    void stateKeyMayBeAbsentEmptyOrEncoded() {
        amal.put(roomPath + "/state/x", "{'n':1}").assertOk();
        amal.put(roomPath + "/state/x/", "{'n':2}").assertOk();
        amal.put(roomPath + "/state/x/a%2Fb+c", "{'n':3}").assertOk();
        bo.put(roomPath + "/state/x", "{'n':4}").assertError(403, "M_FORBIDDEN");
        assertThat(server.getStateContent(roomId, "x", "")).isEqualTo("{'n':2}");
        assertThat(server.getStateContent(roomId, "x", "a/b+c")).isEqualTo("{'n':3}");
    }

    @Test
    void powerLevelsMayListButNotDemoteTheCreator() {
        String path = roomPath + "/state/m.room.power_levels";
        amal.put(path, "{'users':{'@amal:a.test':100,'@bo:a.test':100}}").assertOk();
        assertThat(Json.MAPPER.readTree(getLastContent()).get("users")).hasToString("{\"@bo:a.test\":100}");
        bo.put(path, "{'users':{'@amal:a.test':0,'@bo:a.test':100}}").assertError(403, "M_FORBIDDEN");
    }

    @Test
    void requestThatWaitsForFederationHasNotParsedItsBody() {
        server.gateway.sendReadiness = new CompletableFuture<>();
        List<CompletableFuture<Reply>> replies = Stream.of("/send/m.room.message/t1", "/state/m.room.topic")
                .map(path -> amal.startRequest("PUT", "/rooms/" + roomId + path, "{"))
                .toList();
        amal.get("/account/whoami").assertOk();
        assertThat(replies).noneMatch(CompletableFuture::isDone);
        ApiFixture.runOnLoop(() -> server.gateway.sendReadiness.complete(null));
        replies.forEach(reply -> reply.join().assertError(400, "M_NOT_JSON"));
    }

    private String getLastContent() {
        Room room = server.getRoom(roomId);
        return new String(room.getEvent(room.getLength() - 1).getBody().content(), UTF_8);
    }
}
