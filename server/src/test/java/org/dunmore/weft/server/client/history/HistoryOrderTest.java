package org.dunmore.weft.server.client.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.server.client.fixture.EventFactory;
import org.dunmore.weft.server.client.fixture.SyncClient;
import org.dunmore.weft.server.client.fixture.TestServer;
import org.dunmore.weft.server.client.fixture.TestUser;
import org.dunmore.weft.server.client.fixture.TwoServerRoom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

public class HistoryOrderTest extends TwoServerRoom {
    private static final byte[] CONTENT = TestServer.toJson("{'body':'text'}");

    /** Few distinct timestamps give ties, and many give long moves across blocks. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
    void matchesKahnSortOnRandomGraphs(int seed) {
        Random random = new Random(seed);
        int originCount = 1 + random.nextInt(12);
        long jitterMillis = new long[] {1, 5, 1000, 1L << 50}[seed % 4];
        int parentWindow = new int[] {1, 20, 100_000}[seed % 3];
        EventFactory factory = new EventFactory(room, originCount);
        List<EventId> ids = new ArrayList<>(west.getRoom(room).getTipIds());
        for (int round = 0; round < 8; round++) {
            for (int count = 1 + random.nextInt(900); count > 0; count--) {
                int originIndex = random.nextInt(originCount);
                List<EventId> parents = random.ints(
                                1 + random.nextInt(2), Math.max(0, ids.size() - parentWindow), ids.size())
                        .mapToObj(ids::get)
                        .toList();
                long timestamp =
                        10_000 + ids.size() / 8 + (seed > 8 ? originIndex * -300L : 0) + random.nextLong(jitterMillis);
                ids.add(factory.addEvent(originIndex, timestamp, CONTENT, parents));
            }
            west.importPack(room, factory.takePack());
            if (random.nextBoolean()) {
                west.restartServer(west.store);
            }
            List<String> expected = sortNaively(west.getRoom(room));
            assertThat(TestUser.listIds(alice.readPages(room, "", "dir=f&limit=700")))
                    .isEqualTo(expected);
            assertThat(TestUser.listIds(alice.readPages(room, "", "dir=b&limit=333")))
                    .isEqualTo(expected.reversed());
        }
    }

    /** Bug table row 12: an extreme value that the sender chooses does not scramble history. */
    @Test
    void extremeTimestampsKeepTheOrderCausalAndChronological() {
        long correctMillis = east.wallMillis;
        east.wallMillis = (1L << 53) - 10;
        bob.sendText(room, "future");
        east.wallMillis = 0;
        bob.sendText(room, "past");
        west.pullFrom(east, room);
        east.wallMillis = correctMillis + 2000;
        carol.sendText(room, "second");
        west.wallMillis = correctMillis + 1000;
        alice.sendText(room, "first");
        west.wallMillis = correctMillis + 3000;
        alice.sendText(room, "third");
        healServers();

        assertThat(alice.readTexts(room)).containsExactly("future", "past", "first", "second", "third");
        assertOneHistory();
    }

    /** Bug table row 11: /sync and /messages are both causal, and together they skip and repeat nothing. */
    @Test
    void syncAndBackwardPagesCoverTheHistoryExactlyOnce() {
        alice.sendTexts(room, "west", 30);
        bob.sendTexts(room, "east", 30);
        SyncClient client = new SyncClient(alice, room);
        String windowToken = client.lastRoom.at("/timeline/prev_batch").stringValue();
        healServers();
        client.catchUp();

        List<JsonNode> received = new ArrayList<>(
                alice.readPages(room, windowToken, "dir=b&limit=7").reversed());
        received.addAll(client.timeline);
        assertThat(TestUser.listIds(received))
                .containsExactlyInAnyOrderElementsOf(TestUser.listIds(alice.readHistory(room)));
        for (List<JsonNode> events : List.of(received, alice.readHistory(room))) {
            assertCausal(west.getRoom(room), TestUser.listIds(events));
        }
        String pageToken = client.lastRoom.at("/timeline/prev_batch").stringValue();
        assertThat(TestUser.listTexts(alice.readPages(room, pageToken, "dir=b")))
                .hasSize(30)
                .allMatch(text -> text.startsWith("west"));
        assertThat(TestUser.listTexts(alice.readPages(room, client.token, "dir=b&to=" + pageToken)))
                .hasSize(30)
                .allMatch(text -> text.startsWith("east"));
        assertOneHistory();
    }

    @Test
    void tokensStayValidWhenLateEventsArrive() {
        healServers();
        alice.sendTexts(room, "west", 20);
        bob.sendTexts(room, "east", 20);
        JsonNode page = alice.get(room, "/messages?dir=b&limit=10").assertOk();
        String token = page.get("end").stringValue();
        healServers();
        west.restartServer(west.store);

        List<JsonNode> later = alice.readPages(room, token, "dir=f&limit=3");
        List<JsonNode> all =
                new ArrayList<>(alice.readPages(room, token, "dir=b&limit=3").reversed());
        all.addAll(later);
        assertThat(TestUser.listTexts(later)).startsWith("west10");
        assertThat(TestUser.listIds(all)).isEqualTo(TestUser.listIds(carol.readHistory(room)));
        assertThat(alice.readPages(room, "", "dir=b&limit=4&to=" + token).reversed())
                .isEqualTo(later);
        assertThat(alice.readPages(room, "", "dir=f&to=" + token)).isEqualTo(all.subList(0, all.size() - later.size()));
    }

    public static void assertCausal(Room room, List<String> ids) {
        Map<String, Integer> indexes = new HashMap<>();
        ids.forEach(id -> indexes.putIfAbsent(id, indexes.size()));
        for (int position = 0; position < room.getLength(); position++) {
            StoredEvent event = room.getEvent(position);
            for (int parentPosition : event.getParentPositions()) {
                assertThat(indexes.getOrDefault(
                                room.getEvent(parentPosition).getId().toString(), -1))
                        .isLessThan(indexes.getOrDefault(event.getId().toString(), Integer.MAX_VALUE));
            }
        }
    }

    static List<String> sortNaively(Room room) {
        int[] missingParentCounts = new int[room.getLength()];
        Map<Integer, List<Integer>> childrenByPosition = new HashMap<>();
        for (int position = 0; position < room.getLength(); position++) {
            for (int parentPosition : room.getEvent(position).getParentPositions()) {
                missingParentCounts[position]++;
                childrenByPosition
                        .computeIfAbsent(parentPosition, _ -> new ArrayList<>())
                        .add(position);
            }
        }
        PriorityQueue<StoredEvent> ready = new PriorityQueue<>(
                Comparator.comparingLong(StoredEvent::getTimestamp).thenComparing(StoredEvent::getId));
        ready.add(room.getEvent(0));
        List<String> ids = new ArrayList<>();
        while (!ready.isEmpty()) {
            StoredEvent event = ready.remove();
            ids.add(event.getId().toString());
            for (int child : childrenByPosition.getOrDefault(event.getPosition(), List.of())) {
                if (--missingParentCounts[child] == 0) {
                    ready.add(room.getEvent(child));
                }
            }
        }
        return ids;
    }
}
