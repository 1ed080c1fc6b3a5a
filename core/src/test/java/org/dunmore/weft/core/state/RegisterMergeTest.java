package org.dunmore.weft.core.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.core.state.RegisterChange.ADMIN;
import static org.dunmore.weft.core.state.RegisterChange.BYSTANDER;
import static org.dunmore.weft.core.state.RegisterChange.CREATOR;
import static org.dunmore.weft.core.state.RegisterChange.DEPUTY;
import static org.dunmore.weft.core.state.RegisterChange.MEMBER;
import static org.dunmore.weft.core.state.RegisterChange.MODERATOR;
import static org.dunmore.weft.core.state.RegisterChange.PEER;
import static org.dunmore.weft.core.state.RegisterChange.SECOND_MODERATOR;
import static org.dunmore.weft.core.state.RegisterChange.USERS_DEFAULT;
import static org.dunmore.weft.core.state.RegisterChange.banUser;
import static org.dunmore.weft.core.state.RegisterChange.inviteUser;
import static org.dunmore.weft.core.state.RegisterChange.joinRoom;
import static org.dunmore.weft.core.state.RegisterChange.kickUser;
import static org.dunmore.weft.core.state.RegisterChange.knockOnRoom;
import static org.dunmore.weft.core.state.RegisterChange.leaveRoom;
import static org.dunmore.weft.core.state.RegisterChange.setJoinRule;
import static org.dunmore.weft.core.state.RegisterChange.setLevel;
import static org.dunmore.weft.core.state.RegisterChange.setProfile;
import static org.dunmore.weft.core.state.RegisterChange.setSeal;
import static org.dunmore.weft.core.state.RegisterChange.setTopic;
import static org.dunmore.weft.core.state.RegisterChange.unbanUser;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.register.RightCheck;
import org.junit.jupiter.api.Test;

/** Merges that the replays of earlier versions get wrong, and the limits of docs/reference/moderation.md. */
class RegisterMergeTest extends RegisterRoomFixture {
    private static final String NEWCOMER = "@newcomer:n";
    private static final String GUEST = "@guest:o";

    RegisterMergeTest(RoomVersion version, int seed) {
        super(version, seed);
    }

    @Test
    void promotionsOnBothSidesHold() {
        forkBase(setLevel(ADMIN, MEMBER, 50));
        forkBase(setLevel(PEER, BYSTANDER, 50));
        forkBase(setLevel(CREATOR, DEPUTY, 0));

        assertLevels(Map.of(MEMBER, 50, BYSTANDER, 50, DEPUTY, 0));
    }

    @Test
    void promotionThatLostToALowerLevelAuthorizesNoBan() {
        int promoted = forkBase(setLevel(ADMIN, MEMBER, 100));
        forkBase(setLevel(CREATOR, MEMBER, 10));
        room.appendChain(promoted, banUser(MEMBER, BYSTANDER));

        assertLevels(Map.of(MEMBER, 10));
        assertMembership(BYSTANDER, Membership.JOIN);
    }

    @Test
    void forkUnderALostPromotionCancelsNoBanByALowerUser() {
        int promoted = forkBase(setLevel(ADMIN, MEMBER, 100));
        forkBase(setLevel(CREATOR, MEMBER, 10));
        room.appendAfterAll(banUser(MODERATOR, MEMBER));
        room.appendChain(promoted, banUser(MEMBER, MODERATOR));

        assertMembership(MEMBER, Membership.BAN);
        assertMembership(MODERATOR, Membership.JOIN);
    }

    @Test
    void promotionThatLostToTheDefaultLevelAuthorizesNoBan() {
        int promoted = forkBase(setLevel(DEPUTY, MEMBER, 60));
        forkBase(setLevel(CREATOR, USERS_DEFAULT, 75), setLevel(CREATOR, USERS_DEFAULT, 0));
        room.appendChain(promoted, banUser(MEMBER, MODERATOR));

        assertLevels(Map.of(MEMBER, 0));
        assertMembership(MODERATOR, Membership.JOIN);
    }

