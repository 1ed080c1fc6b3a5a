package org.dunmore.weft.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.server.cli.LocalFederation.waitUntil;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dunmore.weft.federation.receipt.ReceiptGate;
import org.dunmore.weft.server.config.ServerConfig;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/** What carol of north sees of the receipts of south's users. */
@Tag("slow")
class RemoteReceiptTest extends FederationFixture {
    private JsonClient carol;
    private JsonClient carolStatus;
    private JsonClient bob;

    @BeforeEach
    void joinUsers() throws Exception {
        String token = federation
                .createClient("north", "")
                .post("/register", Map.of("username", "carol", "auth", Map.of("type", "m.login.dummy")))
                .path("access_token")
                .asString();
        carol = federation.createClient("north", token);
        carolStatus = JsonClient.forAddress(
                ServerConfig.load(federation.getConfigFile("north")).client().listen(), "/_weft/client/v1", token);
        TrainingRun.joinRoom(carol, roomId, "north");
        bob = addSouth();
    }

    @Test
    void syncShowsAPublicReceiptButNoPrivateOneAndNoUnreadThread() throws Exception {
        String rootId = sendMessage(carol, Map.of("body", "root"));
        String replyId = sendMessage(
                carol, Map.of("body", "reply", "m.relates_to", Map.of("rel_type", "m.thread", "event_id", rootId)));
        String publicId = sendMessage(carol, Map.of("body", "public"));
        String privateId = sendMessage(carol, Map.of("body", "private"));
        awaitEqualRooms();
        bob.post("/rooms/" + roomId + "/receipt/m.read.private/" + privateId, Map.of());
        bob.post("/rooms/" + roomId + "/receipt/m.read/" + publicId, Map.of("thread_id", "main"));

        waitUntil(() -> countReaders(publicId) == 1);
        assertThat(Stream.of(rootId, replyId, privateId).map(this::countReaders))
                .containsExactly(1, 0, 0);
        JsonNode content = carol.get("/sync").at("/rooms/join/" + roomId + "/ephemeral/events/0/content");
        assertThat(content.propertyNames()).containsExactly(publicId);
        assertThat(content.path(publicId).at("/m.read/@bob:south/thread_id").asString())
                .isEqualTo("main");
    }

    @Test
    void receiptCoversAConcurrentMessageOnlyIfItHadArrived() throws Exception {
        String commonId = sendMessage(carol, Map.of("body", "common"));
        awaitEqualRooms();
        federation.stopServer("south");
        String northId = sendMessage(carol, Map.of("body", "north"));
        federation.stopServer("north");
        federation.startServer("south");
        sendReceipt(bob, sendMessage(bob, Map.of("body", "south")));
        federation.stopServer("south");
        federation.startServer("north");
        federation.startServer("south");

        waitUntil(() -> countReaders(commonId) == 1);
        assertThat(countReaders(northId)).isZero();
        awaitEqualRooms();
        sendReceipt(bob, northId);
        waitUntil(() -> countReaders(northId) == 1);
        String southId = carol.get("/rooms/" + roomId + "/messages?dir=b&limit=1")
                .at("/chunk/0/event_id")
                .asString();
        assertThat(carol.get("/sync")
                        .at("/rooms/join/" + roomId + "/ephemeral/events/0/content")
                        .propertyNames())
                .containsExactly(southId)
                .doesNotContain(northId);
    }

    @Test
    void userWhoJoinsInASplitReadsTheMessagesOfTheOtherSide() throws Exception {
        JsonClient dave = federation.createClient(
                "south",
                federation
                        .createClient("south", "")
                        .post("/register", Map.of("username", "dave", "auth", Map.of("type", "m.login.dummy")))
                        .path("access_token")
                        .asString());
        String earlierId = sendMessage(carol, Map.of("body", "earlier"));
        awaitEqualRooms();
        federation.stopServer("south");
        String concurrentId = sendMessage(carol, Map.of("body", "north"));
        federation.stopServer("north");
        federation.startServer("south");
        dave.post("/rooms/" + roomId + "/join", Map.of());
        federation.startServer("north");
        awaitEqualRooms();
        String lastId = sendMessage(carol, Map.of("body", "last"));
        awaitEqualRooms();

        sendReceipt(dave, lastId);
        waitUntil(() -> countReaders(lastId) == 1);

        assertThat(Stream.of(earlierId, concurrentId).map(this::countReaders)).containsExactly(0, 1);
    }

