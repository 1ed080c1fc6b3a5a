package org.dunmore.weft.federation.gateway;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.LongSupplier;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.reconcile.RoomLink;
import org.dunmore.weft.federation.runtime.Scheduler;

/**
 * Keeps joins from taking the disk space that messages need. A history's size is extrapolated from the stored size
 * of its latest events and the number of events that its source reports. A source can lie, so an estimate holds only for that source.
 */
final class JoinSpace {
    /** Fewer bytes may not be typical of a room, and fit within the reserve. */
    private static final long MIN_SAMPLE_BYTES = 4 << 20;

    /** A sample is also at least the spare bytes divided by this, so long first events refuse no small history. */
    private static final int SAMPLE_DIVISOR = 4;

    /** Repeated joins fetch no further sample for this long, unless space is freed. */
    private static final long ESTIMATE_LIFETIME_MILLIS = 3_600_000;

    /** What a row and its indexes add to an event's size in a pack. */
    private static final int ROW_BYTES = 100;

    /** A longer text is stored uncompressed, beside its pack. */
    private static final int MAX_COMPRESSED_TEXT_BYTES = 2048;

    private static final int MAX_ESTIMATE_COUNT = 256;

    private final Scheduler scheduler;
    private final SequencedMap<Key, Estimate> estimates = new LinkedHashMap<>();
    private LongSupplier spareBytes = () -> Long.MAX_VALUE;

    private record Key(RoomId roomId, Peer source) {}

    private record Estimate(long byteCount, long expiryMillis) {}

    /** A running fetch of a room, which had {@code startLength} events when {@code link} had received {@code startByteCount}. */
    static final class Fetch {
        private final RoomLink link;
        private final long startByteCount;
        private int endPosition;
        private long rowBytes;
        private int sampleStartPosition;
        private long sampleStartBytes;

        Fetch(RoomLink link, int startLength, long startByteCount) {
            this.link = link;
            this.startByteCount = startByteCount;
            endPosition = startLength;
            sampleStartPosition = startLength;
        }

        RoomLink link() {
            return link;
        }

        /** Returns about the bytes that the fetched events take on the disk. */
        private long measureStoredBytes(Room room) {
            for (; endPosition < room.getLength(); endPosition++) {
                int textBytes = room.getEvent(endPosition).getTextLength();
                rowBytes += ROW_BYTES + (textBytes > MAX_COMPRESSED_TEXT_BYTES ? textBytes : 0);
            }
            return rowBytes + link.getState().getReceivedByteCount() - startByteCount;
        }
    }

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

    /** Returns whether {@code fetch} may go on, now that {@code room} lacks {@code pendingCount} events. */
    boolean admitsRest(Room room, Fetch fetch, int pendingCount) {
        long storedBytes = fetch.measureStoredBytes(room);
        long sampleBytes = storedBytes - fetch.sampleStartBytes;
        long spareByteCount = spareBytes.getAsLong();
        long restBytes = 0;
        if (sampleBytes >= Math.max(MIN_SAMPLE_BYTES, spareByteCount / SAMPLE_DIVISOR)) {
            restBytes = (long)
                    ((double) sampleBytes / Math.max(1, room.getLength() - fetch.sampleStartPosition) * pendingCount);
            fetch.sampleStartPosition = room.getLength();
            fetch.sampleStartBytes = storedBytes;
        }
        if (restBytes < spareByteCount) {
            return true;
        }
        estimates.putLast(
                new Key(room.getId(), fetch.link.getPeer()),
                new Estimate(storedBytes + restBytes, scheduler.getNow() + ESTIMATE_LIFETIME_MILLIS));
        if (estimates.size() > MAX_ESTIMATE_COUNT) {
            estimates.pollFirstEntry();
        }
        return false;
    }
}
