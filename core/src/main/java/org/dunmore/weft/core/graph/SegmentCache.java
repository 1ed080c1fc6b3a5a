package org.dunmore.weft.core.graph;

import org.dunmore.weft.core.collection.CacheBudget;
import org.dunmore.weft.core.collection.SizedCache;
import org.jspecify.annotations.Nullable;

/**
 * The full segments of all rooms that are in the heap. Those that were just written, or loaded once, have a small cache of their
 * own: in a catch-up or a scan they then become garbage before the collector promotes them, and they evict none that
 * readers have loaded repeatedly.
 */
final class SegmentCache {
    /** Holds the rows of one received pack. */
    private static final int RECENT_BYTES = 512 << 10;

    private static final int RELOADED_BYTES = 2 << 20;
    private static final int MAX_REMEMBERED_LOADS = 128;

    private final SizedCache<Segment> recent = new SizedCache<>(RECENT_BYTES, Segment::getRetainedBytes);
    private final SizedCache<Segment> reloaded = new SizedCache<>(RELOADED_BYTES, Segment::getRetainedBytes);
    private final SizedCache<Boolean> lastLoads = new SizedCache<>(MAX_REMEMBERED_LOADS, _ -> 1);

    // Consecutive reads mostly hit one segment.
    private @Nullable Segment lastFound;
    private int lastRoomNumber;
    private int lastStartPosition;

    void joinBudget(CacheBudget budget) {
        budget.addCache(recent);
        budget.addCache(reloaded);
    }

    @Nullable
    Segment findSegment(int roomNumber, int startPosition) {
        if (lastFound == null || lastStartPosition != startPosition || lastRoomNumber != roomNumber) {
            Segment segment = reloaded.get(roomNumber, startPosition);
            lastFound = segment != null ? segment : recent.get(roomNumber, startPosition);
            lastRoomNumber = roomNumber;
            lastStartPosition = startPosition;
        }
        return lastFound;
    }

    void addSealed(int roomNumber, int startPosition, Segment segment) {
        recent.put(roomNumber, startPosition, segment);
    }

    void removeSegment(int roomNumber, int startPosition) {
        recent.remove(roomNumber, startPosition);
        reloaded.remove(roomNumber, startPosition);
        lastFound = null;
    }

    void addLoaded(int roomNumber, int startPosition, Segment segment) {
        (lastLoads.get(roomNumber, startPosition) == null ? recent : reloaded).put(roomNumber, startPosition, segment);
        lastLoads.put(roomNumber, startPosition, true);
    }
}