    /** The last three receipts with a gap are signed while north is down, so it gets only the last. */
    @Test
    void dismissedMessagesAreNeverShownAsRead() throws Exception {
        List<String> eventIds = IntStream.range(0, 11)
                .mapToObj(index -> sendMessage(carol, Map.of("body", "order" + index)))
                .toList();
        awaitEqualRooms();
        for (int index = 0; index < eventIds.size(); index++) {
            sendArrivalReceipt(index % 2 == 0 ? "m.read" : "m.read.private", eventIds.get(index));
            String eventId = eventIds.get(index);
            if (index == 2 || index == 4) {
                waitUntil(() -> countReaders(eventId) == 1);
            }
            if (index == 4) {
                federation.stopServer("north");
            }
        }
        federation.startServer("north");

        waitUntil(() -> countReaders(eventIds.getLast()) == 1);
        assertThat(eventIds.stream().map(this::countReaders)).containsExactly(1, 0, 1, 0, 1, 0, 0, 0, 1, 0, 1);
    }

    @Test
    void messageThatIsConcurrentWithADismissalCanBeRead() throws Exception {
        federation.stopServer("south");
        String orderId = sendMessage(carol, Map.of("body", "order"));
        federation.stopServer("north");
        federation.startServer("south");
        sendArrivalReceipt("m.read.private", sendMessage(bob, Map.of("body", "south")));
        federation.startServer("north");
        awaitEqualRooms();

        sendArrivalReceipt("m.read", orderId);

        waitUntil(() -> countReaders(orderId) == 1);
    }

    @Test
    void largeRoomHasCountsWithoutNames() throws Exception {
        List<JsonClient> readers = joinLargeGroup();
        List<String> eventIds = IntStream.range(0, 8)
                .mapToObj(index -> sendMessage(carol, Map.of("body", "order" + index)))
                .toList();
        awaitEqualRooms();
        for (int index = 0; index < 7; index++) {
            sendReceipt(readers.get(index), eventIds.get(index));
        }

        waitUntil(() -> countReaders(eventIds.getFirst()) == 7);
        assertThat(eventIds.stream().map(this::countReaders)).containsExactly(7, 5, 5, 3, 3, 1, 1, 0);
        assertThat(getReaders(eventIds.getFirst()).path("user_ids")).isEmpty();
    }

    @Test
    @ExpectedToFail(value = "the counts of a large room have no gaps", withExceptions = AssertionError.class)
    void countOfALargeRoomOmitsADismissedMessage() throws Exception {
        joinLargeGroup();
        String dismissedId = sendMessage(carol, Map.of("body", "dismissed"));
        String readId = sendMessage(carol, Map.of("body", "read"));
        awaitEqualRooms();
        sendArrivalReceipt("m.read.private", dismissedId);
        sendArrivalReceipt("m.read", readId);

        waitUntil(() -> countReaders(readId) == 1);
        assertThat(countReaders(dismissedId)).isZero();
    }

    @Test
    void receiptOfARoomWithOneServerReachesALaterMember() throws Exception {
        String otherId = TrainingRun.createRoom(alice, "other");
        TrainingRun.joinRoom(carol, otherId, "north");
        String eventId = alice.sendRequest(
                        "PUT", "/rooms/" + otherId + "/send/m.room.message/1", Map.of("msgtype", "m.text", "body", "x"))
                .path("event_id")
                .asString();
        carol.post("/rooms/" + otherId + "/receipt/m.read/" + eventId, Map.of());

        TrainingRun.joinRoom(bob, otherId, "north");

        waitUntil(() -> bob.get("/sync")
                .at("/rooms/join/" + otherId + "/ephemeral")
                .toString()
                .contains("@carol:north"));
    }

