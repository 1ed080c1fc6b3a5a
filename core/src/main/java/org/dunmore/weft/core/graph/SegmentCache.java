package org.dunmore.weft.core.graph;

import org.jspecify.annotations.Nullable;

/**
 * The full segments of all rooms that are in the heap. Those that were just written have a small cache of their own: in a
 * catch-up they then become garbage before the collector promotes them, and they evict none that readers have loaded.
 */
final class SegmentCache {
    /** Holds the rows of one received pack. */
    private static final int SEALED_BYTES = 512 << 10;

    private static final int LOADED_BYTES = 2 << 20;

    private final SizedCache<Segment> sealed = new SizedCache<>(SEALED_BYTES, Segment::getRetainedBytes);
    private final SizedCache<Segment> loaded = new SizedCache<>(LOADED_BYTES, Segment::getRetainedBytes);

    // Consecutive reads mostly hit one segment.
    private @Nullable Segment lastFound;
    private int lastRoomNumber;
    private int lastStartPosition;

    @Nullable
    Segment findSegment(int roomNumber, int startPosition) {
        if (lastFound == null || lastStartPosition != startPosition || lastRoomNumber != roomNumber) {
            Segment segment = loaded.get(roomNumber, startPosition);
            lastFound = segment != null ? segment : sealed.get(roomNumber, startPosition);
            lastRoomNumber = roomNumber;
            lastStartPosition = startPosition;
        }
        return lastFound;
    }

    void addSealed(int roomNumber, int startPosition, Segment segment) {
        sealed.put(roomNumber, startPosition, segment);
    }

    void addLoaded(int roomNumber, int startPosition, Segment segment) {
        loaded.put(roomNumber, startPosition, segment);
    }
}
