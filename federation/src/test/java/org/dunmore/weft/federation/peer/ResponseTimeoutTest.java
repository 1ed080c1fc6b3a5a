package org.dunmore.weft.federation.peer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ResponseTimeoutTest {
    private final PathEstimator path = new PathEstimator();

    @Test
    void lateResponseExtendsTheTimeoutUntilItDecays() {
        path.recordRoundTrip(1, false, 0);
        ResponseTimeout timeout = new ResponseTimeout(path, 75, 0);
        timeout.recordResponse(ResponseTimeout.ACKNOWLEDGE_DELAY_MILLIS + 1, 1000);
        assertThat(timeout.getTimeoutMillis(1000)).isEqualTo(2504);

        timeout.recordResponse(2000, 3000);

        assertThat(timeout.getTimeoutMillis(3000)).isBetween(5000L, 7000L);
        assertThat(timeout.getTimeoutMillis(300_000)).isEqualTo(2504);
    }

    @Test
    void onlyRepeatedLateResponsesIndicateCongestion() {
        path.recordRoundTrip(600, false, 0);
        ResponseTimeout timeout = new ResponseTimeout(path, 0, 0);

        timeout.recordResponse(8000, 8000);
        assertThat(timeout.getCongestionMillis(8000)).isEqualTo(1500);
        timeout.recordResponse(8000, 16_000);
        timeout.recordResponse(8000, 24_000);

        assertThat(timeout.getCongestionMillis(24_000)).isGreaterThan(10_000);
    }

    @Test
    void peerCannotExtendTheTimeoutWithoutLimit() {
        path.recordRoundTrip(600, false, 0);
        ResponseTimeout timeout = new ResponseTimeout(path, 75, 0);

        for (int round = 0; round < 20; round++) {
            timeout.recordResponse(timeout.getTimeoutMillis(0), 0);
        }

        assertThat(timeout.getTimeoutMillis(0)).isEqualTo(34_900);
    }

    @Test
    void newWanConnectionHasSlackUntilItIsFast() {
        path.recordRoundTrip(600, false, 0);
        ResponseTimeout timeout = new ResponseTimeout(path, 75, 0);
        assertThat(timeout.getTimeoutMillis(2000)).isGreaterThan(15_000);

        timeout.recordFrame(1_000_000, 2000);

        assertThat(timeout.getTimeoutMillis(2000)).isEqualTo(4900);
        assertThat(timeout.getTimeoutMillis(12_000)).isEqualTo(4900);
    }
}
