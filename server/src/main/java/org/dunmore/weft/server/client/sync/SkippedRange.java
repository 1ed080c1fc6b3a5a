package org.dunmore.weft.server.client.sync;

import java.util.ArrayList;
import java.util.List;
import org.dunmore.weft.core.view.Retractions;
import org.dunmore.weft.server.client.render.RoomReader;
import org.dunmore.weft.server.client.unread.MessageBlock;
import org.dunmore.weft.server.client.unread.MessageIndex;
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
     * Returns the range from {@code startPosition} to at most {@code endPosition}, or null if {@code deadlineNanos} or a limit of work came before the history
     * order and the messages were indexed. A later call continues the indexing.
     */
    static @Nullable SkippedRange findRange(
            RoomReader reader,
            MessageIndex messages,
            int startPosition,
            int endPosition,
            int heldEndPosition,
            long deadlineNanos) {
        while (!reader.view().getOrder().indexSlice()) {
            if (System.nanoTime() - deadlineNanos > 0) {
                return null;
            }
        }
        List<Retractions.Retraction> redactions = new ArrayList<>();
        long oldBuiltCount = messages.getBuiltBlockCount();
        int position = startPosition;
        while (position < endPosition && redactions.size() < MAX_REDACTIONS) {
            if (messages.getBuiltBlockCount() > oldBuiltCount && System.nanoTime() - deadlineNanos > 0) {
                return null;
            }
            int blockStart = position - position % MessageBlock.CAPACITY;
            MessageBlock block = messages.findBlock(position, endPosition);
            if (block == null) {
                return null;
            }
            block.redactionTargets.int2IntEntrySet().forEach(entry -> {
                int causePosition = blockStart + entry.getIntKey();
                if (causePosition >= startPosition
                        && causePosition < endPosition
                        && entry.getIntValue() < heldEndPosition) {
                    redactions.add(new Retractions.Retraction(entry.getIntValue(), causePosition));
                }
            });
            position = Math.min(endPosition, blockStart + MessageBlock.CAPACITY);
        }
        return new SkippedRange(position, redactions);
    }
}
