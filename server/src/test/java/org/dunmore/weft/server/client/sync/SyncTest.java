package org.dunmore.weft.server.client.sync;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.EvictedHistory;
import org.dunmore.weft.core.graph.FetchedChunks;
import org.dunmore.weft.core.graph.HistoryChunk;
import org.dunmore.weft.core.graph.Pack;
import org.dunmore.weft.core.graph.PackBuilder;
import org.dunmore.weft.core.graph.PackImport;
import org.dunmore.weft.federation.RoomGateway;
import org.dunmore.weft.server.client.fixture.SyncClient;
import org.dunmore.weft.server.client.fixture.TestServer;
import org.dunmore.weft.server.client.fixture.TestUser;
import org.dunmore.weft.server.client.fixture.TwoServerRoom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

class SyncTest extends TwoServerRoom {
    /** Bug table row 4: late events reach an existing token, in pages and with no gap. */
    @ParameterizedTest
    @ValueSource(strings = {"zstd", "gzip", "identity"})
    void lateEventsReachAnExistingTokenInPages(String coding) {
        west.acceptEncoding = coding;
        SyncClient client = new SyncClient(alice, room);
        SyncClient sharingClient = new SyncClient(creator, room);
        List<String> expected = new ArrayList<>(alice.sendTexts(room, "west", 5));
        expected.addAll(bob.sendTexts(room, "x".repeat(300), 6000));
        client.catchUp();
        healServers();
        west.userData.transactionIdsByPosition.put(
                west.getRoom(room).findPosition(alice.sendText(room, "own")), "t\"1");
        expected.add("own");
        expected.addAll(creator.sendTexts(room, "more", 300));

        assertThat(client.catchUp()).isGreaterThan(2);
        sharingClient.catchUp();
        assertThat(client.getTexts()).isEqualTo(expected);
        assertThat(sharingClient.getTexts()).isEqualTo(expected);
        assertThat(client.limitedCount).isZero();
        assertThat(client.compressedCount > 0).isEqualTo(!coding.equals("identity"));
        assertThat(client.timeline)
                .filteredOn(event ->
                        event.at("/unsigned/transaction_id").stringValue("").equals("t\"1"))
                .hasSize(1);
        assertThat(sharingClient.timeline.toString()).doesNotContain("transaction_id");
    }

    /** Bug table row 9: a message that overtakes its sender's join waits for it, and is then shown after it. */
    @Test
    void messageThatOvertakesTheJoinIsShownAfterIt() {
        SyncClient client = new SyncClient(alice, room);
        TestUser dave = east.getUser("dave");
        EventId join = dave.joinRoom(room);
        EventId message = dave.sendText(room, "hello");
        int length = east.getRoom(room).getLength();
        Pack overtaking = PackBuilder.buildPack(east.getRoom(room), length - 1, length, 1, _ -> false)
                .pack();
        assertThat(new PackImport(west.rooms, west.getRoom(room), overtaking, TestServer.AUTHORITY.getTrustRoot())
                        .resolveReferences())
                .isEqualTo(PackImport.Resolution.MISSING_PARENTS);
        assertThat(client.catchUp()).isZero();

        west.pullPrefix(east, room, length - 1);
        west.importPack(room, overtaking);
        client.catchUp();
        assertThat(TestUser.listIds(client.timeline)).endsWith(join.toString(), message.toString());
    }

    /** Bug table row 13: a client learns that a merge reverted state, with and without {@code state_after}. */
    @ParameterizedTest
    @ValueSource(strings = {"", "&use_state_after=true"})
    void reportsStateThatAMergeReverted(String query) {
        creator.setLevel(room, bob, 50);
        creator.setState(room, "m.room.topic", "", "{'topic':'original'}");
        healServers();
        List<SyncClient> clients =
                new ArrayList<>(List.of(new SyncClient(alice, room, query), new SyncClient(carol, room, query)));
        creator.setLevel(room, bob, 0);
        bob.setState(room, "m.room.topic", "", "{'topic':'reverted'}");
        bob.setState(room, "m.room.name", "", "{'name':'removed'}");
        clients.forEach(SyncClient::catchUp);
        healServers();
        clients.add(new SyncClient(creator, room, query));

        for (SyncClient client : clients) {
            client.catchUp();
            assertThat(client.stateByKey
                            .get("m.room.topic/")
                            .at("/content/topic")
                            .stringValue())
                    .isEqualTo("original");
            assertThat(client.stateByKey.toString()).doesNotContain("\"content\":{\"name\"");
            client.assertStateIsCurrent();
        }
    }

