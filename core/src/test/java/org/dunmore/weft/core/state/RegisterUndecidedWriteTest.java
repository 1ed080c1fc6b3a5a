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
import static org.dunmore.weft.core.state.RegisterChange.joinRoom;
import static org.dunmore.weft.core.state.RegisterChange.kickUser;
import static org.dunmore.weft.core.state.RegisterChange.leaveRoom;
import static org.dunmore.weft.core.state.RegisterChange.setJoinRule;
import static org.dunmore.weft.core.state.RegisterChange.setLevel;
import static org.dunmore.weft.core.state.RegisterChange.setTopic;

import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.RoomVersion;
import org.junit.jupiter.api.Test;

/** Merges in which an operation is decided before a write that it depends on, or depends on an overridden one. */
class RegisterUndecidedWriteTest extends RegisterRoomFixture {
    RegisterUndecidedWriteTest(RoomVersion version, int seed) {
        super(version, seed);
    }

    @Test
    void rejoinAfterACanceledKickSurvivesAClosing() {
        int kick = forkBase(kickUser(ADMIN, MODERATOR));
        room.appendChain(kick, joinRoom(MODERATOR), banUser(MODERATOR, MEMBER));
        forkBase(setJoinRule(CREATOR, "invite"), setLevel(CREATOR, ADMIN, 0));

        assertCanceled(kick);
    }

    @Test
    void rejoinAfterACanceledKickSurvivesAClosingIfItsUserIsThenPromoted() {
        int kick = forkBase(kickUser(MODERATOR, MEMBER));
        room.appendChain(kick, joinRoom(MEMBER), setLevel(ADMIN, MEMBER, 100), setTopic(MEMBER));
        forkBase(setJoinRule(CREATOR, "invite"), setLevel(CREATOR, MODERATOR, 0));

        assertCanceled(kick);
    }

    @Test
    void rejoinAfterACanceledKickSurvivesAClosingIfTheKickHadCanceledTheFirstJoin() {
        int kick = forkBase(kickUser(ADMIN, SECOND_MODERATOR));
        int join = forkBase(joinRoom(SECOND_MODERATOR));
        room.appendAfterAll(joinRoom(SECOND_MODERATOR), setTopic(SECOND_MODERATOR));
        room.appendChain(join, setJoinRule(CREATOR, "invite"), setLevel(CREATOR, ADMIN, 0));

        assertCanceled(kick);
    }

    @Test
    void closingCancelsARejoinAfterAValidKickOrALeave() {
        forkBase(kickUser(PEER, MEMBER), joinRoom(MEMBER));
        forkBase(leaveRoom(BYSTANDER), kickUser(ADMIN, BYSTANDER), joinRoom(BYSTANDER));
        forkBase(setJoinRule(CREATOR, "invite"), setLevel(CREATOR, ADMIN, 0));

        assertMembership(MEMBER, Membership.LEAVE);
        assertMembership(BYSTANDER, Membership.LEAVE);
    }

    @Test
    void defaultLevelThatCancelsADemotionCancelsTheKickAfterIt() {
        forkBase(setLevel(CREATOR, USERS_DEFAULT, 100), setTopic(BYSTANDER));
        int first = forkBase(setLevel(MODERATOR, BYSTANDER, 10));
        int second = room.appendChain(first, setLevel(MODERATOR, BYSTANDER, 20));

        assertCanceled(first, second, room.appendChain(second, kickUser(PEER, BYSTANDER)));
    }

    @Test
    void defaultLevelCancelsNoKickOfAUserWithAnEarlierEntry() {
        int shared = forkBase(setLevel(MODERATOR, BYSTANDER, 10));
        room.appendChain(shared, setLevel(CREATOR, USERS_DEFAULT, 100));
        int topic = room.appendChain(shared, setLevel(MODERATOR, BYSTANDER, 50), setTopic(BYSTANDER));
        room.appendChain(shared, kickUser(PEER, BYSTANDER));

        assertCanceled(topic);
    }

