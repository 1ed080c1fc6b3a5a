package org.dunmore.weft.server.client.timeline;

import static org.assertj.core.api.Assertions.assertThat;

import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.event.EventTypes;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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

    @Test
    @ExpectedToFail("a key holds one event, and only the server of a demotion's sender repeats it")
    void demotionHoldsBesideAHigherUsersLevelsWhileItsOriginIsDown() {
        setLevel(northAdmin, moderator, 0);
        setLevel(creator, bystander, 10);
        exchangeEvents();
        TestServer.settleServers(room, 2, west, east);

        assertThat(getLevel(moderator)).isZero();
    }

    @Test
    @ExpectedToFail("the same graph results if the moderator closes the room in a split")
    void backdatedJoinRuleKeepsALaterMember() {
        TestServer hostile = east.forkServer();
        TestUser newcomer = north.getUser("newcomer");
        newcomer.joinRoom(room);
        exchangeEvents();
        hostile.getUser("moderator").setState(room, EventTypes.JOIN_RULES, "", "{'join_rule':'invite'}");
        west.pullFrom(hostile, room);
        settleServers();

        assertThat(getMembership(newcomer)).isEqualTo(Membership.JOIN);
    }
}