    @Test
    void countFollowsTheGrowthOfTheRoomARestartAndADeparture() throws Exception {
        String firstId = sendMessage(carol, Map.of("body", "first"));
        String secondId = sendMessage(carol, Map.of("body", "second"));
        awaitEqualRooms();
        federation.stopServer("north");
        sendReceipt(bob, firstId);
        List<JsonClient> readers = IntStream.range(0, ReceiptGate.MAX_NAMED_READERS)
                .mapToObj(index -> federation.registerUser("south", "reader" + index))
                .toList();
        readers.forEach(reader -> TrainingRun.joinRoom(reader, roomId, "north"));
        federation.startServer("north");
        waitUntil(() -> countReaders(firstId) == 1);

        sendReceipt(readers.getFirst(), secondId);
        federation.stopServer("south");
        federation.startServer("south");
        waitUntil(() -> countReaders(secondId) == 1);

        readers.getFirst().post("/rooms/" + roomId + "/leave", Map.of());
        waitUntil(() -> countReaders(secondId) == 0);
    }

    @Test
    void countEndsWhenTheRoomIsSmallEnoughForNames() throws Exception {
        assertThat(getReaders(sendMessageWhoseReadersLeave()).path("count").asInt(0))
                .isZero();
    }

    @Test
    @ExpectedToFail(
            value = "a small room ignores the stored counts, but keeps them",
            withExceptions = AssertionError.class)
    void roomThatGrowsAgainInASplitCountsNoReaderWhoHasLeft() throws Exception {
        String eventId = sendMessageWhoseReadersLeave();
        awaitEqualRooms();
        federation.stopServer("south");

        IntStream.range(0, 5)
                .forEach(index ->
                        TrainingRun.joinRoom(federation.registerUser("north", "guest" + index), roomId, "north"));

        assertThat(countReaders(eventId)).isZero();
    }

    /** The room is large while five users read the message, and small once they have left. */
    private String sendMessageWhoseReadersLeave() throws Exception {
        List<JsonClient> readers = joinLargeGroup().subList(0, 5);
        String eventId = sendMessage(carol, Map.of("body", "order"));
        awaitEqualRooms();
        readers.forEach(reader -> sendReceipt(reader, eventId));
        waitUntil(() -> countReaders(eventId) == readers.size());

        readers.forEach(reader -> reader.post("/rooms/" + roomId + "/leave", Map.of()));

        waitUntil(() -> countReaders(eventId) == 0);
        return eventId;
    }

    @Test
    void gapsOfALargeRoomArePublishedWhenItIsSmallEnoughForNames() throws Exception {
        List<JsonClient> members = joinLargeGroup();
        List<String> eventIds = IntStream.range(0, 6)
                .mapToObj(index -> sendMessage(carol, Map.of("body", "order" + index)))
                .toList();
        awaitEqualRooms();
        for (int index = 0; index < eventIds.size(); index++) {
            sendArrivalReceipt(index % 2 == 0 ? "m.read.private" : "m.read", eventIds.get(index));
        }

        members.subList(0, 5).forEach(member -> member.post("/rooms/" + roomId + "/leave", Map.of()));

        waitUntil(() -> !getReaders(eventIds.getLast()).path("user_ids").isEmpty());
        assertThat(eventIds.stream().map(this::countReaders)).containsExactly(0, 0, 0, 1, 0, 1);
    }

    @Test
    void messageThatOnlyAnOwnMessageHasMarkedAsReadHasNoReader() throws Exception {
        String firstId = sendMessage(carol, Map.of("body", "first"));
        String skippedId = sendMessage(carol, Map.of("body", "skipped"));
        awaitEqualRooms();
        sendArrivalReceipt("m.read", firstId);
        sendMessage(bob, Map.of("body", "own"));
        awaitEqualRooms();
        String lastId = sendMessage(carol, Map.of("body", "last"));
        awaitEqualRooms();

        sendArrivalReceipt("m.read", lastId);

        waitUntil(() -> countReaders(lastId) == 1);
        assertThat(Stream.of(firstId, skippedId).map(this::countReaders)).containsExactly(1, 0);
    }

