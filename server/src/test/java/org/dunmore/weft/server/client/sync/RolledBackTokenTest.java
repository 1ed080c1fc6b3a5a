package org.dunmore.weft.server.client.sync;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URLEncoder;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.store.MemoryStore;
import org.dunmore.weft.federation.RoomGateway;
import org.dunmore.weft.federation.invite.StrippedState;
import org.dunmore.weft.server.client.FinishedRecovery;
import org.dunmore.weft.server.client.fixture.SyncClient;
import org.dunmore.weft.server.client.fixture.TestUser;
import org.dunmore.weft.server.client.fixture.TwoServerRoom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/** Sync tokens that were issued after the backup from which the server is restored. */
class RolledBackTokenTest extends TwoServerRoom {
    private final TestUser dave = west.getUser("dave");

    @Test
    void upperEndExcludesNoEventThatPrecededTheToken() {
        MemoryStore backup = west.copyStore();
        TestUser newcomer = east.getUser("newcomer");
        newcomer.joinRoom(room);
        List<String> texts = newcomer.sendTexts(room, "later", 5);
        west.pullFrom(east, room);
        String token = new SyncClient(alice, room).token;
        west.restartServer(backup);
        west.pullFrom(east, room);

        for (String query : List.of("dir=b&from=", "dir=f&to=")) {
            var events = alice.get(room, "/messages?limit=100&" + query + token)
                    .assertOk()
                    .required("chunk");
            assertThat(TestUser.listTexts(events.valueStream().toList()))
                    .as(query)
                    .containsAll(texts);
        }
        assertThat(alice.get(room, "/members?at=" + token).assertOk().findValuesAsString("state_key"))
                .contains(newcomer.id());
    }

