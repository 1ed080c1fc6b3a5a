package org.dunmore.weft.server.client.sync;

import java.util.ArrayList;
import java.util.List;
import org.dunmore.weft.core.view.Retractions;
import org.dunmore.weft.server.client.unread.MessageBlock;
import org.jspecify.annotations.Nullable;

/**
 * The part of the log that a client with a partial view skips.
 *
 * @param redactions those in the range whose target the client may hold
 */
record SkippedRange(int endPosition, List<Retractions.Retraction> redactions) {
    /** The range ends with the block in which it reaches this many redactions. The next response skips further. */
    private static final int MAX_REDACTIONS = 256;

    /**
     * Returns the range from {@code startPosition} to at most {@code endPosition}, or null if {@code deadlineNanos} came before the history
     * order and the redactions were indexed. A later call continues the indexing.
     */
    static @Nullable SkippedRange findRange(
            SyncRoom room, int startPosition, int endPosition, int heldEndPosition, long deadlineNanos) {
        while (!room.indexSlice(false)) {
            if (System.nanoTime() - deadlineNanos > 0) {
                return null;
            }
        }
        List<Retractions.Retraction> redactions = new ArrayList<>();
        int oldBlockCount = room.minTargetsByBlock().size();
        int position = startPosition;
        while (position < endPosition && redactions.size() < MAX_REDACTIONS) {
            if (room.minTargetsByBlock().size() > oldBlockCount && System.nanoTime() - deadlineNanos > 0) {
                return null;
            }
            int blockIndex = position / MessageBlock.CAPACITY;
            int blockStart = blockIndex * MessageBlock.CAPACITY;
            position = Math.min(endPosition, blockStart + MessageBlock.CAPACITY);
            if (room.minTargetsByBlock().getOrDefault(blockIndex, -1) >= heldEndPosition) {
                continue;
            }
            room.findRedactionTargets(blockIndex, endPosition).int2IntEntrySet().forEach(entry -> {
                int causePosition = blockStart + entry.getIntKey();
                if (causePosition >= startPosition
                        && causePosition < endPosition
                        && entry.getIntValue() < heldEndPosition) {
                    redactions.add(new Retractions.Retraction(entry.getIntValue(), causePosition));
                }
            });
        }
        return new SkippedRange(position, redactions);
    }
}
