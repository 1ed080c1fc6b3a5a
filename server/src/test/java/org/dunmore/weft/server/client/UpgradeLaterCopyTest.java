package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.server.client.RoomUpgradeTest.getState;
import static org.dunmore.weft.server.client.RoomUpgradeTest.putState;
import static org.dunmore.weft.server.client.RoomUpgradeTest.setLevel;
import static org.dunmore.weft.server.client.RoomUpgradeTest.upgradeRoom;

import java.util.List;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.node.ObjectNode;

/** A later copy in a replacement changes no verdict on a change of the old room. */
@Tag("slow")
class UpgradeLaterCopyTest extends UpgradeFixture {
    private static final String JOIN_RULES = "m.room.join_rules";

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

    @ParameterizedTest
    @CsvSource({"canceled,invite,ban", "revoked,invite,ban", "canceled,public,leave", "revoked,public,leave"})
    void undoneInvitePermitsAnUnbanOnlyIfItsJoinRemains(String variant, String joinRule, String expectedMembership) {
        User helper = west.registerUser("helper");
        User returningUser = west.registerUser("returning");
        for (User user : List.of(helper, returningUser)) {
            addMember(user, firstId);
            setLevel(creator, firstId, user, 50);
        }
        setThreshold(creator, firstId, "invite", 50);
        putState(creator, firstId, JOIN_RULES, "{'join_rule':'%s'}".formatted(joinRule));
        creator.changeMembership(firstId, "ban", member.id).assertOk();
        settleRooms();
        if (variant.equals("revoked")) {
            federation.splitOff(north);
        }
        String newId = upgradeRoom(creator, firstId);
        federation.awaitQuiescence();
        returningUser.post("/rooms/" + newId + "/leave", "{}").assertOk();
        federation.awaitQuiescence();
        federation.splitOff(north);
        helper.changeMembership(newId, "invite", returningUser.id).assertOk();
        returningUser.joinRoom(newId).assertOk();
        returningUser.changeMembership(firstId, "unban", member.id).assertOk();
        setLevel(admin, variant.equals("revoked") ? firstId : newId, helper, 0);
        federation.awaitQuiescence();

        assertMembership(newId, returningUser, joinRule.equals("public") ? "join" : "leave");
        assertMembership(newId, member, expectedMembership);
    }

    @Test
    void promotionInTheOldRoomRevivesNoRefusedUnban() {
        creator.changeMembership(firstId, "ban", member.id).assertOk();
        String newId = upgradeAndSettle(firstId);
        setThreshold(creator, newId, "ban", 75);
        settleRooms();
        moderator.changeMembership(firstId, "unban", member.id).assertOk();
        assertMembership(newId, member, "ban");
        setLevel(creator, firstId, moderator, 75);

        assertMembership(newId, member, "ban");
        awaitLevel(newId, moderator, "75");
    }

