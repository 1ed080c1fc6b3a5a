package org.dunmore.weft.core.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.core.state.RegisterChange.ADMIN;
import static org.dunmore.weft.core.state.RegisterChange.BYSTANDER;
import static org.dunmore.weft.core.state.RegisterChange.CREATOR;
import static org.dunmore.weft.core.state.RegisterChange.DEPUTY;
import static org.dunmore.weft.core.state.RegisterChange.MEMBER;
import static org.dunmore.weft.core.state.RegisterChange.MODERATOR;
import static org.dunmore.weft.core.state.RegisterChange.PEER;
import static org.dunmore.weft.core.state.RegisterChange.banUser;
import static org.dunmore.weft.core.state.RegisterChange.setLevel;

import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.RoomVersion;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An event that follows all others is appended without a check, so a later resolution must find it valid too. */
class RegisterAppendTest {
    @Test
    void banAfterAHealOfFourSidesSurvivesAnUnrelatedMerge() {
        assertBanSurvives(RoomVersion.WEFT_3);
    }

    @Test
    @ExpectedToFail(
            value = "the inherited level of the target includes a rival that the write before the ban did not read",
            withExceptions = AssertionError.class)
    void banAfterAHealOfFourSidesSurvivesAnUnrelatedMergeInWeft2() {
        assertBanSurvives(RoomVersion.WEFT_2);
    }

    @Test
    void banAfterAHealOfFourSidesSurvivesARestart() {
        assertBanSurvivesRestart(RoomVersion.WEFT_3);
    }

    @Test
    @ExpectedToFail(
            value = "the ban is appended without a check, and the resolution after the restart cancels it",
            withExceptions = AssertionError.class)
    void banAfterAHealOfFourSidesSurvivesARestartInWeft2() {
        assertBanSurvivesRestart(RoomVersion.WEFT_2);
    }

    private static void assertBanSurvives(RoomVersion version) {
        RegisterHistory room = new RegisterHistory(version, 1);
        room.appendChain(banAfterHeal(room), setLevel(CREATOR, "redact", 60));

        assertThat(room.getState().getMembership(MEMBER)).isEqualTo(Membership.BAN);
    }

    /** A restart resolves a small room from its root. */
    private static void assertBanSurvivesRestart(RoomVersion version) {
        RegisterHistory room = new RegisterHistory(version, 1);
        banAfterHeal(room);
        room.graph.commit();

        assertThat(new StateGraph(room.store, 1).getState(room.frontier).getMembership(MEMBER))
                .isEqualTo(Membership.BAN);
    }

    /** Returns the event at which the sides forked. */
    private static int banAfterHeal(RegisterHistory room) {
        room.admitUsers("public", _ -> true);
        int base = room.appendAfterAll(setLevel(CREATOR, BYSTANDER, 60));
        room.appendChain(base, setLevel(DEPUTY, MEMBER, 75));
        room.appendChain(base, setLevel(PEER, MEMBER, 10), setLevel(MODERATOR, MEMBER, 20));
        room.appendChain(base, banUser(ADMIN, DEPUTY));
        room.appendAfterAll(setLevel(MODERATOR, MEMBER, 30));
        room.appendChain(base, banUser(CREATOR, ADMIN));
        room.appendAfterAll(banUser(BYSTANDER, MEMBER));
        return base;
    }
}
