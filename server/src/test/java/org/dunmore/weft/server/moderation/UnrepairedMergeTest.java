package org.dunmore.weft.server.moderation;

import static org.assertj.core.api.Assertions.assertThat;

import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.RoomVersion;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The wrong results of room version 12 that remain after all repairs (docs/spec/resolution.md). */
@SuppressWarnings("JUnitMethodInvoked") // Each override only marks an inherited test as expected to fail.
class UnrepairedMergeTest extends RevocationMerges {
    UnrepairedMergeTest() {
        super(RoomVersion.MATRIX_12);
    }

    @Test
    @Override
    @ExpectedToFail(
            value = "the repeated kick follows the changes that the first one should have canceled",
            withExceptions = AssertionError.class)
    void kickCancelsTheChangesOfAUserWhoChangesTheirProfile() {
        super.kickCancelsTheChangesOfAUserWhoChangesTheirProfile();
    }

    @Test
    @Override
    @ExpectedToFail(
            value = "the repeated ban follows the bans that the first one should have canceled",
            withExceptions = AssertionError.class)
    void banThatAKickLiftedCancelsTheBansOfItsTarget() {
        super.banThatAKickLiftedCancelsTheBansOfItsTarget();
    }

    @Test
    @Override
    @ExpectedToFail(
            value = "the replay decides the join rule before the invite and the join that it needs",
            withExceptions = AssertionError.class)
    void banCancelsAJoinRuleThatDependsOnItsTargetsInvite() {
        super.banCancelsAJoinRuleThatDependsOnItsTargetsInvite();
    }

    @Test
    @Override
    @ExpectedToFail(
            value = "a higher user's join rule pulls the levels that it cites ahead of the ban",
            withExceptions = AssertionError.class)
    void banCancelsLevelsThatAHigherUsersJoinRuleCites() {
        super.banCancelsLevelsThatAHigherUsersJoinRuleCites();
    }

    @Test
    @Override
    @ExpectedToFail(value = "only the server of a ban's sender repeats the ban", withExceptions = AssertionError.class)
    void banHoldsWhileItsOriginIsDown() {
        super.banHoldsWhileItsOriginIsDown();
    }

    @Test
    @Override
    @ExpectedToFail(value = "a repair needs a sender who is still joined", withExceptions = AssertionError.class)
    void banHoldsAfterItsSenderHasLeft() {
        super.banHoldsAfterItsSenderHasLeft();
    }

    @Test
    @Override
    @ExpectedToFail(value = "a repair restores only entries of users", withExceptions = AssertionError.class)
    void raisedThresholdHoldsDespiteConcurrentLevels() {
        super.raisedThresholdHoldsDespiteConcurrentLevels();
    }

    @Test
    @ExpectedToFail(
            value = "a repair of a ban can override an unban and a rejoin that its server has not yet received",
            withExceptions = AssertionError.class)
    void rejoinAfterAnUnbanSurvivesAConcurrentRepair() {
        westAdmin.setMembership(room, bystander, "ban");
        moderator.setMembership(room, bystander, "leave");
        north.pullFrom(west, room);
        northAdmin.setMembership(room, bystander, "leave");
        bystander.joinRoom(room);
        west.pullFrom(east, room);
        west.runTasks();
        settleServers();

        assertThat(getMembership(bystander)).isEqualTo(Membership.JOIN);
    }

    @Test
    @Override
    @ExpectedToFail(
            value = "a leave that cites older power levels is replayed before its sender's concurrent invite",
            withExceptions = AssertionError.class)
    void leaveAfterARestoreKeepsTheInvitee() {
        super.leaveAfterARestoreKeepsTheInvitee();
    }

    @Test
    @Override
    @ExpectedToFail(
            value = "a backdated leave is replayed before its sender's concurrent invite",
            withExceptions = AssertionError.class)
    void backdatedLeaveKeepsTheInvitee() {
        super.backdatedLeaveKeepsTheInvitee();
    }

    @Test
    @Override
    @ExpectedToFail(
            value = "a join rule rejects every concurrent join, whatever the level of its user",
            withExceptions = AssertionError.class)
    void backdatedJoinRuleKeepsALaterAdministrator() {
        super.backdatedJoinRuleKeepsALaterAdministrator();
    }

    @Test
    @Override
    @ExpectedToFail(
            value = "a repair copies all of the current power levels, and only grants to users are withdrawn",
            withExceptions = AssertionError.class)
    void banCancelsAThresholdThatARepairCopied() {
        super.banCancelsAThresholdThatARepairCopied();
    }
}
