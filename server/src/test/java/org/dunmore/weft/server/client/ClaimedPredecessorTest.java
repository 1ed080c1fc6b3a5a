package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.server.client.RoomUpgradeTest.putState;
import static org.dunmore.weft.server.client.RoomUpgradeTest.upgradeRoom;

import java.util.Comparator;
import java.util.List;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A predecessor counts only if its tombstone confirms it, and a server need not hold every room of a chain. */
@Tag("slow")
class ClaimedPredecessorTest extends UpgradeFixture {
    private static final String TOMBSTONE = "m.room.tombstone";
    private static final String LINK = "{'replacement_room':'%s'}";
    private static final String ALIAS_PATH = "/directory/room/#camp:d.test";

    private final String roomId = createRoom(DEFAULT_VERSION, 100);

    @Test
    void outsidersCloseNoForeignRoom() {
        String middleId = upgradeAndMove(roomId);
        String lastId = upgradeAndMove(middleId);
        User outsider = west.registerUser("outsider");
        String ownId = federation.createRoom(
                outsider,
                "{'creation_content':{'additional_creators':['%s'],'predecessor':{'room_id':'%s'}}}"
                        .formatted(guest.id, middleId),
                guest);
        federation.splitOff(east);
        putState(outsider, ownId, TOMBSTONE, LINK.formatted(middleId));
        putState(guest, ownId, TOMBSTONE, LINK.formatted(lastId));
        federation.healSplit();
        federation.awaitQuiescence();

        assertThat(readValue(lastId, TOMBSTONE, "/replacement_room")).isEmpty();
        member.sendText(lastId, "open").assertOk();
    }

    @Test
    void outsiderMovesNoAliasAndReadsNoBan() {
        String newId = upgradeAndMove(roomId);
        User outsider = west.registerUser("outsider");
        String ownId = outsider.createRoom(
                "{'room_alias_name':'own','creation_content':{'predecessor':{'room_id':'%s'}}}".formatted(roomId));
        putState(outsider, ownId, TOMBSTONE, LINK.formatted(newId));
        creator.changeMembership(newId, "ban", guest.id).assertOk();
        federation.awaitQuiescence();

        assertThat(outsider.get("/directory/room/#own:a.test").getString("room_id"))
                .isEqualTo(ownId);
        assertThat(outsider.get("/rooms/" + ownId + "/state").assertOk().toString())
                .doesNotContain(guest.id);
    }

    @Test
    void moderatorsSubstituteAndALateServerPreventNoMerge() {
        federation.splitOff(north);
        List<String> upgradeIds = List.of(upgradeRoom(creator, roomId), upgradeRoom(admin, roomId));
        List<String> sortedIds = upgradeIds.stream()
                .sorted(Comparator.comparing(id -> RoomId.parse(id).createEventId()))
                .toList();
        String remainingId = sortedIds.getFirst();
        String closedId = sortedIds.getLast();
        User upgrader = closedId.equals(upgradeIds.getFirst()) ? creator : admin;
        ApiFixture south = federation.addServer("d.test");
        User latecomer = south.registerUser("latecomer");
        federation.splitOff(upgrader.equals(creator) ? west : north, south);
        joinByInvite(upgrader, closedId, latecomer);
        RoomUpgradeTest.setLevel(upgrader, closedId, latecomer, 50);
        federation.exchangeEvents();
        putState(latecomer, closedId, "org.dunmore.weft.tombstone", LINK.formatted(remainingId));
        latecomer.put(ALIAS_PATH, "{'room_id':'%s'}".formatted(closedId)).assertOk();
        // These servers send no invite to a server outside the room, so that one must not fetch the room before its
        // invite.
        federation.splitOff(south);

        awaitValue(closedId, TOMBSTONE, "/replacement_room", remainingId);
        awaitMembership(remainingId, latecomer, "invite");
        federation.healSplit();
        awaitMembership(remainingId, latecomer, "join");
        federation.awaitAssertions(
                () -> assertThat(latecomer.get(ALIAS_PATH).getString("room_id")).isEqualTo(remainingId));
    }

    @Test
    void serverWithoutTheFirstRoomRepeatsItsModeratorsBan() {
        String middleId = upgradeAndMove(roomId);
        ApiFixture south = federation.addServer("d.test");
        User latecomer = south.registerUser("latecomer");
        joinByInvite(creator, middleId, latecomer);
        RoomUpgradeTest.setLevel(creator, middleId, latecomer, 50);
        federation.splitOff(south);
        latecomer.changeMembership(middleId, "ban", guest.id).assertOk();
        String lastId = upgradeRoom(creator, middleId);
        creator.post("/rooms/" + middleId + "/leave", "{}").assertOk();
        federation.healSplit();

        awaitMembership(lastId, guest, "ban");
        federation.awaitQuiescence();
        assertThat(RandomUpgradesTest.listJoinedRooms(latecomer)).containsExactlyInAnyOrder(middleId, lastId);
    }

    private void joinByInvite(User inviter, String joinedId, User user) {
        inviter.changeMembership(joinedId, "invite", user.id).assertOk();
        federation.exchangeEvents();
        user.joinRoom(joinedId).assertOk();
        federation.exchangeEvents();
    }
}