    @Test
    void busyLongPollGetsTheEventsOfOneIntervalTogether() {
        CompletableFuture<TestUser.Reply> first = startLongPoll(new SyncClient(alice, room).token);
        creator.sendText(room, "first");
        west.runTasks();
        assertThat(first).isDone();

        CompletableFuture<TestUser.Reply> second =
                startLongPoll(first.join().body().get("next_batch").stringValue());
        for (String text : List.of("second", "third")) {
            creator.sendText(room, text);
            west.runTasks();
        }
        west.advanceSeconds(1);
        assertThat(TestUser.listTexts(second.getNow(null).body().at("/rooms/join/" + room + "/timeline/events")))
                .containsExactly("second", "third");
    }

    @Test
    void intervalAlsoHoldsEventsThatArriveWithTheRequest() {
        CompletableFuture<TestUser.Reply> first = startLongPoll(new SyncClient(alice, room).token);
        creator.sendText(room, "first");
        west.runTasks();

        west.beforeNextTasks = () -> creator.sendText(room, "second");
        CompletableFuture<TestUser.Reply> second =
                startLongPoll(first.join().body().get("next_batch").stringValue());
        assertThat(second).isNotDone();
        west.advanceSeconds(1);
        assertThat(second).isDone();
    }

    @Test
    void longPollsOfOneUserKeepTheirOwnTimeoutsAndAllWake() {
        String token = new SyncClient(alice, room).token;
        List<CompletableFuture<TestUser.Reply>> longPolls = List.of(startLongPoll(token), startLongPoll(token));
        CompletableFuture<TestUser.Reply> shortPoll = alice.startRequest("/sync?timeout=2000&since=" + token);
        CompletableFuture<TestUser.Reply> mediumPoll = alice.startRequest("/sync?timeout=5000&since=" + token);
        west.advanceSeconds(3);
        assertThat(shortPoll).isDone();
        assertThat(mediumPoll).isNotDone();
        west.advanceSeconds(3);
        assertThat(mediumPoll).isDone();
        assertThat(longPolls).noneMatch(CompletableFuture::isDone);

        creator.sendText(room, "hello");
        west.runTasks();
        assertThat(longPolls)
                .allMatch(poll -> poll.getNow(null).body().toString().contains("hello"));
    }

    @Test
    void otherRoomsAreDeliveredWhileACatchUpPausesTheBacklog() {
        RoomId quietRoom = creator.createRoom(alice);
        SyncClient client = new SyncClient(alice, room);
        List<String> expected = creator.sendTexts(room, "x".repeat(300), 6000);
        west.catchUpState = RoomGateway.CatchUpState.IMPORTING;
        client.syncOnce();

        CompletableFuture<TestUser.Reply> poll = startLongPoll(client.token);
        assertThat(poll).isNotDone();
        creator.sendText(quietRoom, "urgent");
        west.runTasks();
        JsonNode response = poll.getNow(null).assertOk();
        assertThat(response.at("/rooms/join").propertyNames()).containsExactly(quietRoom.toString());

        client.token = response.get("next_batch").stringValue();
        poll = startLongPoll(client.token);
        west.catchUpState = RoomGateway.CatchUpState.NONE;
        west.advanceSeconds(1);
        assertThat(poll.getNow(null).assertOk().at("/rooms/join").propertyNames())
                .containsExactly(room.toString());
        client.catchUp();
        assertThat(client.getTexts()).isEqualTo(expected);
    }

    private CompletableFuture<TestUser.Reply> startLongPoll(String token) {
        return alice.startRequest("/sync?timeout=30000&since=" + token);
    }

    /** The reader's own messages are rendered one by one, which takes many slices. The server's clock stands still. */
    @Test
    void pageIsLimitedByItsSizeAndNotByOneSlice() {
        SyncClient client = new SyncClient(alice, room);
        List<String> expected = alice.sendTexts(room, "own", 8000);

        client.syncOnce();

        assertThat(client.timeline.toString().length()).isBetween(PageSizes.MIN_BYTES, 2 * PageSizes.MIN_BYTES);
        client.catchUp();
        assertThat(client.getTexts()).isEqualTo(expected);
    }

