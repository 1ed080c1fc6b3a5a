package org.dunmore.weft.server.client.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.store.MemoryStore;
import org.dunmore.weft.server.client.fixture.SyncClient;
import org.dunmore.weft.server.client.fixture.TestUser;
import org.dunmore.weft.server.client.fixture.TwoServerRoom;
import org.dunmore.weft.server.client.history.HistoryOrderTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestoreTest extends TwoServerRoom {
    private final SyncClient client = new SyncClient(alice, room);

    @Test
    void restartRepeatsNothing() {
        alice.sendText(room, "first");
        client.catchUp();
        alice.sendText(room, "second");
        west.restartServer(west.store);
        alice.sendText(room, "third");
        west.restartServer(west.store);
        west.restartServer(west.store);
        client.catchUp();

        assertThat(client.getTexts()).containsExactly("first", "second", "third");
    }

    @Test
    void backupFromTheMiddleOfTheTokensBootResumesWhereTheBackupEnds() {
        alice.sendText(room, "old");
        assertRestoreSkipsNothing(west.copyStore());

        assertThat(client.getTexts()).containsOnlyOnce("old");
    }

    @Test
    void backupFromAnEarlierBootResynchronizes() {
        MemoryStore backup = west.copyStore();
        west.restartServer(west.store);
        assertRestoreSkipsNothing(backup);
    }

    @Test
    void wipedDiskResynchronizesWhenTheRoomReappears() {
        alice.sendText(room, "old");
        healServers();
        client.catchUp();
        west.restartServer(new MemoryStore());
        client.catchUp();
        bob.sendTexts(room, "missed", 40);
        west.restartServer(west.store);
        client.catchUp();
        healServers();
        client.catchUp();

        assertClientHoldsHistory();
    }

    @Test
    void reusedRoomNumberIsNotTakenForTheLostRoom() {
        MemoryStore backup = west.copyStore();
        RoomId lostRoom = creator.createRoom(alice, bob);
        SyncClient lostRoomClient = new SyncClient(alice, lostRoom);
        west.restartServer(backup);
        creator.createRoom();
        lostRoomClient.catchUp();
        List<String> expected = bob.sendTexts(lostRoom, "missed", 40);
        west.pullFrom(east, lostRoom);
        lostRoomClient.catchUp();

        assertThat(lostRoomClient.getTexts()).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(strings = {"wiped", "backup of this boot", "backup of an earlier boot"})
    void userWhoWasKickedDuringTheOutageGetsTheLastMessagesAndTheRemoval(String disk) {
        MemoryStore newStore = disk.equals("wiped") ? new MemoryStore() : west.copyStore();
        if (disk.equals("backup of an earlier boot")) {
            west.restartServer(west.store);
        }
        creator.setLevel(room, bob, 50);
        healServers();
        client.catchUp();
        bob.sendText(room, "last");
        EventId kick = bob.setMembership(room, alice, "leave");
        bob.sendText(room, "secret");
        west.restartServer(newStore);
        healServers();
        client.catchUp();

        assertThat(client.section).isEqualTo("leave");
        assertThat(client.getTexts()).containsExactly("last");
        assertThat(TestUser.listIds(client.timeline)).endsWith(kick.toString());
        creator.sendText(room, "later");
        west.restartServer(west.store);
        assertThat(client.catchUp()).isZero();
    }

    /** The restored server writes more events than it lost, so the client's old position exists again. */
    private void assertRestoreSkipsNothing(MemoryStore backup) {
        creator.setState(room, "m.room.topic", "", "{'topic':'lost'}");
        alice.sendTexts(room, "lost", 20);
        healServers();
        client.catchUp();
        west.restartServer(backup);
        creator.sendTexts(room, "isolated", 40);
        west.restartServer(west.store);
        client.catchUp();
        healServers();
        client.catchUp();
        assertClientHoldsHistory();
    }

    private void assertClientHoldsHistory() {
        assertThat(client.getTexts()).containsAll(carol.readTexts(room));
        assertThat(client.limitedCount).isZero();
        HistoryOrderTest.assertCausal(west.getRoom(room), TestUser.listIds(client.timeline));
        client.assertStateIsCurrent();
    }
}