    @Test
    void keepsAChangeThatArrivesAfterAPartialHeal() {
        int promoted = forkBase(setLevel(ADMIN, MEMBER, 50), setLevel(ADMIN, MODERATOR, 0));
        forkBase(setLevel(CREATOR, BYSTANDER, 10));
        room.appendAfterAll(setJoinRule(CREATOR, "invite"));
        room.appendChain(promoted, setTopic(MEMBER), banUser(MEMBER, BYSTANDER));

        assertCanceled();
    }

    @Test
    void kickThatAThirdSideRestoresCancelsTheLaterChangesOfItsTarget() {
        int counterKick = forkBase(kickUser(ADMIN, DEPUTY));
        forkBase(kickUser(DEPUTY, MODERATOR));
        int topic = room.appendAfterAll(setTopic(MODERATOR));
        forkBase(banUser(CREATOR, ADMIN));

        assertCanceled(counterKick, topic);
    }

    @Test
    void canceledEventDecidesNoCycle() {
        int closed = forkBase(setJoinRule(CREATOR, "invite"));
        room.appendChain(
                closed,
                inviteUser(MEMBER, NEWCOMER),
                joinRoom(NEWCOMER),
                setLevel(ADMIN, NEWCOMER, 100),
                banUser(NEWCOMER, BYSTANDER));
        room.appendChain(
                closed,
                inviteUser(BYSTANDER, GUEST),
                joinRoom(GUEST),
                setLevel(PEER, GUEST, 100),
                banUser(GUEST, MEMBER));
        forkBase(banUser(CREATOR, DEPUTY));
        byte[] digest = room.getState().computeDigest();
        room.appendChain(closed, banUser(DEPUTY, MEMBER));

        assertThat(room.getState().computeDigest()).isEqualTo(digest);
        assertMembership(NEWCOMER, Membership.JOIN);
        assertMembership(GUEST, Membership.JOIN);
    }

    @Test
    void levelsInACycleNeedTheJoinOfTheirSender() {
        int closed = forkBase(setJoinRule(CREATOR, "invite"));
        int kick = room.appendChain(closed, kickUser(ADMIN, NEWCOMER));
        int first = room.appendChain(kick, setJoinRule(ADMIN, "public"), setLevel(ADMIN, MEMBER, 100));
        int second = room.appendChain(closed, setLevel(PEER, NEWCOMER, 100));
        room.appendAfterAll(joinRoom(NEWCOMER), setLevel(NEWCOMER, "ban", 100));
        room.appendChain(second, setJoinRule(PEER, "invite"));
        room.appendChain(first, setJoinRule(MEMBER, "public"));

        assertCanceled(kick);
        assertMembership(NEWCOMER, Membership.JOIN);
    }

    @Test
    void demotionThresholdAndSealHoldAfterTheirSenderHasLeft() {
        int seal = forkBase(
                setLevel(DEPUTY, MODERATOR, 0),
                setLevel(DEPUTY, "redact", 70),
                setSeal(DEPUTY, "user:" + MEMBER, true));
        room.appendChain(seal, leaveRoom(DEPUTY));
        forkBase(
                setLevel(CREATOR, BYSTANDER, 10),
                setLevel(CREATOR, "redact", 60),
                setSeal(ADMIN, "user:" + MEMBER, true),
                setSeal(ADMIN, "user:" + MEMBER, false));

        assertLevels(Map.of(MODERATOR, 0, BYSTANDER, 10));
        assertThat(room.getState().getPowerLevels().getRedactLevel()).isEqualTo(70);
        assertThat(room.getState().get(EventTypes.SEAL, "user:" + MEMBER).getFrontierAfter())
                .isEqualTo(seal);
    }

