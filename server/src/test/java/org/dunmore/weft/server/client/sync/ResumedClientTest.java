package org.dunmore.weft.server.client.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.store.MemoryStore;
import org.dunmore.weft.server.client.fixture.SyncClient;
import org.dunmore.weft.server.client.fixture.TestServer;
import org.dunmore.weft.server.client.fixture.TestUser;
import org.dunmore.weft.server.client.fixture.TwoServerRoom;
import org.dunmore.weft.server.client.history.HistoryOrderTest;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Clients that continue with an old token of /sync or /messages. */
class ResumedClientTest extends TwoServerRoom {
    @Test
    void gaplessClientMissesNothingAfterAWipeAndARejoin() {
        SyncClient client = new SyncClient(alice, room);
        List<String> expected = creator.sendTexts(room, "missed", 50);
        alice.setMembership(room, alice, "leave");
        alice.joinRoom(room);
        wipeAndRecover(room);
        client.catchUp();

        assertThat(client.getTexts()).isEqualTo(expected);
        assertThat(client.limitedCount).isZero();
    }

    @Test
    void joinThatWasDroppedDuringAWipeEndsInTheLeaveSection() {
        TestUser dave = west.getUser("dave");
        creator.setLevel(room, bob, 50);
        healServers();
        bob.setState(room, EventTypes.JOIN_RULES, "", "{'join_rule':'invite'}");
        dave.joinRoom(room);
        SyncClient client = new SyncClient(dave, room);
        east.pullFrom(west, room);
        west.restartServer(new MemoryStore());
        west.pullFrom(east, room);
        client.catchUp();

        assertThat(client.section).isEqualTo("leave");
    }

    @Test
    void gapOfARoomWhoseReplayWasDeferredIsNotEmpty() {
        RoomId largeRoom = creator.createRoom(alice, bob);
        creator.sendTexts(largeRoom, "x".repeat(2000), 500);
        creator.sendTexts(room, "old", 1100);
        String filter = TestUser.encodeFilter("{'room':{'timeline':{'limit':20}}}");
        SyncClient client = new SyncClient(alice, room, filter);
        List<String> expected = creator.sendTexts(room, "missed", 100);
        wipeAndRecover(largeRoom, room);

        List<String> gapTexts = new ArrayList<>();
        for (int responseCount = 0; responseCount < 10; responseCount++) {
            String since = client.token;
            if (client.syncOnce() && client.lastRoom.at("/timeline/limited").booleanValue()) {
                String from = client.lastRoom.at("/timeline/prev_batch").stringValue();
                gapTexts.addAll(TestUser.listTexts(alice.readPages(room, from, "dir=b&limit=500&to=" + since)));
            }
        }
        gapTexts.addAll(client.getTexts());
        assertThat(gapTexts).containsAll(expected);
    }

    @Test
    void inviteThatEndedDuringAWipeEndsInTheLeaveSection() {
        assertInvitesEndAfterAWipe(1);
    }

    @Test
    void threeInvitesThatEndedDuringAWipeEndInTheLeaveSection() {
        assertInvitesEndAfterAWipe(3);
    }

    /** The withdrawals arrive after the client's first sync on the restored disk. */
    @Test
    void inviteOfALostListEndsOnceWheneverItsWithdrawalArrives() {
        TestUser dave = west.getUser("dave");
        MemoryStore backup = west.copyStore();
        List<RoomId> roomIds = List.of(creator.createRoom(bob), creator.createRoom(bob), creator.createRoom(bob));
        roomIds.forEach(roomId -> creator.setMembership(roomId, dave, "invite"));
        SyncClient client = new SyncClient(dave, roomIds.getFirst());
        SyncClient pendingClient = new SyncClient(dave, roomIds.getLast());
        creator.setMembership(roomIds.getFirst(), dave, "leave");
        roomIds.forEach(roomId -> east.pullFrom(west, roomId));
        west.restartServer(backup);
        client.catchUp();
        west.restartServer(west.copyStore());
        roomIds.forEach(roomId -> west.pullFrom(east, roomId));
        pendingClient.catchUp();

        assertThat(client.catchUp()).isOne();
        assertThat(client.section).isEqualTo("leave");
        assertThat(pendingClient.section).isEqualTo("invite");
    }