    /** {@code SyncBatch.resumePage} reads the clock before each further slice, so the clock starts the heal. */
    @Test
    void stateThatAHealDropsBetweenTwoSlicesOfAPageIsRemoved() {
        creator.setState(room, "m.room.power_levels", "", "{'users':{'" + alice.id() + "':50,'" + bob.id() + "':75}}");
        healServers();
        alice.setState(room, "m.room.topic", "", "{'topic':'dropped'}");
        SyncClient client = new SyncClient(creator, room);
        bob.setMembership(room, alice, "ban");
        creator.sendTexts(room, "own", 8000);
        long nowMillis = west.getMonotonicMillis();
        west.monotonicClock = () -> {
            if (StackWalker.getInstance()
                    .walk(frames ->
                            frames.anyMatch(frame -> frame.getMethodName().equals("resumePage")))) {
                west.monotonicClock = () -> nowMillis;
                west.pullFrom(east, room);
            }
            return nowMillis;
        };

        client.syncOnce();
        west.pullFrom(east, room);
        client.catchUp();

        assertThat(creator.get(room, "/state").assertOk().toString()).doesNotContain("dropped");
        client.assertStateIsCurrent();
    }

    @Test
    void pageHasTheCachedPartOfEvictedHistoryAndEndsBeforeTheRest() {
        SyncClient client = new SyncClient(alice, room);
        alice.sendTexts(room, "own", 8 * EvictedHistory.SEGMENT_LENGTH);
        FetchedChunks cache = west.rooms.getFetchedChunks();
        cache.setFetcher(_ -> new CompletableFuture<>());
        EvictedHistory history = west.getRoom(room).getEvictedHistory();
        for (int index = 0; index < 6; index++) {
            EvictedHistory.Plan plan = history.planEviction(index * EvictedHistory.SEGMENT_LENGTH);
            assertThat(history.evictSegment(plan)).isTrue();
            for (HistoryChunk.Sealed chunk : index < 5 ? plan.chunks() : List.<HistoryChunk.Sealed>of()) {
                cache.addChunk(
                        chunk.reference(),
                        requireNonNull(HistoryChunk.openChunk(chunk.reference(), chunk.ciphertext())));
            }
        }

        client.syncOnce();

        assertThat(client.timeline
                        .getLast()
                        .at("/unsigned/org.dunmore.weft.arrival_index")
                        .intValue())
                .isEqualTo(5 * EvictedHistory.SEGMENT_LENGTH - 1);
    }

    @Test
    void backlogOfOneRoomDoesNotDelayAnother() {
        RoomId quietRoom = creator.createRoom(alice);
        SyncClient client = new SyncClient(alice, quietRoom);
        creator.sendTexts(room, "x".repeat(60_000), 40);
        creator.sendText(quietRoom, "urgent");
        JsonNode response = alice.get("/sync?since=" + client.token).assertOk();

        assertThat(TestUser.listTexts(response.at("/rooms/join/" + quietRoom + "/timeline/events")))
                .containsExactly("urgent");
        assertThat(response.toString().length()).isLessThan(1_200_000);
    }

    @Test
    void longPollWakesOnlyForItsOwnRoomsAndEndsAtTheTimeout() {
        RoomId otherRoom = creator.createRoom();
        String path = "/sync?timeout=30000&since=" + new SyncClient(alice, room).token;
        CompletableFuture<TestUser.Reply> poll = alice.startRequest(path);
        creator.sendText(otherRoom, "elsewhere");
        west.advanceSeconds(29);
        assertThat(poll).isNotDone();
        west.advanceSeconds(1);
        assertThat(poll.getNow(null).assertOk().at("/rooms/join")).isEmpty();

        poll = alice.startRequest(path);
        creator.sendText(room, "update");
        west.runTasks();
        assertThat(TestUser.listTexts(poll.getNow(null).assertOk().at("/rooms/join/" + room + "/timeline/events")))
                .containsExactly("update");
    }

    @Test
    void longPollWakesForAnInviteAndForAccountData() {
        RoomId otherRoom = creator.createRoom();
        CompletableFuture<TestUser.Reply> poll =
                alice.startRequest("/sync?timeout=30000&since=" + new SyncClient(alice, room).token);
        creator.setMembership(otherRoom, alice, "invite");
        west.runTasks();
        JsonNode response = poll.getNow(null).assertOk();
        assertThat(response.at("/rooms/invite/" + otherRoom + "/invite_state/events")
                        .toString())
                .contains("m.room.create", "\"invite\"")
                .doesNotContain("event_id");

        poll = alice.startRequest(
                "/sync?timeout=30000&since=" + response.get("next_batch").stringValue());
        assertThat(poll).isNotDone();
        west.userData.accountData.add(TestServer.toJson("{'type':'m.direct','content':{}}"));
        west.api.handleAccountData(alice.id(), null);
        west.runTasks();
        assertThat(poll.getNow(null)
                        .assertOk()
                        .at("/account_data/events/0/type")
                        .stringValue())
                .isEqualTo("m.direct");
    }

