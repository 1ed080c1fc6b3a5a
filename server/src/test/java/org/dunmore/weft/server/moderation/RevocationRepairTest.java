package org.dunmore.weft.server.moderation;

import static org.assertj.core.api.Assertions.assertThat;

import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.store.MemoryStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.core.view.RepairPolicy;
import org.dunmore.weft.server.client.fixture.TestServer;
import org.dunmore.weft.server.client.fixture.TestUser;
import org.dunmore.weft.server.client.fixture.ThreeServerRoom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A server writes its user's ban, kick, demotion or seal again if a merge drops it. */
class RevocationRepairTest extends ThreeServerRoom {
    RevocationRepairTest() {
        super(RoomVersion.MATRIX_12);
    }

    @Test
    void repeatsAKickThatAProfileChangeOverrode() {
        creator.setMembership(room, member, "leave");
        member.joinRoom(room);

        assertRepairedOnce(Membership.LEAVE);
    }

    @Test
    void repeatsAKickThatALeaveAnInviteAndAJoinOverrode() {
        creator.setState(room, EventTypes.JOIN_RULES, "", "{'join_rule':'invite'}");
        exchangeEvents();
        creator.setMembership(room, member, "leave");
        member.setMembership(room, member, "leave");
        moderator.setMembership(room, member, "invite");
        member.joinRoom(room);

        assertRepairedOnce(Membership.LEAVE);
    }

    @Test
    void repeatsABanThatAKickLifted() {
        overrideBan(creator);

        assertRepairedOnce(Membership.BAN);
    }

    @Test
    void repeatsADemotionAndKeepsTheConcurrentPromotion() {
        setLevel(creator, moderator, 0);
        setLevel(eastAdmin, member, 10);
        settleServers();

        assertThat(getLevel(moderator)).isZero();
        assertThat(getLevel(member)).isEqualTo(10);
    }

    @Test
    void keepsThreeConcurrentDemotions() {
        setLevel(creator, westAdmin, 1);
        setLevel(eastAdmin, moderator, 2);
        setLevel(northAdmin, member, -3);
        settleServers();

        assertThat(new long[] {getLevel(westAdmin), getLevel(moderator), getLevel(member)})
                .containsExactly(1, 2, -3);
    }

    @ParameterizedTest
    @ValueSource(strings = {"{}", "{'sealed':true,'automatic':true,'final':true,'ignored_event':'%s'}"})
    void repeatsASealThatALowerUserReplaced(String content) {
        EventId change = setLevel(eastAdmin, bystander, -1);
        exchangeEvents();
        creator.setSeal(room, "user:" + bystander.id(), true);
        eastAdmin.setState(room, EventTypes.SEAL, "user:" + bystander.id(), content.formatted(change));
        settleServers();
        setLevel(creator, bystander, 0);
        exchangeEvents();
        bystander.sendText(room, "void");
        exchangeEvents();

        assertThat(creator.readTexts(room)).isEmpty();
    }

    @Test
    void keepsARejoinThatFollowsTheKick() {
        creator.setMembership(room, member, "leave");
        north.pullFrom(west, room);
        northAdmin.setMembership(room, member, "invite");
        member.joinRoom(room);

        assertNoRepair();
    }

    @Test
    void keepsAnUnbanThatFollowsTheBan() {
        overrideBan(creator);
        north.pullFrom(west, room);
        northAdmin.setMembership(room, member, "leave");

        assertNoRepair();
    }

    @Test
    void revertsARepairThatOverrodeAnUnban() {
        overrideBan(westAdmin);
        north.pullFrom(west, room);
        northAdmin.setMembership(room, member, "leave");
        west.pullFrom(east, room);
        west.runTasks();
        exchangeEvents();
        assertThat(getMembership(member)).isEqualTo(Membership.BAN);
        settleServers();

        assertThat(getMembership(member)).isEqualTo(Membership.LEAVE);
    }

    @Test
    void revertsARepairThatOverrodeAPromotion() {
        setLevel(westAdmin, moderator, 0);
        north.pullFrom(west, room);
        setLevel(northAdmin, moderator, 20);
        setLevel(eastAdmin, member, 10);
        west.pullFrom(east, room);
        west.runTasks();
        exchangeEvents();
        assertThat(getLevel(moderator)).isZero();
        settleServers();

        assertThat(getLevel(moderator)).isEqualTo(20);
    }

    @Test
    void lowersAUserOnlyToTheLevelOfALaterPromotion() {
        setLevel(creator, moderator, 0);
        setLevel(creator, moderator, 20);
        setLevel(eastAdmin, member, 10);
        settleServers();

        assertThat(getLevel(moderator)).isEqualTo(20);
    }