    @Test
    void stateEventThatTheUserReadsOnlyAsStateGetsItsRedaction() {
        TestUser dave = west.getUser("dave");
        creator.setState(room, EventTypes.HISTORY_VISIBILITY, "", "{'history_visibility':'joined'}");
        EventId topic = creator.setState(room, "m.room.topic", "", "{'topic':'secret'}");
        dave.joinRoom(room);
        SyncClient client = new SyncClient(dave, room);
        dave.setMembership(room, dave, "leave");
        creator.redactEvent(room, topic);
        dave.joinRoom(room);
        client.catchUp();

        assertThat(client.timeline)
                .anyMatch(event -> event.path("redacts").asString("").equals(topic.toString()));
    }

    @Test
    void windowOfARejoinHasNoEventThatALeaveSectionHad() {
        SyncClient client = new SyncClient(alice, room);
        alice.setMembership(room, alice, "leave");
        client.catchUp();
        creator.setMembership(room, alice, "invite");
        client.catchUp();
        alice.setMembership(room, alice, "leave");
        client.catchUp();
        alice.joinRoom(room);
        client.catchUp();

        assertThat(client.section).isEqualTo("join");
        assertThat(TestUser.listIds(client.timeline)).doesNotHaveDuplicates();
    }

    @Test
    void clientThatHoldsItsBanAppliesItAgainAfterARestore() {
        SyncClient client = new SyncClient(alice, room);
        client.ignoresKnownEvents = true;
        MemoryStore backup = west.copyStore();
        EventId ban = creator.setMembership(room, alice, "ban");
        healServers();
        client.catchUp();
        west.restartServer(backup);
        client.catchUp();
        healServers();
        client.catchUp();

        assertThat(TestUser.listIds(client.stateByKey.values())).contains(ban.toString());
    }

    @Test
    void forwardPagesRepeatNothingAfterARestart() {
        List<String> texts = new ArrayList<>(alice.sendTexts(room, "read", 5));
        List<JsonNode> events = new ArrayList<>();
        String token = readForward("", 30, events);
        west.restartServer(west.copyStore());
        texts.addAll(alice.sendTexts(room, "new", 5));
        readForward(token, 30, events);

        assertThat(TestUser.listTexts(events)).isEqualTo(texts);
    }

    @Test
    void forwardPagesSkipNothingAfterARestore() {
        assertForwardPagesSkipNothing(west.copyStore());
    }

    @Test
    void forwardPagesSkipNothingAfterAWipe() {
        assertForwardPagesSkipNothing(new MemoryStore());
    }

    @Test
    void backwardPagesSkipNothingAfterARestore() {
        MemoryStore backup = west.copyStore();
        List<String> texts = carol.sendTexts(room, "later", 5);
        west.pullFrom(east, room);
        JsonNode firstPage = alice.get(room, "/messages?dir=b&limit=1").assertOk();
        String start = firstPage.required("start").stringValue();
        String end = alice.get(room, "/messages?dir=b&limit=1&from=" + start)
                .assertOk()
                .required("end")
                .stringValue();
        west.restartServer(backup);
        west.pullFrom(east, room);

        for (String query : List.of("dir=b&from=" + start, "dir=b&from=" + end, "dir=f&to=" + start)) {
            JsonNode page = alice.get(room, "/messages?limit=100&" + query).assertOk();
            assertThat(TestUser.listTexts(page.required("chunk").valueStream().toList()))
                    .as(query)
                    .containsAll(texts.subList(0, 4));
        }
    }

    private void assertForwardPagesSkipNothing(MemoryStore backup) {
        TestServer lateSource = east.forkServer();
        List<String> lateTexts = lateSource.getUser("bob").sendTexts(room, "late", 5);
        east.wallMillis = lateSource.wallMillis + 1000;
        carol.sendTexts(room, "read", 5);
        west.pullFrom(east, room);
        List<JsonNode> events = new ArrayList<>();
        String token = readForward("", 30, events);
        west.restartServer(backup);
        west.pullFrom(lateSource, room);
        west.pullFrom(east, room);
        readForward(token, 30, events);

        assertThat(TestUser.listTexts(events)).containsAll(lateTexts);
    }

    @Test
    void leaveSectionEndsWithTheMemberEventAfterSyntheticRedactions() {
        bob.sendText(room, "void");
        SyncClient client = new SyncClient(bob, room);
        creator.setSeal(room, "user:" + bob.id(), true);
        EventId ban = creator.setMembership(room, bob, "ban");
        healServers();
        client.catchUp();

        assertThat(client.getTexts()).containsExactly("");
        assertThat(TestUser.listIds(client.timeline)).endsWith(ban.toString()).doesNotHaveDuplicates();
    }

