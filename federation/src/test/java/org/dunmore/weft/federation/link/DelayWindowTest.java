package org.dunmore.weft.federation.link;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The least round trip is 600 ms, so the target delay is 250 ms. */
class DelayWindowTest {
    private static final int INITIAL_BYTES = 13_800;

    private final DelayWindow window = new DelayWindow(Integer.MAX_VALUE, 0);
    private long now;

    @ParameterizedTest
    @CsvSource({"0, 2760", "160000, 5000", "100000000, 13800"})
    void initialWindowFollowsTheBacklog(int backlogBytes, int expectedBytes) {
        assertThat(DelayWindow.getInitialBytes(backlogBytes)).isEqualTo(expectedBytes);
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            doubles below the target              | 0 100 200      | 28290
            scales to the target                  | 400 400 400    | 12420
            at most halves                        | 5000 5000 5000 | 7590
            ignores grants behind a lost packet   | 0 900 700      | 28290
            grows more slowly after a late sample | 300 200 200    | 20010
            """)
    void windowFollowsTheQueueDelays(String name, String queueDelays, int expectedBytes) {
        for (String queueMillis : queueDelays.split(" ", -1)) {
            recordSample(INITIAL_BYTES, Integer.parseInt(queueMillis));
        }

        assertThat(window.getBytes(now)).as(name).isEqualTo(expectedBytes);
    }

    @ParameterizedTest
    @CsvSource({"13800, 14, 276000", "13800, 199, 28290", "13800, 0, 414000", "1380, 0, 28290"})
    void firstBurstSetsHalfOfTheMeasuredWindow(int burstBytes, int delayMillis, int expectedBytes) {
        window.recordSample(
                new DelayWindow.Sample(INITIAL_BYTES, INITIAL_BYTES, burstBytes, delayMillis, 600, 600, 0, 0, 1), now);

        assertThat(window.getBytes(now)).isEqualTo(expectedBytes);
    }

    @ParameterizedTest
    @CsvSource({"30", "250", "1250"})
    void windowFillsALinkWithAShortQueue(int bytesPerMillisecond) {
        for (int index = 0; index < 600; index++) {
            int queueMillis = Math.max(0, window.getBytes(now) / bytesPerMillisecond - 600);
            if (index > 100) {
                assertThat(queueMillis).isLessThan(400);
                assertThat(window.getBytes(now + 2000)).isGreaterThan(600 * bytesPerMillisecond);
            }

            recordSample(window.getBytes(now), queueMillis);
            now += 250;
        }
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            # case                                   | in flight | delivered | delay | TCP  | reverse | shares | window
            a stale round trip does not double       | 20000     | 20000     | 900   | 600  | 0       | 1      | 21690
            a full queue limits the deliveries       | 20000     | 10000     | 900   | 600  | 0       | 1      | 11190
            a current round trip does double         | 100000    | 100000    | 900   | 600  | 0       | 1      | 200690
            lost retransmissions halve               | 100000    | 100000    | 1300  | 600  | 0       | 1      | 50690
            beside a full uplink, deliveries count   | 100000    | 50000     | 0     | 1100 | 500     | 1      | 70690
            a full uplink does not shrink a downlink | 100000    | 100000    | 900   | 1100 | 500     | 1      | 105690
            windows to several sites share the gain  | 1000      | 1000      | 250   | 850  | 0       | 3      | 1230
            """)
    void windowSeparatesLossesFromQueues(
            String name,
            int inFlightBytes,
            int deliveredBytes,
            int delayMillis,
            int packetRoundTripMillis,
            int reverseMillis,
            int shareCount,
            int expectedBytes) {
        window.recordSample(
                new DelayWindow.Sample(
                        inFlightBytes,
                        deliveredBytes,
                        0,
                        delayMillis,
                        packetRoundTripMillis,
                        600,
                        delayMillis,
                        reverseMillis,
                        shareCount),
                now);
        assertThat(window.getBytes(now)).as(name).isEqualTo(expectedBytes);
    }

    /** Four packets would take longer than the target on the link of a lone server, and so keep its window small. */
    @ParameterizedTest
    @CsvSource({"1, 1", "16, 4"})
    void smallWindowHasLargeGrantsOnlyIfOthersCanShareItsLink(int serverCount, int expectedPacketCount) {
        window.recordSample(new DelayWindow.Sample(5000, 5000, 2760, 20, 850, 600, 250, 0, 1), now);

        assertThat(window.getGrantBytes(serverCount)).isEqualTo(expectedPacketCount * DelayWindow.PACKET_BYTES);
    }

    @Test
    void windowRecoversFromADelayThatItDoesNotCause() {
        for (; now < 30_000; now += 400) {
            recordSample(window.getBytes(now), 1000);
        }

        assertThat(window.getBytes(now)).isGreaterThan(10 * INITIAL_BYTES);
    }

    private void recordSample(int inFlightBytes, int queueMillis) {
        window.recordSample(
                new DelayWindow.Sample(
                        inFlightBytes, inFlightBytes, 0, queueMillis, 600L + queueMillis, 600, queueMillis, 0, 1),
                now);
    }
}
