package org.dunmore.weft.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import org.dunmore.weft.core.store.MemoryStore;
import org.junit.jupiter.api.Test;

class DiskForecastTest {
    private final MemoryStore store = new MemoryStore();
    private long availableBytes = 1_000_000;

    @Test
    void needsAnHourOfGrowthOnTheSameDisk() {
        runHours(1, 0);
        assertThat(estimateDaysLeft()).isNull();
        runHours(1, 100);
        assertThat(estimateDaysLeft()).isEqualTo(10.0);
        assertThat(new DiskForecast(store, "restored").estimateDaysLeft(24_000)).isNull();
    }

    @Test
    void usesTheHigherOfTheDailyAndTheWeeklyRate() {
        runHours(200, 0);
        runHours(24, 700);
        assertThat(estimateDaysLeft()).isEqualTo(1.4);
        runHours(48, 0);
        assertThat(estimateDaysLeft()).isEqualTo(10.0);
        runHours(120, 0);
        assertThat(estimateDaysLeft()).isNull();
    }

    @Test
    void freedSpaceHidesGrowthForOnlyADay() {
        runHours(100, 100);
        runHours(1, -500_000);
        runHours(24, 100);
        assertThat(estimateDaysLeft()).isEqualTo(10.0);
    }

    /** Restarts before each sample. */
    private void runHours(int hourCount, long bytesPerHour) {
        for (int hour = 0; hour < hourCount; hour++) {
            availableBytes -= bytesPerHour;
            new DiskForecast(store, "disk").addSample(availableBytes);
        }
    }

    private Double estimateDaysLeft() {
        return new DiskForecast(store, "disk").estimateDaysLeft(24_000);
    }
}
