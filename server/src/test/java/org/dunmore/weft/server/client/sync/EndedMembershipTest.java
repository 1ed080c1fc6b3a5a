package org.dunmore.weft.server.client.sync;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.serverlog.ReplicatedStore;
import org.dunmore.weft.core.store.MemoryStore;
import org.dunmore.weft.server.client.FinishedRecovery;
import org.dunmore.weft.server.client.fixture.SyncClient;
import org.dunmore.weft.server.client.fixture.TestUser;
import org.dunmore.weft.server.client.fixture.TwoServerRoom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** What /sync tells a running client of a membership that has ended. */
class EndedMembershipTest extends TwoServerRoom {
    @Test
    void leaveSectionEndsWithTheDepartureAndTheNextResponseHasTheInvite() {
        SyncClient client = new SyncClient(alice, room);
        creator.setMembership(room, alice, "leave");
        creator.setMembership(room, alice, "invite");

        client.syncOnce();
        assertThat(client.section).isEqualTo("leave");
        assertThat(client.stateByKey
                        .get("m.room.member/" + alice.id())
                        .at("/content/membership")
                        .stringValue())
                .isEqualTo("leave");
        client.syncOnce();
        assertThat(client.section).isEqualTo("invite");
    }

    @Test
    void firstResponseAfterARestoreReportsTheRollback() {
        MemoryStore backup = west.copyStore();
        alice.sendText(room, "lost");
        SyncClient client = new SyncClient(alice, room);
        west.restartServer(west.store);
        assertThat(isRolledBack(client)).isFalse();

        west.restartServer(backup);
        assertThat(isRolledBack(client)).isTrue();
        client.syncOnce();
        assertThat(isRolledBack(client)).isFalse();
    }

    @Test
    void responseThatReportsTheRollbackHasTheReturnedRoom() {
        MemoryStore backup = west.copyStore();
        RoomId laterRoom = creator.createRoom(alice, bob);
        creator.sendTexts(laterRoom, "text", 1100);
        east.pullFrom(west, laterRoom);
        SyncClient client = new SyncClient(alice, laterRoom);
        west.restartServer(backup);
        west.pullFrom(east, laterRoom);

        String filter =
                URLEncoder.encode("{\"room\":{\"rooms\":[\"" + laterRoom + "\"],\"timeline\":{\"limit\":10}}}", UTF_8);
        JsonNode response =
                alice.get("/sync?since=" + client.token + "&filter=" + filter).assertOk();

        assertThat(response.has("org.dunmore.weft.rolled_back")).isTrue();
        assertThat(response.at("/rooms/join").has(laterRoom.toString())).isTrue();
    }

