package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dunmore.weft.server.client.ApiFixture.Reply;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/** Data that one request stores and {@code /sync} returns. */
class UserDataTest {
    private final ApiFixture server = new ApiFixture("a.test");
    private final User amal = server.registerUser("amal");
    private final User bo = server.registerUser("bo");
    private final String roomId = amal.createRoom("{'preset':'public_chat'}");
    private final String roomPath = "/rooms/" + roomId;
    private final String userPath = "/user/" + amal.id;

    @BeforeEach
    void joinRoom() {
        bo.joinRoom(roomId).assertOk();
    }

    @Test
    void storedFilterIsPrivateAndLimitsTheSync() {
        String filter = "{'room':{'timeline':{'limit':2}}}";
        String filterId = amal.post(userPath + "/filter", filter).getString("filter_id");
        assertThat(amal.post(userPath + "/filter", filter).getString("filter_id"))
                .isEqualTo(filterId);
        amal.get(userPath + "/filter/" + filterId).assertBody(filter);
        bo.get(userPath + "/filter/" + filterId).assertError(403, "M_FORBIDDEN");
        bo.get("/user/" + bo.id + "/filter/" + filterId).assertError(404, "M_NOT_FOUND");
        assertThat(getJoinedRoom(amal.get("/sync?filter=" + filterId)).at("/timeline/events"))
                .hasSize(2);
    }

    @Test
    void accountDataWakesASyncAndSurvivesARestart() {
        amal.put(userPath + "/account_data/old", "{}").assertOk();
        CompletableFuture<Reply> poll = amal.startRequest("GET", "/sync?timeout=50000&since=" + getSyncToken(amal), "");
        amal.put(userPath + "/account_data/theme", "{'dark':true}").assertOk();
        assertThat(poll.join().assertOk().at("/account_data/events").toString())
                .isEqualTo("[{\"type\":\"theme\",\"content\":{\"dark\":true}}]");

        server.restartServer();
        assertThat(amal.get("/sync").assertOk().at("/account_data/events")).hasSize(2);
        assertThat(bo.get("/sync").assertOk().at("/account_data/events")).isEmpty();
        amal.get(userPath + "/account_data/theme").assertBody("{'dark':true}");
        amal.get(userPath + roomPath + "/account_data/theme").assertError(404, "M_NOT_FOUND");
        bo.get(userPath + "/account_data/theme").assertError(403, "M_FORBIDDEN");
        amal.put(userPath + roomPath + "/account_data/m.fully_read", "{}").assertError(405, "M_BAD_JSON");
    }

    @Test
    void tagsAreRoomAccountData() {
        String tagsPath = userPath + roomPath + "/tags";
        amal.put(tagsPath + "/m.favourite", "{'order':0.5}").assertOk();
        amal.put(tagsPath + "/u.work", "{'order':'first'}").assertError(400, "M_BAD_JSON");
        amal.put(tagsPath + "/u.work", "{}").assertOk();
        amal.delete(tagsPath + "/u.work", "").assertOk();
        amal.get(tagsPath).assertBody("{'tags':{'m.favourite':{'order':0.5}}}");
        assertThat(getJoinedRoom(amal.get("/sync"))
                        .at("/account_data/events/0/type")
                        .stringValue())
                .isEqualTo("m.tag");
    }

    @Test
    void staleDeviceDoesNotMoveTheFullyReadMarkerBackward() {
        List<String> eventIds = Stream.of("one", "two", "three", "four")
                .map(text -> bo.sendText(roomId, text).getString("event_id"))
                .toList();
        int expectedIndex = 0;
        for (int index : List.of(2, 0, 1, 3, 2)) {
            amal.post(roomPath + "/read_markers", "{'m.fully_read':'" + eventIds.get(index) + "'}")
                    .assertOk();
            server.restartServer();
            amal.post(roomPath + "/receipt/m.fully_read/" + eventIds.getFirst(), "{}")
                    .assertOk();

            expectedIndex = Math.max(expectedIndex, index);
            amal.get(userPath + roomPath + "/account_data/m.fully_read")
                    .assertBody("{'event_id':'" + eventIds.get(expectedIndex) + "'}");
        }
    }

    @Test
    void receiptsOnlyAdvanceAndPrivateOnesStayPrivate() {
        List<String> eventIds = Stream.of("one", "two", "three")
                .map(text -> bo.sendText(roomId, text).getString("event_id"))
                .toList();
        assertThat(getUnreadCount()).isEqualTo(3);
        amal.post(roomPath + "/receipt/m.read/" + eventIds.get(1), "{}").assertOk();
        amal.post(roomPath + "/receipt/m.read/" + eventIds.get(0), "{}").assertOk();
        assertThat(getUnreadCount()).isEqualTo(1);
        amal.post(
                        roomPath + "/read_markers",
                        "{'m.fully_read':'%1$s','m.read.private':'%1$s'}".formatted(eventIds.get(2)))
                .assertOk();

        server.restartServer();
        assertThat(getUnreadCount()).isZero();
        amal.get(userPath + roomPath + "/account_data/m.fully_read")
                .assertBody("{'event_id':'" + eventIds.get(2) + "'}");
        assertThat(getJoinedRoom(bo.get("/sync"))
                        .at("/ephemeral/events/0/content")
                        .propertyNames())
                .containsExactly(eventIds.get(1));
        assertThat(getJoinedRoom(amal.get("/sync")).at("/ephemeral/events/0/content"))
                .hasSize(2);
        amal.post(roomPath + "/receipt/m.other/" + eventIds.get(0), "{}").assertError(400, "M_INVALID_PARAM");
    }