    @Test
    void kickIsCanceledIfAHigherUserCancelsTheEntryThatKeptItsTargetBelowTheDefault() {
        int entry = forkBase(setLevel(MODERATOR, MEMBER, 0));
        int raised = room.appendChain(entry, setLevel(CREATOR, USERS_DEFAULT, 75));
        forkBase(kickUser(ADMIN, MODERATOR));
        room.appendAfterAll(setTopic(MEMBER));

        assertCanceled(entry, room.appendChain(raised, kickUser(DEPUTY, MEMBER)));
    }

    @Test
    void closingKeepsTheJoinOfAUserWhomTheDefaultRaisedAboveItsSender() {
        forkBase(
                joinRoom("@newcomer:n"),
                setLevel(CREATOR, USERS_DEFAULT, 75),
                banUser("@newcomer:n", SECOND_MODERATOR));
        forkBase(setJoinRule(MODERATOR, "invite"));

        assertCanceled();
    }

    @Test
    void closingKeepsAJoinIfItsUserActedOnAConcurrentPromotion() {
        forkBase(joinRoom("@newcomer:n"));
        forkBase(setLevel(ADMIN, "@newcomer:n", 75));
        room.appendAfterAll(setTopic("@newcomer:n"));
        forkBase(setJoinRule(MODERATOR, "invite"));

        assertCanceled();
    }

    @Test
    void demotedUserCannotBackdateAJoinAndAClaimOnIt() {
        int promoted = forkBase(setLevel(ADMIN, "@newcomer:n", 75));
        room.appendChain(promoted, setLevel(ADMIN, "@newcomer:n", 0), setJoinRule(MODERATOR, "invite"));
        int join = forkBase(joinRoom("@newcomer:n"));

        assertCanceled(join, room.appendChain(room.mergeFrontiers(promoted, join), setTopic("@newcomer:n")));
    }

    @Test
    void overriddenPromotionCancelsAConcurrentKick() {
        int kick = forkBase(kickUser(MODERATOR, BYSTANDER));
        room.appendChain(kick, setLevel(CREATOR, BYSTANDER, 100));
        int promotion = forkBase(setLevel(PEER, BYSTANDER, 75));
        room.appendChain(promotion, setTopic(BYSTANDER));

        assertCanceled(kick, promotion);
    }

    @Test
    void promotionUnderACanceledPromotionAuthorizesNothingWhileTheDefaultIsUndecided() {
        forkBase(setLevel(CREATOR, PEER, 50));
        forkBase(
                setLevel(PEER, MEMBER, 100),
                setLevel(MEMBER, USERS_DEFAULT, 50),
                setLevel(MEMBER, BYSTANDER, 100),
                banUser(BYSTANDER, DEPUTY));

        assertMembership(DEPUTY, Membership.JOIN);
    }

    @Test
    void forkOfADemotedAndBannedUserIsCanceledNotOverridden() {
        forkBase(
                setLevel(CREATOR, MEMBER, 100),
                setLevel(MEMBER, MEMBER, 75),
                setLevel(CREATOR, ADMIN, 50),
                banUser(DEPUTY, ADMIN));
        forkBase(setLevel(ADMIN, MEMBER, 50), banUser(MEMBER, BYSTANDER));

        assertMembership(BYSTANDER, Membership.JOIN);
    }

    @Test
    void promotionAuthorizesNothingIfTheLevelBeforeItWins() {
        forkBase(setLevel(ADMIN, MEMBER, 90));
        forkBase(setLevel(PEER, MEMBER, 10), setLevel(DEPUTY, MEMBER, 50), banUser(MEMBER, BYSTANDER));

        // In WEFT_3 the level 90, which loses, does not override the promotion to 50.
        boolean isOverridden = room.version == RoomVersion.WEFT_2;
        assertThat(room.getState().getPowerLevels().getUserLevel(MEMBER)).isEqualTo(isOverridden ? 10 : 50);
        assertMembership(BYSTANDER, isOverridden ? Membership.JOIN : Membership.BAN);
    }
}
