package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.stream.LongStream;
import org.dunmore.weft.core.auth.RoomVersion;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** {@link RandomRunTest} has {@code WEFT_2}, which differs from {@code WEFT_3} only in the resolver. */
@Tag("slow")
class NewestVersionRunTest {
    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, 50);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void keepsPromisesInRoomsOfTheNewestVersion(long seed) {
        RandomRun run = new RandomRun(seed);
        run.getSimulation().setRoomVersion(RoomVersion.WEFT_3);

        assertThatCode(run::runSeed).doesNotThrowAnyException();
    }
}
