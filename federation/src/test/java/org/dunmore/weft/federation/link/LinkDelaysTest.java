package org.dunmore.weft.federation.link;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LinkDelaysTest {
    private final LinkDelays delays = new LinkDelays();

    @Test
    void connectionThatOpensIntoAQueueGetsTheRoundTripOfTheLink() {
        assertThat(delays.recordMinRoundTrip(660)).isEqualTo(660);
        assertThat(delays.recordMinRoundTrip(1450)).isEqualTo(660);
    }

    /** The samples are 500 ms apart, and the least round trip is 600 ms. */
    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            two samples are too few       | 800 800       | 0    | 0
            a lost packet is no queue     | 5000 100 4000 | 0    | 100
            an old sample leaves          | 0 400 400 400 | 0    | 400
            a queue lasts two round trips | 400 400 400   | 2000 | 400
            and is then unknown           | 400 400 400   | 2001 | 0
            """)
    void outboundQueueIsTheLeastRecentDelay(String name, String queueDelays, long ageMillis, long expectedMillis) {
        delays.recordMinRoundTrip(600);
        long now = 0;
        for (String queueDelay : queueDelays.split(" ", -1)) {
            now += 500;
            long queueMillis = Long.parseLong(queueDelay);
            delays.recordOutboundQueue(queueMillis, 600 + queueMillis, now);
        }

        assertThat(delays.getOutboundQueueMillis(now + ageMillis)).as(name).isEqualTo(expectedMillis);
    }
}
