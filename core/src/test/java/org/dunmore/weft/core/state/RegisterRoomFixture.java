package org.dunmore.weft.core.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.core.state.RegisterChange.SECOND_MODERATOR;

import java.util.Map;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.RoomVersion;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** A room for tests of single merges. The seed selects the event IDs. */
@ParameterizedClass
@ValueSource(ints = {1, 2, 3, 4, 5, 6})
abstract class RegisterRoomFixture {
    final RegisterHistory room;

    /** A public room that all users but {@code SECOND_MODERATOR} have joined. */
    final int base;

    RegisterRoomFixture(int seed) {
        room = new RegisterHistory(RoomVersion.WEFT_2, seed);
        base = room.admitUsers("public", user -> !user.equals(SECOND_MODERATOR));
    }

    int forkBase(RegisterChange... changes) {
        return room.appendChain(base, changes);
    }

    void assertLevels(Map<String, Integer> expected) {
        expected.forEach(
                (user, level) -> assertThat(room.getState().getPowerLevels().getUserLevel(user))
                        .as(user)
                        .isEqualTo((long) level));
    }

    void assertMembership(String user, Membership expected) {
        assertThat(room.getState().getMembership(user)).as(user).isEqualTo(expected);
    }

    /** Asserts that exactly the events with these {@code frontiersAfter} are canceled. */
    void assertCanceled(Integer... frontiersAfter) {
        assertThat(room.getState().listNewlyCanceled(RoomState.EMPTY))
                .map(StateEvent::getFrontierAfter)
                .containsExactly(frontiersAfter);
    }
}
