package org.dunmore.weft.server.client.unread;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.view.ReadAccess;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.server.client.fixture.SyncClient;
import org.dunmore.weft.server.client.fixture.TestServer;
import org.dunmore.weft.server.client.fixture.TestUser;
import org.dunmore.weft.server.client.fixture.TwoServerRoom;
import org.dunmore.weft.server.client.push.PushEvent;
import org.dunmore.weft.server.client.push.PushRules;
import org.dunmore.weft.server.client.push.RoomRules;
import org.dunmore.weft.server.client.render.ReadMarker;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;

/** After random events, receipts, rule changes and restarts, a client's counts equal those of a scan of the whole log. */
class UnreadCountPropertyTest extends TwoServerRoom {
    private static final int STEP_COUNT = 60;
    private static final String FILTER =
            TestUser.encodeFilter("{'room':{'timeline':{'limit':1,'unread_thread_notifications':true}}}");
    private static final String HIGHLIGHT = "'actions':['notify',{'set_tweak':'highlight'}]";
    private static final List<String> TEXTS = List.of(
            "water",
            "the Cholera ward",
            "choleras",
            "ask Alice",
            "@room meet",
            "\u0645\u0627\u0621 x",
            "district 9",
            "");
    private static final List<String> RULE_CHANGES = List.of(
            "{}",
            "{'content':[{'rule_id':'a','pattern':'cholera'," + HIGHLIGHT + "}]}",
            "{'content':[{'rule_id':'a','pattern':'dis*t ?'," + HIGHLIGHT
                    + "},{'rule_id':'b','pattern':'\u0645\u0627\u0621'," + HIGHLIGHT
                    + "}],'underride':[{'rule_id':'.m.rule.message','actions':[]}]}",
            "{'room':[{'rule_id':'ROOM','actions':[]}]}",
            "{'override':[{'rule_id':'.m.rule.master','enabled':true}]}",
            "{'override':[{'rule_id':'.m.rule.suppress_notices','enabled':false},{'rule_id':'a','actions':[],"
                    + "'conditions':[{'kind':'event_match','key':'sender','pattern':'@bob*'}]}]}",
            "{'underride':[{'rule_id':'a','conditions':[{'kind':'contains_display_name'}]," + HIGHLIGHT + "},"
                    + "{'rule_id':'b','conditions':[{'kind':'room_member_count','is':'>4'}],'actions':[]}]}");

