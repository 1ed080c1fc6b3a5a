package org.dunmore.weft.federation.admission;

import org.dunmore.weft.federation.runtime.Scheduler;

/** A delay that doubles with each failure, up to a limit, and resets after a period without one. */
public final class Backoff {
    private final long initialMillis;
    private final long maxMillis;
    private long delayMillis;
    private long endMillis = Scheduler.DISTANT_PAST;

    public Backoff(long initialMillis, long maxMillis) {
        this.initialMillis = initialMillis;
        this.maxMillis = maxMillis;
    }

    public void recordFailure(long now) {
        recordFailure(now, 1);
    }

    /** Multiplies the delay of a first failure by {@code initialFactor}. */
    public void recordFailure(long now, int initialFactor) {
        boolean recent = now - endMillis < maxMillis;
        delayMillis = Math.min(recent ? 2 * delayMillis : initialFactor * initialMillis, maxMillis);
        endMillis = now + delayMillis;
    }

    public long getEndMillis() {
        return endMillis;
    }

    public void reset() {
        endMillis = Scheduler.DISTANT_PAST;
    }
}