    @Test
    void longPollOfARevokedTokenGetsNoEvents() {
        CompletableFuture<TestUser.Reply> poll =
                alice.startRequest("/sync?timeout=30000&since=" + new SyncClient(alice, room).token);
        west.userData.revokedTokens.add(alice.id());
        creator.sendText(room, "secret");
        west.runTasks();

        poll.getNow(null).assertError(401, "M_UNKNOWN_TOKEN");
    }

    @Test
    void remoteInviteAppearsOnceAndEndsInTheLeaveSection() {
        RoomId remoteRoom = bob.createRoom();
        SyncClient client = new SyncClient(alice, remoteRoom);
        EventBody name = new EventBody(bob.id(), "m.room.name", "", "{\"name\":".getBytes(UTF_8));
        CompletableFuture<TestUser.Reply> poll = alice.startRequest("/sync?timeout=30000&since=" + client.token);
        west.remoteInvites.add(new RoomGateway.RemoteInvite(remoteRoom, EventId.ZERO, List.of(name)));
        west.inviteListeners.forEach(listener -> listener.accept(alice.id()));
        west.runTasks();
        assertThat(poll).isDone();
        assertThat(client.catchUp()).isOne();
        assertThat(client.lastRoom.at("/invite_state/events/0/content").toString())
                .isEqualTo("{}");

        west.remoteInvites.clear();
        assertThat(client.catchUp()).isOne();
        assertThat(client.section).isEqualTo("leave");
        assertThat(client.timeline.getLast().at("/content/membership").stringValue())
                .isEqualTo("leave");
    }

    @Test
    void deliversEverythingBetweenAJoinAndABanThatHappenedBetweenTwoSyncs() {
        TestUser dave = west.getUser("dave");
        SyncClient client = new SyncClient(dave, room);
        dave.joinRoom(room);
        List<String> expected = alice.sendTexts(room, "text", 50);
        EventId ban = creator.setMembership(room, dave, "ban");
        alice.sendText(room, "secret");
        creator.setState(room, "m.room.topic", "", "{'topic':'secret'}");
        client.catchUp();

        assertThat(client.getTexts()).isEqualTo(expected);
        assertThat(client.section).isEqualTo("leave");
        assertThat(TestUser.listIds(client.timeline)).endsWith(ban.toString()).doesNotHaveDuplicates();
        assertThat(client.stateByKey).doesNotContainKey("m.room.topic/");
        assertThat(new SyncClient(dave, room).section).isEqualTo("none");
        assertThat(new SyncClient(dave, room, TestUser.encodeFilter("{'room':{'include_leave':true}}")).getTexts())
                .endsWith("text49");
    }

    @Test
    void rejoinDuringTheBacklogOfAKickLeavesNoGap() {
        SyncClient client = new SyncClient(carol, room);
        List<String> expected = new ArrayList<>(bob.sendTexts(room, "concurrent", 5));
        expected.addAll(alice.sendTexts(room, "x".repeat(60_000), 40));
        creator.setMembership(room, carol, "leave");
        healServers();
        client.syncOnce();
        assertThat(client.section).isEqualTo("join");
        carol.joinRoom(room);
        client.catchUp();

        assertThat(client.getTexts().equals(expected)).isTrue();
        assertThat(client.limitedCount).isZero();
        client.assertStateIsCurrent();
    }

    @Test
    void largeStateArrivesOverSeveralResponses() {
        for (int index = 0; index < 60; index++) {
            creator.setState(room, "org.example.note", "key" + index, "{'text':'" + "x".repeat(60_000) + "'}");
        }
        creator.setState(room, "m.room.name", "", "{'name':'Camp'}");
        alice.sendTexts(room, "text", 20);
        JsonNode firstState = alice.get("/sync").assertOk().at("/rooms/join/" + room + "/state/events");

        assertThat(firstState.toString()).hasSizeLessThan(1_200_000).contains("Camp");
        new SyncClient(alice, room).assertStateIsCurrent();
    }

