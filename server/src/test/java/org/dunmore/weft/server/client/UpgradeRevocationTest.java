package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.server.client.RoomUpgradeTest.putState;
import static org.dunmore.weft.server.client.RoomUpgradeTest.setLevel;
import static org.dunmore.weft.server.client.RoomUpgradeTest.upgradeRoom;

import org.dunmore.weft.server.client.ApiFixture.User;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A right that is revoked in one room of an upgrade, and used in another. */
@Tag("slow")
class UpgradeRevocationTest extends UpgradeFixture {
    private static final String TOMBSTONE = "m.room.tombstone";
    private static final String JOIN_RULES = "m.room.join_rules";

    private final String roomId = createRoom(DEFAULT_VERSION, 100);

    @Test
    void validReplacementLeadsToNoRoomOfABannedUpgrader() {
        setLevel(creator, roomId, moderator, 100);
        federation.isolateServers();
        String eastId = upgradeRoom(moderator, roomId);
        String northId = upgradeRoom(admin, roomId);
        federation.splitOff(west);
        federation.awaitQuiescence();
        boolean isEastRemaining = readReplacementId(admin, northId).equals(eastId);
        User bannedUser = isEastRemaining ? moderator : admin;
        creator.changeMembership(roomId, "ban", bannedUser.id).assertOk();
        federation.healSplit();
        federation.awaitQuiescence();

        assertThat(readReplacementId(creator, isEastRemaining ? northId : eastId))
                .isNotEqualTo(isEastRemaining ? eastId : northId);
    }

    @Test
    @ExpectedToFail(
            value = "only the old room's levels decide who may end an upgrade",
            withExceptions = AssertionError.class)
    void userWhoIsDemotedInTheReplacementMovesNobody() {
        String newId = upgradeAndMove(roomId);
        setLevel(creator, newId, admin, 0);
        federation.awaitQuiescence();
        var _ = admin.put("/rooms/" + roomId + "/state/" + TOMBSTONE, "{}");
        var _ = admin.post("/rooms/" + roomId + "/upgrade", "{'new_version':'" + DEFAULT_VERSION + "'}");
        federation.awaitQuiescence();

        assertThat(member.get("/joined_rooms").assertOk().get("joined_rooms").valueStream())
                .hasSize(2);
    }

    @Test
    @ExpectedToFail(value = "the copy of the join rule follows the join", withExceptions = AssertionError.class)
    void closingTheOldRoomCancelsAConcurrentJoinOfTheReplacement() {
        User stranger = west.registerUser("stranger");
        putState(creator, roomId, JOIN_RULES, "{'join_rule':'public'}");
        federation.splitOff(north);
        putState(admin, roomId, JOIN_RULES, "{'join_rule':'invite'}");
        String newId = upgradeRoom(creator, roomId);
        stranger.joinRoom(newId).assertOk();
        federation.healSplit();
        federation.awaitQuiescence();

        assertThat(readMembership(newId, stranger)).isNotEqualTo("join");
    }

    @Test
    @ExpectedToFail(value = "the copy of the ban follows its target's changes", withExceptions = AssertionError.class)
    void banInTheOldRoomCancelsAConcurrentBanByItsTargetInTheReplacement() {
        federation.splitOff(north);
        admin.changeMembership(roomId, "ban", moderator.id).assertOk();
        String newId = upgradeRoom(creator, roomId);
        awaitMembership(newId, moderator, "join");
        moderator.changeMembership(newId, "ban", member.id).assertOk();
        federation.healSplit();
        federation.awaitQuiescence();

        assertThat(readMembership(newId, member)).isEqualTo("join");
    }

    private String readMembership(String readRoomId, User user) {
        return readValue(readRoomId, "m.room.member/" + user.id, "/membership");
    }

    private static String readReplacementId(User user, String readRoomId) {
        return user.get("/rooms/" + readRoomId + "/state/" + TOMBSTONE)
                .body()
                .path("replacement_room")
                .asString("");
    }
}
