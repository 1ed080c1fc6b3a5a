package org.dunmore.weft.server;

import io.netty.channel.EventLoop;
import java.util.concurrent.TimeUnit;
import org.dunmore.weft.core.collection.CacheBudget;

/** Runs the sweeps of a {@link CacheBudget} until the event loop stops. */
final class CacheSweeper {
    /** An entry is evicted after one or two of these without a use. */
    private static final long SWEEP_INTERVAL_MILLIS = 15_000;

    private static final long SLICE_INTERVAL_MILLIS = 20;

    private final EventLoop eventLoop;
    private final CacheBudget budget;

    CacheSweeper(EventLoop eventLoop, CacheBudget budget) {
        this.eventLoop = eventLoop;
        this.budget = budget;
    }

    void startSweeping() {
        scheduleSlice(SWEEP_INTERVAL_MILLIS);
    }

    private void scheduleSlice(long delayMillis) {
        var _ = eventLoop.schedule(
                () -> scheduleSlice(budget.runSweepSlice() ? SLICE_INTERVAL_MILLIS : SWEEP_INTERVAL_MILLIS),
                delayMillis,
                TimeUnit.MILLISECONDS);
    }
}
