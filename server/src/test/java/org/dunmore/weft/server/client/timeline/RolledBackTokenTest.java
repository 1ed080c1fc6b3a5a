package org.dunmore.weft.server.client.timeline;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.store.MemoryStore;
import org.dunmore.weft.federation.RoomGateway.EndedInvite;
import org.dunmore.weft.server.client.FinishedRecovery;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
    void lossOfOnlyAPendingRoomsProgressIsARollback() {
        MemoryStore store = west.copyStore();
        Boots.Boot boot = new Boots(store, west.rooms, 0, 0).getCurrentBoot();
        Boots boots = new Boots(store, west.rooms, 10, 0);

        assertThat(boots.limitToken(createPendingToken(10), boot).kind()).isEqualTo(SyncToken.Kind.EXACT);
        assertThat(boots.limitToken(createPendingToken(11), boot).kind()).isEqualTo(SyncToken.Kind.ROLLED_BACK);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void inviteThatEndedBeforeTheBackupEndsNoLaterJoin(boolean isRemote) {
        if (!isRemote) {
            creator.setMembership(room, dave, "invite");
            creator.setMembership(room, dave, "leave");
        }
        MemoryStore backup = west.copyStore();
        west.restartServer(west.store);
        RoomId roomId = isRemote ? creator.createRoom(bob) : room;
        dave.joinRoom(roomId);
        east.pullFrom(west, roomId);
        SyncClient client = restoreWithLostInvites(backup, roomId);
        west.endedInvites = isRemote ? List.of(new EndedInvite(0, roomId, false)) : List.of();
        client.catchUp();
        assertThat(client.section).isEqualTo("join");

        west.pullFrom(east, roomId);
        west.recovery = new FinishedRecovery();
        client.catchUp();
        assertThat(client.section).isEqualTo("join");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void endOfARemoteInviteWaitsForTheRecoveryOnlyIfItPrecedesTheStart(boolean isSinceStart) {
        MemoryStore backup = west.copyStore();
        RoomId roomId = creator.createRoom(bob);
        creator.setMembership(roomId, dave, "invite");
        SyncClient client = restoreWithLostInvites(backup, roomId);
        west.endedInvites = List.of(new EndedInvite(0, room, false), new EndedInvite(1, roomId, isSinceStart));
        client.catchUp();
        assertThat(client.section).isEqualTo(isSinceStart ? "leave" : "invite");

        west.recovery = new FinishedRecovery();
        client.catchUp();
        assertThat(client.section).isEqualTo("leave");
    }

    @Test
    void laterEndOfARemoteInviteIsSentOnceAndSkipsNoWaitingOne() {
        MemoryStore backup = west.copyStore();
        RoomId roomId = creator.createRoom(bob);
        creator.setMembership(roomId, dave, "invite");
        SyncClient client = restoreWithLostInvites(backup, roomId);
        west.endedInvites = List.of(new EndedInvite(0, roomId, false), new EndedInvite(1, room, true));
        assertThat(syncLeftRoomIds(client)).containsExactly(room.toString());
        assertThat(syncLeftRoomIds(client)).isEmpty();

        west.recovery = new FinishedRecovery();
        assertThat(syncLeftRoomIds(client)).containsExactly(roomId.toString());
        assertThat(syncLeftRoomIds(client)).isEmpty();
    }

    private Collection<String> syncLeftRoomIds(SyncClient client) {
        var response = dave.get("/sync?since=" + client.token).assertOk();
        client.token = response.required("next_batch").stringValue();
        return response.at("/rooms/leave").propertyNames();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void endOfARemoteInviteIsSkippedOnlyIfItsRoomIsForgotten(boolean isForgotten) {
        creator.setMembership(room, dave, "ban");
        SyncClient client = restoreWithLostInvites(west.copyStore(), room);
        west.endedInvites = List.of(new EndedInvite(0, room, true));
        if (isForgotten) {
            west.userData.forgottenRoomIds.add(room);
        }
        client.section = "none";

        client.catchUp();

        assertThat(client.section).isEqualTo(isForgotten ? "none" : "leave");
    }

    /** Returns a client whose token has a stored list of invites that {@code backup} lacks. The recovery stays unfinished. */
    private SyncClient restoreWithLostInvites(MemoryStore backup, RoomId roomId) {
        for (int index = 0; index < 3; index++) {
            creator.setMembership(creator.createRoom(), dave, "invite");
        }
        SyncClient client = new SyncClient(dave, roomId);
        west.recovery = new FinishedRecovery() {
            @Override
            public boolean mayLackEvents(@Nullable RoomId queriedRoomId) {
                return true;
            }
        };
        west.restartServer(backup);
        return client;
    }

    private SyncToken createPendingToken(long pendingChangeNumber) {
        Map<Integer, RoomProgress> pendingRooms =
                Map.of(west.getRoom(room).getNumber(), new RoomProgress(pendingChangeNumber, 0, null));
        return new SyncToken(SyncToken.Kind.EXACT, 10, 0, 0, 0, pendingRooms, Map.of(), SyncToken.ALL_INVITES_KNOWN, 0);
    }
}
