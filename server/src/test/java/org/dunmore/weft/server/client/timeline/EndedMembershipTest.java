package org.dunmore.weft.server.client.timeline;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URLEncoder;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.store.MemoryStore;
import org.dunmore.weft.server.client.FinishedRecovery;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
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
        west.recordLostJoins(backup);
        west.restartServer(backup);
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
        west.recordLostJoins(backup);
        west.restartServer(backup);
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
        west.recordLostJoins(backup);
        west.restartServer(backup);
        healServers();

        assertThat(nurse.get("/sync?since=" + client.token).assertOk().at("/rooms/leave"))
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void forgottenRoomEndsAfterASecondRestoreOnlyIfThatLostAJoin(boolean rejoins) {
        TestUser nurse = west.getUser("nurse");
        MemoryStore firstBackup = west.copyStore();
        nurse.joinRoom(room);
        healServers();
        west.recordLostJoins(firstBackup);
        west.restartServer(firstBackup);
        healServers();
        nurse.setMembership(room, nurse, "leave");
        west.userData.forgottenRoomIds.add(room);
        MemoryStore secondBackup = west.copyStore();
        if (rejoins) {
            nurse.joinRoom(room);
        }
        creator.sendTexts(room, "lost", 1);
        SyncClient client = new SyncClient(nurse, room);
        west.recordLostJoins(secondBackup);
        west.restartServer(secondBackup);

        assertThat(nurse.get("/sync?since=" + client.token).assertOk().at("/rooms/leave"))
                .hasSize(rejoins ? 1 : 0);
    }

    @Test
    void destroyedRoomEndsInTheLeaveSectionAfterASecondRestore() {
        List<MemoryStore> backups = List.of(west.copyStore(), west.copyStore());
        SyncClient client = new SyncClient(alice, alice.createRoom());
        for (MemoryStore backup : backups) {
            west.recordLostJoins(backup);
            west.restartServer(backup);
        }
        client.catchUp();

        assertThat(client.section).isEqualTo("leave");
    }

    @Test
    @ExpectedToFail(
            "only the first response after a restore reports destroyed rooms, and an absent server may then hold this one")
    void destroyedSharedRoomEndsInTheLeaveSectionAfterTheRecovery() {
        MemoryStore backup = west.copyStore();
        SyncClient client = new SyncClient(alice, creator.createRoom(alice, bob));
        west.recordLostJoins(backup);
        AtomicBoolean isRecovering = new AtomicBoolean(true);
        west.recovery = new FinishedRecovery() {
            @Override
            public boolean mayLackEvents(@Nullable RoomId roomId) {
                return isRecovering.get();
            }
        };
        west.restartServer(backup);
        client.catchUp();

        isRecovering.set(false);
        client.catchUp();

        assertThat(client.section).isEqualTo("leave");
    }

    @Test
    @ExpectedToFail(
            "a sync token names no joined rooms, so without the replaced data the server cannot name a lost room")
    void roomThatALostDiskDestroyedEndsInTheLeaveSection() {
        MemoryStore backup = west.copyStore();
        SyncClient client = new SyncClient(alice, alice.createRoom());
        west.restartServer(backup);
        client.catchUp();

        assertThat(client.section).isEqualTo("leave");
    }

    private boolean isRolledBack(SyncClient client) {
        return alice.get("/sync?since=" + client.token).assertOk().has("org.dunmore.weft.rolled_back");
    }
}
