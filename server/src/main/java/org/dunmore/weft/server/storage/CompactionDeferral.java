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

    /** One pack of a gap exceeds this, and a batch of live events does not. */
    static final int MIN_BULK_BATCH_BYTES = 256 << 10;

    static final long DEFERRAL_NANOS = TimeUnit.SECONDS.toNanos(20);

    private int trigger = NORMAL_TRIGGER;
    private long lastBulkNanos;

    int getTrigger() {
        return trigger;
    }

    /** Returns whether a batch of {@code byteCount} has changed {@link #getTrigger}. */
    boolean recordBatch(long byteCount, long nowNanos) {
        int formerTrigger = trigger;
        if (byteCount >= MIN_BULK_BATCH_BYTES) {
            lastBulkNanos = nowNanos;
            trigger = DEFERRED_TRIGGER;
        } else if (nowNanos - lastBulkNanos >= DEFERRAL_NANOS) {
            trigger = NORMAL_TRIGGER;
        }
        return trigger != formerTrigger;
    }
}