    @Test
    void olderEventsReplaceTheTimelineOfAPartialView() {
        MemoryStore backup = west.copyStore();
        bob.sendTexts(room, "later", 20);
        healServers();
        String path = "/sync?filter=" + URLEncoder.encode("{\"room\":{\"timeline\":{\"limit\":8}}}", UTF_8);
        String token = alice.get(path).assertOk().required("next_batch").asString();
        west.restoreBackup(backup);

        JsonNode response = alice.get(path + "&since=" + token).assertOk();

        assertThat(response.at("/rooms/join/" + room + "/timeline/limited").asBoolean(false))
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"{\"timeline\":{\"limit\":8}}", "{\"state\":{\"lazy_load_members\":true}}"})
    void partialViewGetsAPendingRoomAfterAnEmptyResponse(String roomFilter) {
        MemoryStore backup = west.copyStore();
        String path = "/sync?filter=" + URLEncoder.encode("{\"room\":" + roomFilter + "}", UTF_8);
        bob.sendTexts(room, "read", 5);
        healServers();
        String token = alice.get(path).assertOk().required("next_batch").asString();
        List<String> unreadTexts = bob.sendTexts(room, "unread", 20);
        west.restoreBackup(backup);
        west.pullFrom(east, room);
        west.recovery = new FinishedRecovery() {
            @Override
            public boolean isServing(@Nullable RoomId roomId) {
                return false;
            }
        };

        JsonNode emptyResponse = alice.get(path + "&since=" + token).assertOk();
        west.recovery = new FinishedRecovery();
        JsonNode response = alice.get(
                        path + "&since=" + emptyResponse.required("next_batch").asString())
                .assertOk();

        assertThat(emptyResponse.has("org.dunmore.weft.rolled_back")).isTrue();
        assertThat(emptyResponse.at("/rooms/join")).isEmpty();
        assertThat(emptyResponse.at("/rooms/leave")).isEmpty();
        JsonNode timeline = response.at("/rooms/join/" + room + "/timeline");
        assertThat(timeline.required("limited").asBoolean()).isTrue();
        assertThat(timeline.findValuesAsString("body")).containsAll(unreadTexts);
    }

    @Test
    @ExpectedToFail(
            value = "with sliding sync, matrix-js-sdk never discards a timeline",
            withExceptions = AssertionError.class)
    void slidingClientAppendsNoOlderEventThatReturnsAfterASplit() {
        MemoryStore backup = west.copyStore();
        List<String> texts = bob.sendTexts(room, "later", 20);
        healServers();
        SlidingClient client = new SlidingClient(alice, "{'lists':{'all':{'timeline_limit':8}}}");
        client.catchUp();
        west.restoreBackup(backup);
        client.catchUp();

        healServers();
        client.catchUp();

        assertThat(client.getTexts(room)).isSortedAccordingTo(Comparator.comparingInt(texts::indexOf));
    }

    @Test
    void rejoinAfterALostLeaveLimitsTheTimelineOfAGaplessClient() {
        MemoryStore backup = west.copyStore();
        String token = alice.get("/sync").assertOk().required("next_batch").asString();
        alice.setMembership(room, alice, "leave");
        token = alice.get("/sync?since=" + token)
                .assertOk()
                .required("next_batch")
                .asString();
        healServers();
        west.restoreBackup(backup);
        west.pullFrom(east, room);
        alice.joinRoom(room);

        JsonNode response = alice.get("/sync?since=" + token).assertOk();

        assertThat(response.at("/rooms/join/" + room + "/timeline/limited").asBoolean(false))
                .isTrue();
    }

    @Test
    void lossOfOnlyAPendingRoomsProgressIsARollback() {
        MemoryStore store = west.copyStore();
        Boots.Boot boot = new Boots(store, west.rooms, 0, 0).getCurrentBoot();
        Boots boots = new Boots(store, west.rooms, 10, 0);

        assertThat(boots.limitToken(createPendingToken(10), boot).kind()).isEqualTo(SyncToken.Kind.EXACT);
        assertThat(boots.limitToken(createPendingToken(11), boot).kind()).isEqualTo(SyncToken.Kind.ROLLED_BACK);
    }

    @Test
    void roomWhoseJoinReturnsAfterASplitIsJoinedAgainWithAllMessages() {
        MemoryStore backup = west.copyStore();
        dave.joinRoom(room);
        healServers();
        SyncClient client = new SyncClient(dave, room);
        client.ignoresKnownEvents = true;
        west.restoreBackup(backup);
        client.catchUp();
        assertThat(client.section).isEqualTo("leave");
        List<String> texts = bob.sendTexts(room, "missed", 30);

        healServers();
        client.catchUp();

        assertThat(client.section).isEqualTo("join");
        assertThat(client.getTexts()).isEqualTo(texts);
        client.assertStateIsCurrent();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void remoteInviteOfALostListEndsOnce(boolean endsAfterTheRestore) {
        MemoryStore backup = west.copyStore();
        IntStream.range(0, 3).forEach(this::addRemoteInvite);
        SyncClient client = new SyncClient(dave, west.remoteInvites.getLast().roomId());
        west.restoreBackup(backup);
        // These take every entry of a new token.
        IntStream.range(3, 200).forEach(this::addRemoteInvite);
        if (endsAfterTheRestore) {
            client.catchUp();
        }
        assertThat(client.section).isEqualTo("invite");

        west.remoteInvites.removeLast();

        assertThat(client.catchUp()).isOne();
        assertThat(client.section).isEqualTo("leave");
    }

    private void addRemoteInvite(int index) {
        String id = "%042dA".formatted(index);
        west.remoteInvites.addFirst(new RoomGateway.RemoteInvite(
                RoomId.parse("!" + id),
                EventId.parse("$" + id),
                List.of(StrippedState.createMemberBody(bob.id(), dave.id(), Membership.INVITE))));
    }

    private SyncToken createPendingToken(long pendingChangeNumber) {
        Map<Integer, RoomProgress> pendingRooms =
                Map.of(west.getRoom(room).getNumber(), new RoomProgress(pendingChangeNumber, 0, null));
        return new SyncToken(SyncToken.Kind.EXACT, 10, 0, 0, 0, pendingRooms, Map.of(), SyncToken.ALL_ROOMS_KNOWN);
    }
}
