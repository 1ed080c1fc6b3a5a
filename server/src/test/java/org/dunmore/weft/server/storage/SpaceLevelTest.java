package org.dunmore.weft.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SpaceLevelTest {
    @ParameterizedTest
    @CsvSource({
        "AMPLE, 88, AMPLE",
        "AMPLE, 87, RESERVED",
        "AMPLE, 63, FULL",
        "AMPLE, 0, EXHAUSTED",
        "RESERVED, 95, RESERVED",
        "RESERVED, 96, AMPLE",
        "FULL, 71, FULL",
        "FULL, 95, RESERVED",
        "EXHAUSTED, 47, EXHAUSTED",
        "EXHAUSTED, 48, FULL"
    })
    void levelReturnsOnlyAboveTheSpaceAtWhichItEnded(SpaceLevel level, long freeMib, SpaceLevel expected) {
        assertThat(level.selectNextLevel(freeMib << 20)).isEqualTo(expected);
    }
}