    @Test
    void doesNotTakeTheTargetsOwnChangeForAPromotion() {
        setLevel(creator, moderator, 0);
        setLevel(eastAdmin, member, 10);
        exchangeEvents();
        setLevel(moderator, moderator, 49);
        settleServers();

        assertThat(getLevel(moderator)).isZero();
    }

    @Test
    void repeatsADemotionWhoseContentCopiesTheMarkerOfARepair() {
        setLevel(creator, moderator, 0);
        setLevel(eastAdmin, member, 10);
        settleServers();
        setLevel(creator, member, 0);
        setLevel(eastAdmin, bystander, 10);
        settleServers();

        assertThat(getLevel(member)).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"concurrent kick and rejoin", "later demotion", "later leave"})
    void doesNotActForASenderWhoLostTheRight(String cause) {
        overrideBan(westAdmin);
        switch (cause) {
            case "later demotion" -> setLevel(creator, westAdmin, 0);
            case "later leave" -> westAdmin.setMembership(room, westAdmin, "leave");
            default -> {
                northAdmin.setMembership(room, westAdmin, "leave");
                exchangeEvents();
                westAdmin.joinRoom(room);
            }
        }

        assertNoRepair();
    }

    @Test
    void waitsForABacklogButNotForEver() {
        overrideBan(creator);
        west.pendingEventCount = 1;
        exchangeEvents();
        west.advanceSeconds(19);
        assertThat(getMembership(member)).isEqualTo(Membership.JOIN);
        west.advanceSeconds(2);

        assertThat(getMembership(member)).isEqualTo(Membership.BAN);
    }

    /** The rest of the backlog, which arrives for over a minute, may lift the ban. */
    @Test
    @ExpectedToFail(
            value = "a slow backlog and a target's trickle are the same input, so a repair waits for only 20 s",
            withExceptions = AssertionError.class)
    void waitsWhileASlowBacklogArrives() {
        overrideBan(creator);
        west.pendingEventCount = 1;
        exchangeEvents();
        for (int index = 0; index < 6; index++) {
            bystander.sendTexts(room, "backlog", 10);
            west.pullFrom(north, room);
            west.advanceSeconds(10);
        }

        assertThat(getMembership(member)).isEqualTo(Membership.JOIN);
    }

    @Test
    void repairsAfterARestart() {
        overrideBan(creator);
        exchangeEvents();
        west.restartServer(west.copyStore());

        assertRepairedOnce(Membership.BAN);
    }

    @Test
    void repairsOnlyTheMergesThatFollowTheUpgrade() {
        overrideBan(creator);
        exchangeEvents();
        setLevel(creator, moderator, 0);
        setLevel(eastAdmin, bystander, 10);
        MemoryStore earlierRelease = west.copyStore();
        earlierRelease.delete(Table.REPAIR_BASELINES.createKey());
        west.restartServer(earlierRelease);
        settleServers();

        assertThat(getMembership(member)).isEqualTo(Membership.JOIN);
        assertThat(getLevel(moderator)).isZero();
    }

    /** The target's server never fetches a repair. Each restart discards the delay, but not the count. */
    @Test
    void stopsAfterTheLimitOfRepairs() {
        creator.setMembership(room, member, "leave");
        for (int index = 0; index < 2 * RepairPolicy.MAX_REPAIRS; index++) {
            member.joinRoom(room);
            west.pullFrom(east, room);
            west.restartServer(west.copyStore());
            west.advanceSeconds(2);
        }

        assertThat(countRepairs()).isEqualTo(RepairPolicy.MAX_REPAIRS);
    }

    @Test
    void delaysRepeatedRepairs() {
        creator.setMembership(room, member, "leave");
        for (int second = 0; second < 60; second++) {
            member.joinRoom(room);
            west.pullFrom(east, room);
            west.advanceSeconds(1);
        }
        assertThat(countRepairs()).isBetween(9L, 13L);
        TestServer.settleServers(room, 64, west, east, north);

        assertThat(getMembership(member)).isEqualTo(Membership.LEAVE);
    }

    private void overrideBan(TestUser sender) {
        sender.setMembership(room, member, "ban");
        moderator.setMembership(room, member, "leave");
        member.joinRoom(room);
    }

    private void assertRepairedOnce(Membership expected) {
        exchangeEvents();
        assertThat(getMembership(member)).as("the membership after the merge").isEqualTo(Membership.JOIN);
        settleServers();
        assertThat(getMembership(member)).isEqualTo(expected);
        assertThat(countRepairs()).isOne();
    }

    private void assertNoRepair() {
        settleServers();
        assertThat(countRepairs()).isZero();
    }

    private long countRepairs() {
        return listStateEvents(west).stream()
                .filter(event -> readContent(west.getRoom(room), event).has(REPAIR_MARKER))
                .count();
    }
}
