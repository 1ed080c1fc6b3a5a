package org.dunmore.weft.server.client.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.store.MemoryStore;
import org.dunmore.weft.server.client.fixture.SyncClient;
import org.dunmore.weft.server.client.fixture.TestServer;
import org.dunmore.weft.server.client.fixture.TestUser;
import org.dunmore.weft.server.client.fixture.TwoServerRoom;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

@Tag("slow")
class SlidingSyncTest extends TwoServerRoom {
    private static final String ALL_STATE = "['*','*']";

    private final SlidingClient client = new SlidingClient(alice, formatList(0, 2, ALL_STATE));

    @Test
    void rangeHasTheLatestRoomsAndGrowsWithoutRepeatingThem() {
        RoomId second = alice.createRoom();
        RoomId third = alice.createRoom();
        alice.sendTexts(second, "m", 3);
        JsonNode response = client.syncOnce();
        assertThat(response.at("/lists/all/count").intValue()).isEqualTo(3);
        assertThat(response.get("rooms").propertyNames()).containsExactly(second.toString());
        assertThat(client.getTexts(second)).containsExactly("m1", "m2");
        client.body = formatList(1, 2, ALL_STATE);
        assertThat(client.syncOnce().get("rooms").propertyNames()).containsExactly(third.toString());
        assertThat(client.syncOnce().get("rooms")).isEmpty();
    }

    @Test
    void longPollReturnsOnlyTheDeltaAndRepeatsItForTheSamePosition() {
        client.catchUp();
        CompletableFuture<TestUser.Reply> poll = client.startRequest(30_000);
        assertThat(poll).isNotDone();
        creator.sendText(room, "live");
        west.advanceSeconds(1);
        JsonNode delta = poll.resultNow().assertOk().get("rooms").get(room.toString());
        assertThat(TestUser.listTexts(delta.get("timeline"))).containsExactly("live");
        assertThat(delta.propertyNames()).doesNotContain("initial", "heroes");
        assertThat(delta.get("required_state")).isEmpty();
        assertThat(delta.get("num_live").intValue()).isEqualTo(1);
        assertThat(delta.get("notification_count").intValue()).isEqualTo(1);
        assertThat(client.syncRoom(room)).isEqualTo(delta);
    }

    @Test
    void subscriptionExpandsTheTimelineAndTheStateAndIsSticky() {
        bob.sendTexts(room, "m", 4);
        healServers();
        client.body = formatList(0, 1, "['m.room.member','$LAZY'],['m.room.member','$ME']");
        assertThat(client.syncRoom(room).get("required_state").findValuesAsString("state_key"))
                .containsExactlyInAnyOrder(alice.id(), bob.id());
        client.body = "{'room_subscriptions':{'" + room + "':{'timeline_limit':3,'required_state':[['*','*']]}}}";
        JsonNode expanded = client.syncRoom(room);
        assertThat(TestUser.listTexts(expanded.get("timeline"))).containsExactly("m1", "m2", "m3");
        assertThat(TestUser.listTexts(
                        alice.readPages(room, expanded.get("prev_batch").stringValue(), "dir=b")))
                .containsExactly("m0");
        assertStateIsCurrent();
        client.body = "{}";
        creator.sendText(room, "subscribed");
        assertThat(TestUser.listTexts(client.syncRoom(room).get("timeline"))).containsExactly("subscribed");
        client.body = "{'unsubscribe_rooms':['" + room + "']}";
        creator.sendText(room, "unsubscribed");
        assertThat(client.syncOnce().get("rooms")).isEmpty();
    }

    /** A client repeats all its subscriptions in one request after its connection has expired. */
    @Test
    void requestWithTooManySubscriptionsKeepsTheLastOnes() {
        List<RoomId> roomIds = Stream.generate(alice::createRoom)
                .limit(SlidingRequest.MAX_SUBSCRIPTIONS + 2)
                .toList();
        client.body = roomIds.stream()
                .map(id -> "'" + id + "':{}")
                .collect(Collectors.joining(",", "{'room_subscriptions':{", "}}"));

        assertThat(client.syncOnce().get("rooms").propertyNames())
                .containsExactlyInAnyOrderElementsOf(
                        roomIds.stream().skip(2).map(RoomId::toString).toList());
    }