    @Test
    void appliesFiltersAndLoadsMembersLazily() {
        bob.sendText(room, "first");
        healServers();
        SyncClient client = new SyncClient(
                alice,
                room,
                TestUser.encodeFilter(
                        "{'room':{'state':{'lazy_load_members':true},'timeline':{'limit':1,'types':['m.*.mes*'],'not_senders':['"
                                + creator.id() + "']}}}"));
        assertThat(client.getTexts()).containsExactly("first");
        assertThat(client.lastRoom.at("/summary/m.joined_member_count").intValue())
                .isEqualTo(4);

        TestUser dave = west.getUser("dave");
        IntStream.range(0, 8).forEach(index -> west.getUser("user" + index).joinRoom(room));
        dave.joinRoom(room);
        creator.sendText(room, "filtered");
        creator.setState(room, "m.room.topic", "", "{'topic':'new'}");
        client.catchUp();
        assertThat(client.timeline).hasSize(1);
        assertThat(client.stateByKey).containsKey("m.room.topic/");

        SyncClient lazyClient = new SyncClient(
                alice,
                room,
                TestUser.encodeFilter("{'room':{'state':{'lazy_load_members':true},'timeline':{'limit':1}}}"));
        assertThat(lazyClient.stateByKey)
                .containsKey("m.room.member/" + alice.id())
                .doesNotContainKey("m.room.member/" + dave.id());
        dave.sendText(room, "second");
        lazyClient.catchUp();
        assertThat(lazyClient.stateByKey).containsKey("m.room.member/" + dave.id());
    }

    @Test
    void lazyClientGetsEveryMemberOnceInALongBacklog() {
        IntStream.range(0, 20).forEach(index -> west.getUser("user" + index).joinRoom(room));
        creator.sendTexts(room, "text", 10);
        SyncClient client = new SyncClient(
                alice,
                room,
                TestUser.encodeFilter(
                        "{'room':{'timeline':{'org.dunmore.weft.gapless':true},'state':{'lazy_load_members':true}}}"));
        west.getUser("user19").sendTexts(room, "x".repeat(1000), 1500);
        client.catchUp();

        client.assertStateIsCurrent();
        assertThat(client.lastRoom.at("/state/events")).isEmpty();
    }

    @Test
    void sharedChunksRespectFiltersRedactionsAndState() {
        String filter = TestUser.encodeFilter("{'room':{'timeline':{'not_senders':['" + carol.id() + "']}}}");
        SyncClient filteringClient = new SyncClient(alice, room, filter);
        List<SyncClient> clients = List.of(
                new SyncClient(creator, room),
                new SyncClient(alice, room, "&use_state_after=true"),
                new SyncClient(alice, room));
        bob.sendTexts(room, "bob", 300);
        EventId target = carol.sendText(room, "carol");
        east.getUser("dave").joinRoom(room);
        bob.sendTexts(room, "bob", 600);
        healServers();
        clients.get(0).catchUp();
        clients.get(1).catchUp();
        filteringClient.catchUp();
        creator.redactEvent(room, target);
        clients.get(2).catchUp();

        assertThat(clients.get(1).getTexts()).hasSize(901).contains("carol");
        assertThat(clients.get(1)
                        .lastRoom
                        .at("/unread_notifications/notification_count")
                        .intValue())
                .isEqualTo(901);
        assertThat(filteringClient.getTexts()).hasSize(900).doesNotContain("carol");
        assertThat(clients.get(2).timeline.toString()).contains("redacted_because");
        clients.forEach(SyncClient::assertStateIsCurrent);
    }

    @Test
    void refusesInvalidParameters() {
        String token = new SyncClient(creator, room).token;
        for (String query : List.of(
                "since=x",
                "since=s",
                "since=t",
                "since=t!",
                "since=" + token,
                "filter=7",
                "filter={",
                "timeout=-1",
                "full_state=1",
                "set_presence=busy",
                TestUser.encodeFilter("{'room':{'rooms':7}}"))) {
            alice.get("/sync?" + query).assertError(400, "M_INVALID_PARAM");
        }
    }

    @Test
    void mutatedTokensAreRefusedOrResynchronize() {
        alice.sendText(room, "text");
        byte[] token = Base64.getUrlDecoder().decode(new SyncClient(alice, room).token.substring(1));
        Random random = new Random(1);
        for (int attempt = 0; attempt < 3000; attempt++) {
            byte[] mutated =
                    Arrays.copyOf(token, attempt % 5 == 0 ? 1 + random.nextInt(token.length - 1) : token.length);
            int index = random.nextInt(mutated.length);
            mutated[index] ^= (byte) (1 + random.nextInt(255));
            TestUser.Reply reply = alice.get(
                    "/sync?since=t" + Base64.getUrlEncoder().withoutPadding().encodeToString(mutated));
            if (index < Long.BYTES && mutated.length == token.length) {
                assertThat(TestUser.listTexts(reply.assertOk().at("/rooms/join/" + room + "/timeline/events")))
                        .containsExactly("text");
            } else {
                reply.assertError(400, "M_INVALID_PARAM");
            }
        }
    }
}