    @Test
    void banCancelsThresholdsPromotionsAndTheChangesUnderThemOnThreeSides() {
        forkBase(setLevel(DEPUTY, MODERATOR, 0));
        int threshold = forkBase(setLevel(ADMIN, "redact", 0));
        int promotion = room.appendChain(threshold, setLevel(ADMIN, MEMBER, 60));
        int topic = room.appendAfterAll(setJoinRule(CREATOR, "invite"), setTopic(MEMBER));
        forkBase(banUser(CREATOR, ADMIN));

        assertCanceled(threshold, promotion, topic);
        assertLevels(Map.of(MEMBER, 0, MODERATOR, 0));
        assertThat(checkRight(topic, MEMBER).permitsRedaction()).isFalse();
    }

    @Test
    void laterPromotionRestoresNoCanceledBan() {
        forkBase(banUser(MODERATOR, BYSTANDER), setLevel(CREATOR, MODERATOR, 0));
        forkBase(setLevel(ADMIN, BYSTANDER, 50));
        room.appendAfterAll(setLevel(CREATOR, MODERATOR, 75));

        assertMembership(BYSTANDER, Membership.JOIN);
    }

    @Test
    void keepsTheTopicOfAReinstatedModerator() {
        int demoted = forkBase(setLevel(ADMIN, MODERATOR, 0));
        forkBase(setLevel(CREATOR, MEMBER, 1));
        room.appendAfterAll(setProfile(ADMIN));
        room.appendChain(demoted, setLevel(PEER, MODERATOR, 50), setTopic(MODERATOR));

        assertCanceled();
    }

    @Test
    void promotionSurvivesADemotionOfItsSenderThatPermitsIt() {
        forkBase(setLevel(CREATOR, ADMIN, 74));
        forkBase(setLevel(PEER, MODERATOR, 0), setLevel(ADMIN, MODERATOR, 60));

        assertLevels(Map.of(ADMIN, 74, MODERATOR, 60));
    }

    @Test
    void demotionHoldsIfTheMergedLevelsExceedOneEvent() {
        for (String server : List.of("east", "west")) {
            room.tryAppend(
                    base,
                    IntStream.range(0, 2500)
                            .mapToObj(index -> setLevel(CREATOR, "@volunteer" + index + ":" + server, 1))
                            .toList());
        }
        forkBase(setLevel(ADMIN, MODERATOR, 0));

        assertLevels(Map.of(MODERATOR, 0, "@volunteer0:east", 1, "@volunteer2499:west", 1));
    }

    @Test
    void banCancelsAJoinRuleThatDependsOnAChainOfItsTargetsInvites() {
        int closed = forkBase(kickUser(CREATOR, MODERATOR), setJoinRule(CREATOR, "invite"));
        int end = closed;
        String inviter = MEMBER;
        for (int index = 0; index < 100; index++) {
            String invitee = "@invitee" + index + ":n";
            end = room.appendChain(end, inviteUser(inviter, invitee), joinRoom(invitee));
            inviter = invitee;
        }
        room.appendChain(end, inviteUser(inviter, MODERATOR), joinRoom(MODERATOR), setJoinRule(MODERATOR, "public"));
        room.appendChain(closed, setLevel(CREATOR, "ban", 60));
        assertCanceled();

        room.appendChain(closed, banUser(CREATOR, MEMBER));

        assertThat(room.getState().getJoinRule()).isEqualTo("invite");
        assertMembership(MODERATOR, Membership.LEAVE);
    }

    @Test
    void kickCancelsTheChangesOfAUserWhoChangesTheirProfile() {
        forkBase(kickUser(CREATOR, MODERATOR));
        int profile = forkBase(setProfile(MODERATOR));

        assertCanceled(profile, room.appendChain(profile, setTopic(MODERATOR)));
        assertMembership(MODERATOR, Membership.LEAVE);
    }

    @Test
    void banHoldsBesideAKickAfterItsSenderHasLeft() {
        forkBase(banUser(ADMIN, MODERATOR), leaveRoom(ADMIN));
        forkBase(kickUser(DEPUTY, MODERATOR), joinRoom(MODERATOR), banUser(MODERATOR, MEMBER));

        assertMembership(MODERATOR, Membership.BAN);
        assertMembership(MEMBER, Membership.JOIN);
    }