    private final TestUser dave = west.getUser("dave");
    private final List<EventId> rootIds = new ArrayList<>();
    private final Map<EventId, EventId> rootIdsByReplyId = new HashMap<>();
    private final List<EventId> ownMessageIds = new ArrayList<>();
    private Random random;
    private int maxRootCount;
    private boolean isDaveJoined;

    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("weft.unreadSeedCount", 12));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void countsEqualThoseOfAScan(int seed) {
        random = new Random(seed);
        maxRootCount = seed % 2 == 0 ? 5 : 3 * ThreadCounts.MAX_LISTED_THREADS;
        creator.setLevel(room, bob, 100);
        alice.setState(room, "m.room.member", alice.id(), "{'membership':'join','displayname':'water'}");
        if (seed % 3 == 0) {
            creator.setState(room, "m.room.history_visibility", "", "{'history_visibility':'joined'}");
        }
        IntStream.range(0, maxRootCount).forEach(_ -> rootIds.add(creator.sendText(room, "root")));
        healServers();
        SyncClient client = new SyncClient(alice, room, FILTER);

        for (int step = 0; step < STEP_COUNT; step++) {
            applyRandomChange();
            if (random.nextInt(3) == 0) {
                client.syncOnce();
            } else if (random.nextBoolean()) {
                // A page is an update, so it carries counts.
                creator.sendText(room, "last");
                client.catchUp();
                assertThat(client.lastRoom.at(UnreadCountTest.PARTIAL_FLAG).isMissingNode())
                        .isTrue();
                assertThat(readCounts(client.lastRoom)).as("step %d", step).isEqualTo(scanLog());
            }
        }
    }

    @Test
    void receiptForAThreadThatNoSegmentListsLowersTheCount() {
        IntStream.range(0, 2 * ThreadCounts.MAX_LISTED_THREADS)
                .forEach(_ -> rootIds.add(creator.sendText(room, "root")));
        EventId firstRootId = rootIds.getFirst();
        for (EventId rootId : rootIds) {
            rootIdsByReplyId.put(sendContent(creator, "m.room.message", formatRelation("m.thread", rootId)), rootId);
        }
        SyncClient client = new SyncClient(alice, room, FILTER);
        Room stored = west.getRoom(room);

        west.userData.addReceipt(west.api.getView(stored), stored.findPosition(firstRootId), stored.getLength() - 1);
        west.api.handleReceipt(stored);
        client.catchUp();

        assertThat(readCounts(client.lastRoom)).isEqualTo(scanLog());
    }

    private void applyRandomChange() {
        Room stored = west.getRoom(room);
        switch (random.nextInt(16)) {
            case 0, 1, 2 -> sendEvents(creator, random.nextInt(4) == 0 ? 1500 : 40);
            case 3, 4 -> sendEvents(random.nextBoolean() ? bob : carol, random.nextInt(3) == 0 ? 1500 : 40);
            case 5, 6 -> healServers();
            case 7 -> sendOwnMessage();
            case 8, 9, 10 -> sendReceipt(stored);
            case 11 -> {
                int position = random.nextInt(stored.getLength());
                if (stored.getEvent(position).isAccepted()
                        && !stored.getEvent(position).isMerge()
                        && !stored.getEvent(position).isState()) {
                    creator.redactEvent(room, stored.getEvent(position).getId());
                }
            }
            case 12 ->
                west.userData.pushRules = new PushRules(
                        Json.parseObject(
                                TestServer.toJson(pickElement(RULE_CHANGES).replace("ROOM", room.toString()))),
                        1);
            case 13 -> west.restartServer(west.store);
            case 14 -> creator.setSeal(room, "user:" + carol.id(), random.nextBoolean());
            default -> {
                isDaveJoined = !isDaveJoined;
                dave.setMembership(room, dave, isDaveJoined ? "join" : "leave");
                if (random.nextInt(4) == 0) {
                    alice.setMembership(room, alice, "leave");
                    healServers();
                    sendEvents(bob, 20);
                    alice.joinRoom(room);
                }
            }
        }
    }

    private void sendEvents(TestUser sender, int maxCount) {
        for (int remaining = random.nextInt(maxCount) + 1; remaining > 0; remaining--) {
            String body = "'msgtype':'%s','body':'%s'"
                    .formatted(random.nextInt(10) == 0 ? "m.notice" : "m.text", pickElement(TEXTS));
            switch (random.nextInt(10)) {
                case 0 -> sendContent(sender, "m.reaction", formatRelation("m.annotation", pickElement(rootIds)));
                case 1 ->
                    sendContent(sender, "m.room.message", body + ",'m.mentions':{'user_ids':['" + alice.id() + "']}");
                case 2 -> sendContent(sender, "m.room.message", body + ",'m.mentions':{}");
                case 3, 4 -> sendReply(sender, body);
                default -> sendContent(sender, "m.room.message", body);
            }
        }
    }

    private void sendOwnMessage() {
        boolean keepsUnread = random.nextInt(4) == 0;
        String body = "'body':'water','org.dunmore.weft.keeps_unread':" + keepsUnread;
        EventId eventId = random.nextInt(3) == 0 ? sendContent(alice, "m.room.message", body) : sendReply(alice, body);
        if (!keepsUnread) {
            ownMessageIds.add(eventId);
        }
    }

    private EventId sendReply(TestUser sender, String body) {
        EventId rootId = pickElement(rootIds);
        EventId replyId = sendContent(sender, "m.room.message", body + "," + formatRelation("m.thread", rootId));
        rootIdsByReplyId.put(replyId, rootId);
        return replyId;
    }

    private EventId sendContent(TestUser sender, String type, String properties) {
        return sender.sendEvent(room, type, null, TestServer.toJson("{" + properties + "}"));
    }

    private static String formatRelation(String type, EventId parentId) {
        return "'m.relates_to':{'rel_type':'%s','event_id':'%s'}".formatted(type, parentId);
    }

    private void sendReceipt(Room stored) {
        int threadRoot = switch (random.nextInt(6)) {
            case 0 -> ReadMarker.UNTHREADED;
            case 1, 2 -> ReadMarker.MAIN_TIMELINE;
            case 3 -> stored.findPosition(rootIds.get(rootIds.size() - 1 - random.nextInt(5)));
            default -> stored.findPosition(pickElement(rootIds));
        };
        int distance = random.nextInt(random.nextBoolean() ? 3 : stored.getLength());
        west.userData.addReceipt(west.api.getView(stored), threadRoot, stored.getLength() - 1 - distance);
        west.api.handleReceipt(stored);
    }

    private <T> T pickElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    /** Returns the counts of notifications, highlights and notices, by the position of a listed thread's root. */
    private Map<Integer, List<Integer>> readCounts(JsonNode update) {
        Map<Integer, JsonNode> nodes =
                new HashMap<>(Map.of(ReadMarker.MAIN_TIMELINE, update.required("unread_notifications")));
        update.path("unread_thread_notifications")
                .forEachEntry((id, node) -> nodes.put(west.getRoom(room).findPosition(EventId.parse(id)), node));
        Map<Integer, List<Integer>> counts = new TreeMap<>();
        nodes.forEach((threadRoot, node) -> counts.put(
                threadRoot,
                List.of(
                        node.required("notification_count").intValue(),
                        node.required("highlight_count").intValue(),
                        node.path("org.dunmore.weft.notice_count").intValue(0))));
        return counts;
    }

    /** Applies the rules of docs/spec/history.md to each event. The result is as of {@link #readCounts}. */
    private Map<Integer, List<Integer>> scanLog() {
        Room stored = west.getRoom(room);
        RoomView view = west.api.getView(stored);
        ReadAccess access = view.getAccess(alice.id());
        RoomRules rules = west.userData.pushRules.selectForRoom(room);
        TreeMap<Integer, List<Integer>> counts = new TreeMap<>(Comparator.reverseOrder());
        counts.put(ReadMarker.MAIN_TIMELINE, List.of(0, 0, 0));
        for (int position = access.findLatestJoin().getPosition() + 1; position < stored.getLength(); position++) {
            PushEvent event = rules.getMode() == RoomRules.Mode.MUTED ? null : PushEvent.readEvent(view, position);
            if (event != null
                    && !event.getSender().equals(alice.id())
                    && access.canSee(position)
                    && !isRead(view, position)) {
                PushRules.Outcome outcome =
                        rules.evaluateRules(event, alice.id()).outcome();
                boolean notifies = outcome != PushRules.Outcome.NONE;
                if (notifies
                        || event.json().at("/content/msgtype").stringValue("").equals("m.notice")) {
                    counts.merge(
                            findThreadRoot(position),
                            List.of(notifies ? 1 : 0, outcome == PushRules.Outcome.HIGHLIGHT ? 1 : 0, notifies ? 0 : 1),
                            UnreadCountPropertyTest::addCounts);
                }
            }
        }
        while (counts.size() > ThreadCounts.MAX_LISTED_THREADS + 1) {
            counts.merge(
                    ReadMarker.MAIN_TIMELINE,
                    counts.remove(counts.lowerKey(ReadMarker.MAIN_TIMELINE)),
                    UnreadCountPropertyTest::addCounts);
        }
        return new TreeMap<>(Map.copyOf(counts));
    }

    private static List<Integer> addCounts(List<Integer> first, List<Integer> second) {
        return IntStream.range(0, first.size())
                .mapToObj(index -> first.get(index) + second.get(index))
                .toList();
    }

    private boolean isRead(RoomView view, int position) {
        int threadRoot = findThreadRoot(position);
        return ownMessageIds.stream()
                        .map(view.getRoom()::findPosition)
                        .anyMatch(ownPosition -> ownPosition > position && findThreadRoot(ownPosition) == threadRoot)
                || west.userData.getReadMarkers(alice.id(), view.getRoom(), 0).stream()
                        .filter(marker ->
                                marker.threadRoot() == threadRoot || marker.threadRoot() == ReadMarker.UNTHREADED)
                        .anyMatch(marker -> position <= marker.position()
                                || (position < marker.orderLength()
                                        && view.getOrder().comparePositions(position, marker.anchorPosition()) < 0));
    }

    private int findThreadRoot(int position) {
        EventId rootId =
                rootIdsByReplyId.get(west.getRoom(room).getEvent(position).getId());
        return rootId == null ? ReadMarker.MAIN_TIMELINE : west.getRoom(room).findPosition(rootId);
    }
}