    @Test
    void subscriptionRevealsNoRoomThatTheUserNeverJoined() {
        RoomId other = creator.createRoom();
        RoomId banned = creator.createRoom();
        creator.setMembership(banned, alice, "ban");
        client.body = "{'room_subscriptions':{'" + other + "':{'timeline_limit':5},'" + banned
                + "':{'timeline_limit':5},'!a:b':{}}}";
        assertThat(client.syncOnce().get("rooms")).isEmpty();
    }

    @Test
    void inviteJoinAndLeaveArriveOutsideTheRange() {
        client.catchUp();
        RoomId other = creator.createRoom();
        creator.setMembership(other, alice, "invite");
        assertThat(client.syncRoom(other).get("invite_state").findValuesAsString("membership"))
                .contains("invite");
        alice.joinRoom(other);
        assertThat(client.syncRoom(other).get("initial").booleanValue()).isTrue();
        alice.setMembership(room, alice, "leave");
        creator.sendText(room, "secret");
        JsonNode response = client.syncOnce();
        assertThat(response.get("rooms")
                        .get(room.toString())
                        .get("required_state")
                        .findValuesAsString("membership"))
                .contains("leave");
        assertThat(response.toString()).doesNotContain("secret");
        assertThat(response.at("/lists/all/count").intValue()).isEqualTo(1);
        creator.sendText(room, "secret");
        assertThat(client.syncOnce().get("rooms")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"invite", "knock", "expired", "rejoin"})
    void joinThatEndsASentInviteOrKnockArrivesOutsideTheRange(String variant) {
        RoomId other = creator.createRoom();
        if (variant.equals("rejoin")) {
            alice.joinRoom(other);
            client.catchUp();
            alice.setMembership(other, alice, "leave");
        }
        if (variant.equals("knock")) {
            creator.setState(other, "m.room.join_rules", "", "{'join_rule':'knock'}");
            alice.setMembership(other, alice, "knock");
        } else {
            creator.setMembership(other, alice, "invite");
        }
        client.catchUp();
        if (variant.equals("expired")) {
            client.position += "0";
        } else if (variant.equals("knock")) {
            creator.setMembership(other, alice, "invite");
        }

        alice.joinRoom(other);
        creator.sendText(room, "moves this room to index 0");

        assertThat(client.syncRoom(other).path("membership").asString("")).isEqualTo("join");
        creator.sendText(other, "outside the range");
        creator.sendText(room, "moves this room to index 0");
        assertThat(client.syncOnce().get("rooms").propertyNames()).containsExactly(room.toString());
        alice.setMembership(other, alice, "leave");
        assertThat(client.syncRoom(other).path("membership").asString("")).isEqualTo("leave");
    }

    @Test
    void joinsThatExceedOneResponseAllEndTheirInvites() {
        client.body = "{'lists':{'invites':{'filters':{'is_invite':true},'timeline_limit':50}}}";
        List<RoomId> roomIds = Stream.generate(creator::createRoom).limit(3).toList();
        for (RoomId roomId : roomIds) {
            creator.setMembership(roomId, alice, "invite");
            creator.sendTexts(roomId, "x".repeat(60_000), 40);
        }
        client.catchUp();

        roomIds.forEach(alice::joinRoom);

        assertThat(client.syncOnce().get("rooms").size()).isBetween(1, 2);
        client.catchUp();
        roomIds.forEach(roomId -> assertThat(client.getTexts(roomId).size()).isPositive());
    }

