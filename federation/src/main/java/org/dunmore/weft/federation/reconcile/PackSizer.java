package org.dunmore.weft.federation.reconcile;

import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.wire.Message.PackChunk;

/** Chooses how many events the next pack of a stream holds. See journal/pack-overhead.md. */
final class PackSizer {
    /** The time that a pack should take on a slow link. Longer packs compress better, but are stored later. */
    private static final double PACK_SECONDS = 1.25;

    /** Larger events do not lower the count of a pack, because {@link PackSizes#MAX_MEAN_CONTENT_BYTES} ends it. */
    private static final int MAX_TYPICAL_EVENT_BYTES = 64;

    private final Connection connection;
    private final int minCount;
    private int targetCount;

    /** The highest recent write rate. Behind a deep queue a socket takes nothing for seconds, and small packs cost more bytes. */
    private int peakWriteRate;

    PackSizer(Room room, Connection connection) {
        this.connection = connection;
        boolean isShared = connection.getPeer().isShared();
        // Between larger sites many connections share a link, so a low rate does not show that it is thin.
        minCount =
                isShared && !connection.isOnCampLink() ? PackSizes.getEfficientCount(room) : PackSizes.MIN_TARGET_COUNT;
        targetCount = isShared ? minCount : PackSizes.MAX_TARGET_COUNT;
    }

    int getTargetCount() {
        return targetCount;
    }

    /** Returns the count for a pack from {@code rowCount} rows. It takes a short remainder along. */
    int selectCount(int rowCount) {
        return rowCount < targetCount + minCount / 2 ? Math.max(targetCount, rowCount) : targetCount;
    }

    /** Returns whether an existing {@code pack} serves as well as a new one. {@code isLast} says that no rows follow it. */
    boolean acceptsPack(EncodedPack pack, boolean isLast, boolean isResumed) {
        int eventCount = pack.range().getEventCount();
        boolean isTooLarge = pack.divisible()
                && (eventCount > 2 * targetCount || pack.byteCount() > targetCount * PackSizes.MAX_MEAN_CONTENT_BYTES);
        // A pack of several chunks keeps its form when the log grows, so that it can be resumed.
        boolean isTooSmall = eventCount < PackSizes.MIN_TARGET_COUNT
                ? pack.byteCount() <= PackChunk.MAX_BYTES
                : eventCount < minCount / 2 && !isResumed;
        return !isTooLarge && (isLast || !isTooSmall);
    }

    void recordPack(int eventCount, int byteCount) {
        double eventBytes = Math.min((double) byteCount / eventCount, MAX_TYPICAL_EVENT_BYTES);
        peakWriteRate = Math.max(connection.getWriteRate(), peakWriteRate - peakWriteRate / 8);
        int maxCount = connection.getPeer().isShared()
                ? (int) (PACK_SECONDS * peakWriteRate / eventBytes)
                : PackSizes.MAX_TARGET_COUNT;
        targetCount = Math.clamp(Math.min(4 * targetCount, maxCount), minCount, PackSizes.MAX_TARGET_COUNT);
    }
}
