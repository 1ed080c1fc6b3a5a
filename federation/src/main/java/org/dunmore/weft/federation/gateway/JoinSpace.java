package org.dunmore.weft.federation.gateway;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.LongSupplier;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.reconcile.RoomLink;
import org.dunmore.weft.federation.runtime.Scheduler;

/**
 * Keeps joins from taking the disk space that messages need. A history's size is extrapolated from its first bytes and the
 * number of events that its source reports. A source can lie, so an estimate holds only for that source.
 */
final class JoinSpace {
    /** Fewer bytes may not be typical of a room, and fit within the reserve. */
    private static final long MIN_SAMPLE_BYTES = 4 << 20;

    /** The sample is also at least the spare bytes divided by this, so long first events refuse no small history. */
    private static final int SAMPLE_DIVISOR = 8;

    /** Repeated joins fetch no further sample for this long, unless space is freed. */
    private static final long ESTIMATE_LIFETIME_MILLIS = 3_600_000;

    private static final int MAX_ESTIMATE_COUNT = 256;

    private final Scheduler scheduler;
    private final SequencedMap<Key, Estimate> estimates = new LinkedHashMap<>();
    private LongSupplier spareBytes = () -> Long.MAX_VALUE;

    private record Key(RoomId roomId, Peer source) {}

    private record Estimate(long byteCount, long expiryMillis) {}

    /** A running fetch of a room, which had {@code startLength} events when {@code link} had received {@code startByteCount}. */
    record Fetch(RoomLink link, int startLength, long startByteCount) {}

    JoinSpace(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    void setSpareBytes(LongSupplier bytes) {
        spareBytes = bytes;
    }

    /** Returns whether a fetch from {@code source} may start. */
    boolean admitsFetch(RoomId roomId, Peer source) {
        Estimate estimate = estimates.get(new Key(roomId, source));
        return (estimate == null || scheduler.getNow() >= estimate.expiryMillis ? 0 : estimate.byteCount)
                < spareBytes.getAsLong();
    }

    /** Returns whether {@code fetch} may go on, now that the room has {@code length} events and lacks {@code pendingCount}. */
    boolean admitsRest(RoomId roomId, Fetch fetch, int length, int pendingCount) {
        long receivedBytes = fetch.link.getState().getReceivedByteCount() - fetch.startByteCount;
        long spareByteCount = spareBytes.getAsLong();
        long restBytes = receivedBytes < Math.max(MIN_SAMPLE_BYTES, spareByteCount / SAMPLE_DIVISOR)
                ? 0
                : (long) ((double) receivedBytes / Math.max(1, length - fetch.startLength) * pendingCount);
        if (restBytes < spareByteCount) {
            return true;
        }
        estimates.putLast(
                new Key(roomId, fetch.link.getPeer()),
                new Estimate(receivedBytes + restBytes, scheduler.getNow() + ESTIMATE_LIFETIME_MILLIS));
        if (estimates.size() > MAX_ESTIMATE_COUNT) {
            estimates.pollFirstEntry();
        }
        return false;
    }
}