    @Test
    void leaveSectionHasAFilteredMemberEventInItsState() {
        SyncClient client = new SyncClient(
                alice, room, TestUser.encodeFilter("{'room':{'timeline':{'types':['m.room.message']}}}"));
        EventId ban = creator.setMembership(room, alice, "ban");
        client.catchUp();

        assertThat(client.section).isEqualTo("leave");
        assertThat(client.timeline).isEmpty();
        assertThat(TestUser.listIds(client.lastRoom.at("/state/events"))).containsExactly(ban.toString());
    }

    @Test
    void syncTokenFromBeforeARoomPrecedesAllItsEvents() {
        String token = new SyncClient(alice, room).token;
        RoomId laterRoom = creator.createRoom(alice);
        List<String> texts = creator.sendTexts(laterRoom, "text", 5);

        assertThat(alice.readPages(laterRoom, token, "dir=b")).isEmpty();
        assertThat(alice.readPages(laterRoom, "", "dir=f&to=" + token)).isEmpty();
        assertThat(TestUser.listTexts(alice.readPages(laterRoom, token, "dir=f")))
                .isEqualTo(texts);
    }

    @Test
    void forwardPagesServeEachLateEventOnceAndAfterItsAncestors() {
        List<JsonNode> events = new ArrayList<>();
        String token = "";
        for (int pageCount : List.of(9, 1, 2, 9, 1, 30)) {
            bob.sendTexts(room, "east", 4);
            west.wallMillis += 100;
            alice.sendTexts(room, "west", 4);
            token = readForward(token, pageCount, events);
            healServers();
        }
        readForward(token, 30, events);

        assertThat(TestUser.listIds(events))
                .containsExactlyInAnyOrderElementsOf(TestUser.listIds(alice.readHistory(room)));
        HistoryOrderTest.assertCausal(west.getRoom(room), TestUser.listIds(events));
    }

    /** Adds the events of the next pages to {@code events}, and returns the last token. */
    private String readForward(String from, int pageCount, List<JsonNode> events) {
        String token = from;
        for (int index = 0; index < pageCount; index++) {
            JsonNode page =
                    alice.get(room, "/messages?dir=f&limit=3&from=" + token).assertOk();
            page.get("chunk").forEach(events::add);
            token = page.path("end").stringValue(token);
        }
        return token;
    }

    @Test
    void oneOfTwoInvitesEndsAlthoughARestoreLostItsWithdrawal() {
        assertInviteEndsWithoutARecord(2);
    }

    @Test
    void oneOfThreeInvitesEndsAlthoughARestoreLostItsWithdrawal() {
        assertInviteEndsWithoutARecord(3);
    }

    private void assertInviteEndsWithoutARecord(int inviteCount) {
        TestUser dave = west.getUser("dave");
        MemoryStore backup = west.copyStore();
        List<RoomId> roomIds = Stream.generate(() -> creator.createRoom(bob))
                .limit(inviteCount)
                .toList();
        roomIds.forEach(roomId -> creator.setMembership(roomId, dave, "invite"));
        SyncClient client = new SyncClient(dave, roomIds.getFirst());
        assertThat(client.section).isEqualTo("invite");
        creator.setMembership(roomIds.getFirst(), dave, "leave");

        west.restoreBackup(backup);
        client.catchUp();

        assertThat(client.section).isEqualTo("leave");
    }

    private void assertInvitesEndAfterAWipe(int inviteCount) {
        TestUser dave = west.getUser("dave");
        RoomId[] roomIds = new RoomId[inviteCount];
        for (int index = 0; index < inviteCount; index++) {
            roomIds[index] = creator.createRoom(bob);
            creator.setMembership(roomIds[index], dave, "invite");
        }
        SyncClient client = new SyncClient(dave, roomIds[0]);
        assertThat(client.section).isEqualTo("invite");
        for (RoomId roomId : roomIds) {
            creator.setMembership(roomId, dave, "leave");
        }
        wipeAndRecover(roomIds);
        client.catchUp();

        assertThat(client.section).isEqualTo("leave");
    }

    private void wipeAndRecover(RoomId... roomIds) {
        List.of(roomIds).forEach(roomId -> east.pullFrom(west, roomId));
        west.restartServer(new MemoryStore());
        List.of(roomIds).forEach(roomId -> west.pullFrom(east, roomId));
    }
}
