package org.dunmore.weft.core.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.core.state.RegisterChange.ADMIN;
import static org.dunmore.weft.core.state.RegisterChange.CREATOR;
import static org.dunmore.weft.core.state.RegisterChange.DEPUTY;
import static org.dunmore.weft.core.state.RegisterChange.MEMBER;
import static org.dunmore.weft.core.state.RegisterChange.MODERATOR;
import static org.dunmore.weft.core.state.RegisterChange.SECOND_MODERATOR;
import static org.dunmore.weft.core.state.RegisterChange.USERS_DEFAULT;
import static org.dunmore.weft.core.state.RegisterChange.banUser;
import static org.dunmore.weft.core.state.RegisterChange.setLevel;

import java.util.List;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.RoomVersion;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Bans that {@code WEFT_2} cancels wrongly. That version is frozen; {@link RegisterCorrectionTest} covers its successor. */
class FrozenRegisterFaultTest {
    private final RegisterHistory room = new RegisterHistory(RoomVersion.WEFT_2, 1);
    private final int base = room.admitUsers("public", user -> !user.equals(SECOND_MODERATOR));

    @Test
    @ExpectedToFail(
            value = "the ban is checked against the level of the losing demotion",
            withExceptions = AssertionError.class)
    void demotionThatLosesCancelsNoBan() {
        room.appendChain(base, setLevel(CREATOR, DEPUTY, 50));
        room.appendChain(base, setLevel(ADMIN, DEPUTY, null), banUser(MODERATOR, DEPUTY));

        assertThat(room.getState().getMembership(DEPUTY)).isEqualTo(Membership.BAN);
    }

    @Test
    @ExpectedToFail(
            value = "the ban is checked against users_default, although its target has an entry",
            withExceptions = AssertionError.class)
    void raisedDefaultCancelsNoBanOfAUserWhoKeepsTheirLevel() {
        if (room.tryAppend(base, List.of(setLevel(ADMIN, USERS_DEFAULT, 50), setLevel(ADMIN, MEMBER, 0)))
                == RegisterHistory.REJECTED) {
            throw new IllegalStateException("the change of users_default is rejected");
        }
        room.appendChain(base, banUser(MODERATOR, MEMBER));

        assertThat(room.getState().getMembership(MEMBER)).isEqualTo(Membership.BAN);
    }
}
