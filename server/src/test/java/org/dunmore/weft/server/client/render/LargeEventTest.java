package org.dunmore.weft.server.client.render;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.dunmore.weft.core.collection.MemorySwapFile;
import org.dunmore.weft.core.collection.PageCache;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.client.fixture.TestServer;
import org.dunmore.weft.server.client.fixture.TestUser;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.JsonNode;

/** Large events must not make one task of the event loop, or one response, grow with their number. */
@Timeout(120)
@Tag("slow")
class LargeEventTest {
    private static final int EVENT_COUNT = 300;
    private static final int MAX_READS_PER_TASK = 100;

    /** Like a disk, so that a task that checks its deadline ends after a few reads. */
    private static final long READ_NANOS = 200_000;

    private static final String LARGE_CONTENT = "{'values':[" + "{},".repeat(20_000) + "{}]}";
    private static final String MESSAGE_FILTER =
            TestUser.encodeFilter("{'room':{'timeline':{'types':['m.room.message']}}}");

    private final TestServer server = new TestServer("a.test");
    private final TestUser amal = server.getUser("amal");
    private final RoomId roomId = amal.createRoom();
    private final EmbeddedChannel channel = new EmbeddedChannel();
    private final PageCache pageCache = new PageCache(new MemorySwapFile(), 64 << 10, 0);
    private int taskReadCount;
    private int maxTaskReadCount;

    @Test
    void windowFindsAMessageBehindLargeEventsOfAnotherType() {
        amal.sendText(roomId, "first");
        sendLargeEvents(false);

        assertThat(TestUser.listTexts(
                        getTimeline(getInShortTasks("/sync?" + MESSAGE_FILTER)).get("events")))
                .containsExactly("first");
    }

    @Test
    void windowThatMustReadOmittedContentEndsWithATokenForTheRest() {
        amal.sendEvent(roomId, EventTypes.MESSAGE, null, TestServer.toJson("{'body':'file','url':'mxc://a.test/f'}"));
        sendLargeEvents(false);

        JsonNode timeline = getTimeline(
                getInShortTasks("/sync?" + TestUser.encodeFilter("{'room':{'timeline':{'contains_url':true}}}")));

        assertThat(timeline.get("limited").booleanValue()).isTrue();
        String path = "/rooms/" + roomId + "/messages?dir=b&from="
                + timeline.get("prev_batch").stringValue();
        assertThat(TestUser.listTexts(getInShortTasks(path + TestUser.encodeFilter("{'contains_url':true}"))
                        .get("chunk")))
                .containsExactly("file");
    }

    @Test
    void filteredPagesPassLargeEvents() {
        String token = amal.get("/sync").assertOk().get("next_batch").stringValue();
        sendLargeEvents(false);
        amal.sendText(roomId, "last");

        assertThat(TestUser.listTexts(getTimeline(getInShortTasks("/sync?since=" + token + MESSAGE_FILTER))
                        .get("events")))
                .containsExactly("last");
    }

    @Test
    void filterOfAContextSkipsLargeState() {
        sendLargeEvents(true);
        EventId avatarId = amal.setState(roomId, "m.room.avatar", "", "{'url':'mxc://a.test/f'}");
        EventId eventId = amal.sendText(roomId, "last");

        JsonNode context = getInShortTasks("/rooms/" + roomId + "/context/" + eventId + "?limit=0"
                + TestUser.encodeFilter("{'types':['m.room.avatar']}"));

        assertThat(TestUser.listIds(context.get("state"))).containsExactly(avatarId.toString());
    }

    @Test
    void laterMemberReadsNoHiddenVisibilitySetting() {
        String content = "{'history_visibility':'joined'," + LARGE_CONTENT.substring(1);
        for (int index = 0; index < EVENT_COUNT; index++) {
            amal.setState(roomId, EventTypes.HISTORY_VISIBILITY, "", content);
        }
        TestUser bo = server.getUser("bo");
        bo.joinRoom(roomId);
        amal.sendText(roomId, "visible");

        assertThat(TestUser.listTexts(getTimeline(getInShortTasks(bo, "/sync")).get("events")))
                .containsExactly("visible");
    }

    @Test
    void windowOfCostlyAggregationsEndsEarly() {
        int rootCount = 60;
        for (int index = 0; index < rootCount; index++) {
            EventId root = amal.sendEvent(roomId, "org.example.root", null, TestServer.toJson("{}"));
            EventId reply = sendChild("m.thread", root, "{'body':'reply'}");
            for (int editIndex = 0; editIndex < 32; editIndex++) {
                sendChild("m.replace", reply, LARGE_CONTENT);
            }
        }
        String filter = TestUser.encodeFilter("{'room':{'timeline':{'limit':100,'types':['org.example.root']}}}");

        JsonNode timeline = getTimeline(amal.get("/sync?" + filter).assertOk());

        assertThat(timeline.get("events")).isNotEmpty().hasSizeLessThan(rootCount);
        assertThat(timeline.get("limited").booleanValue()).isTrue();
    }

