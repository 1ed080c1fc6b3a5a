package org.dunmore.weft.federation.catchup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.dunmore.weft.federation.catchup.RangeScheduler.Assignment;
import org.dunmore.weft.federation.catchup.RangeScheduler.Source;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A source is written as its rate, delivered count, owed count, requested count and backlog. Its credit is 5,000 events,
 * and two sources have a cycle of 1 s.
 */
class RangeSchedulerTest {
    @ParameterizedTest(name = "{0}")
    @CsvSource(textBlock = """
            a small gap gets the least range,      0 0 0 0 120,            0 0 0 0 120,               0,  100
            a probe has at most four least ranges, 0 0 0 0 90000,          0 0 0 0 90000,             0,  400
            four cycles of work,                   1000 9000 500 0 90000,  1000 9000 900 0 90000,     0, 3500
            the least work comes first,            1000 9000 500 0 90000,  1000 9000 0 0 90000,       1, 4000
            the faster idle source comes first,    500 9000 0 0 90000,     1000 9000 0 0 90000,       1, 4000
            a burst does not prove a rate,         1000 100 0 0 90000,     1000 9000 900 0 90000,     0,  800
            a source with work is skipped,         1000 9000 2000 0 90000, 500 9000 0 0 90000,        1, 2000
            a source without backlog is skipped,   1000 9000 0 0 0,        100 9000 0 0 90000,        1,  400
            sources finish together,               1000 9000 0 0 3000,     2000 9000 0 0 3000,        1, 2000
            the fastest takes a small rest,        1000 9000 0 0 120,      2000 9000 0 0 120,         1,  100
            a range ends within the other credit,  100 9000 0 0 900000,    10000 90000 20000 0 900000, 0, 250
            a far slower source gets nothing,      10 9000 0 0 900000,     10000 90000 20000 0 900000, -1,  0
            all sources have work,                 1000 9000 2000 0 90000, 500 9000 1000 0 90000,    -1,    0
            a source waits for a large request,    1000 9000 0 4000 90000, 1000 9000 100 0 90000,    -1,    0
            a wide link repeats a small request,   100 9000 0 200 900000,  5000 90000 1000 0 900000,  1, 19000
            a busy wide link does not,             100 9000 0 200 900000,  5000 90000 5000 0 900000, -1,    0
            """)
    void selectsTheNextRange(String name, String first, String second, int expectedIndex, int expectedCount) {
        assertThat(RangeScheduler.selectRange(List.of(parseSource(first), parseSource(second)), 100))
                .as(name)
                .isEqualTo(expectedIndex < 0 ? null : new Assignment(expectedIndex, expectedCount));
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(textBlock = """
            equal rates,                    1000 9000 3000 0 0,    1000 9000 0 0 0,     false
            slow beside a busy source,      200 9000 1000 0 90000, 1000 9000 0 0 90000, false
            trickling beside a busy source, 20 9000 1000 0 90000,  1000 9000 0 0 90000, true
            beside an unmeasured source,    20 9000 1000 0 90000,  0 0 0 0 90000,       false
            """)
    void detectsALateSource(String name, String first, String second, boolean expectedLate) {
        List<Source> sources = List.of(parseSource(first), parseSource(second));

        assertThat(RangeScheduler.isLate(sources.getFirst(), sources.getLast(), sources))
                .as(name)
                .isEqualTo(expectedLate);
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(textBlock = """
            equal rates,                1000 9000 4000 0 0, 1000 9000 0 0 0, 2
            slow beside an idle source, 200 9000 4000 0 0,  1000 9000 0 0 0, 4
            nothing has arrived,        0 0 4000 0 0,       1000 9000 0 0 0, 4
            a small gain,               1000 9000 1900 0 0, 1000 9000 0 0 0, 0
            a range that has begun,     200 9000 900 0 0,   700 9000 0 0 0,  0
            beside a slow source,       1000 9000 4000 0 0, 200 9000 0 0 0,  0
            beside an unmeasured one,   200 9000 4000 0 0,  0 0 0 0 0,       0
            """)
    void relievesTheLastSource(String name, String last, String helper, int expectedRangeCount) {
        assertThat(RangeScheduler.countRelievedRanges(
                        parseSource(last), parseSource(helper), List.of(1000L, 1000L, 1000L, 1000L)))
                .as(name)
                .isEqualTo(expectedRangeCount);
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(textBlock = """
            slow and last,        400 9000 8000 0 0,   5000 9000 40000 0 0,  60000, true
            few events wait,      400 9000 8000 0 0,   5000 9000 4000 0 0,   6000,  false
            another ends later,   400 9000 2000 0 0,   5000 9000 40000 0 0,  60000, false
            a similar rate,       3000 9000 40000 0 0, 5000 9000 40000 0 0,  60000, false
            """)
    void detectsASourceThatBlocksTheImport(
            String name, String first, String second, long blockedCount, boolean expectedBlocking) {
        List<Source> sources = List.of(parseSource(first), parseSource(second));

        assertThat(RangeScheduler.blocksImport(sources.getFirst(), sources, blockedCount))
                .as(name)
                .isEqualTo(expectedBlocking);
    }

    private static Source parseSource(String text) {
        long[] values =
                Arrays.stream(text.split(" ")).mapToLong(Long::parseLong).toArray();
        return new Source((double) values[0], 500, values[1], values[2], values[3], values[4], 5000);
    }
}
