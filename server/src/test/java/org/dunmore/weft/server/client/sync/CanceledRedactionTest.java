package org.dunmore.weft.server.client.sync;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.view.Contents;
import org.dunmore.weft.server.client.fixture.SyncClient;
import org.dunmore.weft.server.client.fixture.TestServer;
import org.dunmore.weft.server.client.fixture.TestUser;
import org.dunmore.weft.server.client.fixture.TwoServerRoom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** No later or competing state event approves a redaction that a concurrent change has canceled. Bob is a moderator. */
@ParameterizedClass
@EnumSource(
        value = RoomVersion.class,
        names = {"WEFT_1", "WEFT_2"})
class CanceledRedactionTest extends TwoServerRoom {
    private final EventId target = alice.sendText(room, "kept");

    CanceledRedactionTest(RoomVersion version) {
        super(version);
    }

    @BeforeEach
    void promoteModerators() {
        setLevels(creator, 50, 0);
        healServers();
    }

    @ParameterizedTest
    @ValueSource(strings = {"leave", "ban"})
    void rejoinDoesNotApproveRedaction(String removal) {
        creator.setMembership(room, bob, removal);
        bob.redactEvent(room, target);
        healServers();
        creator.setMembership(room, bob, "leave");
        healServers();
        bob.joinRoom(room);

        assertOnlyNewRedactionApplies();
    }

    @ParameterizedTest
    @CsvSource({"1, false", "1, true", "600, false", "600, true"})
    void messageIsUnreadAgainAfterItsRedactionIsCanceled(int messageCount, boolean restarts) {
        List<EventId> messageIds = Stream.generate(() -> creator.sendText(room, "unread"))
                .limit(messageCount)
                .toList();
        healServers();
        TestServer thirdSide = west.forkServer();
        setLevels(thirdSide.getUser("creator"), 0, 0);
        messageIds.forEach(messageId -> bob.redactEvent(room, messageId));
        healServers();
        List<SyncClient> clients = List.of(new SyncClient(alice, room), new SyncClient(alice, room));
        assertThat(clients.getFirst().getUnreadCount()).isZero();

        west.pullFrom(thirdSide, room);
        if (restarts) {
            west.restartServer(west.store);
        }

        assertThat(alice.readTexts(room)).contains("unread");
        for (SyncClient client : clients) {
            client.catchUp();
            assertThat(client.getUnreadCount()).isEqualTo(messageCount);
            assertThat(client.timeline.getLast().path("type").stringValue()).isEqualTo(EventTypes.POWER_LEVELS);
        }
        assertThat(new SyncClient(alice, room).getUnreadCount()).isEqualTo(messageCount);
    }

