package org.dunmore.weft.server;

import java.util.function.LongSupplier;

/**
 * Decides from samples of the heap when a full collection is due: when the heap has grown, and earlier outside a catch-up.
 * A catch-up then starts with free space in the old generation, and is rarely interrupted. See journal/jvm-options.md.
 */
final class CollectionPolicy {
    /** The time after a catch-up without early collections, in which the server relays the gap and its clients read it. */
    static final long CATCH_UP_DELAY_NANOS = 20_000_000_000L;

    /** What must have accumulated since the last full collection. A survivor space can hold a third of it. */
    static final long MIN_RECLAIMABLE_BYTES = 16 << 20;

    /** The least ratio of the time between early collections to their pause, which keeps them out of a latency's p99. */
    static final int MIN_INTERVAL_PER_PAUSE = 400;

    /** Replaces that interval until a first pause is known, so that a start has no early collection. */
    private static final long FIRST_INTERVAL_NANOS = 20_000_000_000L;

    /** The growth beyond the initial heap that a catch-up may cause without a collection. A gap of 200,000 events needs less. */
    static final long CATCH_UP_RESERVE_BYTES = 16 << 20;

    /**
     * The resident memory beyond the initial heap at which that reserve ends. The default heap makes this 244 MiB, which
     * leaves 12 MiB of the limit of 256 for one more promotion and for native buffers.
     */
    static final long MAX_RESIDENT_OVERHEAD_BYTES = 158 << 20;

    private final LongSupplier residentBytes;
    private final long catchUpResidentBytes;
    private final long catchUpTotalBytes;
    private long catchUpEndNanos;
    private long acceptedTotalBytes;
    private long liveBytes;
    private long lastUsedBytes;

    /** The use of the heap after the last young collection. */
    private long retainedBytes;

    private long earliestNanos;

    CollectionPolicy(long totalBytes, LongSupplier residentBytes, long nowNanos) {
        this.residentBytes = residentBytes;
        catchUpResidentBytes = totalBytes + MAX_RESIDENT_OVERHEAD_BYTES;
        acceptedTotalBytes = totalBytes;
        catchUpTotalBytes = totalBytes + CATCH_UP_RESERVE_BYTES;
        catchUpEndNanos = nowNanos;
        earliestNanos = nowNanos + FIRST_INTERVAL_NANOS;
    }

    /** Takes a sample. The caller takes one after each young collection, and several a second. */
    boolean isCollectionDue(long totalBytes, long usedBytes, long nowNanos) {
        if (usedBytes < lastUsedBytes) {
            retainedBytes = usedBytes;
        }
        lastUsedBytes = usedBytes;
        if (nowNanos - catchUpEndNanos < 0) {
            return totalBytes > acceptedTotalBytes
                    && (totalBytes > catchUpTotalBytes || residentBytes.getAsLong() > catchUpResidentBytes);
        }
        // A pause delays every message that this server relays, so a heap with space for a gap is left alone.
        boolean hasSpaceForGap = retainedBytes < totalBytes / 2;
        return totalBytes > acceptedTotalBytes
                || (!hasSpaceForGap
                        && retainedBytes - liveBytes >= MIN_RECLAIMABLE_BYTES
                        && nowNanos - earliestNanos >= 0);
    }

    /** Postpones collections. The caller repeats it several times a second while a gap arrives. */
    void recordCatchUp(long nowNanos) {
        catchUpEndNanos = nowNanos + CATCH_UP_DELAY_NANOS;
    }

    void recordCollection(long totalBytes, long usedBytes, long startNanos, long endNanos) {
        acceptedTotalBytes = totalBytes;
        liveBytes = usedBytes;
        lastUsedBytes = usedBytes;
        retainedBytes = usedBytes;
        earliestNanos = endNanos + MIN_INTERVAL_PER_PAUSE * (endNanos - startNanos);
    }
}
