package org.dunmore.weft.server.client.unread;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.store.MemoryStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.core.view.ReadAccess;
import org.dunmore.weft.server.client.fixture.SyncClient;
import org.dunmore.weft.server.client.fixture.TestServer;
import org.dunmore.weft.server.client.fixture.TestUser;
import org.dunmore.weft.server.client.fixture.TwoServerRoom;
import org.dunmore.weft.server.client.push.PushRules;
import org.dunmore.weft.server.client.render.ReadMarker;
import org.dunmore.weft.server.client.render.RoomReader;
import org.dunmore.weft.server.client.render.Viewer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

class UnreadCountTest extends TwoServerRoom {
    static final String PARTIAL_FLAG = "/unread_notifications/org.dunmore.weft.partial_counts";

    private final SyncClient client = new SyncClient(alice, room);

    @Test
    void countsMessagesAfterTheReceiptAndTheOwnLastMessage() {
        creator.sendTexts(room, "text", 3002);
        assertUnreadCount(3002);
        west.restartServer(west.store);
        assertUnreadCount(3002);
        sendReceipt(west.getRoom(room).getLength() - 2001);
        assertUnreadCount(2000);
        alice.sendText(room, "own");
        assertUnreadCount(0);
    }

    /** The other server has the late messages before the own ones, and returns that order. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void returnedOwnMessageMarksOnlyItsAncestorsAsRead(boolean isWiped) {
        bob.sendTexts(room, "read", 3);
        healServers();
        MemoryStore backup = isWiped ? new MemoryStore() : west.copyStore();
        EventId readId = bob.sendText(room, "read");
        healServers();
        EventId lateId = bob.sendText(room, "late");
        bob.sendText(room, "late");
        alice.sendTexts(room, "own", MessageBlock.CAPACITY + 1);
        healServers();
        assertUnreadCount(2);

        west.restartServer(backup);
        client.catchUp();
        west.pullFrom(east, room);
        assertUnreadCount(2);
        west.restartServer(west.store);

        assertUnreadCount(2);
        assertThat(isRead(readId)).isTrue();
        assertThat(isRead(lateId)).isFalse();
        alice.sendText(room, "answer");
        assertUnreadCount(0);
    }

    private boolean isRead(EventId eventId) {
        Room stored = west.getRoom(room);
        RoomReader reader = west.api.getServices().openReader(new Viewer(alice.id(), "DEVICE", ""), stored);
        ReadCheck check = new ReadCheck(
                west.userData,
                reader.view(),
                west.api.getMessageIndex(stored),
                alice.id(),
                stored.findPosition(eventId));
        while (!check.checkSlice(System.nanoTime())) {}
        return check.isRead();
    }

    @Test
    @ExpectedToFail(value = "each text is copied and searched for names", withExceptions = AssertionError.class)
    void countOfRemotePlainMessagesReadsNoText() {
        String text = "word ".repeat(1000);
        int messageCount = MessageBlock.CAPACITY;
        for (int index = 0; index < messageCount; index++) {
            bob.sendText(room, text);
        }
        healServers();
        Room stored = west.getRoom(room);
        RoomReader reader = west.api.getServices().openReader(new Viewer(alice.id(), "DEVICE", ""), stored);
        MessageIndex messages = new MessageIndex(
                new MemoryStore(), MessageIndex.createCache(), reader.view(), Identifiers.getServerName(alice.id()));
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();

        while (messages.findBlock(0, stored.getLength()) == null) {}

        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes)
                .isLessThan((long) messageCount * text.length() / 2);
    }

    @Test
    void costlyRulesAreEvaluatedForOneLongEventAtATime() {
        creator.sendTexts(room, "word ".repeat(10_000), 20);
        assertUnreadCount(20);
        setRules(IntStream.range(0, 50)
                .mapToObj(index -> "{'rule_id':'%d','pattern':'w*%d','actions':['notify']}".formatted(index, index))
                .collect(Collectors.joining(",", "{'content':[", "]}")));
        Room stored = west.getRoom(room);
        MessageIndex messages = west.api.getMessageIndex(stored);
        ReadAccess access = messages.getView().getAccess(alice.id());
        UnreadCount count = new UnreadCount(
                messages,
                alice.id(),
                stored.getStateGraph().findUser(alice.id()).index(),
                null);
        count.updateInputs(west.userData, access);
        count.extendTo(stored.getLength());

        int eventCount = new BlockCounter(west.userData)
                .countSuffix(count, access, count.getSegments().findLastStale(), MessageBlock.CAPACITY);

        assertThat(eventCount).isOne();
        assertUnreadCount(20);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void responseCarriesPartialCountsAndALaterOneCompletesThem(boolean restarts) {
        int messageCount = UnreadCounter.MAX_EVENTS_PER_RESPONSE + 500;
        SyncClient partialView =
                new SyncClient(alice, room, TestUser.encodeFilter("{'room':{'timeline':{'limit':1}}}"));
        creator.sendTexts(room, "text", messageCount - 1);
        creator.sendText(room, "newest");

        partialView.syncOnce();

        assertThat(partialView.getTexts()).endsWith("newest");
        assertThat(partialView.getUnreadCount()).isEqualTo(UnreadCounter.MAX_EVENTS_PER_RESPONSE);
        assertThat(partialView.lastRoom.at(PARTIAL_FLAG).booleanValue()).isTrue();
        if (restarts) {
            west.restartServer(west.store);
        }
        JsonNode next =
                alice.get("/sync?timeout=30000&since=" + partialView.token).assertOk();
        JsonNode update = next.at("/rooms/join").required(room.toString());
        assertThat(update.at("/unread_notifications/notification_count").intValue())
                .isEqualTo(messageCount);
        assertThat(update.at(PARTIAL_FLAG).isMissingNode()).isTrue();
        assertThat(update.at("/timeline/events")).isEmpty();
        assertThat(alice.get("/sync?since=" + next.get("next_batch").stringValue())
                        .assertOk()
                        .at("/rooms/join"))
                .isEmpty();
    }

    @Test
    void storedCountIsCompleteAtOnceAfterARestartAndAReceiptForTheMainTimeline() {
        sendChild(creator, "m.thread", creator.sendText(room, "root"));
        EventId redactedId = creator.sendText(room, "redacted");
        int textCount = 2 * UnreadCounter.MAX_EVENTS_PER_RESPONSE;
        creator.sendTexts(room, "text", textCount);
        assertUnreadCount(textCount + 3);
        creator.redactEvent(room, redactedId);
        west.restartServer(west.store);
        assertUnreadCount(textCount + 2);

        west.restartServer(west.store);
        Room stored = west.getRoom(room);
        west.userData.addReceipt(west.api.getView(stored), ReadMarker.MAIN_TIMELINE, stored.getLength() - 1);
        west.api.handleReceipt(stored);
        client.syncOnce();

        assertThat(client.getUnreadCount()).isOne();
        assertThat(client.lastRoom.at(PARTIAL_FLAG).isMissingNode()).isTrue();
    }

    private void setRules(String changes) {
        west.userData.pushRules = new PushRules(Json.parseObject(TestServer.toJson(changes)), 1);
    }

    @Test
    void ownMessagesInStoredBlocksLeaveAnEarlierThreadUnread() {
        sendChild(creator, "m.thread", creator.sendText(room, "root"));
        creator.sendTexts(room, "before", MessageBlock.CAPACITY);
        alice.sendText(room, "first");
        creator.sendTexts(room, "between", 10);
        alice.sendText(room, "last");
        creator.sendTexts(room, "after", MessageBlock.CAPACITY);
        assertUnreadCount(1 + MessageBlock.CAPACITY);
        west.restartServer(west.store);
        assertUnreadCount(1 + MessageBlock.CAPACITY);
    }

    @ParameterizedTest
    @ValueSource(strings = {"edited", "redacted", "erased", "edit erased"})
    void changeOfAnOwnReplyMarksNothingAsReadOrUnread(String change) {
        EventId root = creator.sendText(room, "root");
        sendChild(creator, "m.thread", root);
        creator.sendTexts(room, "text", 4);
        EventId reply = sendChild(alice, "m.thread", root);
        assertUnreadCount(5);

        EventId target = change.startsWith("edit") ? sendChild(alice, "m.replace", reply) : reply;
        if (!change.equals("edited")) {
            alice.redactEvent(room, target);
        }
        if (change.endsWith("erased")) {
            west.getRoom(room).eraseContent(west.getRoom(room).findPosition(target), null);
        }
        west.restartServer(west.store);

        assertUnreadCount(5);
    }

    @Test
    void ownMessageThatKeepsUnreadIsNotCountedAndMarksNothingAsRead() {
        creator.sendTexts(room, "before", 1500);
        alice.sendEvent(room, "m.room.message", null, TestServer.toJson("{'org.dunmore.weft.keeps_unread':true}"));
        creator.sendTexts(room, "after", 1500);
        assertUnreadCount(3000);
        west.restartServer(west.store);
        assertUnreadCount(3000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void erasureOfAnOwnMessageMarksNothingAsReadOrUnread(boolean keepsUnread) {
        creator.sendTexts(room, "text", 5);
        byte[] content = TestServer.toJson("{'org.dunmore.weft.keeps_unread':%s}".formatted(keepsUnread));
        EventId own = alice.sendEvent(room, "m.room.message", null, content);
        eraseOwnMessage(own);
        west.restartServer(west.store);

        assertUnreadCount(keepsUnread ? 5 : 0);
    }

    @Test
    void upgradeKeepsTheEffectOfErasedAndUnerasedMessages() {
        creator.sendTexts(room, "read", 5);
        eraseOwnMessage(alice.sendText(room, "reply"));
        creator.sendTexts(room, "unread", 3);
        EventId queued = alice.sendEvent(
                room, "m.room.message", null, TestServer.toJson("{'org.dunmore.weft.keeps_unread':true}"));
        // Data format 5 has no entry for these messages.
        west.store
                .listKeys(Table.ERASED_THREAD_ROOTS.createKey(), Table.ERASED_THREAD_ROOTS.createKey(-1), 100)
                .forEach(west.store::delete);
        west.restartServer(west.store);
        assertUnreadCount(3);

        eraseOwnMessage(queued);
        west.restartServer(west.store);
        assertUnreadCount(3);
    }

    private void eraseOwnMessage(EventId eventId) {
        alice.redactEvent(room, eventId);
        west.getRoom(room).eraseContent(west.getRoom(room).findPosition(eventId), null);
    }

    @Test
    void redactedAndVoidMessagesDoNotCount() {
        EventId first = creator.sendText(room, "first");
        creator.sendTexts(room, "text", 1100);
        assertUnreadCount(1101);
        creator.redactEvent(room, first);
        creator.redactEvent(room, first);
        creator.setLevel(room, bob, 100);
        healServers();
        assertUnreadCount(1100);

        TestUser dave = west.getUser("dave");
        dave.joinRoom(room);
        dave.sendTexts(room, "spam", 5);
        assertUnreadCount(1105);
        bob.setSeal(room, "user:" + dave.id(), true);
        healServers();
        assertUnreadCount(1100);
        creator.setSeal(room, "user:" + dave.id(), false);
        assertUnreadCount(1105);
    }

    @Test
    void receiptCoversLateEventsThatPrecedeItsEventInTheHistory() {
        bob.sendTexts(room, "late", 3);
        west.wallMillis = east.wallMillis + 1000;
        int firstPosition = west.getRoom(room).getLength();
        creator.sendTexts(room, "local", 2);
        healServers();
        assertUnreadCount(5);
        sendReceipt(firstPosition);
        assertUnreadCount(1);
        sendReceipt(firstPosition + 1);
        assertUnreadCount(0);
    }

    @Test
    void eventsThatArriveAfterTheReceiptStayUnread() {
        bob.sendTexts(room, "late", 3);
        west.wallMillis = east.wallMillis + 1000;
        int position = west.getRoom(room).findPosition(creator.sendText(room, "local"));
        sendReceipt(position);
        healServers();
        assertUnreadCount(3);
        sendReceipt(position);
        assertUnreadCount(0);
    }

    @Test
    void messagesThatTheUserMayNotReadDoNotCount() {
        creator.setState(room, "m.room.history_visibility", "", "{'history_visibility':'joined'}");
        alice.setMembership(room, alice, "leave");
        healServers();
        bob.sendTexts(room, "hidden", 3);
        alice.joinRoom(room);
        EventId target = creator.sendText(room, "visible");
        healServers();
        assertUnreadCount(1);
        creator.redactEvent(room, target);
        assertUnreadCount(0);
    }

    @Test
    @ExpectedToFail(
            value = "a receipt also covers the events that a seal hid when it was sent",
            withExceptions = AssertionError.class)
    void messageThatWasSealedAtTheReceiptIsUnreadAfterTheUnseal() {
        TestUser dave = west.getUser("dave");
        dave.joinRoom(room);
        creator.setLevel(room, bob, 100);
        healServers();
        dave.sendText(room, "sealed");
        bob.setSeal(room, "user:" + dave.id(), true);
        healServers();
        creator.sendText(room, "visible");
        if (new SyncClient(alice, room).getUnreadCount() != 1) {
            throw new IllegalStateException("the seal has not hidden dave's message");
        }
        sendReceipt(west.getRoom(room).getLength() - 1);

        creator.setSeal(room, "user:" + dave.id(), false);

        assertUnreadCount(1);
    }

    @Test
    @ExpectedToFail(value = "a redaction discards only the block of its target", withExceptions = AssertionError.class)
    void mentionInAnEditOfARedactedMessageOfAnEarlierBlockDoesNotCount() {
        EventId originalId = creator.sendText(room, "original");
        creator.sendTexts(room, "text", MessageBlock.CAPACITY);
        sendReceipt(west.getRoom(room).getLength() - 1);
        String content =
                "{'body':'*','m.mentions':{'user_ids':['%s']},'m.new_content':{'body':'new'},'m.relates_to':{'rel_type':'m.replace','event_id':'%s'}}"
                        .formatted(alice.id(), originalId);
        creator.sendEvent(room, "m.room.message", null, TestServer.toJson(content));
        if (new SyncClient(alice, room).getUnreadCount() != 1) {
            throw new IllegalStateException("the mention of the edit is not counted");
        }

        creator.redactEvent(room, originalId);

        assertUnreadCount(0);
    }

    private void sendReceipt(int position) {
        west.userData.addReceipt(west.api.getView(west.getRoom(room)), position);
        west.api.handleReceipt(west.getRoom(room));
    }

    private EventId sendChild(TestUser sender, String relationType, EventId parentId) {
        String content =
                "{'body':'child','m.relates_to':{'rel_type':'%s','event_id':'%s'}}".formatted(relationType, parentId);
        return sender.sendEvent(room, "m.room.message", null, TestServer.toJson(content));
    }

    private void assertUnreadCount(int expectedCount) {
        client.catchUp();
        assertThat(client.getUnreadCount()).as("incremental sync").isEqualTo(expectedCount);
        assertThat(new SyncClient(alice, room).getUnreadCount())
                .as("initial sync")
                .isEqualTo(expectedCount);
    }
}
