package org.dunmore.weft.core.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.core.state.RegisterChange.ADMIN;
import static org.dunmore.weft.core.state.RegisterChange.BYSTANDER;
import static org.dunmore.weft.core.state.RegisterChange.CREATOR;
import static org.dunmore.weft.core.state.RegisterChange.DEPUTY;
import static org.dunmore.weft.core.state.RegisterChange.MEMBER;
import static org.dunmore.weft.core.state.RegisterChange.MODERATOR;
import static org.dunmore.weft.core.state.RegisterChange.SECOND_MODERATOR;
import static org.dunmore.weft.core.state.RegisterChange.USERS_DEFAULT;
import static org.dunmore.weft.core.state.RegisterChange.banUser;
import static org.dunmore.weft.core.state.RegisterChange.joinRoom;
import static org.dunmore.weft.core.state.RegisterChange.kickUser;
import static org.dunmore.weft.core.state.RegisterChange.leaveRoom;
import static org.dunmore.weft.core.state.RegisterChange.setLevel;
import static org.dunmore.weft.core.state.RegisterChange.setTopic;
import static org.dunmore.weft.core.state.RegisterChange.unbanUser;

import java.util.Map;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.RoomVersion;
import org.junit.jupiter.api.Test;

/** Graphs that stand for two histories with opposite expected results (journal/registers.md), and the remedies. */
class RegisterLimitTest extends RegisterRoomFixture {
    RegisterLimitTest(RoomVersion version, int seed) {
        super(version, seed);
    }

    /** The alternative lets ADMIN demote an equal with a backdated self-demotion and an accomplice's ban. */
    @Test
    void promotionToTheSendersLevelSurvivesAConcurrentSelfDemotionAndBan() {
        forkBase(setLevel(ADMIN, MEMBER, 100), banUser(MEMBER, BYSTANDER));
        forkBase(setLevel(ADMIN, ADMIN, 0), banUser(MODERATOR, ADMIN));

        assertThat(room.getState().getPowerLevels().getUserLevel(MEMBER)).isEqualTo(100);
        assertMembership(BYSTANDER, Membership.BAN);
        assertMembership(ADMIN, Membership.BAN);
    }

    @Test
    void backdatedJoinOfASelfDemotedUserLosesToTheBan() {
        forkBase(setLevel(ADMIN, ADMIN, 0), banUser(MODERATOR, ADMIN));
        forkBase(leaveRoom(ADMIN), joinRoom(ADMIN), banUser(ADMIN, BYSTANDER));

        assertMembership(ADMIN, Membership.BAN);
        assertMembership(BYSTANDER, Membership.JOIN);
    }

    @Test
    void banOrDemotionFromAboveTheFormerLevelBindsASelfDemotedUser() {
        forkBase(
                setLevel(DEPUTY, DEPUTY, 10),
                banUser(ADMIN, DEPUTY),
                setLevel(MODERATOR, MODERATOR, 10),
                setLevel(ADMIN, MODERATOR, 0));

        assertCanceled(
                forkBase(setLevel(DEPUTY, MEMBER, 75)),
                forkBase(setLevel(DEPUTY, DEPUTY, 0)),
                forkBase(setLevel(MODERATOR, BYSTANDER, 50)));
    }

    @Test
    void kickBesideARejoinActsAsIfItCameLastAndPermitsAnotherJoin() {
        RegisterChange kick = kickUser(MODERATOR, BYSTANDER);
        RegisterChange[] rejoin = {banUser(DEPUTY, BYSTANDER), unbanUser(ADMIN, BYSTANDER), joinRoom(BYSTANDER)};
        room.runAndRollBack(() -> {
            room.appendChain(forkBase(kick), rejoin);
            assertMembership(BYSTANDER, Membership.JOIN);
        });
        room.runAndRollBack(() -> {
            room.appendChain(forkBase(rejoin), kick);
            assertMembership(BYSTANDER, Membership.LEAVE);
        });

        forkBase(kick);
        forkBase(rejoin);
        assertMembership(BYSTANDER, Membership.LEAVE);

        room.appendAfterAll(joinRoom(BYSTANDER));
        assertMembership(BYSTANDER, Membership.JOIN);
    }

    /** Canceling the kick lets the lower BYSTANDER undo it. Canceling the topic lets DEPUTY undo an equal's change. */
    @Test
    void kickAndChangeBothHoldIfALowerUserCancelsTheEntryThatKeptTheTargetBelowTheDefault() {
        int shared = forkBase(setLevel(CREATOR, BYSTANDER, 60));
        int entry = room.appendChain(shared, setLevel(MODERATOR, MEMBER, 0));
        int raised = room.appendChain(entry, setLevel(CREATOR, USERS_DEFAULT, 75));
        room.appendChain(shared, kickUser(BYSTANDER, MODERATOR));
        room.appendAfterAll(setTopic(MEMBER));
        room.appendChain(raised, setTopic(DEPUTY), kickUser(DEPUTY, MEMBER));

        assertCanceled(entry);
    }

    /** The first of two histories of one graph. Canceling the ban of BYSTANDER lets DEPUTY undo a higher user's change. */
    @Test
    void backdatedBanThatRestoresAKickCancelsNoChangeOfAHigherUser() {
        appendKickAndPromotion();
        int promotion = forkBase(setLevel(MODERATOR, MEMBER, 50));
        room.appendAfterAll(banUser(MEMBER, BYSTANDER));
        assertLevels(Map.of(MEMBER, 100, DEPUTY, 75));
        assertMembership(BYSTANDER, Membership.BAN);

        forkBase(banUser(DEPUTY, MODERATOR));

        assertCanceled(promotion);
        room.appendAfterAll(joinRoom(MEMBER));
        assertMembership(MEMBER, Membership.JOIN);
    }

    /** The second history. Canceling the kick lets a banned and a kicked user undo it with forks. */
    @Test
    void forksOfABannedAndAKickedUserCancelNoKickAndLoseToADemotion() {
        int kicked = appendKickAndPromotion();
        int honest = room.mergeFrontiers(kicked, forkBase(banUser(DEPUTY, MODERATOR)));
        assertMembership(MEMBER, Membership.LEAVE);

        int promotion = forkBase(setLevel(MODERATOR, MEMBER, 50));
        int ban = room.appendChain(room.mergeFrontiers(kicked, promotion), banUser(MEMBER, BYSTANDER));

        assertCanceled(promotion);
        assertMembership(MEMBER, Membership.LEAVE);
        room.appendChain(honest, setLevel(CREATOR, MEMBER, 0));
        assertCanceled(promotion, ban);
    }

    /** A user of level 50 kicks MEMBER, whom ADMIN then promotes to 100. Returns the frontier after that. */
    private int appendKickAndPromotion() {
        return forkBase(joinRoom(SECOND_MODERATOR), kickUser(SECOND_MODERATOR, MEMBER), setLevel(ADMIN, MEMBER, 100));
    }
}
