package org.dunmore.weft.server.client.sync;

import static org.assertj.core.api.Assertions.assertThat;

import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.server.client.fixture.TestServer;
import org.dunmore.weft.server.client.fixture.TestUser;
import org.dunmore.weft.server.client.fixture.ThreeServerRoom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A canceled promotion lifts no demotion, and a repair writes a level as the user did whose change it repeats. */
@ParameterizedClass
@EnumSource(
        value = RoomVersion.class,
        names = {"MATRIX_12", "WEFT_1"})
class CanceledLiftTest extends ThreeServerRoom {
    private final TestServer south = new TestServer("south.test");
    private final TestUser southAdmin = south.getUser("admin");

    CanceledLiftTest(RoomVersion version) {
        super(version);
        south.pullFrom(west, room);
        southAdmin.joinRoom(room);
        west.pullFrom(south, room);
        setLevel(creator, southAdmin, 75);
        setLevel(creator, northAdmin, 75);
        setLevel(creator, westAdmin, 20);
        TestServer.healServers(room, west, east, north, south);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repairsADemotionWhoseCanceledLiftAnotherRepairCopied(boolean isLiftByPromotedUser) {
        creator.setMembership(room, northAdmin, "ban");
        overrideTwoDemotions();
        if (isLiftByPromotedUser) {
            setLevel(northAdmin, bystander, 70);
        }
        setLevel(isLiftByPromotedUser ? bystander : northAdmin, moderator, 60);
        repairOnEast();
        assertThat(getEastLevel(moderator)).isEqualTo(60);
        settleAllServers();

        assertThat(new long[] {getLevel(moderator), getLevel(westAdmin), getLevel(bystander)})
                .containsOnly(0);
    }

    @Test
    void copiedLiftEndsIfItsSendersDemotionForbidsIt() {
        assertLevelAfterCopiedLift(59, 0);
    }

    @Test
    @ExpectedToFail(
            value = "a repair withdraws a grant that it copied for any concurrent demotion of the grant's sender",
            withExceptions = AssertionError.class)
    void copiedLiftCountsIfItsSendersDemotionPermitsIt() {
        assertLevelAfterCopiedLift(74, 60);
    }

    /** The lift needs the level 60, and its sender is concurrently demoted to {@code senderLevel}. */
    private void assertLevelAfterCopiedLift(long senderLevel, long expectedLevel) {
        setLevel(creator, northAdmin, senderLevel);
        overrideTwoDemotions();
        setLevel(northAdmin, moderator, 60);
        repairOnEast();
        assertThat(getEastLevel(moderator)).isEqualTo(60);

        settleAllServers();

        assertThat(getLevel(moderator)).isEqualTo(expectedLevel);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void withdrawalKeepsAnEntryThatEqualsTheDefault(boolean hasEntry) {
        if (hasEntry) {
            setLevel(southAdmin, bystander, 0);
            north.pullFrom(south, room);
            east.pullFrom(south, room);
        }
        creator.setMembership(room, northAdmin, "ban");
        overrideDemotion();
        setLevel(northAdmin, bystander, 60);
        repairOnEast();
        assertThat(getEastLevel(bystander)).isEqualTo(60);
        settleAllServers();
        setDefaultLevel(creator, 10);

        assertThat(getLevel(bystander)).isEqualTo(hasEntry ? 0 : 10);
    }

    @Test
    void restoredPromotionKeepsAnEntryThatEqualsTheDefault() {
        setLevel(creator, bystander, -1);
        TestServer.healServers(room, west, east, north, south);
        setLevel(southAdmin, bystander, 0);
        overrideDemotion();
        east.wallMillis += 120_000;
        repairOnEast();
        settleAllServers();
        setDefaultLevel(creator, 10);

        assertThat(getLevel(bystander)).isZero();
    }

    @Test
    void partlyLiftedDemotionKeepsAnEntryThatEqualsTheDefault() {
        setLevel(eastAdmin, moderator, -1);
        setLevel(eastAdmin, moderator, 0);
        north.wallMillis += 60_000;
        setLevel(northAdmin, member, -1);
        settleAllServers();
        setDefaultLevel(creator, 10);

        assertThat(getLevel(moderator)).isZero();
    }

    /** Among demotions by users of one level that replace the same levels, the later one wins in both room versions. */
    private void overrideDemotion() {
        setLevel(eastAdmin, moderator, 0);
        north.wallMillis += 60_000;
        setLevel(northAdmin, member, -1);
    }

    private void overrideTwoDemotions() {
        setLevel(southAdmin, moderator, 0);
        north.wallMillis += 60_000;
        setLevel(northAdmin, member, -1);
        north.pullFrom(south, room);
        east.pullFrom(north, room);
        setLevel(eastAdmin, westAdmin, 0);
        north.wallMillis += 60_000;
        setLevel(northAdmin, member, -2);
    }

    private void repairOnEast() {
        east.pullFrom(north, room);
        int length = east.getRoom(room).getLength();
        east.advanceSeconds(2);
        assertThat(east.getRoom(room).getLength())
                .as("the length after the repair")
                .isGreaterThan(length);
    }

    private long getEastLevel(TestUser user) {
        return east.getRoom(room).getCurrentState().getPowerLevels().getUserLevel(user.id());
    }

    private void settleAllServers() {
        TestServer.settleServers(room, 2, west, east, north, south);
    }
}