    @Test
    void roomThatARestoreDestroyedEndsInTheLeaveSection() {
        MemoryStore backup = west.copyStore();
        SyncClient keptClient = new SyncClient(alice, room);
        SyncClient client = new SyncClient(alice, alice.createRoom());

        west.restoreBackup(backup);
        client.catchUp();

        assertThat(client.section).isEqualTo("leave");
        assertThat(alice.get("/sync?since=" + client.token).assertOk().at("/rooms/leave"))
                .isEmpty();
        assertThat(alice.get("/sync?since=" + keptClient.token).assertOk().at("/rooms/leave"))
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void joinThatARestoreLostEndsInTheLeaveSection(boolean missesLeave) {
        RoomId localRoom = creator.createRoom();
        MemoryStore backup = west.copyStore();
        alice.joinRoom(localRoom);
        SyncClient client = new SyncClient(alice, localRoom);
        if (missesLeave) {
            alice.setMembership(localRoom, alice, "leave");
        }

        west.restoreBackup(backup);
        client.catchUp();

        assertThat(client.section).isEqualTo("leave");
    }

    @Test
    void joinThatReturnsAfterARestoreIsInNoLeaveSection() {
        TestUser nurse = west.getUser("nurse");
        MemoryStore backup = west.copyStore();
        nurse.joinRoom(room);
        healServers();
        SyncClient client = new SyncClient(nurse, room);

        west.restoreBackup(backup);
        healServers();

        assertThat(nurse.get("/sync?since=" + client.token).assertOk().at("/rooms/leave"))
                .isEmpty();
    }

    @Test
    void roomThatAnotherDeviceLeftAndForgotEndsInTheLeaveSection() {
        TestUser nurse = west.getUser("nurse");
        MemoryStore backup = west.copyStore();
        nurse.joinRoom(room);
        healServers();
        SyncClient client = new SyncClient(nurse, room);
        west.restoreBackup(backup);
        healServers();
        nurse.setMembership(room, nurse, "leave");
        west.userData.forgottenRoomIds.add(room);

        assertThat(client.catchUp()).isOne();

        assertThat(client.section).isEqualTo("leave");
    }

    @Test
    void destroyedRoomEndsInTheLeaveSectionAfterASecondRestore() {
        List<MemoryStore> backups = List.of(west.copyStore(), west.copyStore());
        SyncClient client = new SyncClient(alice, alice.createRoom());
        for (MemoryStore backup : backups) {

            west.restoreBackup(backup);
        }
        client.catchUp();

        assertThat(client.section).isEqualTo("leave");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void destroyedSharedRoomEndsInTheLeaveSectionAfterTheRecovery(boolean isFetched) {
        MemoryStore backup = west.copyStore();
        SyncClient client = new SyncClient(alice, creator.createRoom(alice, bob));
        AtomicBoolean isRecovering = new AtomicBoolean(true);
        AtomicBoolean isHolderAwaited = new AtomicBoolean(true);
        west.recovery = new FinishedRecovery() {
            @Override
            public boolean isReady(@Nullable RoomId roomId) {
                return isFetched || !isRecovering.get();
            }

            @Override
            public boolean isIncomplete(RoomId roomId) {
                return isFetched && isRecovering.get();
            }

            @Override
            public boolean mayLackEvents(@Nullable RoomId roomId) {
                return isHolderAwaited.get();
            }
        };
        west.restoreBackup(backup);
        client.catchUp();
        assertThat(client.section).isEqualTo("join");
        CompletableFuture<TestUser.Reply> longPoll =
                alice.startRequest("/sync?timeout=30000&since=" + readAllResponses(client.token, new ArrayList<>()));
        west.advanceSeconds(2);
        assertThat(longPoll).isNotDone();

        isRecovering.set(false);
        west.advanceSeconds(2);
        assertThat(longPoll).isNotDone();

        isHolderAwaited.set(false);
        west.advanceSeconds(2);

        assertThat(longPoll).isDone();
        client.catchUp();
        assertThat(client.section).isEqualTo("leave");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 200})
    void roomThatALostDiskDestroyedEndsInTheLeaveSection(int roomCount) {
        List<String> expected = Stream.generate(() -> alice.createRoom().toString())
                .limit(roomCount)
                .toList();
        String token = readAllResponses("", new ArrayList<>());

        ReplicatedStore replica = west.replicatedStore;
        west.restartServer(new MemoryStore());
        west.pullFrom(east, room);
        creator.setMembership(creator.createRoom(), alice, "ban");

        List<String> leftRoomIds = new ArrayList<>();
        token = readAllResponses(token, leftRoomIds);
        west.mergeServerLog(replica);
        token = readAllResponses(token, leftRoomIds);
        west.restartServer(west.copyStore());
        readAllResponses(token, leftRoomIds);
        assertThat(leftRoomIds).containsExactlyInAnyOrderElementsOf(expected);
    }

    /** Syncs until the token stays the same, and returns it. */
    private String readAllResponses(String since, List<String> leftRoomIds) {
        JsonNode response = alice.get("/sync?since=" + since).assertOk();
        leftRoomIds.addAll(response.at("/rooms/leave").propertyNames());
        String token = response.required("next_batch").stringValue();
        return token.equals(since) ? token : readAllResponses(token, leftRoomIds);
    }

    private boolean isRolledBack(SyncClient client) {
        return alice.get("/sync?since=" + client.token).assertOk().has("org.dunmore.weft.rolled_back");
    }
}
