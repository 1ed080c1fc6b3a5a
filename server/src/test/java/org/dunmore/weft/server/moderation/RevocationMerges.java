package org.dunmore.weft.server.moderation;

import static org.assertj.core.api.Assertions.assertThat;

import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.server.client.fixture.TestServer;
import org.dunmore.weft.server.client.fixture.TestUser;
import org.dunmore.weft.server.client.fixture.ThreeServerRoom;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Merges in which a ban, kick or demotion must hold, and in which a fork must remove no other member. */
public abstract class RevocationMerges extends ThreeServerRoom {
    private static final String TOPIC = "m.room.topic";

    private final TestUser invitee = north.getUser("invitee");

    public RevocationMerges(RoomVersion version) {
        super(version);
    }

    @Test
    void kickCancelsTheChangesOfAUserWhoChangesTheirProfile() {
        creator.setMembership(room, moderator, "leave");
        moderator.joinRoom(room);
        moderator.setState(room, TOPIC, "", "{}");
        settleServers();

        assertThat(getState().get(TOPIC, "")).isNull();
    }

    @Test
    void banThatAKickLiftedCancelsTheBansOfItsTarget() {
        creator.setMembership(room, moderator, "ban");
        eastAdmin.setMembership(room, moderator, "leave");
        moderator.joinRoom(room);
        moderator.setMembership(room, member, "ban");
        settleServers();

        assertThat(getMembership(member)).isEqualTo(Membership.JOIN);
    }

    @Test
    void banCancelsAJoinRuleThatDependsOnItsTargetsInvite() {
        creator.setMembership(room, moderator, "leave");
        makeRoomPrivate();
        creator.setMembership(room, member, "ban");
        member.setMembership(room, moderator, "invite");
        moderator.joinRoom(room);
        moderator.setState(room, EventTypes.JOIN_RULES, "", "{'join_rule':'public'}");
        settleServers();

        assertThat(getState().getJoinRule()).isEqualTo("invite");
    }

    @Test
    void banCancelsLevelsThatAHigherUsersJoinRuleCites() {
        westAdmin.setMembership(room, moderator, "ban");
        setLevel(moderator, member, 50);
        north.pullFrom(east, room);
        northAdmin.setState(room, EventTypes.JOIN_RULES, "", "{'join_rule':'invite'}");
        settleServers();

        assertThat(getLevel(member)).isZero();
    }

    @Test
    void banHoldsWhileItsOriginIsDown() {
        creator.setMembership(room, member, "ban");
        moderator.setMembership(room, member, "leave");
        exchangeEvents();
        east.advanceSeconds(60);

        assertThat(east.getRoom(room).getCurrentState().getMembership(member.id()))
                .isEqualTo(Membership.BAN);
    }

    @Test
    void banHoldsAfterItsSenderHasLeft() {
        westAdmin.setMembership(room, member, "ban");
        westAdmin.setMembership(room, westAdmin, "leave");
        moderator.setMembership(room, member, "leave");
        settleServers();

        assertThat(getMembership(member)).isEqualTo(Membership.BAN);
    }

    @Test
    void raisedThresholdHoldsDespiteConcurrentLevels() {
        creator.setState(
                room,
                EventTypes.POWER_LEVELS,
                "",
                readContent(west.getRoom(room), getState().get(EventTypes.POWER_LEVELS, ""))
                        .put("redact", 60)
                        .toString());
        setLevel(eastAdmin, member, 10);
        settleServers();

        assertThat(getState().getPowerLevels().getRedactLevel()).isEqualTo(60);
    }

    @Test
    void leaveAfterARestoreKeepsTheInvitee() {
        makeRoomPrivate();
        TestServer restored = east.forkServer();
        setLevel(creator, bystander, 1);
        addInviteeAsAdministrator();
        restored.wallMillis += 60_000;

        assertInviteeSurvivesLeave(restored);
    }

    @Test
    void backdatedLeaveKeepsTheInvitee() {
        makeRoomPrivate();
        TestServer hostile = east.forkServer();
        east.wallMillis += 60_000;
        addInviteeAsAdministrator();

        assertInviteeSurvivesLeave(hostile);
    }

    @Test
    void backdatedJoinRuleKeepsALaterAdministrator() {
        TestServer hostile = east.forkServer();
        invitee.joinRoom(room);
        exchangeEvents();
        setLevel(creator, invitee, 100);
        hostile.getUser("moderator").setState(room, EventTypes.JOIN_RULES, "", "{'join_rule':'invite'}");
        west.pullFrom(hostile, room);
        settleServers();

        assertThat(getMembership(invitee)).isEqualTo(Membership.JOIN);
    }

    @Test
    @ExpectedToFail(
            value = "an own leave cancels nothing, because a restored server writes the same graph",
            withExceptions = AssertionError.class)
    void departedUserAdmitsNobodyOnAFork() {
        makeRoomPrivate();
        TestServer hostile = east.forkServer();
        member.setMembership(room, member, "leave");
        exchangeEvents();
        creator.sendText(room, "after the leave");
        hostile.wallMillis -= 60_000;
        TestUser accomplice = hostile.getUser("accomplice");
        hostile.getUser("member").setMembership(room, accomplice, "invite");
        accomplice.joinRoom(room);
        west.pullFrom(hostile, room);
        settleServers();

        assertThat(getMembership(accomplice)).isNotEqualTo(Membership.JOIN);
    }

    @Test
    @ExpectedToFail(
            value = "the same graph results if the moderator closes the room in a split",
            withExceptions = AssertionError.class)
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

    @Test
    void banCancelsAThresholdThatARepairCopied() {
        setLevel(creator, northAdmin, 75);
        exchangeEvents();
        setLevel(eastAdmin, moderator, 0);
        north.wallMillis += 60_000;
        northAdmin.setState(
                room,
                EventTypes.POWER_LEVELS,
                "",
                readContent(west.getRoom(room), getState().get(EventTypes.POWER_LEVELS, ""))
                        .put("redact", 0)
                        .toString());
        creator.setMembership(room, northAdmin, "ban");
        east.pullFrom(north, room);
        east.runTasks();
        settleServers();

        assertThat(getState().getPowerLevels().getRedactLevel()).isEqualTo(50);
    }

    private void makeRoomPrivate() {
        creator.setState(room, EventTypes.JOIN_RULES, "", "{'join_rule':'invite'}");
        exchangeEvents();
    }

    private void addInviteeAsAdministrator() {
        exchangeEvents();
        member.setMembership(room, invitee, "invite");
        exchangeEvents();
        invitee.joinRoom(room);
        exchangeEvents();
        setLevel(creator, invitee, 100);
    }

    private void assertInviteeSurvivesLeave(TestServer fork) {
        fork.getUser("member").setMembership(room, member, "leave");
        west.pullFrom(fork, room);
        settleServers();

        assertThat(getMembership(invitee)).isEqualTo(Membership.JOIN);
    }
}
