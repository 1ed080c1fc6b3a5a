package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.server.client.RoomUpgradeTest.getState;
import static org.dunmore.weft.server.client.RoomUpgradeTest.putState;
import static org.dunmore.weft.server.client.RoomUpgradeTest.setLevel;

import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.node.ObjectNode;

/** Demotions in the replacement of a room whose {@code users_default} is 50. */
@Tag("slow")
class UpgradeDefaultLevelTest extends UpgradeFixture {
    private static final String USERS_DEFAULT = "users_default";

    private String oldId = "";
    private String newId = "";

    @ParameterizedTest
    @ValueSource(strings = {"12", "org.dunmore.weft.2", DEFAULT_VERSION})
    void oldRoomFollowsTheDefaultLevelUpToItsFormerValue(String version) {
        upgradeOldRoom(version);
        setThreshold(admin, newId, USERS_DEFAULT, 0);
        assertDefaultLevels(0, 0);

        setThreshold(admin, newId, USERS_DEFAULT, 60);
        assertDefaultLevels(50, 60);
        assertThat(member.sendText(oldId, "text").status()).isEqualTo(403);
        assertThat(member.sendText(newId, "text").status()).isEqualTo(200);
    }

    @ParameterizedTest
    @ValueSource(strings = {"12", DEFAULT_VERSION})
    void canceledLoweringIsUndoneInTheOldRoom(String version) {
        upgradeOldRoom(version);
        federation.splitOff(north);
        setThreshold(admin, newId, USERS_DEFAULT, 0);
        setLevel(creator, newId, admin, 0);
        federation.awaitQuiescence();
        assertThat(getState(admin, oldId, EventTypes.POWER_LEVELS)
                        .path(USERS_DEFAULT)
                        .asInt())
                .isZero();
        federation.healSplit();

        assertDefaultLevels(50, 50);
    }

    @Test
    void loweringIsRepeatedInEachRoomOfAChainAndSurvivesAnErasure() {
        upgradeOldRoom(DEFAULT_VERSION);
        String lastId = upgradeAndMove(newId);
        federation.awaitQuiescence();
        setThreshold(creator, lastId, USERS_DEFAULT, 0);
        assertDefaultLevels(0, 0);

        eraseState(oldId, EventTypes.POWER_LEVELS, "");
        west.restartServer();
        setThreshold(creator, lastId, USERS_DEFAULT, 50);
        assertDefaultLevels(50, 50);
    }

    @Test
    void userWithAnEntryInTheReplacementKeepsTheFormerDefaultLevel() {
        upgradeOldRoom(DEFAULT_VERSION);
        setLevel(creator, newId, member, 60);
        setThreshold(creator, newId, USERS_DEFAULT, 0);
        assertDefaultLevels(0, 0);

        awaitLevel(oldId, member, "50");
    }

    @Test
    void upgraderKeepsTheFormerDefaultLevel() {
        oldId = createRoom(DEFAULT_VERSION, 50);
        setThreshold(creator, oldId, USERS_DEFAULT, 50);
        newId = RoomUpgradeTest.upgradeRoom(member, oldId);
        federation.awaitQuiescence();
        setThreshold(admin, newId, USERS_DEFAULT, 0);
        assertDefaultLevels(0, 0);

        awaitLevel(oldId, member, "50");
    }

    @Test
    void demotionBelowTheDefaultLevelBindsInTheOldRoom() {
        upgradeOldRoom(DEFAULT_VERSION);
        setLevel(creator, newId, member, 0);

        assertTopicIsRefused(member);
    }

    @Test
    void userWhoseEntryWasRemovedFollowsTheDefaultLevel() {
        upgradeOldRoom(DEFAULT_VERSION);
        ObjectNode levels = (ObjectNode) getState(creator, newId, EventTypes.POWER_LEVELS);
        levels.withObjectProperty("users").remove(admin.id);
        putState(creator, newId, EventTypes.POWER_LEVELS, levels.toString());
        awaitLevel(oldId, admin, "50");
        setThreshold(creator, newId, USERS_DEFAULT, 0);

        assertTopicIsRefused(admin);
    }

    private void upgradeOldRoom(String version) {
        oldId = createRoom(version, 150);
        setThreshold(creator, oldId, USERS_DEFAULT, 50);
        newId = upgradeAndMove(oldId);
        federation.awaitQuiescence();
    }

    private void assertDefaultLevels(int expectedOldLevel, int expectedNewLevel) {
        federation.awaitQuiescence();
        assertThat(readDefaultLevel(oldId)).as("in the old room").isEqualTo(expectedOldLevel);
        assertThat(readDefaultLevel(newId)).as("in the replacement").isEqualTo(expectedNewLevel);
    }

    private int readDefaultLevel(String roomId) {
        return getState(creator, roomId, EventTypes.POWER_LEVELS)
                .path(USERS_DEFAULT)
                .asInt(0);
    }

    private void assertTopicIsRefused(User user) {
        federation.awaitQuiescence();
        user.put("/rooms/" + oldId + "/state/" + TOPIC, "{'topic':'changed'}").assertError(403, "M_FORBIDDEN");
    }
}
