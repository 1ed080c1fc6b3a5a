package org.dunmore.weft.server.client.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.server.client.fixture.SyncClient;
import org.dunmore.weft.server.client.fixture.TestUser;
import org.dunmore.weft.server.client.fixture.TwoServerRoom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

class PartialViewTest extends TwoServerRoom {
    private static final String LIMIT_FILTER = "{'room':{'timeline':{'limit':10}}}";

    @ParameterizedTest
    @ValueSource(strings = {LIMIT_FILTER, "{'room':{'state':{'lazy_load_members':true}}}"})
    void clientFarBehindGetsAWindowWithStateRedactionsAndUnreadCount(String filter) {
        EventId heldId = bob.sendText(room, "held");
        creator.setLevel(room, bob, 50);
        healServers();
        SyncClient client = new SyncClient(alice, room, TestUser.encodeFilter(filter));
        bob.redactEvent(room, heldId);
        bob.redactEvent(room, bob.sendText(room, "never held"));
        bob.setState(room, "m.room.topic", "", "{'topic':'skipped'}");
        List<String> texts = bob.sendTexts(room, "late", 1200);
        healServers();

        assertThat(client.catchUp()).isOne();
        assertThat(client.lastRoom.at("/timeline/limited").booleanValue()).isTrue();
        assertThat(client.lastRoom.at("/timeline/events")).hasSize(11);
        assertThat(client.getTexts()).startsWith("").hasSize(11).containsSequence(texts.subList(1190, 1200));
        assertThat(client.getUnreadCount()).isEqualTo(1200);
        client.assertStateIsCurrent();
        assertWindowEndsTheHistory(client);

        creator.sendText(room, "live");
        client.catchUp();
        assertThat(client.lastRoom.at("/timeline/limited").booleanValue()).isFalse();
        assertThat(client.getTexts()).endsWith("late1199", "live");
    }

    @ParameterizedTest
    @ValueSource(ints = {250, 251})
    void roomsSkipAheadOnceTheirBacklogsTogetherExceedTheLimit(int backlog) {
        List<RoomId> roomIds =
                Stream.generate(() -> creator.createRoom(alice)).limit(4).toList();
        SlidingClient sliding = new SlidingClient(alice, "{'lists':{'all':{'ranges':[[0,9]],'timeline_limit':2}}}");
        sliding.catchUp();
        SyncClient gapless = new SyncClient(alice, roomIds.getFirst());
        roomIds.forEach(roomId -> creator.sendTexts(roomId, "missed", backlog));
        creator.sendTexts(room, "live", 2);

        sliding.catchUp();
        gapless.catchUp();

        for (RoomId roomId : roomIds) {
            assertThat(sliding.getTexts(roomId))
                    .hasSize(backlog > 250 ? 2 : backlog)
                    .endsWith("missed" + (backlog - 1));
        }
        assertThat(sliding.getTexts(room)).containsExactly("live0", "live1");
        assertThat(gapless.getTexts()).hasSize(backlog);
    }

    @Test
    void windowRepeatsNoEvent() {
        SyncClient client = new SyncClient(alice, room, TestUser.encodeFilter(LIMIT_FILTER));
        bob.sendTexts(room, "late", 1100);
        west.wallMillis = east.wallMillis + 1000;
        creator.sendText(room, "local");
        east.wallMillis += 2000;
        bob.sendText(room, "newest");
        client.catchUp();
        healServers();
        client.catchUp();

        assertThat(client.getTexts()).containsExactly("local", "newest");
        assertWindowEndsTheHistory(client);
    }

    @Test
    void backlogUpToTheThresholdAndGaplessFiltersGetEveryEvent() {
        SyncClient partialClient = new SyncClient(alice, room, TestUser.encodeFilter(LIMIT_FILTER));
        List<SyncClient> clients = Stream.of(
                        "'limit':10,'org.dunmore.weft.gapless':true", "'limit':1001", "'types':['*']")
                .map(timeline ->
                        new SyncClient(alice, room, TestUser.encodeFilter("{'room':{'timeline':{" + timeline + "}}}")))
                .toList();
        List<String> texts = creator.sendTexts(room, "text", 1000);
        partialClient.catchUp();
        assertThat(partialClient.getTexts()).isEqualTo(texts);

        creator.sendText(room, "one more");
        clients.forEach(SyncClient::catchUp);
        assertThat(clients).allMatch(client -> client.getTexts().size() == 1001);
    }

    @Test
    void everyHeldEventIsRedactedAcrossSeveralWindows() {
        SyncClient client = new SyncClient(alice, room, TestUser.encodeFilter(LIMIT_FILTER));
        List<EventId> heldIds = Stream.generate(() -> creator.sendText(room, "secret"))
                .limit(600)
                .toList();
        client.catchUp();
        for (EventId heldId : heldIds) {
            creator.redactEvent(room, heldId);
            creator.sendTexts(room, "text", 2);
            creator.setState(room, "org.example.note", heldId.toString(), "{}");
        }

        assertThat(client.catchUp()).isGreaterThan(1);
        assertThat(client.getTexts()).doesNotContain("secret");
        client.assertStateIsCurrent();
    }

    @Test
    void windowEndsAtTheUsersRemoval() {
        SyncClient client = new SyncClient(alice, room, TestUser.encodeFilter(LIMIT_FILTER));
        creator.sendTexts(room, "text", 1100);
        EventId ban = creator.setMembership(room, alice, "ban");
        creator.sendText(room, "secret");

        assertThat(client.catchUp()).isOne();
        assertThat(client.section).isEqualTo("leave");
        assertThat(client.getTexts()).hasSize(9).endsWith("text1099");
        assertThat(TestUser.listIds(client.timeline)).endsWith(ban.toString());
    }

    private void assertWindowEndsTheHistory(SyncClient client) {
        JsonNode timeline = client.lastRoom.get("timeline");
        List<JsonNode> events =
                new ArrayList<>(alice.readPages(room, timeline.get("prev_batch").stringValue(), "dir=b&limit=1000")
                        .reversed());
        timeline.get("events").forEach(events::add);
        assertThat(TestUser.listTexts(events)).isEqualTo(alice.readTexts(room));
    }
}