    /** A departed user's backdated invite has the same graph, so it holds too, until a kick ends it. */
    @Test
    void backdatedLeaveKeepsTheInvitee() {
        int closed = forkBase(setJoinRule(CREATOR, "invite"));
        int left = room.appendChain(closed, leaveRoom(MEMBER));
        room.appendChain(closed, inviteUser(MEMBER, NEWCOMER), joinRoom(NEWCOMER));
        assertMembership(NEWCOMER, Membership.JOIN);

        room.appendChain(left, kickUser(MODERATOR, MEMBER));

        assertMembership(NEWCOMER, Membership.NONE);
    }

    /** A backdated join has the same graph as the member's here. */
    @Test
    void backdatedJoinRuleKeepsLaterUsersOfItsSendersLevelOnly() {
        forkBase(joinRoom(NEWCOMER), setLevel(CREATOR, NEWCOMER, 50), joinRoom(SECOND_MODERATOR));
        int memberJoin = room.appendAfterAll(joinRoom(GUEST));
        forkBase(setJoinRule(MODERATOR, "invite"));

        assertCanceled(memberJoin);
    }

    @Test
    void rejoinAfterAnUnbanSurvivesAPartialHealButNoConcurrentKick() {
        int banned = forkBase(banUser(DEPUTY, BYSTANDER));
        forkBase(setProfile(BYSTANDER));
        room.appendAfterAll(setTopic(DEPUTY));
        room.appendChain(banned, unbanUser(ADMIN, BYSTANDER), joinRoom(BYSTANDER));
        assertMembership(BYSTANDER, Membership.JOIN);

        forkBase(kickUser(MODERATOR, BYSTANDER));

        assertMembership(BYSTANDER, Membership.LEAVE);
    }

    @Test
    void canceledBanChangesNeitherADemotionNorARedaction() {
        int shared = forkBase(setLevel(CREATOR, MEMBER, 60));
        room.appendChain(shared, setLevel(ADMIN, DEPUTY, 0), setLevel(MEMBER, MODERATOR, 0));
        int ban = room.appendChain(shared, banUser(DEPUTY, MEMBER));
        int end = room.appendChain(ban, setLevel(CREATOR, BYSTANDER, 1));

        assertCanceled(ban);
        assertLevels(Map.of(MODERATOR, 0));
        assertThat(checkRight(end, MODERATOR).permitsRedaction()).isFalse();
    }

    @Test
    void banUnderALoweredThresholdAndAPromotionHolds() {
        int shared = forkBase(setLevel(CREATOR, "state_default", 100));
        room.appendChain(
                shared,
                setLevel(ADMIN, "state_default", 50),
                setLevel(MODERATOR, MEMBER, 50),
                banUser(MEMBER, BYSTANDER));
        room.appendChain(shared, setLevel(CREATOR, DEPUTY, 60));

        assertCanceled();
    }

    @Test
    void banSurvivesAConcurrentHigherPromotionOfItsSender() {
        forkBase(setLevel(ADMIN, MEMBER, 50), banUser(MEMBER, BYSTANDER));
        forkBase(setLevel(PEER, MEMBER, 100));

        assertLevels(Map.of(MEMBER, 100));
        assertMembership(BYSTANDER, Membership.BAN);
    }

    @Test
    void kickedModeratorCannotJoinARoomThatAnEqualUserClosed() {
        int kicked = forkBase(kickUser(ADMIN, SECOND_MODERATOR));
        room.appendChain(kicked, setTopic(ADMIN), setTopic(ADMIN), setTopic(ADMIN), setJoinRule(MODERATOR, "invite"));
        int join = room.appendChain(kicked, joinRoom(SECOND_MODERATOR));
        int promotion = room.appendChain(join, setLevel(SECOND_MODERATOR, MEMBER, 50));

        assertCanceled(join, promotion, room.appendChain(promotion, banUser(MEMBER, BYSTANDER)));
    }