    @Test
    void dismissedReplyBeforeAReceiptForTheMainTimelineHasNoReader() throws Exception {
        String rootId = sendMessage(carol, Map.of("body", "root"));
        Map<String, String> relation = Map.of("rel_type", "m.thread", "event_id", rootId);
        String readReplyId = sendMessage(carol, Map.of("body", "read", "m.relates_to", relation));
        String skippedReplyId = sendMessage(carol, Map.of("body", "skipped", "m.relates_to", relation));
        String mainId = sendMessage(carol, Map.of("body", "main"));
        String lastId = sendMessage(carol, Map.of("body", "last"));
        awaitEqualRooms();
        bob.post("/rooms/" + roomId + "/receipt/m.read/" + readReplyId, Map.of("thread_id", rootId));
        bob.post("/rooms/" + roomId + "/receipt/m.read/" + mainId, Map.of("thread_id", "main"));

        sendArrivalReceipt("m.read.private", mainId);
        sendArrivalReceipt("m.read", lastId);

        waitUntil(() -> countReaders(lastId) == 1);
        assertThat(Stream.of(rootId, readReplyId, skippedReplyId, mainId).map(this::countReaders))
                .containsExactly(1, 1, 0, 1);
    }

    @Test
    void replyThatOnlyAnOwnReplyHasMarkedAsReadHasNoReader() throws Exception {
        String rootId = sendMessage(carol, Map.of("body", "root"));
        Map<String, String> relation = Map.of("rel_type", "m.thread", "event_id", rootId);
        String skippedReplyId = sendMessage(carol, Map.of("body", "skipped", "m.relates_to", relation));
        awaitEqualRooms();
        sendMessage(bob, Map.of("body", "own", "m.relates_to", relation));
        awaitEqualRooms();
        String seenReplyId = sendMessage(carol, Map.of("body", "seen", "m.relates_to", relation));
        String mainId = sendMessage(carol, Map.of("body", "main"));
        String lastId = sendMessage(carol, Map.of("body", "last"));
        awaitEqualRooms();
        bob.post("/rooms/" + roomId + "/receipt/m.read/" + mainId, Map.of("thread_id", "main"));

        sendArrivalReceipt("m.read", lastId);

        waitUntil(() -> countReaders(lastId) == 1);
        assertThat(Stream.of(rootId, skippedReplyId, seenReplyId, mainId).map(this::countReaders))
                .containsExactly(1, 0, 1, 1);
    }

    @Test
    @ExpectedToFail(value = "one gap spans all skipped replies", withExceptions = AssertionError.class)
    void messageBetweenTwoAnsweredRepliesKeepsItsReader() throws Exception {
        Map<String, String> relation =
                Map.of("rel_type", "m.thread", "event_id", sendMessage(carol, Map.of("body", "root")));
        List<String> mainIds = new ArrayList<>();
        for (int index = 0; index < 2; index++) {
            sendMessage(carol, Map.of("body", "reply" + index, "m.relates_to", relation));
            awaitEqualRooms();
            sendMessage(bob, Map.of("body", "own" + index, "m.relates_to", relation));
            awaitEqualRooms();
            mainIds.add(sendMessage(carol, Map.of("body", "main" + index)));
        }

        readMainTimelineAndLaterMessage(mainIds.getLast());

        assertThat(countReaders(mainIds.getFirst())).isOne();
    }

    @Test
    @ExpectedToFail(value = "a private receipt for a thread makes no gap", withExceptions = AssertionError.class)
    void replyThatOnlyAPrivateThreadReceiptCoversHasNoReader() throws Exception {
        String rootId = sendMessage(carol, Map.of("body", "root"));
        String replyId = sendMessage(
                carol, Map.of("body", "reply", "m.relates_to", Map.of("rel_type", "m.thread", "event_id", rootId)));
        String mainId = sendMessage(carol, Map.of("body", "main"));
        awaitEqualRooms();
        bob.post("/rooms/" + roomId + "/receipt/m.read.private/" + replyId, Map.of("thread_id", rootId));

        readMainTimelineAndLaterMessage(mainId);

        assertThat(countReaders(replyId)).isZero();
    }

    @Test
    void seenMessagesHaveAReaderAndStayUnread() throws Exception {
        List<String> eventIds = sendOrders(6);

        reportSeenEvents(List.of(eventIds.get(1), eventIds.get(3), eventIds.get(5), "$" + "A".repeat(43)));
        reportSeenEvents(List.of(eventIds.get(4)));

        waitUntil(() -> countReaders(eventIds.get(4)) == 1);
        assertThat(eventIds.stream().map(this::countReaders)).containsExactly(0, 1, 0, 1, 1, 1);
        JsonNode room = bob.get("/sync").at("/rooms/join/" + roomId);
        assertThat(room.at("/unread_notifications/notification_count").asInt()).isEqualTo(6);
        assertThat(room.at("/ephemeral/events")).isEmpty();
    }

