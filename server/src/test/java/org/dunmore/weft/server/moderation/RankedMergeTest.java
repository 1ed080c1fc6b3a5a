package org.dunmore.weft.server.moderation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.server.client.fixture.TestServer;
import org.dunmore.weft.server.client.fixture.TestUser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.node.ObjectNode;

/** The {@link RevocationMerges} under the ranked replay, and the demotions and seals that it leaves to repairs. */
class RankedMergeTest extends RevocationMerges {
    RankedMergeTest() {
        super(RoomVersion.WEFT_1);
    }

    @Test
    void keepsAKickWithoutARepair() {
        creator.setMembership(room, member, "leave");
        member.joinRoom(room);
        exchangeEvents();
        int length = west.getRoom(room).getLength();
        assertThat(getMembership(member)).isEqualTo(Membership.LEAVE);
        settleServers();

        assertThat(west.getRoom(room).getLength()).isEqualTo(length);
    }

    @Test
    void repeatsADemotionThatLostToAHigherUsersLevels() {
        setLevel(northAdmin, moderator, 0);
        moderator.setMembership(room, member, "ban");
        setLevel(creator, bystander, 10);
        exchangeEvents();
        assertThat(getMembership(member)).isEqualTo(Membership.JOIN);
        settleServers();

        assertThat(getLevel(moderator)).isZero();
        assertThat(getLevel(bystander)).isEqualTo(10);
    }

    @Test
    void keepsABanThatADemotedUserMayStillWrite() {
        setLevel(creator, eastAdmin, 50);
        eastAdmin.setMembership(room, member, "ban");
        eastAdmin.setMembership(room, moderator, "ban");
        exchangeEvents();

        assertThat(getMembership(member)).isEqualTo(Membership.BAN);
        assertThat(getMembership(moderator)).isEqualTo(Membership.JOIN);
    }

    @Test
    void promotionCancelsALowerUsersBanOfItsTarget() {
        setLevel(creator, bystander, 50);
        moderator.setMembership(room, bystander, "ban");
        settleServers();

        assertThat(getMembership(bystander)).isEqualTo(Membership.JOIN);
    }

    @Test
    void keepsAJoinOfARoomThatWasClosedAndOpenedAgain() {
        creator.setState(room, EventTypes.JOIN_RULES, "", "{'join_rule':'invite'}");
        creator.setState(room, EventTypes.JOIN_RULES, "", "{'join_rule':'public'}");
        TestUser newcomer = east.getUser("newcomer");
        newcomer.joinRoom(room);
        exchangeEvents();

        assertThat(getMembership(newcomer)).isEqualTo(Membership.JOIN);
    }

    /** A ban on a fork cancels the join rule by which the newcomer joined, and leaves many concurrent ones before it. */
    @ParameterizedTest
    @ValueSource(ints = {16, 17, 40})
    void manyConcurrentJoinRulesLetNoModeratorRemoveAnAdministrator(int joinRuleCount) {
        TestServer oldFork = east.forkServer();
        List<TestServer> forks =
                Stream.generate(east::forkServer).limit(joinRuleCount).toList();
        for (TestServer fork : forks) {
            fork.getUser("moderator")
                    .setState(
                            room,
                            EventTypes.JOIN_RULES,
                            "",
                            "{'join_rule':'invite','index':" + forks.indexOf(fork) + "}");
            east.pullFrom(fork, room);
        }
        moderator.setMembership(room, moderator, "leave");
        member.setMembership(room, moderator, "invite");
        moderator.joinRoom(room);
        moderator.setState(room, EventTypes.JOIN_RULES, "", "{'join_rule':'public'}");
        exchangeEvents();
        TestUser newcomer = north.getUser("newcomer");
        newcomer.joinRoom(room);
        exchangeEvents();
        setLevel(creator, newcomer, 100);
        oldFork.getUser("moderator").setMembership(room, member, "ban");
        west.pullFrom(oldFork, room);

        assertThat(getMembership(member)).isEqualTo(Membership.BAN);
        assertThat(getMembership(newcomer)).isEqualTo(Membership.JOIN);
    }

    @Test
    void eventsWithOldParentsCompareNoTablesOfLevelsAgain() {
        ObjectNode levels = readContent(west.getRoom(room), getState().get(EventTypes.POWER_LEVELS, ""));
        IntStream.range(0, 1500)
                .forEach(index -> levels.withObjectProperty("users").put("@user" + index + ":west.test", 1));
        creator.setState(room, EventTypes.POWER_LEVELS, "", levels.toString());
        IntStream.range(0, 200).forEach(index -> setLevel(creator, bystander, index % 2 + 1));
        long[] workCounts = new long[3];
        for (int index = 0; index < workCounts.length; index++) {
            member.joinRoom(room);
            long startCount = west.getRoom(room).getWorkCount();
            west.pullFrom(east, room);
            assertThat(getLevel(bystander)).isEqualTo(2);
            workCounts[index] = west.getRoom(room).getWorkCount() - startCount;
        }

        assertThat(workCounts[2]).as("work of a later merge, in microseconds").isLessThan(3000);
    }

