package org.dunmore.weft.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BbrStartupMonitorTest {
    private static final long SATELLITE_MICROS = 600_000;

    private final BbrStartupMonitor monitor = new BbrStartupMonitor();

    @Test
    void restartsUntilAStartupOverflowsTheQueue() {
        assertThat(monitor.shouldRestart(Integer.MAX_VALUE, 1, SATELLITE_MICROS))
                .isFalse();
        assertThat(monitor.shouldRestart(140, 3, SATELLITE_MICROS)).isTrue();
        assertThat(monitor.shouldRestart(510, 400, SATELLITE_MICROS)).isFalse();
        assertThat(monitor.shouldRestart(1000, 400, SATELLITE_MICROS)).isFalse();
    }

    @Test
    void restartsOnceBehindAQueueThatNeverOverflows() {
        assertThat(monitor.shouldRestart(500, 0, SATELLITE_MICROS)).isTrue();
        assertThat(monitor.shouldRestart(520, 0, SATELLITE_MICROS)).isFalse();
    }

    @Test
    void leavesAShortRoundTripAlone() {
        assertThat(monitor.shouldRestart(140, 0, 2000)).isFalse();
    }
}
