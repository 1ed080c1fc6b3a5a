package org.dunmore.weft.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.state.HistoryEnumeration.Alphabet;
import org.dunmore.weft.core.state.HistoryEnumeration.Start;
import org.dunmore.weft.core.state.ModerationOracle.Outcome;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A part of the enumeration of journal/room-version-3.md. */
class HistoryEnumerationTest {
    private static final long SEED = 1;

    @ParameterizedTest
    @CsvSource({"DEFAULTS, RAISED_DEFAULT, 3", "ALL, PUBLIC, 2"})
    void explainsEveryChangeOfAllShortHistories(Alphabet alphabet, Start start, int maxLength) {
        HistoryEnumeration enumeration = new HistoryEnumeration(RoomVersion.WEFT_3, alphabet, start, maxLength, SEED);

        enumeration.checkAllHistories();

        assertThat(enumeration.examples).isEmpty();
        assertThat(enumeration.counts).containsKeys(Outcome.HOLDS, Outcome.CANCELED_BY_TARGET_LEVEL);
    }

    @ParameterizedTest
    @CsvSource({"LEVELS, PUBLIC", "DEFAULTS, PUBLIC", "THRESHOLDS, PUBLIC", "MEMBERSHIPS, CLOSED"})
    void explainsEveryChangeOfASampleOfFourEvents(Alphabet alphabet, Start start) {
        HistoryEnumeration enumeration = new HistoryEnumeration(RoomVersion.WEFT_3, alphabet, start, 4, SEED);

        enumeration.checkSample(400);

        assertThat(enumeration.examples).isEmpty();
        assertThat(enumeration.counts).containsKeys(Outcome.HOLDS, Outcome.CANCELED_BY_REMOVAL);
    }

    @Test
    void findsTheLossesOfThePreviousVersion() {
        HistoryEnumeration enumeration =
                new HistoryEnumeration(RoomVersion.WEFT_2, Alphabet.DEFAULTS, Start.PUBLIC, 2, SEED);

        enumeration.checkAllHistories();

        assertThat(enumeration.counts).containsKey(Outcome.UNEXPLAINED_LOSS);
    }
}