    @Test
    void higherDefaultLevelRevivesNoRefusedInvite() {
        User invitee = east.registerUser("invitee");
        addMember(guest, firstId);
        federation.splitOff(east);
        String newId = upgradeRoom(creator, firstId);
        setThreshold(creator, newId, "invite", 10);
        guest.changeMembership(firstId, "invite", invitee.id).assertOk();
        assertMembership(newId, invitee, "");
        setThreshold(creator, newId, "users_default", 10);

        assertMembership(newId, invitee, "");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void openingOfAReplacedRoomAdmitsNobodyToItsReplacement(boolean isOpenedBeforeHeal) {
        putState(creator, firstId, JOIN_RULES, "{'join_rule':'public'}");
        settleRooms();
        federation.splitOff(east);
        String middleId = upgradeRoom(creator, firstId);
        putState(creator, middleId, JOIN_RULES, "{'join_rule':'invite'}");
        guest.joinRoom(firstId).assertOk();
        if (!isOpenedBeforeHeal) {
            settleRooms();
        }
        String lastId = upgradeRoom(creator, middleId);
        federation.awaitQuiescence();
        putState(creator, middleId, JOIN_RULES, "{'join_rule':'public'}");

        assertMembership(lastId, guest, "");
    }

    @ParameterizedTest
    @CsvSource({"same_event,join", "later_event,join", "listed_again,ban"})
    void moderatorWithoutAnEntryLosesTheFormerDefaultLevel(String variant, String expectedMembership) {
        setLevel(creator, firstId, member, 0);
        setLevel(creator, firstId, moderator, 75);
        setThreshold(creator, firstId, "users_default", 50);
        String newId = upgradeAndSettle(firstId);
        leaveRoom(creator, firstId);
        ObjectNode levels = (ObjectNode) getState(creator, newId, EventTypes.POWER_LEVELS);
        levels.withObjectProperty("users").remove(moderator.id);
        levels.put("users_default", variant.equals("same_event") ? 0 : 50);
        putState(creator, newId, EventTypes.POWER_LEVELS, levels.toString());
        if (variant.equals("listed_again")) {
            setLevel(creator, newId, moderator, 75);
        }
        setThreshold(creator, newId, "users_default", 0);
        settleRooms();
        moderator.changeMembership(firstId, "ban", member.id).assertOk();

        assertMembership(newId, member, expectedMembership);
    }

    @Test
    @ExpectedToFail(value = "the middle room has no copy of the ban", withExceptions = AssertionError.class)
    void bannedModeratorBansNobodyThroughTheMiddleRoom() {
        leaveRoom(admin, firstId);
        String middleId = upgradeAndSettle(firstId);
        String lastId = upgradeAndSettle(middleId);
        leaveRoom(creator, middleId);
        creator.changeMembership(firstId, "ban", moderator.id).assertOk();
        assertMembership(lastId, moderator, "ban");
        var _ = moderator.changeMembership(middleId, "ban", member.id);

        assertMembership(lastId, member, "join");
    }

    @Test
    @ExpectedToFail(value = "no mark of the levels attests a copy", withExceptions = AssertionError.class)
    void redactionOfAReplacedLevelsCopyDemotesNobody() {
        assertRedactedCopyDemotesNobody(0);
    }

    @Test
    @ExpectedToFail(value = "no mark of the levels attests a copy", withExceptions = AssertionError.class)
    void redactionOfAnOldLevelsCopyDemotesNobody() {
        assertRedactedCopyDemotesNobody(15);
    }

    @Test
    @ExpectedToFail(value = "the sender's level is read after the later copy", withExceptions = AssertionError.class)
    void laterDemotionLiftsNoBanThatAConcurrentPromotionPermitted() {
        federation.splitOff(west);
        String newId = upgradeRoom(creator, firstId);
        federation.awaitQuiescence();
        setLevel(creator, firstId, moderator, 75);
        awaitLevel(newId, moderator, "75");
        setThreshold(creator, newId, "ban", 75);
        moderator.changeMembership(firstId, "ban", member.id).assertOk();
        assertMembership(newId, member, "ban");
        setLevel(creator, firstId, moderator, 0);
        awaitLevel(newId, moderator, "0");

        assertMembership(newId, member, "ban");
    }

    @Test
    @ExpectedToFail(value = "the target's level is read after the later copy", withExceptions = AssertionError.class)
    void laterDemotionOfItsTargetRevivesNoRefusedBan() {
        String newId = upgradeAndSettle(firstId);
        federation.splitOff(west);
        setLevel(creator, newId, member, 50);
        moderator.changeMembership(firstId, "ban", member.id).assertOk();
        federation.awaitQuiescence();
        assertMembership(newId, member, "join");
        setLevel(creator, firstId, member, 10);
        awaitLevel(newId, member, "10");

        assertMembership(newId, member, "join");
    }

    @Test
    @ExpectedToFail(value = "only a default that follows the removal binds", withExceptions = AssertionError.class)
    void moderatorWithoutAnEntryGetsAConcurrentDefaultLevel() {
        setLevel(creator, firstId, member, 0);
        setLevel(creator, firstId, moderator, 60);
        setThreshold(creator, firstId, "users_default", 50);
        String newId = upgradeAndSettle(firstId);
        federation.splitOff(west);
        ObjectNode levels = (ObjectNode) getState(creator, newId, EventTypes.POWER_LEVELS);
        levels.withObjectProperty("users").remove(moderator.id);
        putState(creator, newId, EventTypes.POWER_LEVELS, levels.toString());
        setThreshold(admin, newId, "users_default", 0);
        settleRooms();
        awaitLevel(newId, moderator, "");
        awaitValue(newId, EventTypes.POWER_LEVELS, "/users_default", "0");
        moderator.changeMembership(firstId, "ban", member.id).assertOk();

        assertMembership(newId, member, "join");
    }

    @Test
    @ExpectedToFail(value = "no mark of the levels attests a copy", withExceptions = AssertionError.class)
    void redactionOfAReplacedLevelsCopyLiftsNoBan() {
        String newId = upgradeAndSettle(firstId);
        setLevel(creator, firstId, moderator, 0);
        awaitLevel(newId, moderator, "0");
        String copyId = getLevelsEventId(newId);
        setLevel(creator, firstId, moderator, 50);
        settleRooms();
        moderator.changeMembership(firstId, "ban", member.id).assertOk();
        assertMembership(newId, member, "ban");
        creator.put("/rooms/" + newId + "/redact/" + copyId + "/1", "{}").assertOk();
        settleRooms();
        setLevel(creator, firstId, guest, 1);
        awaitLevel(newId, guest, "1");

        assertMembership(newId, member, "ban");
    }

    private void assertRedactedCopyDemotesNobody(int otherCopyCount) {
        String newId = upgradeAndSettle(firstId);
        setLevel(creator, firstId, moderator, 10);
        settleRooms();
        String copyId = getLevelsEventId(newId);
        setLevel(creator, firstId, moderator, 75);
        awaitLevel(newId, moderator, "75");
        for (int level = 1; level <= otherCopyCount; level++) {
            setLevel(creator, firstId, member, level);
            awaitLevel(newId, member, Integer.toString(level));
        }
        creator.put("/rooms/" + newId + "/redact/" + copyId + "/1", "{}").assertOk();
        settleRooms();
        String lastId = upgradeAndSettle(newId);

        for (String roomId : List.of(newId, lastId)) {
            assertThat(readValue(roomId, EventTypes.POWER_LEVELS, "/users/" + moderator.id))
                    .isEqualTo("75");
        }
    }

    private String getLevelsEventId(String roomId) {
        return creator.get("/rooms/" + roomId + "/state/m.room.power_levels?format=event")
                .assertOk()
                .get("event_id")
                .stringValue();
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
