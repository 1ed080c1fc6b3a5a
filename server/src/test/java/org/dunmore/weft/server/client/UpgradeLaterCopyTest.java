package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.server.client.RoomUpgradeTest.setLevel;
import static org.dunmore.weft.server.client.RoomUpgradeTest.upgradeRoom;

import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A later copy in a replacement changes no verdict on a change of the old room. */
@Tag("slow")
class UpgradeLaterCopyTest extends UpgradeFixture {
    private final String firstId = createRoom(DEFAULT_VERSION, 100);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void demotionFromAnInheritedLevelLiftsNoEarlierBan(boolean isDemotedInLastRoom) {
        String oldId = upgradeAndSettle(firstId);
        federation.splitOff(west);
        String newId = upgradeRoom(creator, oldId);
        moderator.changeMembership(oldId, "ban", member.id).assertOk();
        if (!isDemotedInLastRoom) {
            federation.exchangeEvents();
            setLevel(admin, oldId, moderator, 0);
        }
        settleRooms();
        if (isDemotedInLastRoom) {
            newId = upgradeAndSettle(newId);
            setLevel(admin, newId, moderator, 0);
        }

        assertMembership(newId, member, "ban");
    }

    @Test
    void demotionFromTheDefaultLevelCancelsNoEarlierInvite() {
        User invitee = west.registerUser("invitee");
        setLevel(creator, firstId, moderator, 0);
        setThreshold(creator, firstId, "invite", 0);
        federation.exchangeEvents();
        String oldId = upgradeAndSettle(firstId);
        federation.splitOff(west);
        String newId = upgradeRoom(creator, oldId);
        moderator.changeMembership(oldId, "invite", invitee.id).assertOk();
        federation.exchangeEvents();
        setLevel(admin, oldId, moderator, -1);

        assertMembership(newId, invitee, "invite");
    }

    @Test
    void ownDemotionFromAnInheritedLevelIsCopiedOnce() {
        String oldId = upgradeAndSettle(firstId);
        String newId = upgradeAndSettle(oldId);
        setLevel(admin, oldId, admin, 0);
        settleRooms();

        assertThat(readValue(newId, EventTypes.POWER_LEVELS, "/users/" + admin.id))
                .isEqualTo("0");
    }

    @Test
    void banOfAModeratorWhoHadRejoinedTheReplacementLiftsNoEarlierBan() {
        addMember(guest, firstId);
        String newId = upgradeAndSettle(firstId);
        leaveRoom(moderator, newId);
        addMember(moderator, newId);
        moderator.changeMembership(firstId, "ban", member.id).assertOk();
        assertMembership(newId, member, "ban");
        creator.changeMembership(firstId, "ban", moderator.id).assertOk();

        assertMembership(newId, moderator, "ban");
        assertMembership(newId, member, "ban");
    }

    @Test
    void returnToAReplacedRoomRevivesNoRefusedBan() {
        addMember(guest, firstId);
        String middleId = upgradeAndSettle(firstId);
        leaveRoom(moderator, middleId);
        String lastId = upgradeAndSettle(middleId);
        addMember(moderator, lastId);
        moderator.changeMembership(firstId, "ban", member.id).assertOk();
        assertMembership(lastId, member, "join");
        addMember(moderator, middleId);

        assertMembership(lastId, member, "join");
    }

    /** The last room has banned the grantor, so it refuses the promotion, whose copy the middle room has. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusedPromotionPermitsNoBanInTheMiddleRoom(boolean isPromotedInFirstRoom) {
        setLevel(creator, firstId, moderator, 0);
        String oldId = upgradeAndSettle(firstId);
        federation.splitOff(west);
        String newId = upgradeRoom(creator, oldId);
        creator.changeMembership(newId, "ban", admin.id).assertOk();
        setLevel(admin, isPromotedInFirstRoom ? firstId : oldId, moderator, 50);
        federation.awaitQuiescence();
        moderator.changeMembership(oldId, "ban", member.id).assertOk();

        assertMembership(newId, member, "join");
    }

    @Test
    void higherDefaultLevelOfAReplacedRoomPermitsNoBan() {
        setLevel(creator, firstId, member, 0);
        addMember(guest, firstId);
        String oldId = upgradeAndSettle(firstId);
        String newId = upgradeAndSettle(oldId);
        setThreshold(creator, oldId, "users_default", 50);
        federation.exchangeEvents();
        guest.changeMembership(oldId, "ban", member.id).assertOk();

        assertMembership(newId, member, "join");
    }

    private String upgradeAndSettle(String roomId) {
        String newId = upgradeRoom(creator, roomId);
        settleRooms();
        return newId;
    }

    private void leaveRoom(User user, String roomId) {
        user.post("/rooms/" + roomId + "/leave", "{}").assertOk();
        settleRooms();
    }

    private void addMember(User user, String roomId) {
        creator.changeMembership(roomId, "invite", user.id).assertOk();
        federation.exchangeEvents();
        user.joinRoom(roomId).assertOk();
        settleRooms();
    }

    private void settleRooms() {
        federation.healSplit();
        federation.awaitQuiescence();
    }

    private void assertMembership(String roomId, User user, String expectedMembership) {
        settleRooms();
        assertThat(readValue(roomId, "m.room.member/" + user.id, "/membership")).isEqualTo(expectedMembership);
    }
}