    @Test
    void backdatedSelfDemotionCancelsNeitherALaterOneNorABan() {
        forkBase(setTopic(CREATOR), setLevel(ADMIN, ADMIN, 0), banUser(MODERATOR, ADMIN));
        forkBase(setLevel(ADMIN, ADMIN, 10));

        assertLevels(Map.of(ADMIN, 0));
        assertMembership(ADMIN, Membership.BAN);
    }

    @Test
    void closingCancelsAKnockAndAnInviteReplacesOne() {
        int open = forkBase(setJoinRule(CREATOR, "knock"));
        room.appendChain(open, knockOnRoom(NEWCOMER), knockOnRoom(GUEST));
        room.appendChain(open, inviteUser(MEMBER, GUEST));
        assertMembership(NEWCOMER, Membership.KNOCK);
        assertMembership(GUEST, Membership.INVITE);

        room.appendChain(open, setJoinRule(MODERATOR, "invite"));

        assertMembership(NEWCOMER, Membership.NONE);
    }

    @Test
    void thresholdOfATypeCancelsOnlyChangesOfThatType() {
        forkBase(setLevel(ADMIN, "events/m.room.topic", 75));
        int topic = forkBase(setTopic(DEPUTY), setJoinRule(MODERATOR, "knock"), setTopic(MODERATOR));

        assertCanceled(topic);
    }

    @Test
    void promotionOfAnyUserOfAServerCancelsItsSealByAnEqualUser() {
        forkBase(setLevel(ADMIN, "@other:g", 50));
        int seal = forkBase(setSeal(MODERATOR, "server:n", true), setSeal(MODERATOR, "server:g", true));

        assertCanceled(seal);
    }

    @Test
    void stricterChangeOfTwoCreatorsWins() {
        RegisterHistory shared = new RegisterHistory(room.version, room.random.nextLong(), PEER);
        int start = shared.admitUsers("public", _ -> true);
        shared.appendChain(start, setLevel(CREATOR, ADMIN, 9000), setLevel(CREATOR, DEPUTY, 0));
        shared.appendChain(start, setLevel(PEER, ADMIN, 50), setLevel(PEER, DEPUTY, 150));

        assertThat(List.of(ADMIN, DEPUTY))
                .map(shared.getState().getPowerLevels()::getUserLevel)
                .containsExactly(50L, 0L);
        assertThat(shared.tryAppend(start, List.of(banUser(CREATOR, PEER)))).isEqualTo(RegisterHistory.REJECTED);
    }

    @Test
    void messageUnderACanceledPromotionIgnoresTheBanOfThePromoter() {
        int muted = forkBase(setLevel(CREATOR, "events_default", 10));
        int promoted = room.appendChain(muted, setLevel(ADMIN, MEMBER, 50), setLevel(MEMBER, BYSTANDER, 10));
        room.appendChain(muted, setLevel(CREATOR, DEPUTY, 0));
        assertThat(checkRight(promoted, BYSTANDER).findRevocation(EventTypes.MESSAGE, false, _ -> true))
                .isNegative();

        int ban = room.appendChain(muted, banUser(CREATOR, ADMIN));

        assertThat(checkRight(promoted, BYSTANDER).findRevocation(EventTypes.MESSAGE, false, _ -> true))
                .isEqualTo(FrontierTable.getSingletonElement(ban));
    }

    @Test
    void redactionIsContestedByACanceledBanOfItsSendersPromoter() {
        int promoted = forkBase(setLevel(DEPUTY, MEMBER, 50));
        forkBase(banUser(CREATOR, ADMIN));
        assertThat(checkRight(promoted, MEMBER).isContested()).isFalse();

        forkBase(banUser(ADMIN, DEPUTY));

        assertThat(checkRight(promoted, MEMBER).permitsRedaction()).isTrue();
        assertThat(checkRight(promoted, MEMBER).isContested()).isTrue();
    }

    /** Checks a message after {@code frontier} that no state event follows. */
    private RightCheck checkRight(int frontier, String sender) {
        return room.graph.createRightCheck(frontier, sender, room.frontier, _ -> false);
    }
}
