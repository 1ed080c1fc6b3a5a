package org.dunmore.weft.server.storage;

import java.util.concurrent.TimeUnit;

/**
 * Postpones compaction while a gap is stored and then read by clients. A compaction takes up to half a second of the
 * core that they need. See journal/parallel-import.md.
 */
final class CompactionDeferral {
    /** The number of level-0 files that starts a compaction. */
    static final int NORMAL_TRIGGER = 8;

    /** Leaves space for a gap of about 300,000 events. */
    static final int DEFERRED_TRIGGER = 19;

    static final long DEFERRAL_NANOS = TimeUnit.SECONDS.toNanos(20);

    private volatile long endNanos;
    private int trigger = NORMAL_TRIGGER;

    CompactionDeferral(long nowNanos) {
        endNanos = nowNanos;
    }

    int getTrigger() {
        return trigger;
    }

    /** Any thread may call it. */
    void extendDeferral(long nowNanos) {
        endNanos = nowNanos + DEFERRAL_NANOS;
    }

    /** Returns whether a gap was stored within the last half of a deferral. Any thread may call it. */
    boolean isGapRecent(long nowNanos) {
        return endNanos - nowNanos > DEFERRAL_NANOS / 2;
    }

    /** Any thread may call it. */
    boolean isDeferred(long nowNanos) {
        return nowNanos - endNanos < 0;
    }

    /** Returns whether {@link #getTrigger} has changed. */
    boolean updateTrigger(long nowNanos) {
        int formerTrigger = trigger;
        trigger = isDeferred(nowNanos) ? DEFERRED_TRIGGER : NORMAL_TRIGGER;
        return trigger != formerTrigger;
    }
}
