package org.dunmore.weft.server.client.sync;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import org.dunmore.weft.core.view.HistoryOrder;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.server.client.unread.MessageBlock;
import org.dunmore.weft.server.client.unread.MessageIndex;
import org.jspecify.annotations.Nullable;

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
     * Extends the history order, and builds the message blocks of the same events while their part of the log is cached.
     * Returns whether the order holds the whole log.
     */
    boolean indexSlice() {
        HistoryOrder order = view.getOrder();
        int length = view.getRoom().getLength();
        int blockIndex = (length - order.getBacklog()) / MessageBlock.CAPACITY;
        boolean isComplete = order.indexSlice();
        int endIndex = (length - order.getBacklog()) / MessageBlock.CAPACITY;
        // A block of long messages is left to its first reader.
        while (blockIndex < endIndex && findBlock(blockIndex, length) != null) {
            blockIndex++;
        }
        return isComplete;
    }

    /** See {@link MessageIndex#findBlock}. */
    @Nullable
    MessageBlock findBlock(int blockIndex, int endPosition) {
        MessageBlock block = messages.findBlock(blockIndex * MessageBlock.CAPACITY, endPosition);
        if (block != null && blockIndex < endPosition / MessageBlock.CAPACITY) {
            minTargetsByBlock.put(
                    blockIndex,
                    block.redactionTargets.values().intStream().min().orElse(Integer.MAX_VALUE));
        }
        return block;
    }
}
