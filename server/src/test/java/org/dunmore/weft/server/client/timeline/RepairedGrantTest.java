package org.dunmore.weft.server.client.timeline;

import static org.assertj.core.api.Assertions.assertThat;

import org.dunmore.weft.core.auth.Membership;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A ban cancels its target's concurrent grants, also if a repair has copied or restored them before the ban arrives. */
class RepairedGrantTest extends ThreeServerRoom {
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

    @Test
    void copiesAPermanentPromotionOnceEveryHigherUserHasSeenIt() {
        setLevel(creator, northAdmin, 75);
        exchangeEvents();
        setLevel(eastAdmin, moderator, 0);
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
    @ExpectedToFail("only the server that wrote a repair withdraws the grants that it copied")
    void banCancelsACopiedPromotionWhileTheServerOfTheRepairIsDown() {
        setLevel(creator, northAdmin, 75);
        exchangeEvents();
        setLevel(eastAdmin, moderator, 0);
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
    @ExpectedToFail("a repair waits until each higher user's server has written a state event after the promotion")
    void demotionHoldsBesideAPromotionThatNoStateEventFollows() {
        setLevel(creator, northAdmin, 75);
        exchangeEvents();
        setLevel(eastAdmin, moderator, 0);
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
}