    @Test
    void seenRecordKeepsTheEightRunsThatWereLastOrAreLatest() throws Exception {
        List<String> eventIds = sendOrders(20);
        reportSeenEvents(IntStream.range(1, 10)
                .mapToObj(index -> eventIds.get(2 * index))
                .toList());

        reportSeenEvents(List.of(eventIds.getFirst()));

        waitUntil(() -> countReaders(eventIds.getFirst()) == 1);
        assertThat(IntStream.range(0, 20).filter(index -> countReaders(eventIds.get(index)) == 1))
                .containsExactly(0, 6, 8, 10, 12, 14, 16, 18);
    }

    /** North's log has its own message between the two that south has seen. */
    @Test
    void seenRunOmitsAConcurrentMessage() throws Exception {
        JsonClient dave = federation.registerUser("south", "dave");
        TrainingRun.joinRoom(dave, roomId, "north");
        String commonId = sendOrders(1).getFirst();
        federation.stopServer("south");
        String northId = sendMessage(carol, Map.of("body", "north"));
        federation.stopServer("north");
        federation.startServer("south");
        String southId = sendMessage(dave, Map.of("body", "south"));
        reportSeenEvents(List.of(commonId, southId));
        federation.startServer("north");
        awaitEqualRooms();

        waitUntil(() -> countReaders(southId) == 1);
        assertThat(Stream.of(commonId, northId).map(this::countReaders)).containsExactly(1, 0);
    }

    /** Returns the IDs of {@code count} messages of carol, once south has them. */
    private List<String> sendOrders(int count) throws Exception {
        List<String> eventIds = IntStream.range(0, count)
                .mapToObj(index -> sendMessage(carol, Map.of("body", "order" + index)))
                .toList();
        awaitEqualRooms();
        return eventIds;
    }

    private void reportSeenEvents(List<String> eventIds) {
        InetSocketAddress address =
                ServerConfig.load(federation.getConfigFile("south")).client().listen();
        JsonClient.forAddress(address, "/_weft/client/v1", bob.token())
                .post("/rooms/" + roomId + "/seen", Map.of("event_ids", eventIds));
    }

    /** Sends an app's receipt for {@code mainId}, and then the web client's for a new message. */
    private void readMainTimelineAndLaterMessage(String mainId) throws InterruptedException {
        String lastId = sendMessage(carol, Map.of("body", "last"));
        awaitEqualRooms();
        bob.post("/rooms/" + roomId + "/receipt/m.read/" + mainId, Map.of("thread_id", "main"));
        sendArrivalReceipt("m.read", lastId);
        waitUntil(() -> countReaders(lastId) == 1);
    }

    private List<JsonClient> joinLargeGroup() {
        List<JsonClient> readers = IntStream.range(0, ReceiptGate.MAX_NAMED_READERS)
                .mapToObj(index -> federation.registerUser("south", "reader" + index))
                .toList();
        readers.forEach(reader -> TrainingRun.joinRoom(reader, roomId, "north"));
        return readers;
    }

    private String sendMessage(JsonClient sender, Map<String, Object> properties) {
        Map<String, Object> content = new HashMap<>(properties);
        content.put("msgtype", "m.text");
        return sender.sendRequest("PUT", "/rooms/" + roomId + "/send/m.room.message/" + content.get("body"), content)
                .path("event_id")
                .asString();
    }

    private void sendReceipt(JsonClient reader, String eventId) {
        reader.post("/rooms/" + roomId + "/receipt/m.read/" + eventId, Map.of());
    }

    private void sendArrivalReceipt(String type, String eventId) {
        bob.post(
                "/rooms/" + roomId + "/receipt/" + type + "/" + eventId,
                Map.of("org.dunmore.weft.arrival_order", true));
    }

    private int countReaders(String eventId) {
        return getReaders(eventId).path("count").asInt(0);
    }

    private JsonNode getReaders(String eventId) {
        String index = carol.get("/rooms/" + roomId + "/event/" + eventId)
                .at("/unsigned/org.dunmore.weft.arrival_index")
                .asString();
        return carolStatus.get("/rooms/" + roomId + "/readers?indexes=" + index).path(index);
    }
}
