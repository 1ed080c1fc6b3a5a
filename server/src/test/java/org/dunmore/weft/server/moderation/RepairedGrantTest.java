package org.dunmore.weft.server.moderation;

import static org.assertj.core.api.Assertions.assertThat;

import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.server.client.fixture.TestServer;
import org.dunmore.weft.server.client.fixture.ThreeServerRoom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A ban cancels its target's concurrent grants, also if a repair has copied or restored them before the ban arrives. */
class RepairedGrantTest extends ThreeServerRoom {
    RepairedGrantTest() {
        super(RoomVersion.MATRIX_12);
    }

    /** The sender of the repairs has level 75, and so cannot withdraw a promotion to that level or above. */
    @ParameterizedTest
    @CsvSource({"50,false", "50,true", "75,false", "75,true", "100,false"})
    void banCancelsAPromotionThatARepairMeets(long level, boolean isOverwritten) {
        setLevel(creator, northAdmin, Math.max(level, 75));
        exchangeEvents();
        setLevel(eastAdmin, moderator, 0);
        north.wallMillis += 60_000;
        setLevel(northAdmin, bystander, level);
        if (isOverwritten) {
            west.wallMillis += 120_000;
            setLevel(creator, westAdmin, 75);
            east.pullFrom(west, room);
            east.runTasks();
        }
        creator.setMembership(room, northAdmin, "ban");
        east.pullFrom(north, room);
        east.advanceSeconds(2);
        settleServers();

        assertThat(getMembership(northAdmin)).isEqualTo(Membership.BAN);
        assertThat(getLevel(bystander)).isZero();
        assertThat(getLevel(moderator)).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void banCancelsTheActsOfAUserWhosePromotionARepairCopied(boolean actsAfterRepair) {
        EventId reportId = creator.sendText(room, "report");
        demoteModeratorInSplit();
        creator.setMembership(room, northAdmin, "ban");
        north.wallMillis += 60_000;
        setLevel(northAdmin, bystander, 60);
        if (actsAfterRepair) {
            east.pullFrom(north, room);
            east.advanceSeconds(2);
            north.pullFrom(east, room);
        }
        bystander.redactEvent(room, reportId);
        setLevel(bystander, member, 60);
        east.pullFrom(north, room);
        east.advanceSeconds(2);
        assertThat(eastAdmin.readTexts(room)).doesNotContain("report");
        settleServers();

        assertThat(new long[] {getLevel(bystander), getLevel(member), getLevel(moderator)})
                .containsOnly(0);
        assertThat(eastAdmin.readTexts(room)).contains("report");
        setLevel(creator, bystander, 60);
        exchangeEvents();
        restartServers();
        assertThat(new long[] {getLevel(bystander), getLevel(member)}).containsExactly(60, 0);
        assertThat(eastAdmin.readTexts(room)).contains("report");
    }

    @Test
    void banCancelsAPromotionWithAForgedMarker() {
        demoteModeratorInSplit();
        creator.setMembership(room, northAdmin, "ban");
        north.wallMillis += 60_000;
        forgeRepair(northAdmin, bystander, 60);
        east.pullFrom(north, room);
        east.advanceSeconds(2);
        settleServers();

        assertThat(new long[] {getLevel(bystander), getLevel(moderator)}).containsOnly(0);
    }

    @Test
    @ExpectedToFail(
            value = "a promotion chain ends at the repair that restored the promotion",
            withExceptions = AssertionError.class)
    void banCancelsARedactionUnderARestoredPromotion() {
        EventId reportId = creator.sendText(room, "report");
        demoteModeratorInSplit();
        north.wallMillis += 60_000;
        setLevel(northAdmin, member, 60);
        west.wallMillis += 120_000;
        setLevel(creator, westAdmin, 75);
        east.pullFrom(west, room);
        east.runTasks();
        creator.setMembership(room, northAdmin, "ban");
        east.pullFrom(north, room);
        east.advanceSeconds(2);
        member.redactEvent(room, reportId);
        settleServers();

        assertThat(eastAdmin.readTexts(room)).contains("report");
    }

    @Test
    void copiesAPermanentPromotionOnceEveryHigherUserHasSeenIt() {
        demoteModeratorInSplit();
        north.wallMillis += 60_000;
        setLevel(northAdmin, bystander, 75);
        settleServers();
        assertThat(getLevel(moderator)).isEqualTo(50);
        creator.joinRoom(room);
        settleServers();

        assertThat(getLevel(moderator)).isZero();
        assertThat(getLevel(bystander)).isEqualTo(75);
    }

    @Test
    @ExpectedToFail(
            value = "only the server that wrote a repair withdraws the grants that it copied",
            withExceptions = AssertionError.class)
    void banCancelsACopiedPromotionWhileTheServerOfTheRepairIsDown() {
        demoteModeratorInSplit();
        north.wallMillis += 60_000;
        setLevel(northAdmin, bystander, 50);
        creator.setMembership(room, northAdmin, "ban");
        east.pullFrom(north, room);
        east.advanceSeconds(2);
        west.pullFrom(east, room);
        TestServer.settleServers(room, 2, west, north);

        assertThat(getLevel(bystander)).isZero();
    }

    @Test
    @ExpectedToFail(
            value = "a repair waits until each higher user's server has written a state event after the promotion",
            withExceptions = AssertionError.class)
    void demotionHoldsBesideAPromotionThatNoStateEventFollows() {
        demoteModeratorInSplit();
        north.wallMillis += 60_000;
        setLevel(northAdmin, bystander, 75);
        settleServers();

        assertThat(getLevel(moderator)).isZero();
    }

    @Test
    void banCancelsAnUnbanThatARepairRestored() {
        eastAdmin.setMembership(room, member, "ban");
        north.pullFrom(east, room);
        northAdmin.setMembership(room, member, "leave");
        setLevel(creator, westAdmin, 50);
        westAdmin.setMembership(room, member, "leave");
        east.pullFrom(west, room);
        east.runTasks();
        creator.setMembership(room, northAdmin, "ban");
        east.pullFrom(north, room);
        east.advanceSeconds(2);
        assertThat(east.getRoom(room).getCurrentState().getMembership(member.id()))
                .isEqualTo(Membership.LEAVE);
        settleServers();

        assertThat(getMembership(member)).isEqualTo(Membership.BAN);
    }

    /** Both admins have level 75, so that a later edit of the north admin overrides the demotion. */
    private void demoteModeratorInSplit() {
        setLevel(creator, northAdmin, 75);
        exchangeEvents();
        setLevel(eastAdmin, moderator, 0);
    }
}
