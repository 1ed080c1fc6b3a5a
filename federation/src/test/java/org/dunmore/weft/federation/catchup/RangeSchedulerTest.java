package org.dunmore.weft.federation.catchup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.dunmore.weft.federation.catchup.RangeScheduler.Assignment;
import org.dunmore.weft.federation.catchup.RangeScheduler.Source;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A source is written as its rate, delivered count, owed count and backlog. Two sources have a cycle of 1 s. */
class RangeSchedulerTest {
    @ParameterizedTest(name = "{0}")
    @CsvSource(textBlock = """
            a small gap gets the least range,   0 0 0 120,           0 0 0 120,            0,  100
            three cycles of work,               1000 9000 500 90000, 1000 9000 0 90000,    0, 2500
            a source with work is skipped,      1000 9000 2000 90000, 500 9000 0 90000,    1, 1500
            a source without backlog is skipped, 1000 9000 0 0,      100 9000 0 90000,     1,  300
            sources finish together,            1000 9000 0 3000,    2000 9000 0 3000,     0, 1000
            the fastest takes a small rest,     1000 9000 0 120,     2000 9000 0 120,      1,  100
            all sources have work,              1000 9000 2000 90000, 500 9000 1000 90000, -1,   0
            """)
    void selectsTheNextRange(String name, String first, String second, int expectedIndex, int expectedCount) {
        assertThat(RangeScheduler.selectRange(List.of(parseSource(first), parseSource(second)), 100))
                .as(name)
                .isEqualTo(expectedIndex < 0 ? null : new Assignment(expectedIndex, expectedCount));
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(textBlock = """
            equal rates,                    1000 9000 3000 0,    1000 9000 0 0,     false
            slow beside an idle source,     200 9000 1000 0,     1000 9000 0 0,     true
            slow beside a busy source,      200 9000 1000 90000, 1000 9000 0 90000, false
            trickling beside a busy source, 20 9000 1000 90000,  1000 9000 0 90000, true
            beside an unmeasured source,    20 9000 1000 90000,  0 0 0 90000,       false
            """)
    void detectsALateSource(String name, String first, String second, boolean expectedLate) {
        List<Source> sources = List.of(parseSource(first), parseSource(second));

        assertThat(RangeScheduler.isLate(sources.getFirst(), sources.getLast(), sources))
                .as(name)
                .isEqualTo(expectedLate);
    }

    private static Source parseSource(String text) {
        long[] values =
                Arrays.stream(text.split(" ")).mapToLong(Long::parseLong).toArray();
        return new Source((double) values[0], 500, values[1], values[2], values[3]);
    }
}
