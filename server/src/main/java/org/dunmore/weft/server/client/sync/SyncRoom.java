package org.dunmore.weft.server.client.sync;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import org.dunmore.weft.core.view.HistoryOrder;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.server.client.unread.MessageBlock;
import org.dunmore.weft.server.client.unread.MessageIndex;

/**
 * What /sync keeps about a room between requests.
 *
 * @param minTargetsByBlock for each full {@link MessageBlock} that was read, the least position that it redacts
 */
record SyncRoom(RoomView view, MessageIndex messages, Int2IntMap minTargetsByBlock) {
    SyncRoom(RoomView view, MessageIndex messages) {
        this(view, messages, new Int2IntOpenHashMap(0));
    }

    /**
     * Extends the history order, and finds the redactions among the same events while their part of the log is cached.
     * Returns whether the order holds the whole log.
     *
     * @param buildsBlocks whether to prepare the unread counts too, which no response may wait for
     */
    boolean indexSlice(boolean buildsBlocks) {
        HistoryOrder order = view.getOrder();
        int length = view.getRoom().getLength();
        int startIndex = (length - order.getBacklog()) / MessageBlock.CAPACITY;
        boolean isComplete = order.indexSlice();
        int endIndex = (length - order.getBacklog()) / MessageBlock.CAPACITY;
        for (int blockIndex = startIndex; blockIndex < endIndex; blockIndex++) {
            if (buildsBlocks) {
                // The rest of a block of long messages is left to its first reader.
                var _ = messages.findBlock(blockIndex * MessageBlock.CAPACITY, length);
            }
            var _ = findRedactionTargets(blockIndex, length);
        }
        return isComplete;
    }

    /** See {@link MessageIndex#findRedactionTargets}. */
    Int2IntMap findRedactionTargets(int blockIndex, int endPosition) {
        Int2IntMap targets = messages.findRedactionTargets(blockIndex, endPosition);
        if (blockIndex < endPosition / MessageBlock.CAPACITY) {
            minTargetsByBlock.put(blockIndex, targets.values().intStream().min().orElse(Integer.MAX_VALUE));
        }
        return targets;
    }
}
