package org.dunmore.weft.federation.reconcile;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplayBackpressureTest {
    /** A replay runs every 100 ms until {@code endMillis}, and a send arrives with the first. */
    @ParameterizedTest
    @CsvSource({"0, 60000, 0", "4000, 60000, 20", "50000, 1000, 1250", "50000, 60000, 5000"})
    void sendWaitsWhileReplaysKeepTheRoomBusy(long workMicroseconds, long endMillis, long expectedDelayMillis) {
        ReplayBackpressure backpressure = new ReplayBackpressure();
        long now = -1;
        do {
            if (++now % 100 == 0 && now <= endMillis) {
                backpressure.recordReplay(workMicroseconds, now);
            }
        } while (backpressure.getReleaseMillis(0) > now);

        assertThat(now).isEqualTo(expectedDelayMillis);
    }
}