    @Test
    void newConnectionListsARoomFromWhichTheUserWasBanned() {
        creator.setMembership(room, alice, "ban");
        creator.setState(room, "m.room.name", "", "{'name':'secret'}");
        JsonNode delta = client.syncRoom(room);
        assertThat(delta.get("membership").stringValue()).isEqualTo("ban");
        assertThat(delta.toString()).doesNotContain("secret");
        assertThat(client.syncOnce().get("rooms")).isEmpty();
    }

    @Test
    void descriptionHasNoRedactedName() {
        creator.setLevel(room, bob, 50);
        healServers();
        List<EventId> eventIds = List.of(
                bob.setState(room, "m.room.name", "", "{'name':'secret'}"),
                bob.setState(room, EventTypes.MEMBER, bob.id(), "{'membership':'join','displayname':'secret'}"));
        healServers();
        assertThat(client.syncRoom(room).get("name").stringValue()).isEqualTo("secret");
        eventIds.forEach(eventId -> creator.redactEvent(room, eventId));
        JsonNode delta = client.syncRoom(room);
        assertThat(delta.path("name").isNull()).isTrue();
        assertThat(delta.path("heroes").toString()).contains(bob.id()).doesNotContain("secret");
    }

    @Test
    void filtersSelectRooms() {
        RoomId encrypted = alice.createRoom();
        RoomId parent = alice.createRoom();
        alice.setState(encrypted, "m.room.encryption", "", "{}");
        alice.setState(parent, "m.space.child", encrypted.toString(), "{'via':['west.test']}");
        west.userData.accountData.add(TestServer.toJson("{'type':'m.direct','content':{'@a:b':['" + room + "']}}"));
        Map.of(
                        "'is_dm':true",
                        room,
                        "'is_encrypted':true,'room_types':[null]",
                        encrypted,
                        "'spaces':['" + parent + "']",
                        encrypted,
                        "'is_dm':false,'is_encrypted':false,'not_room_types':['m.space']",
                        parent)
                .forEach((filter, expected) -> assertThat(
                                new SlidingClient(alice, "{'lists':{'a':{'filters':{" + filter + "}}}}")
                                        .syncOnce()
                                        .get("rooms")
                                        .propertyNames())
                        .as(filter)
                        .containsExactly(expected.toString()));
    }

    @Test
    void listsThatNameOver100SpacesAreRefused() {
        client.body = IntStream.rangeClosed(0, 50)
                .mapToObj(index -> "'%d':{'filters':{'spaces':['%s','%s']}}"
                        .formatted(
                                index,
                                new RoomId(new EventId(index, 0, 0, 0)),
                                new RoomId(new EventId(index, 0, 0, 1))))
                .collect(Collectors.joining(",", "{'lists':{", "}}"));

        client.startRequest(0).resultNow().assertError(400, "M_INVALID_PARAM");
    }

    @Test
    void largeGapGivesAWindowWithTheRedactionsAndTheUnreadCount() {
        EventId heldId = bob.sendText(room, "held");
        healServers();
        client.catchUp();
        bob.redactEvent(room, heldId);
        bob.sendTexts(room, "m", 3000);
        healServers();
        JsonNode delta = client.syncRoom(room);
        assertThat(delta.get("limited").booleanValue()).isTrue();
        assertThat(delta.get("notification_count").intValue()).isEqualTo(3000);
        assertThat(client.getTexts(room)).containsExactly("", "m2998", "m2999");
    }

    @Test
    void expiredConnectionLosesNoEventOfAShortBacklog() {
        EventId heldId = creator.sendText(room, "held");
        client.catchUp();
        creator.redactEvent(room, heldId);
        List<String> texts = creator.sendTexts(room, "m", 30);
        west.restartServer(west.copyStore());
        client.catchUp();
        assertThat(client.expiryCount).isEqualTo(1);
        assertThat(client.getTexts(room))
                .isEqualTo(Stream.concat(Stream.of(""), texts.stream()).toList());
    }

    @Test
    void receiptDoesNotMoveARoomIntoTheRange() {
        RoomId latest = alice.createRoom();
        west.api.handleReceipt(west.getRoom(room));
        assertThat(client.syncOnce().get("rooms").propertyNames()).containsExactly(latest.toString());
    }