    @Test
    void editIsNoUnreadMessage() {
        String eventId = bo.sendText(roomId, "first").getString("event_id");
        int expectedCount = getUnreadCount();
        bo.put(
                        roomPath + "/send/m.room.message/edit",
                        "{'m.relates_to':{'rel_type':'m.replace','event_id':'" + eventId + "'}}")
                .assertOk();

        assertThat(getUnreadCount()).isEqualTo(expectedCount);
    }

    @Test
    void threadedReceiptCoversOnlyItsThread() {
        List<String> rootIds = Stream.of("first", "second")
                .map(text -> bo.sendText(roomId, text).getString("event_id"))
                .toList();
        List<String> replyIds = rootIds.stream()
                .map(rootId -> bo.put(
                                roomPath + "/send/m.room.message/" + rootId,
                                "{'body':'reply','m.relates_to':{'rel_type':'m.thread','event_id':'" + rootId + "'}}")
                        .getString("event_id"))
                .toList();
        String lastId = bo.sendText(roomId, "last").getString("event_id");
        String receiptPath = roomPath + "/receipt/m.read/";
        amal.post(receiptPath + lastId, "{'thread_id':'main'}").assertOk();
        assertThat(getUnreadCount()).isEqualTo(2);

        amal.post(receiptPath + replyIds.get(1), "{'thread_id':'" + rootIds.get(1) + "'}")
                .assertOk();
        String filterId = amal.post(userPath + "/filter", "{'room':{'timeline':{'unread_thread_notifications':true}}}")
                .getString("filter_id");
        JsonNode room = getJoinedRoom(amal.get("/sync?filter=" + filterId));
        assertThat(room.at("/unread_notifications/notification_count").intValue())
                .isZero();
        assertThat(room.get("unread_thread_notifications").toString())
                .isEqualTo("{\"" + rootIds.get(0) + "\":{\"notification_count\":1,\"highlight_count\":0}}");

        amal.post(receiptPath + replyIds.get(0), "{'thread_id':'" + rootIds.get(0) + "'}")
                .assertOk();
        server.restartServer();
        assertThat(getUnreadCount()).isZero();
        amal.post(receiptPath + lastId, "{'thread_id':'unknown'}").assertError(400, "M_INVALID_PARAM");
    }

    @Test
    void threadsStayReadBeyondTheLimitOfReceipts() {
        for (int index = 0; index < 1100; index++) {
            String rootId = bo.sendText(roomId, "root").getString("event_id");
            String replyId = bo.put(
                            roomPath + "/send/m.room.message/reply" + index,
                            "{'body':'reply','m.relates_to':{'rel_type':'m.thread','event_id':'" + rootId + "'}}")
                    .getString("event_id");
            amal.post(roomPath + "/receipt/m.read/" + rootId, "{'thread_id':'main'}")
                    .assertOk();
            if (index > 0) {
                amal.post(roomPath + "/receipt/m.read/" + replyId, "{'thread_id':'" + rootId + "'}")
                        .assertOk();
            }
        }
        assertThat(getUnreadCount()).isEqualTo(1);
        server.restartServer();
        assertThat(getUnreadCount()).isEqualTo(1);
    }

    @Test
    void incrementalSyncHasTheAccountDataOfAnUnchangedRoom() {
        String token = amal.get("/sync").getString("next_batch");
        amal.put(userPath + roomPath + "/tags/m.favourite", "{}").assertOk();
        server.restartServer();

        assertThat(getJoinedRoom(amal.get("/sync?since=" + token))
                        .at("/account_data/events/0/type")
                        .stringValue())
                .isEqualTo("m.tag");
    }

    @Test
    void onlyTheSendingDeviceSeesTheTransactionId() {
        User otherDevice = server.toUser(logInAgain());
        User sendingDevice = server.toUser(server.logIn("amal", "secret password"));
        String eventId =
                sendingDevice.put(roomPath + "/send/m.room.message/t%2F1", "{}").getString("event_id");
        assertThat(Stream.of(sendingDevice, otherDevice, bo)
                        .map(user -> user.get(roomPath + "/event/" + eventId)
                                .assertOk()
                                .at("/unsigned/transaction_id")
                                .stringValue("")))
                .containsExactly("t/1", "", "");
    }

