package org.dunmore.weft.federation.link;

import java.util.SplittableRandom;
import org.dunmore.weft.federation.TimeSource;
import org.dunmore.weft.federation.runtime.Scheduler;

/** A scheduler whose time advances only in {@link #runUntil}. */
final class ManualClock implements TimeSource {
    private long now;
    final Scheduler scheduler = new Scheduler(this, new SplittableRandom(1));

    @Override
    public long getMonotonicMillis() {
        return now;
    }

    @Override
    public long getWallMillis() {
        return now;
    }

    void runUntil(long endMillis) {
        while (scheduler.getNextDueMillis() <= endMillis) {
            now = scheduler.getNextDueMillis();
            scheduler.runDueTimers();
        }
        now = endMillis;
    }
}