    @Test
    void restoreReplacesLostStateAndEndsALostRoom() {
        MemoryStore backup = west.copyStore();
        creator.setState(room, EventTypes.JOIN_RULES, "", "{'join_rule':'invite'}");
        RoomId lost = alice.createRoom();
        client.body = formatList(9, 2, ALL_STATE);
        client.catchUp();
        west.restoreBackup(backup);
        JsonNode response = client.syncOnce();
        assertThat(response.get("org.dunmore.weft.rolled_back").booleanValue()).isTrue();
        assertThat(response.get("rooms").get(lost.toString()).get("membership").stringValue())
                .isEqualTo("leave");
        client.catchUp();
        assertStateIsCurrent();
    }

    @Test
    void connectionsBeyondTheLimitExpireOnlyThoseOfTheSameUser() {
        SlidingClient other = new SlidingClient(creator, "{}");
        other.catchUp();
        client.catchUp();
        for (int index = 0; index < SlidingConnections.MAX_CONNECTIONS_PER_USER; index++) {
            new SlidingClient(alice, "{'conn_id':'c" + index + "'}").catchUp();
        }
        other.catchUp();
        client.catchUp();
        assertThat(List.of(client.expiryCount, other.expiryCount)).containsExactly(1, 0);
        other.position = client.position;
        other.startRequest(0).resultNow().assertError(400, "M_UNKNOWN_POS");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'ranges':[[0]]",
                "'ranges':[[-1,2]]",
                "'required_state':[['a',1]]",
                "'required_state':{}",
                "'filters':{'tags':'a'}"
            })
    void malformedListIsRefused(String property) {
        client.body = "{'lists':{'a':{" + property + "}}}";
        client.startRequest(0).resultNow().assertError(400, "M_INVALID_PARAM");
    }

    /** The room enters and leaves a range of one room, while the server heals, restarts and is restored. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void clientEndsWithTheCurrentStateAndNoRedactedText(int seed) {
        Random random = new Random(seed);
        RoomId other = alice.createRoom();
        creator.setLevel(room, bob, 50);
        healServers();
        MemoryStore backup = west.copyStore();
        List<EventId> messageIds = new ArrayList<>(List.of(bob.sendText(room, "first")));
        for (int step = 0; step < 120; step++) {
            switch (random.nextInt(14)) {
                case 0, 1 -> messageIds.add(bob.sendText(room, "m" + step));
                case 2 -> bob.redactEvent(room, messageIds.get(random.nextInt(messageIds.size())));
                case 3 ->
                    (random.nextBoolean() ? bob : creator)
                            .setState(room, "m.room.topic", "", "{'topic':'" + step + "'}");
                case 4, 5 -> alice.sendText(other, "m" + step);
                case 6, 7 -> healServers();
                case 8 -> west.restartServer(west.copyStore());
                case 9 -> client.body = formatList(0, 1 + random.nextInt(4), ALL_STATE);
                case 10 -> {
                    if (seed % 2 == 0) {
                        healServers();
                        west.restoreBackup(backup);
                        if (random.nextBoolean()) {
                            client.syncOnce();
                        }
                        healServers();
                    }
                }
                default -> client.syncOnce();
            }
        }
        healServers();
        client.body = formatList(1, 1, ALL_STATE);
        client.catchUp();
        assertStateIsCurrent();
        assertThat(client.getTexts(room)).isSubsetOf(alice.readTexts(room));
    }

    static IntStream listSeeds() {
        return IntStream.range(0, 200);
    }

    private void assertStateIsCurrent() {
        SyncClient.assertStateIsCurrent(alice, room, client.getState(room));
    }

    private static String formatList(int lastIndex, int timelineLimit, String requiredState) {
        return "{'lists':{'all':{'ranges':[[0," + lastIndex + "]],'timeline_limit':" + timelineLimit
                + ",'required_state':[" + requiredState + "]}}}";
    }
}
