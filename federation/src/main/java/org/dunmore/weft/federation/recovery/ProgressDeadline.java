package org.dunmore.weft.federation.recovery;

import org.dunmore.weft.federation.runtime.Scheduler;

/** A deadline that progress postpones, never to more than {@link #TIMEOUT_MILLIS} from now. */
final class ProgressDeadline {
    private static final long TIMEOUT_MILLIS = 10_000;

    private final Scheduler scheduler;
    private long deadlineMillis;

    ProgressDeadline(Scheduler scheduler) {
        this.scheduler = scheduler;
        deadlineMillis = scheduler.getNow() + TIMEOUT_MILLIS;
    }

    /** Creates an independent copy of {@code original}. */
    ProgressDeadline(ProgressDeadline original) {
        scheduler = original.scheduler;
        deadlineMillis = original.deadlineMillis;
    }

    boolean hasExpired() {
        return scheduler.getNow() >= deadlineMillis;
    }

    void restartTimeout() {
        addMillis(TIMEOUT_MILLIS);
    }

    void addMillis(long millis) {
        long now = scheduler.getNow();
        deadlineMillis = Math.min(Math.max(deadlineMillis, now) + millis, now + TIMEOUT_MILLIS);
    }
}
