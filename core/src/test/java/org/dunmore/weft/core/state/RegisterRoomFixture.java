package org.dunmore.weft.core.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.core.state.RegisterChange.SECOND_MODERATOR;

import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.RoomVersion;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** A room for tests of single merges. The seed selects the event IDs. */
@ParameterizedClass
@MethodSource("streamRooms")
abstract class RegisterRoomFixture {
    final RegisterHistory room;

    /** A public room that all users but {@code SECOND_MODERATOR} have joined. */
    final int base;

    RegisterRoomFixture(RoomVersion version, int seed) {
        room = new RegisterHistory(version, seed);
        base = room.admitUsers("public", user -> !user.equals(SECOND_MODERATOR));
    }

    static Stream<Arguments> streamRooms() {
        return Stream.of(RoomVersion.WEFT_2, RoomVersion.WEFT_3)
                .flatMap(version -> IntStream.rangeClosed(1, version == RoomVersion.WEFT_2 ? 6 : 3)
                        .mapToObj(seed -> Arguments.of(version, seed)));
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