    @Test
    void promotionThatLostItsKeyGivesNoPowerOnAFork() {
        setLevel(northAdmin, bystander, 100);
        TestServer hostile = north.forkServer();
        setLevel(creator, member, 10);
        exchangeEvents();
        setLevel(creator, bystander, 0);
        hostile.getUser("bystander").setMembership(room, moderator, "ban");
        west.pullFrom(hostile, room);

        assertThat(getMembership(moderator)).isEqualTo(Membership.JOIN);
    }

    @Test
    void keepsTheBanOfAUserWhosePromotionLostItsKey() {
        setLevel(eastAdmin, member, 50);
        member.setMembership(room, bystander, "ban");
        setLevel(creator, moderator, 60);
        settleServers();

        assertThat(getLevel(member)).isZero();
        assertThat(getMembership(bystander)).isEqualTo(Membership.BAN);
    }

    @Test
    void repeatsABanThatAWitnessCanceledOnceThePromotionIsRepeated() {
        setLevel(eastAdmin, member, 50);
        setLevel(creator, moderator, 60);
        west.pullFrom(east, room);
        setLevel(creator, moderator, 65);
        member.setMembership(room, bystander, "ban");
        settleServers();
        assertThat(getMembership(bystander)).isEqualTo(Membership.JOIN);
        setLevel(eastAdmin, member, 50);
        settleServers();

        assertThat(getMembership(bystander)).isEqualTo(Membership.BAN);
    }

    @Test
    void banUnderALostPromotionLapsesIfItsTargetWasPromoted() {
        setLevel(eastAdmin, member, 50);
        member.setMembership(room, bystander, "ban");
        setLevel(creator, bystander, 50);
        settleServers();
        assertThat(getMembership(bystander)).isEqualTo(Membership.JOIN);
        setLevel(creator, member, 100);
        settleServers();

        assertThat(getMembership(bystander)).isEqualTo(Membership.JOIN);
    }

    @Test
    @ExpectedToFail(
            value = "the repair is a witness, because the replay does not read its marker",
            withExceptions = AssertionError.class)
    void repairAfterAPartialHealCancelsNoChangeUnderALostPromotion() {
        setLevel(northAdmin, member, 50);
        setLevel(northAdmin, moderator, 0);
        east.pullFrom(north, room);
        member.setMembership(room, bystander, "ban");
        setLevel(creator, bystander, 10);
        north.pullFrom(west, room);
        north.advanceSeconds(60);
        settleServers();

        assertThat(getMembership(bystander)).isEqualTo(Membership.BAN);
    }

    @Test
    void promotionThatLostItsKeyAuthorizesNoRedaction() {
        EventId reportId = creator.sendText(room, "report");
        exchangeEvents();
        setLevel(northAdmin, bystander, 100);
        TestServer hostile = north.forkServer();
        setLevel(creator, member, 10);
        exchangeEvents();
        hostile.getUser("bystander").redactEvent(room, reportId);
        west.pullFrom(hostile, room);

        assertThat(eastAdmin.readTexts(room)).contains("report");
    }

    @Test
    void repeatsABanThatNeededALostDemotion() {
        setLevel(northAdmin, eastAdmin, 0);
        east.pullFrom(north, room);
        moderator.setMembership(room, eastAdmin, "ban");
        setLevel(creator, bystander, 10);
        settleServers();

        assertThat(getLevel(eastAdmin)).isZero();
        assertThat(getMembership(eastAdmin)).isEqualTo(Membership.BAN);
    }

    @Test
    void banReturnsWhenTheDemotionOfItsSenderIsCanceledInALaterHeal() {
        creator.setMembership(room, northAdmin, "ban");
        setLevel(northAdmin, moderator, 0);
        moderator.setMembership(room, member, "ban");
        north.pullFrom(east, room);
        bystander.joinRoom(room);
        west.pullFrom(north, room);

        assertThat(getMembership(member)).isEqualTo(Membership.BAN);
    }

    @Test
    @ExpectedToFail(
            value = "the higher user's power levels win, and no repair repeats a promotion",
            withExceptions = AssertionError.class)
    void promotionSurvivesAHigherUsersConcurrentDemotionOfAnotherUser() {
        setLevel(creator, moderator, 0);
        setLevel(northAdmin, bystander, 10);
        settleServers();

        assertThat(getLevel(bystander)).isEqualTo(10);
    }

    @Test
    @ExpectedToFail(
            value = "a key holds one event, and only the server of a demotion's sender repeats it",
            withExceptions = AssertionError.class)
    void demotionHoldsBesideAHigherUsersLevelsWhileItsOriginIsDown() {
        setLevel(northAdmin, moderator, 0);
        setLevel(creator, bystander, 10);
        exchangeEvents();
        TestServer.settleServers(room, 2, west, east);

        assertThat(getLevel(moderator)).isZero();
    }
}
