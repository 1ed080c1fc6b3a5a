package org.dunmore.weft.federation.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The round trip is 600 ms. A connection is written as UNANSWERED_SINCE/LAST_HEARD in ms, and "-" stands for never. */
class SiteSilenceTest {
    @ParameterizedTest(name = "{0}")
    @CsvSource(textBlock = """
            one late connection,                     1000/0 -/0 -/0,            -
            two late connections,                    1200/0 1000/0 -/0,         1000
            bytes that were in flight at the cut,    1000/0 1200/0 -/1500,      1000
            another server of the site responds,     1000/0 1200/0 -/1900,      -
            only one request follows the last bytes, 1000/0 3000/0 -/2500,      -
            a paused server precedes the cut,        1000/0 3000/2500 3100/2900, 3000
            """)
    void findsTheStartOfTheSilence(String description, String connections, String expectedMillis) {
        List<SiteSilence.Sample> samples = Stream.of(connections.split(" "))
                .map(connection -> connection.split("/", 2))
                .map(fields -> new SiteSilence.Sample(parseMillis(fields[0]), parseMillis(fields[1])))
                .toList();

        assertThat(SiteSilence.findSilenceStartMillis(samples, 600))
                .as(description)
                .isEqualTo(parseMillis(expectedMillis));
    }

    private static long parseMillis(String text) {
        return text.equals("-") ? Scheduler.NEVER : Long.parseLong(text);
    }
}
