package org.dunmore.weft.federation.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.dunmore.weft.core.store.MemoryStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.TimeSource;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.junit.jupiter.api.Test;

class ExpiringCountsTest implements TimeSource {
    private final MemoryStore store = new MemoryStore();
    private long nowMillis;

    @Test
    void countFallsWithTheRunningTimeOfSeveralShortRuns() {
        openCounts(createScheduler()).setCount("peer", 2);

        assertThat(runServer(40)).isEqualTo(2);
        assertThat(runServer(40)).isEqualTo(1);
        assertThat(runServer(40)).isZero();
        assertThat(store.listKeys(Table.DELIVERED_FORKS.createKey(1), Table.DELIVERED_FORKS.createKey(2), 1))
                .isEmpty();
    }

    @Override
    public long getMonotonicMillis() {
        return nowMillis;
    }

    @Override
    public long getWallMillis() {
        throw new AssertionError("the counts must not read the wall clock");
    }

    /** Starts a new monotonic clock, and returns the count after {@code minuteCount} minutes. */
    private int runServer(int minuteCount) {
        nowMillis = 0;
        Scheduler scheduler = createScheduler();
        ExpiringCounts counts = openCounts(scheduler);
        for (int minute = 0; minute < minuteCount; minute++) {
            nowMillis += 60_000;
            scheduler.runDueTimers();
        }
        return counts.getCount("peer");
    }

    private Scheduler createScheduler() {
        return new Scheduler(this, new SplittableRandom(1));
    }

    private ExpiringCounts openCounts(Scheduler scheduler) {
        return new ExpiringCounts(store, Table.DELIVERED_FORKS.createKey(1), scheduler);
    }
}
