package org.dunmore.weft.server.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

class StatusTest {
    private final ApiFixture server = new ApiFixture("a.test");
    private final User amal = server.registerUser("amal");
    private final String roomId = amal.createRoom("{'preset':'public_chat'}");
    private final String prefix = "/_weft/client/v1/rooms/" + roomId;
    private String banId = "";
    private int transactionCount;

    @Test
    void statusAndHoldersAreForMembersOnly() {
        String eventId = amal.sendText(roomId, "hello").getString("event_id");
        server.gateway.unreachableSince.put("b.test", 123L);
        assertThat(amal.get(prefix + "/status").assertOk().get("unreachable").toString())
                .isEqualTo("[{\"server\":\"b.test\",\"since_ts\":123}]");
        String serverSetId = amal.get(prefix + "/status").getString("server_set_id");
        amal.get(prefix + "/holders/" + eventId)
                .assertBody("{'holder_count':1,'server_count':1,'server_set_id':'" + serverSetId + "'}");
        User outsider = server.registerUser("bo");
        String badgesPath = "/_weft/client/v1/badges?rooms=" + roomId;
        amal.get(badgesPath)
                .assertBody("{'rooms':{'" + roomId + "':{'server_count':1,'unreachable_count':1,'late_count':0}}}");
        amal.get(badgesPath + ",malformed").assertError(400, "M_INVALID_PARAM");
        outsider.get(badgesPath).assertBody("{'rooms':{}}");
        for (String path : List.of(
                "/status", "/late", "/late_times?indexes=1", "/readers?indexes=1", "/unread", "/holders/" + eventId)) {
            outsider.get(prefix + path).assertError(403, "M_FORBIDDEN");
        }
    }

    @Test
    void onlyTheUsersOwnServerLearnsWhetherABanStands() {
        String path = "/rooms/" + roomId;
        amal.post(path + "/ban", "{'user_id':'@bo:b.test'}").assertOk();
        banId = amal.get(path + "/state/m.room.member/@bo:b.test?format=event").getString("event_id");
        assertThat(queryBan("b.test", roomId)).isEqualTo("{\"banned\":true}");
        amal.post(path + "/unban", "{'user_id':'@bo:b.test'}").assertOk();
        assertThat(queryBan("b.test", roomId)).isEqualTo("{\"banned\":false}");
        assertThat(queryBan("c.test", roomId)).contains("M_NOT_FOUND");
        assertThat(queryBan("b.test", "malformed")).contains("M_INVALID_PARAM");
        amal.get(prefix + "/ban").assertBody("{'banned':false}");
        server.registerUser("outsider").get(prefix + "/ban").assertError(404, "M_NOT_FOUND");
    }

    @Test
    void anotherMemberReportsAnUnbanAfterTheServerOfTheBanHasLeft() {
        ApiFixture memberServer = new ApiFixture("c.test");
        ApiFixture bannedServer = new ApiFixture("peer.test");
        User cleo = memberServer.registerUser("cleo");
        User bo = bannedServer.registerUser("bo");
        String path = "/rooms/" + roomId;
        String target = "{'user_id':'" + bo.id + "'}";
        memberServer.pullFrom(server, roomId);
        cleo.joinRoom(roomId);
        server.pullFrom(memberServer, roomId);
        amal.put(path + "/state/m.room.power_levels", "{'users':{'" + cleo.id + "':50}}")
                .assertOk();
        amal.post(path + "/invite", target).assertOk();
        memberServer.pullFrom(server, roomId);
        amal.post(path + "/ban", target).assertOk();
        bannedServer.pullFrom(server, roomId);
        bannedServer.gateway.reachablePeers.putAll(Map.of("a.test", server.gateway, "c.test", memberServer.gateway));
        amal.post(path + "/leave", "{}").assertOk();
        bo.get(prefix + "/ban").assertError(404, "M_NOT_FOUND");
        memberServer.pullFrom(server, roomId);
        bo.get(prefix + "/ban").assertBody("{'banned':true}");

        cleo.post(path + "/unban", target).assertOk();

        bo.get(prefix + "/ban").assertBody("{'banned':false}");
        bannedServer.gateway.reachablePeers.remove("a.test");
        bo.get(prefix + "/ban").assertBody("{'banned':false}");
    }

    private String queryBan(String origin, String queriedRoomId) {
        String query = "{'type':'ban','origin':'b.test','user_id':'@bo:b.test','room_id':'%s','event_id':'%s'}"
                .formatted(queriedRoomId, banId);
        return new String(
                server.gateway.queryHandler.apply(
                        origin, query.replace('\'', '"').getBytes(UTF_8)),
                UTF_8);
    }

