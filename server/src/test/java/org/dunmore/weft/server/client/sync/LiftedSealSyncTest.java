package org.dunmore.weft.server.client.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.server.client.fixture.SyncClient;
import org.dunmore.weft.server.client.fixture.TestServer;
import org.dunmore.weft.server.client.fixture.TestUser;
import org.dunmore.weft.server.client.fixture.TwoServerRoom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What /sync gives when a provisional seal of Bob ends. East never fetches West's events, so all of Bob's ignore his ban. */
class LiftedSealSyncTest extends TwoServerRoom {
    private final TestServer north = new TestServer("north.test");
    private final TestUser moderator = north.getUser("moderator");
    private EventId ban;

    @BeforeEach
    void banBob() {
        north.pullFrom(west, room);
        moderator.joinRoom(room);
        west.pullFrom(north, room);
        creator.setLevel(room, moderator, 100);
        ban = creator.setMembership(room, bob, "ban");
        north.pullFrom(west, room);
    }

    @Test
    void concurrentLiftsDeliverAMessageOnce() {
        SyncClient client = new SyncClient(alice, room);
        int initialLimitCount = client.limitedCount;
        setSeal(creator, true);
        north.pullFrom(west, room);
        List<String> texts = sendFromBob("void", 3);
        client.catchUp();
        setSeal(creator, false);
        client.catchUp();
        north.wallMillis = west.wallMillis + 1000;
        setSeal(moderator, false);
        west.pullFrom(north, room);
        client.catchUp();

        assertThat(client.getTexts()).isEqualTo(texts);
        assertThat(client.limitedCount).isEqualTo(initialLimitCount);
    }

    /** The lift is listed in several slices, and its messages need several pages. */
    @Test
    void largeLiftReachesEachClientOnceAndAheadOfLaterMessages() {
        SyncClient earlyClient = new SyncClient(alice, room);
        SyncClient liveClient = new SyncClient(alice, room);
        setSeal(creator, true);
        List<String> texts = new ArrayList<>(sendFromBob("x".repeat(300), 7000));
        liveClient.catchUp();
        setSeal(creator, false);
        texts.addAll(alice.sendTexts(room, "later", 1));
        earlyClient.syncOnce();
        SyncClient newClient = new SyncClient(alice, room);
        for (int index = 0; index < 10; index++) {
            earlyClient.catchUp();
            liveClient.catchUp();
        }

        assertThat(earlyClient.getTexts()).isEqualTo(texts);
        assertThat(liveClient.getTexts()).isEqualTo(texts);
        assertThat(TestUser.listIds(newClient.timeline)).hasSize(10).doesNotHaveDuplicates();
    }

    /** A rejoin reads all retractions again, and many of them need several responses. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1000})
    void rejoinRepeatsNoLiftedMessage(int retractionCount) {
        creator.setSeal(room, "user:" + carol.id(), true);
        carol.sendTexts(room, "sealed", retractionCount);
        west.pullFrom(east, room);
        SyncClient client = new SyncClient(alice, room);
        setSeal(creator, true);
        List<String> texts = sendFromBob("void", 3);
        client.catchUp();
        setSeal(creator, false);
        client.catchUp();
        alice.setMembership(room, alice, "leave");
        client.catchUp();
        alice.joinRoom(room);
        client.catchUp();

        assertThat(client.getTexts()).isEqualTo(texts);
    }

    /** With {@code timelineSupport}, matrix-js-sdk keeps a redacted event across a limited timeline. */
    @Test
    @ExpectedToFail(
            value = "a provisional seal causes a synthetic redaction, which its lift cannot undo",
            withExceptions = AssertionError.class)
    void liftedMessageHasNoRedactionInAnyTimeline() {
        SyncClient client = new SyncClient(alice, room);
        setSeal(moderator, true);
        List<String> texts = sendFromBob("shown", 1);
        client.catchUp();
        west.pullFrom(north, room);
        client.catchUp();
        setSeal(moderator, false);
        west.pullFrom(north, room);
        client.catchUp();

        assertThat(alice.readTexts(room)).isEqualTo(texts);
        assertThat(client.timeline).as("redactions").noneMatch(event -> event.has("redacts"));
    }

    @Test
    @ExpectedToFail(
            value = "a token does not tell whether its client passed the message before or during the seal",
            withExceptions = AssertionError.class)
    void gaplessClientGetsALiftedMessageThatArrivedBeforeTheSeal() {
        SyncClient client = new SyncClient(alice, room);
        setSeal(moderator, true);
        List<String> texts = sendFromBob("shown", 1);
        new SyncClient(creator, room).catchUp();
        west.pullFrom(north, room);
        client.catchUp();
        setSeal(moderator, false);
        west.pullFrom(north, room);
        client.catchUp();

        assertThat(client.getTexts()).isEqualTo(texts);
    }

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, 40);
    }

    /** North writes the seals and lifts, so West may show a message first. Each client syncs at its own times. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void clientsGetNoMessageTwiceAndMissNoneWithoutALimitedTimeline(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        List<SyncClient> clients =
                List.of(new SyncClient(alice, room), new SyncClient(alice, room), new SyncClient(alice, room));
        int initialLimitCount = clients.getFirst().limitedCount;
        clients.forEach(client -> client.fillsGaps = true);
        List<String> texts = new ArrayList<>();
        boolean isSealed = false;
        for (int step = 0; step < 40; step++) {
            switch (random.nextInt(8)) {
                case 0, 1 -> texts.addAll(sendFromBob("step" + step + "-", 2));
                case 2 -> {
                    isSealed = !isSealed;
                    setSeal(moderator, isSealed);
                }
                case 3 -> west.pullFrom(north, room);
                case 4 -> west.restartServer(west.copyStore());
                default -> clients.get(random.nextInt(clients.size())).syncOnce();
            }
        }
        setSeal(moderator, false);
        west.pullFrom(north, room);

        assertThat(alice.readTexts(room)).isEqualTo(texts);
        for (SyncClient client : clients) {
            client.catchUp();
            assertThat(TestUser.listIds(client.timeline.stream()
                            .filter(event -> !event.has("redacts"))
                            .toList()))
                    .doesNotHaveDuplicates();
            if (client.limitedCount == initialLimitCount) {
                assertThat(client.getTexts()).containsExactlyInAnyOrderElementsOf(texts);
            }
            List<String> heldTexts = new ArrayList<>(client.getTexts());
            heldTexts.addAll(TestUser.listTexts(client.gapEvents));
            assertThat(heldTexts).as("the timeline and its filled gaps").containsAll(texts);
        }
    }

    private List<String> sendFromBob(String prefix, int count) {
        List<String> texts = bob.sendTexts(room, prefix, count);
        west.pullFrom(east, room);
        return texts;
    }

    private void setSeal(TestUser sender, boolean isSealed) {
        sender.setState(
                room,
                EventTypes.SEAL,
                "user:" + bob.id(),
                "{'sealed':" + isSealed + ",'automatic':true,'ignored_event':'" + ban + "'}");
    }
}
