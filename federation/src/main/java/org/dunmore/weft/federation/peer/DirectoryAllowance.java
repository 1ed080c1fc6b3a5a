package org.dunmore.weft.federation.peer;

import org.dunmore.weft.federation.runtime.Scheduler;

/** The bytes of records and summaries that one peer is sent outside its overhead budget, which a large directory exceeds. */
final class DirectoryAllowance {
    private static final long PERIOD_MILLIS = 3_600_000;

    /** A first copy, one after a broken connection or a lost disk, and the summaries. */
    private static final int COPY_COUNT = 3;

    private long periodStartMillis = Scheduler.DISTANT_PAST;
    private long usedBytes;

    /** Deducts up to {@code byteCount} from the allowance for a directory of {@code directoryBytes}, and returns the excess. */
    long deductBytes(long byteCount, long directoryBytes, long now) {
        if (now - periodStartMillis >= PERIOD_MILLIS) {
            periodStartMillis = now;
            usedBytes = 0;
        }
        long coveredBytes = Math.clamp(COPY_COUNT * directoryBytes - usedBytes, 0, byteCount);
        usedBytes += coveredBytes;
        return byteCount - coveredBytes;
    }
}