    @Test
    void lateTimesNameOnlyLateMessagesAndRefuseBadIndexes() {
        amal.sendText(roomId, "on time").assertOk();
        server.eventClockOffsetMillis = -10_000;
        amal.sendText(roomId, "late").assertOk();
        int index = amal.get(prefix + "/unread")
                .assertOk()
                .get("last_arrival_index")
                .intValue();
        String path = prefix + "/late_times?indexes=";
        assertThat(amal.get(path + (index - 1) + "," + index + ",999999999")
                        .assertOk()
                        .propertyNames())
                .containsExactly(Integer.toString(index));
        for (String indexes : List.of("-1", "1,,2", "9999999999", "1,".repeat(500) + "1")) {
            amal.get(path + indexes).assertError(400, "M_INVALID_PARAM");
        }
    }

    @Test
    void lateReplyIsUnreadUntilAReceiptCoversItsThread() {
        User bo = server.registerUser("bo");
        bo.joinRoom(roomId);
        String rootId = amal.sendText(roomId, "root").getString("event_id");
        server.eventClockOffsetMillis = -10_000;
        String replyId = sendReply(rootId);
        String lastId = amal.sendText(roomId, "last").getString("event_id");
        String receiptPath = "/rooms/" + roomId + "/receipt/m.read/";
        String badgesPath = "/_weft/client/v1/badges?rooms=" + roomId;

        bo.post(receiptPath + lastId, "{'thread_id':'main'}").assertOk();
        bo.get(badgesPath)
                .assertBody("{'rooms':{'" + roomId + "':{'server_count':1,'unreachable_count':0,'late_count':1}}}");

        bo.post(receiptPath + replyId, "{'thread_id':'" + rootId + "'}").assertOk();
        bo.get(badgesPath).assertBody("{'rooms':{}}");
    }

