package org.dunmore.weft.federation.link;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QueueDelayMeterTest {
    private final QueueDelayMeter meter = new QueueDelayMeter();

    @ParameterizedTest
    @CsvSource({"0, 0, 0", "0, 900, 0", "0, 0, 900", "-86400000, 100, 700", "1000000000, 700, 100"})
    void separatesTheDirectionsOnceEachHasBeenEmpty(int clockOffsetMillis, int outboundMillis, int inboundMillis) {
        measureExchange(clockOffsetMillis, 0, 500);
        measureExchange(clockOffsetMillis, 300, 0);

        assertThat(measureExchange(clockOffsetMillis, outboundMillis, inboundMillis))
                .isEqualTo(new QueueDelayMeter.Delays(
                        600L + outboundMillis + inboundMillis, 600, outboundMillis, inboundMillis, 0));
    }

    @ParameterizedTest
    @CsvSource({
        "100, false, 50",
        "100, true, 50",
        "600, false, 75",
        "800, false, 275",
        "4000, false, 2000",
        "4000, true, 75"
    })
    void firstExchangeIsDividedByAssumption(int queueMillis, boolean inbound, int expectedMillis) {
        assertThat(measureExchange(0, queueMillis, 0).estimateQueueMillis(inbound))
                .isEqualTo(expectedMillis);
    }

    /** The peer's message has crossed an empty link, in 300 ms. */
    @ParameterizedTest
    @CsvSource({"0, 0, 1300, 0", "-86400000, 0, 1300, 0", "5000, 4000, 0, 2000"})
    void earlierArrivalShowsTheInboundPartOfALongFirstExchange(
            int clockOffsetMillis, int outboundMillis, int inboundMillis, int expectedMillis) {
        meter.recordArrival(clockOffsetMillis - 300, 0);

        assertThat(measureExchange(clockOffsetMillis, outboundMillis, inboundMillis)
                        .estimateQueueMillis(false))
                .isEqualTo(expectedMillis);
    }

    @ParameterizedTest
    @CsvSource({"5000, 100", "-5000, 0"})
    void clockStepAddsNoDelayToTheRoundTrip(int stepMillis, int expectedOutboundMillis) {
        measureExchange(0, 0, 0);

        assertThat(measureExchange(stepMillis, 50, 50).outboundMillis()).isEqualTo(expectedOutboundMillis);
    }

    @ParameterizedTest
    @CsvSource({"320, 4, true, 28", "320, 4, false, 324", "130, 130, true, 260", "700, 0, true, 700"})
    void burstIsTimedFromItsEarlierGrant(int firstMillis, int addedMillis, boolean followsGrant, int expectedMillis) {
        measureExchange(0, firstMillis, 0);
        assertThat(measureExchange(0, firstMillis + addedMillis, 0).estimateBurstMillis(false, followsGrant))
                .isEqualTo(expectedMillis);
    }

    private QueueDelayMeter.Delays measureExchange(int clockOffsetMillis, int outboundMillis, int inboundMillis) {
        return meter.measureExchange(
                0, clockOffsetMillis + 300 + outboundMillis, 600L + outboundMillis + inboundMillis, 600);
    }
}
