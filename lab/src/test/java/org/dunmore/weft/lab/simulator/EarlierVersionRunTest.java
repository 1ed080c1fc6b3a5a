package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThatCode;

import org.dunmore.weft.core.auth.RoomVersion;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A class runs in one JVM, so these seeds run beside those of {@link RandomRunTest}. */
@Tag("slow")
@Tag("longest")
class EarlierVersionRunTest {
    @ParameterizedTest
    @EnumSource(names = {"MATRIX_12", "WEFT_1"})
    void keepsPromisesInRoomsOfEarlierVersions(RoomVersion version) {
        for (long seed = 1; seed <= 300; seed++) {
            RandomRun run = new RandomRun(seed);
            run.getSimulation().setRoomVersion(version);
            assertThatCode(run::runSeed).as("seed %d", seed).doesNotThrowAnyException();
        }
    }
}
