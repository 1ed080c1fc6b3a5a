package org.dunmore.weft.federation.link;

import static org.assertj.core.api.Assertions.assertThat;

import org.dunmore.weft.federation.wire.LinkMessage.Interval;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BatchIntervalTest {
    private final BatchInterval interval = new BatchInterval();

    @ParameterizedTest
    @CsvSource({"16, 500000, 0", "16, 8000, 5200", "2, 2000, 2600", "36, 2000, 15000", "16, Infinity, 0"})
    void intervalFollowsTheConnectionsAndTheRate(int connectionCount, double bytesPerSecond, int expectedMillis) {
        interval.proposeMillis(BatchInterval.computeMillis(connectionCount, bytesPerSecond), true);

        assertThat(interval.pollProposal(0)).isEqualTo(expectedMillis == 0 ? null : new Interval(expectedMillis));
    }

    @ParameterizedTest
    @CsvSource({
        "0, 5000, false, 0",
        "0, 5000, true, 5000",
        "5000, 0, true, 4900",
        "5000, 0, false, 0",
        "5000, 9000, false, 5000"
    })
    void onlyAHealRaisesOrProlongsAProposal(int formerMillis, int measuredMillis, boolean healing, int expectedMillis) {
        interval.proposeMillis(formerMillis, true);

        interval.proposeMillis(measuredMillis, healing);

        assertThat(interval.getToleranceMillis(0)).isEqualTo(expectedMillis);
    }

    @Test
    void nothingIsHeldBackBeforeThePeerIsTold() {
        interval.proposeMillis(3000, true);

        assertThat(interval.getOwnDelayMillis(0)).isZero();
        assertThat(interval.pollProposal(0)).isNotNull();
        assertThat(interval.getOwnDelayMillis(0)).isEqualTo(3000);
        assertThat(interval.pollProposal(11_999)).isNull();
        assertThat(interval.pollProposal(12_000)).isNotNull();
    }

    @ParameterizedTest
    @CsvSource({"0, 2000, true, 2000", "17000, 2000, false, 2000", "22000, 0, false, 2000", "26000, 0, false, 0"})
    void toleranceOutlastsTheLease(
            long now, int expectedDelayMillis, boolean expectsWaiver, int expectedToleranceMillis) {
        interval.handleProposal(new Interval(2000), 0);

        assertThat(interval.getOwnDelayMillis(now)).isEqualTo(expectedDelayMillis);
        assertThat(interval.waivesResponses(now)).isEqualTo(expectsWaiver);
        assertThat(interval.getToleranceMillis(now)).isEqualTo(expectedToleranceMillis);
    }

    @Test
    void peerCannotExceedTheLongestInterval() {
        interval.handleProposal(new Interval(Integer.MAX_VALUE), 0);

        assertThat(interval.getToleranceMillis(0)).isEqualTo(15_000);
    }
}