    @Test
    @ExpectedToFail(value = "the search for replies ends after 2,048 events", withExceptions = AssertionError.class)
    void unreadRangeHasAReplyFarBeforeAReceiptForTheMainTimeline() {
        User bo = server.registerUser("bo");
        bo.joinRoom(roomId);
        String replyId = sendReply(amal.sendText(roomId, "root").getString("event_id"));
        String lastId = replyId;
        for (int index = 0; index < 2048; index++) {
            lastId = amal.sendText(roomId, "main" + index).getString("event_id");
        }
        bo.post("/rooms/" + roomId + "/receipt/m.read/" + lastId, "{'thread_id':'main'}")
                .assertOk();

        String token = bo.get(prefix + "/unread").getString("from");

        assertThat(bo.get("/rooms/" + roomId + "/messages?dir=f&from=" + token)
                        .assertOk()
                        .toString())
                .contains(replyId);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ownReplyMarksTheEarlierRepliesOfItsThreadAsRead(boolean followsReceipt) {
        User bo = server.registerUser("bo");
        bo.joinRoom(roomId);
        String rootId = amal.sendText(roomId, "root").getString("event_id");
        String otherRootId = amal.sendText(roomId, "other").getString("event_id");
        server.eventClockOffsetMillis = -10_000;
        String replyId = sendReply(rootId);
        sendReply(bo, otherRootId, "'msgtype':'m.text'");
        sendReply(bo, rootId, "'msgtype':'m.text','org.dunmore.weft.keeps_unread':true");
        readMainTimeline(bo);
        assertThat(listUnreadIds(bo)).first().isEqualTo(replyId);

        sendReply(bo, rootId, "'msgtype':'m.text'");
        if (!followsReceipt) {
            readMainTimeline(bo);
        }

        assertThat(listUnreadIds(bo)).doesNotContain(replyId);
        bo.get("/_weft/client/v1/badges?rooms=" + roomId).assertBody("{'rooms':{}}");
        String laterReplyId = sendReply(rootId);
        readMainTimeline(bo);
        assertThat(listUnreadIds(bo)).first().isEqualTo(laterReplyId);
    }

    @Test
    void unreadRangeOmitsAReplyThatAnArchivedReceiptCovers() {
        User bo = server.registerUser("bo");
        bo.joinRoom(roomId);
        List<String> rootIds = IntStream.range(0, 1025)
                .mapToObj(index -> amal.sendText(roomId, "root" + index).getString("event_id"))
                .toList();
        String replyId = sendReply(rootIds.getFirst());
        for (String rootId : rootIds) {
            bo.post("/rooms/" + roomId + "/receipt/m.read/" + replyId, "{'thread_id':'" + rootId + "'}")
                    .assertOk();
        }

        readMainTimeline(bo);

        assertThat(listUnreadIds(bo)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void unreadRangeStartsOnlyAtAReplyThatTheCountsInclude(boolean isNotice) {
        User bo = server.registerUser("bo");
        bo.joinRoom(roomId);
        bo.put("/pushrules/global/room/" + roomId, "{'actions':[]}").assertOk();
        String rootId = amal.sendText(roomId, "root").getString("event_id");
        sendReply(rootId);
        readMainTimeline(bo);
        assertThat(listUnreadIds(bo)).isEmpty();

        String countedId = sendReply(
                amal,
                rootId,
                isNotice ? "'msgtype':'m.notice'" : "'msgtype':'m.text','m.mentions':{'user_ids':['" + bo.id + "']}");
        readMainTimeline(bo);

        assertThat(listUnreadIds(bo)).first().isEqualTo(countedId);
    }

    private void readMainTimeline(User user) {
        String eventId = amal.sendText(roomId, "main" + transactionCount++).getString("event_id");
        user.post("/rooms/" + roomId + "/receipt/m.read/" + eventId, "{'thread_id':'main'}")
                .assertOk();
    }

    /** Returns the IDs of the first events of the unread range. */
    private List<String> listUnreadIds(User user) {
        String token = user.get(prefix + "/unread").getString("from");
        return user.get("/rooms/" + roomId + "/messages?dir=f&from=" + token)
                .assertOk()
                .get("chunk")
                .valueStream()
                .map(event -> event.get("event_id").stringValue())
                .toList();
    }

    private String sendReply(String rootId) {
        return sendReply(amal, rootId, "'msgtype':'m.text'");
    }

    private String sendReply(User sender, String rootId, String properties) {
        return sender.put(
                        "/rooms/" + roomId + "/send/m.room.message/reply" + transactionCount++,
                        "{%s,'body':'reply','m.relates_to':{'rel_type':'m.thread','event_id':'%s'}}"
                                .formatted(properties, rootId))
                .getString("event_id");
    }

    @Test
    void lastEventOfTheUnreadRangeAcceptsAReceiptAfterAnErasureEvent() {
        String eventId = amal.sendText(roomId, "last").getString("event_id");
        for (int round = 0; round < 2; round++) {
            ApiFixture.runOnLoop(() -> server.rooms.authorErasure(server.getRoom(roomId), Map.of()));

            assertThat(amal.get(prefix + "/unread").getString("last_event_id")).isEqualTo(eventId);
        }
        amal.post("/rooms/" + roomId + "/receipt/m.read/" + eventId, "{}").assertOk();
    }

    @Test
    void pagesOfLargeLateMessagesAreShorterAndOmitNone() {
        server.eventClockOffsetMillis = -10_000;
        List<String> expectedIds = new ArrayList<>();
        for (int i = 0; i < 40; i++) {
            expectedIds.addFirst(amal.sendText(roomId, "x".repeat(60_000)).getString("event_id"));
        }

        List<String> listedIds = new ArrayList<>();
        for (String query = ""; query != null; ) {
            JsonNode page =
                    amal.get(prefix + "/late?include_events=true" + query).assertOk();
            assertThat(page.toString().length()).isLessThan(1_200_000);
            page.get("chunk")
                    .forEach(entry -> listedIds.add(entry.get("event_id").stringValue()));
            query = page.has("end") ? "&from=" + page.get("end").stringValue() : null;
        }
        assertThat(listedIds).isEqualTo(expectedIds);
    }

    @Test
    void lateMessagesArePagedAfterARestartAndExcludeHistoryBeforeTheJoin() {
        List<String> expectedIds = new ArrayList<>();
        for (int i = 0; i < 90; i++) {
            server.eventClockOffsetMillis = i % 2 == 0 ? -10_000 : -9_999;
            String eventId = amal.sendText(roomId, "message " + i).getString("event_id");
            if (i % 2 == 0) {
                expectedIds.addFirst(eventId);
            }
        }
        User laterMember = server.registerUser("bo");
        laterMember.joinRoom(roomId).assertOk();
        amal.put("/profile/@amal:a.test/displayname", "{'displayname':'Amal'}").assertOk();
        server.restartServer();

        List<String> listedIds = new ArrayList<>();
        for (String query = ""; query != null; ) {
            JsonNode page = amal.get(prefix + "/late?limit=20" + query).assertOk();
            page.get("chunk")
                    .forEach(entry -> listedIds.add(entry.get("event_id").stringValue()));
            query = page.has("end") ? "&from=" + page.get("end").stringValue() : null;
        }
        assertThat(listedIds).isEqualTo(expectedIds);
        laterMember.get(prefix + "/late").assertBody("{'chunk':[]}");
    }
}