    @Test
    void clientWithAPartialViewReloadsAMessageWhoseRedactionIsCanceled() {
        bob.redactEvent(room, target);
        SyncClient client = new SyncClient(carol, room, TestUser.encodeFilter("{'room':{'timeline':{'limit':100}}}"));
        int limitedCount = client.limitedCount;
        setLevels(creator, 0, 0);
        healServers();
        client.catchUp();
        assertThat(client.limitedCount).isGreaterThan(limitedCount);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void clientReloadsOnceAndMissesNoEvent(boolean restarts) {
        SyncClient client = new SyncClient(carol, room);
        SyncClient gaplessClient = new SyncClient(
                carol, room, TestUser.encodeFilter("{'room':{'timeline':{'org.dunmore.weft.gapless':true}}}"));
        int limitedCount = client.limitedCount;
        bob.redactEvent(room, target);
        client.catchUp();
        gaplessClient.catchUp();
        if (restarts) {
            east.restartServer(east.store);
        }
        setLevels(creator, 0, 0);
        creator.sendText(room, "later");
        healServers();
        client.syncOnce();

        assertThat(client.lastRoom.at("/timeline/org.dunmore.weft.contiguous").booleanValue(false))
                .isTrue();
        client.catchUp();
        gaplessClient.catchUp();
        assertThat(TestUser.listIds(client.timeline)).isEqualTo(TestUser.listIds(gaplessClient.timeline));
        setLevels(carol, 0, 10);
        client.catchUp();
        assertThat(client.limitedCount).isEqualTo(limitedCount + 1);
        assertThat(gaplessClient.limitedCount).isEqualTo(limitedCount);
    }

    @Test
    @ExpectedToFail(value = "Matrix has no event that undoes a redaction", withExceptions = AssertionError.class)
    void gaplessClientLearnsThatARedactionIsCanceled() {
        bob.redactEvent(room, target);
        SyncClient client = new SyncClient(
                carol, room, TestUser.encodeFilter("{'room':{'timeline':{'org.dunmore.weft.gapless':true}}}"));
        int limitedCount = client.limitedCount;
        int eventCount = client.timeline.size();

        setLevels(creator, 0, 0);
        healServers();
        client.catchUp();

        boolean repeatsTarget = client.timeline.stream()
                .skip(eventCount)
                .anyMatch(event -> event.toString().contains(target.toString()));
        assertThat(repeatsTarget || client.limitedCount > limitedCount).isTrue();
    }

    @Test
    void clientGetsAStateEventWhoseRedactionIsCanceled() {
        EventId topicId = creator.setState(room, "m.room.topic", "", "{'topic':'Clinic'}");
        healServers();
        SyncClient client = new SyncClient(carol, room);
        bob.redactEvent(room, topicId);
        client.catchUp();
        assertThat(client.stateByKey.get("m.room.topic/").get("content")).isEmpty();

        setLevels(creator, 0, 0);
        healServers();
        client.catchUp();

        assertThat(client.stateByKey.get("m.room.topic/").at("/content/topic").stringValue(""))
                .isEqualTo("Clinic");
    }

    @Test
    void promotionDoesNotApproveRedaction() {
        setLevels(creator, 0, 0);
        bob.redactEvent(room, target);
        healServers();
        setLevels(creator, 50, 0);

        assertOnlyNewRedactionApplies();
    }

    @ParameterizedTest
    @ValueSource(strings = {"user:@bob:east.test", "server:east.test"})
    void liftedSealDoesNotApproveRedaction(String stateKey) {
        creator.setSeal(room, stateKey, true);
        bob.redactEvent(room, target);
        healServers();
        bob.redactEvent(room, target);
        creator.setSeal(room, stateKey, false);

        assertOnlyNewRedactionApplies();
    }

    @Test
    void promotionDoesNotApproveRedactionAfterCanceledPromotion() {
        setLevels(creator, 0, 0);
        healServers();
        creator.setLevel(room, carol, 0);
        setLevels(carol, 50, 0);
        bob.redactEvent(room, target);
        healServers();
        setLevels(creator, 50, 0);

        assertOnlyNewRedactionApplies();
    }

    @ParameterizedTest
    @ValueSource(strings = {"leave", "ban"})
    void secondRemovalDoesNotApproveRedaction(String removal) {
        creator.setMembership(room, bob, removal);
        bob.redactEvent(room, target);
        carol.setMembership(room, bob, removal);

        assertTextIsShown();
    }

    @Test
    void secondDemotionDoesNotApproveRedaction() {
        setLevels(creator, 0, 0);
        bob.redactEvent(room, target);
        setLevels(carol, 10, 0);

        assertTextIsShown();
    }

    @Test
    void concurrentLevelsDoNotApproveRedaction() {
        setLevels(carol, 50, 10);
        setLevels(creator, 0, 0);
        bob.redactEvent(room, target);

        assertTextIsShown();
    }

    @Test
    void banCancelsRedactionOfAnotherUserOfTheSameServer() {
        EventId localTarget = carol.sendText(room, "local");
        EventId ownTarget = bob.sendText(room, "own");
        healServers();
        creator.setMembership(room, bob, "ban");
        bob.redactEvent(room, localTarget);
        bob.redactEvent(room, ownTarget);
        healServers();

        assertThat(alice.readTexts(room)).containsExactly("kept", "local", "");
        assertOneHistory();
    }

    @Test
    void lowerLevelThatPermitsRedactionsCancelsNothing() {
        setLevels(creator, 75, 0);
        healServers();
        setLevels(creator, 50, 0);
        bob.redactEvent(room, target);
        healServers();

        assertThat(alice.readTexts(room)).containsExactly("");
    }

    @Test
    void removedAdministratorCannotCancelRedactionWithBackdatedKick() {
        TestServer hostile = east.forkServer();
        bob.redactEvent(room, target);
        healServers();
        creator.setMembership(room, carol, "ban");
        hostile.getUser("carol").setMembership(room, bob, "leave");
        west.pullFrom(hostile, room);

        assertThat(alice.readTexts(room)).containsExactly("");
    }

    @Test
    void erasureWithoutAppendReachesCachedRenderings() {
        setLevels(creator, 0, 0);
        bob.redactEvent(room, target);
        assertTextIsShown();
        Room stored = west.getRoom(room);

        stored.eraseContent(stored.findPosition(target), null);

        assertThat(alice.readTexts(room)).containsExactly("");
        assertThat(alice.getEvent(room, target).get("content")).isEmpty();
    }

    @Test
    void onlyValidRedactionBlanksRoomNameInInvites() {
        EventId name = creator.setState(room, "m.room.name", "", "{'name':'Clinic'}");
        creator.setLevel(room, bob, 0);
        creator.setLevel(room, carol, 50);
        healServers();
        bob.redactEvent(room, name);
        healServers();
        assertThat(readInviteContent(name)).contains("Clinic");

        carol.redactEvent(room, name);
        healServers();
        assertThat(readInviteContent(name)).isEqualTo("{}");
    }

    private String readInviteContent(EventId eventId) {
        Room stored = west.getRoom(room);
        return new String(
                Contents.redactIfTargeted(west.store, stored, stored.findPosition(eventId))
                        .content(),
                UTF_8);
    }

    private void setLevels(TestUser sender, int bobLevel, int aliceLevel) {
        sender.setState(
                room,
                EventTypes.POWER_LEVELS,
                "",
                "{'users':{'%s':100,'%s':%d,'%s':%d}}"
                        .formatted(carol.id(), bob.id(), bobLevel, alice.id(), aliceLevel));
    }

    private void assertTextIsShown() {
        healServers();
        assertThat(alice.readTexts(room)).containsExactly("kept");
        assertThat(carol.readTexts(room)).as("before any repair of West").containsExactly("kept");
        TestServer.settleServers(room, 0, west, east);
        west.restartServer(west.store);
        assertOneHistory();
    }

    private void assertOnlyNewRedactionApplies() {
        assertTextIsShown();
        bob.redactEvent(room, target);
        healServers();
        assertThat(alice.readTexts(room)).containsExactly("");
    }
}