    @Test
    void inviteOmitsLargeStateAndKeepsItsMemberEvent() {
        TestUser bo = server.getUser("bo");
        String padding = "x".repeat(60_000);
        amal.setState(roomId, "m.room.name", "", "{'name':'Depot'}");
        amal.setState(roomId, "m.room.topic", "", "{'topic':'" + padding + "'}");
        amal.setState(roomId, EventTypes.MEMBER, bo.id(), "{'membership':'invite','reason':'" + padding + "'}");

        JsonNode response = bo.get("/sync").assertOk();

        List<JsonNode> events = new ArrayList<>();
        response.at("/rooms/invite")
                .get(roomId.toString())
                .at("/invite_state/events")
                .forEach(events::add);
        assertThat(response.toString().length()).isLessThan(4096);
        assertThat(events)
                .anyMatch(event -> event.at("/content/name").asString("").equals("Depot"));
        assertThat(events.getLast().get("state_key").stringValue()).isEqualTo(bo.id());
        assertThat(events.getLast().at("/content/membership").stringValue()).isEqualTo("invite");
    }

    /** Either state exceeds what one response holds, so both first responses have the same size. */
    @Test
    void workOfAnInitialSyncDoesNotGrowWithTheState() {
        long startTransferCount = countSyncPageTransfers(0, 1500);

        assertThat(countSyncPageTransfers(1500, 9000)).isLessThan(2 * startTransferCount);
    }

    /** Adds state keys, and returns the page transfers of an initial sync after a restart. */
    private long countSyncPageTransfers(int startIndex, int endIndex) {
        for (int index = startIndex; index < endIndex; index++) {
            amal.setState(roomId, "org.example.note", "key" + index, "{'text':'" + "x".repeat(700) + "'}");
        }
        server.restartServer(new CountingStore(server.store));
        server.getRoom(roomId).getCurrentState();
        server.runTasks();
        long startCount = pageCache.getTransferCount();
        amal.get("/sync").assertOk();
        return pageCache.getTransferCount() - startCount;
    }

    private EventId sendChild(String relationType, EventId parentId, String content) {
        String relation = "{'m.relates_to':{'rel_type':'%s','event_id':'%s'},".formatted(relationType, parentId);
        return amal.sendEvent(roomId, "org.example.child", null, TestServer.toJson(relation + content.substring(1)));
    }

    private void sendLargeEvents(boolean isState) {
        for (int index = 0; index < EVENT_COUNT; index++) {
            amal.sendEvent(
                    roomId, "org.example.large", isState ? "key" + index : null, TestServer.toJson(LARGE_CONTENT));
        }
    }

    private JsonNode getTimeline(JsonNode response) {
        return response.at("/rooms/join").get(roomId.toString()).get("timeline");
    }

    /** Requests {@code path} from a restarted server, and fails if a task reads many large events. */
    private JsonNode getInShortTasks(String path) {
        return getInShortTasks(amal, path);
    }

    private JsonNode getInShortTasks(TestUser user, String path) {
        server.start(new CountingStore(server.store), channel.eventLoop());
        CompletableFuture<TestUser.Reply> reply = user.startRequest(path);
        while (!reply.isDone()) {
            channel.runPendingTasks();
        }
        assertThat(maxTaskReadCount).isLessThan(MAX_READS_PER_TASK);
        return reply.join().assertOk();
    }

    /** Counts the reads of long texts until the running task ends. */
    private final class CountingStore implements KeyValueStore {
        private final KeyValueStore store;

        CountingStore(KeyValueStore store) {
            this.store = store;
        }

        @Override
        public byte[] get(byte[] key) {
            if (Table.LONG_TEXTS.containsKey(key)) {
                LockSupport.parkNanos(READ_NANOS);
                if (taskReadCount++ == 0) {
                    channel.eventLoop().execute(() -> taskReadCount = 0);
                }
                maxTaskReadCount = Math.max(maxTaskReadCount, taskReadCount);
            }
            return store.get(key);
        }

        @Override
        public PageCache createPageCache() {
            return pageCache;
        }

        @Override
        public void put(byte[] key, byte[] value) {
            store.put(key, value);
        }

        @Override
        public void delete(byte[] key) {
            store.delete(key);
        }

        @Override
        public void scan(byte[] startKey, byte[] endKey, Visitor visitor) {
            store.scan(startKey, endKey, visitor);
        }

        @Override
        public void scanBackward(byte[] startKey, byte[] endKey, Visitor visitor) {
            store.scanBackward(startKey, endKey, visitor);
        }
    }
}