    @Test
    void forgottenRoomStaysHiddenUntilTheNextJoin() {
        String messagesPath = roomPath + "/messages?dir=b";
        bo.post(roomPath + "/leave", "{}").assertOk();
        bo.get(messagesPath).assertOk();
        bo.post(roomPath + "/forget", "{}").assertOk();
        amal.changeMembership(roomId, "ban", bo.id).assertOk();
        amal.changeMembership(roomId, "unban", bo.id).assertOk();
        bo.get(messagesPath).assertError(403, "M_FORBIDDEN");
        bo.joinRoom(roomId).assertOk();
        bo.post(roomPath + "/leave", "{}").assertOk();
        bo.get(messagesPath).assertOk();
    }

    /** An upgrade writes empty tags, and no request deletes them or a read marker. */
    @Test
    void readMarkersAndEmptyTagsTakeNoEntryOfAUser() {
        String eventId = bo.sendText(roomId, "order").getString("event_id");
        String markers = "{'m.fully_read':'" + eventId + "','m.read':'" + eventId + "'}";
        amal.put(userPath + roomPath + "/account_data/m.tag", "{'tags':{}}").assertOk();
        for (int index = 0; index < 4096; index++) {
            amal.put(userPath + "/account_data/type" + index, "{}").assertOk();
        }

        amal.post(roomPath + "/read_markers", markers).assertOk();

        assertThat(amal.get(userPath + roomPath + "/account_data/m.fully_read").getString("event_id"))
                .isEqualTo(eventId);
        amal.put(userPath + "/account_data/extra", "{}").assertError(413, "M_TOO_LARGE");
        server.restartServer();
        amal.put(userPath + roomPath + "/tags/m.favourite", "{}").assertError(413, "M_TOO_LARGE");
        amal.put(userPath + "/account_data/type0", "{'dark':true}").assertOk();
    }

    @Test
    @ExpectedToFail(
            value = "m.direct has the limit of 32 KiB of any other event",
            withExceptions = AssertionError.class)
    void thousandDirectChatsAreRecorded() {
        String content = IntStream.range(0, 1000)
                .mapToObj(index -> "'@sms_" + index + ":a.test':['" + roomId + "']")
                .collect(Collectors.joining(",", "{", "}"));

        amal.put(userPath + "/account_data/m.direct", content).assertOk();
    }

    @Test
    void accountDataOfAUserIsLimitedInTotalSize() {
        String largeContent = "{'text':'" + "x".repeat(32_000) + "'}";
        for (int index = 0; index < 32; index++) {
            amal.put(userPath + (index % 2 == 0 ? "" : roomPath) + "/account_data/type" + index, largeContent)
                    .assertOk();
        }
        amal.put(userPath + "/account_data/extra", largeContent).assertError(413, "M_TOO_LARGE");
        server.restartServer();
        amal.put(userPath + "/account_data/extra", largeContent).assertError(413, "M_TOO_LARGE");
        amal.put(userPath + "/account_data/type0", largeContent).assertOk();
        amal.put(userPath + "/account_data/type0", "{}").assertOk();
        amal.put(userPath + "/account_data/extra", largeContent).assertOk();
    }

    @Test
    void malformedFilterIsRefusedWhenItIsUploaded() {
        for (String filter : List.of(
                "{'room':5}",
                "{'room':{'timeline':{'types':5}}}",
                "{'room':{'timeline':{'limit':'5'}}}",
                "{'room':{'state':{'lazy_load_members':1}}}",
                "{'room':{'include_leave':'yes'}}")) {
            amal.post(userPath + "/filter", filter).assertError(400, "M_INVALID_PARAM");
        }
        amal.post(userPath + "/filter", "{'room':{'state':null,'timeline':{'limit':null,'other':1}}}")
                .assertOk();
    }

    @Test
    void waitingSyncsOfAUserAreLimited() {
        String path = "/sync?timeout=50000&since=" + getSyncToken(amal);
        List<CompletableFuture<Reply>> polls = Stream.generate(() -> amal.startRequest("GET", path, ""))
                .limit(128)
                .toList();
        amal.get(path).assertError(429, "M_LIMIT_EXCEEDED");
        bo.get("/sync").assertOk();
        bo.sendText(roomId, "hello").assertOk();
        polls.forEach(poll -> poll.join().assertOk());
        amal.get(path).assertOk();
    }

    private Reply logInAgain() {
        ApiFixture.submitToLoop(() -> server.api.getAccounts().resetPassword("amal", "secret password"))
                .join();
        return server.logIn("amal", "secret password");
    }

    private int getUnreadCount() {
        return getJoinedRoom(amal.get("/sync"))
                .at("/unread_notifications/notification_count")
                .intValue();
    }

    private JsonNode getJoinedRoom(Reply sync) {
        return sync.assertOk().at("/rooms/join").path(roomId);
    }

    private static String getSyncToken(User user) {
        return user.get("/sync").getString("next_batch");
    }
}
