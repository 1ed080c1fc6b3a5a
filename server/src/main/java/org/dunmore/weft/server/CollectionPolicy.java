package org.dunmore.weft.server;

/**
 * Decides from samples of the heap when a full collection is due: when the heap has grown, and earlier on a quiet server.
 * A catch-up then starts with free space in the old generation, and is rarely interrupted. See journal/jvm-options.md.
 */
final class CollectionPolicy {
    /** A server is quiet if this passes without a young collection. A catch-up on half a core runs five in that time. */
    static final long QUIET_NANOS = 1_000_000_000L;

    /** What must have accumulated since the last full collection. A survivor space can hold a third of it. */
    static final long MIN_RECLAIMABLE_BYTES = 16 << 20;

    /** The least ratio of the time between early collections to their pause, which keeps them out of a latency's p99. */
    static final int MIN_INTERVAL_PER_PAUSE = 400;

    /** Replaces that interval until a first pause is known, so that a start has no early collection. */
    private static final long FIRST_INTERVAL_NANOS = 60_000_000_000L;

    private long acceptedTotalBytes;
    private long liveBytes;
    private long lastUsedBytes;

    /** The use of the heap after the last young collection. */
    private long retainedBytes;

    private long lastYoungCollectionNanos;
    private long earliestNanos;

    CollectionPolicy(long totalBytes, long nowNanos) {
        acceptedTotalBytes = totalBytes;
        lastYoungCollectionNanos = nowNanos;
        earliestNanos = nowNanos + FIRST_INTERVAL_NANOS;
    }

    /** Takes a sample. The caller takes one after each young collection, and several a second. */
    boolean isCollectionDue(long totalBytes, long usedBytes, long nowNanos) {
        if (usedBytes < lastUsedBytes) {
            lastYoungCollectionNanos = nowNanos;
            retainedBytes = usedBytes;
        }
        lastUsedBytes = usedBytes;
        return totalBytes > acceptedTotalBytes
                || (retainedBytes - liveBytes >= MIN_RECLAIMABLE_BYTES
                        && nowNanos - lastYoungCollectionNanos >= QUIET_NANOS
                        && nowNanos - earliestNanos >= 0);
    }

    void recordCollection(long totalBytes, long usedBytes, long startNanos, long endNanos) {
        acceptedTotalBytes = totalBytes;
        liveBytes = usedBytes;
        lastUsedBytes = usedBytes;
        retainedBytes = usedBytes;
        earliestNanos = endNanos + MIN_INTERVAL_PER_PAUSE * (endNanos - startNanos);
    }
}
