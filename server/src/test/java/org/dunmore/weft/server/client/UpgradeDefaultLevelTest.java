package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.server.client.RoomUpgradeTest.getState;
import static org.dunmore.weft.server.client.RoomUpgradeTest.putState;
import static org.dunmore.weft.server.client.RoomUpgradeTest.setLevel;

import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.node.ObjectNode;

/** Demotions in the replacement of a room whose {@code users_default} is 50. */
@Tag("slow")
class UpgradeDefaultLevelTest extends UpgradeFixture {
    private static final String USERS_DEFAULT = "users_default";

    private String oldId = "";
    private String newId = "";

    @Test
    void lowerDefaultLevelLeavesMembersTheRightToRedactInTheOldRoom() {
        oldId = createRoom(DEFAULT_VERSION, 150);
        setThreshold(creator, oldId, USERS_DEFAULT, 10);
        setThreshold(creator, oldId, "events_default", 10);
        federation.awaitQuiescence();
        String eventId = member.sendText(oldId, "text").getString("event_id");
        newId = upgradeAndMove(oldId);
        setThreshold(creator, newId, "events_default", 0);
        setThreshold(creator, newId, USERS_DEFAULT, 0);
        federation.awaitQuiescence();

        member.put("/rooms/" + oldId + "/redact/" + eventId + "/1", "{}").assertOk();
    }

    @Test
    @ExpectedToFail(value = "only users above the default level are examined", withExceptions = AssertionError.class)
    void demotionBelowTheDefaultLevelBindsInTheOldRoom() {
        upgradeOldRoom(DEFAULT_VERSION);
        setLevel(creator, newId, member, 0);

        assertTopicIsRefused(member);
    }

    @Test
    @ExpectedToFail(
            value = "only the entries of users are repeated in the old room",
            withExceptions = AssertionError.class)
    void userWhoseEntryWasRemovedFollowsTheDefaultLevel() {
        upgradeOldRoom(DEFAULT_VERSION);
        ObjectNode levels = (ObjectNode) getState(creator, newId, EventTypes.POWER_LEVELS);
        levels.withObjectProperty("users").remove(admin.id);
        putState(creator, newId, EventTypes.POWER_LEVELS, levels.toString());
        awaitLevel(oldId, admin, "50");
        setThreshold(creator, newId, USERS_DEFAULT, 0);

        assertTopicIsRefused(admin);
    }

    @Test
    @ExpectedToFail(
            value = "the sender's level is the minimum of the entry and the default",
            withExceptions = AssertionError.class)
    void banIsCopiedIfItsSenderGetsAnEntryWhenTheDefaultLevelFalls() {
        oldId = createRoom(DEFAULT_VERSION, 150);
        ObjectNode levels = (ObjectNode) getState(creator, oldId, EventTypes.POWER_LEVELS);
        levels.put(USERS_DEFAULT, 50)
                .withObjectProperty("users")
                .put(member.id, 0)
                .remove(moderator.id);
        putState(creator, oldId, EventTypes.POWER_LEVELS, levels.toString());
        federation.awaitQuiescence();
        federation.splitOff(east);
        newId = RoomUpgradeTest.upgradeRoom(creator, oldId);
        awaitMembership(newId, member, "join");
        levels = (ObjectNode) getState(creator, newId, EventTypes.POWER_LEVELS);
        levels.put(USERS_DEFAULT, 0).withObjectProperty("users").put(moderator.id, 50);
        putState(creator, newId, EventTypes.POWER_LEVELS, levels.toString());
        moderator.changeMembership(oldId, "ban", member.id).assertOk();
        federation.healSplit();
        federation.awaitQuiescence();

        assertThat(readValue(newId, "m.room.member/" + member.id, "/membership"))
                .isEqualTo("ban");
    }

    private void upgradeOldRoom(String version) {
        oldId = createRoom(version, 150);
        setThreshold(creator, oldId, USERS_DEFAULT, 50);
        newId = upgradeAndMove(oldId);
        federation.awaitQuiescence();
    }

    private void assertTopicIsRefused(User user) {
        federation.awaitQuiescence();
        user.put("/rooms/" + oldId + "/state/" + TOPIC, "{'topic':'changed'}").assertError(403, "M_FORBIDDEN");
    }
}
