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

/** A restart resolves a small room from its root, which must give the state that its appended events gave. */
class RegisterReloadTest {
    @Test
    void banAfterAHealOfFourSidesSurvivesARestart() {
        assertBanSurvives(RoomVersion.WEFT_3);
    }

    @Test
    @ExpectedToFail(
            value = "the ban is appended without a check, and the resolution after the restart cancels it",
            withExceptions = AssertionError.class)
    void banAfterAHealOfFourSidesSurvivesARestartInWeft2() {
        assertBanSurvives(RoomVersion.WEFT_2);
    }

    private static void assertBanSurvives(RoomVersion version) {
        RegisterHistory room = new RegisterHistory(version, 1);
        room.admitUsers("public", _ -> true);
        int base = room.appendAfterAll(setLevel(CREATOR, BYSTANDER, 60));
        room.appendChain(base, setLevel(DEPUTY, MEMBER, 75));
        room.appendChain(base, setLevel(PEER, MEMBER, 10), setLevel(MODERATOR, MEMBER, 20));
        room.appendChain(base, banUser(ADMIN, DEPUTY));
        room.appendAfterAll(setLevel(MODERATOR, MEMBER, 30));
        room.appendChain(base, banUser(CREATOR, ADMIN));
        room.appendAfterAll(banUser(BYSTANDER, MEMBER));

        room.graph.commit();
        RoomState reloaded = new StateGraph(room.store, 1).getState(room.frontier);

        assertThat(reloaded.getMembership(MEMBER)).isEqualTo(Membership.BAN);
    }
}
