package org.dunmore.weft.server.client.unread;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dunmore.weft.core.view.ReadAccess;
import org.dunmore.weft.server.client.push.EventBatch;
import org.dunmore.weft.server.client.push.RoomRules;
import org.dunmore.weft.server.client.render.ReadMarker;
import org.dunmore.weft.server.client.render.UserDataSource;
import org.jspecify.annotations.Nullable;

/**
 * Counts stale events within one {@link MessageBlock}, by operations on sets of offsets. Consecutive calls for the same block
 * share the parsed events and the results of the conditions of custom rules.
 */
final class BlockCounter {
    private final UserDataSource userData;
    private @Nullable MessageBlock batchBlock;
    private @Nullable EventBatch batch;

    BlockCounter(UserDataSource userData) {
        this.userData = userData;
    }

    void releaseBatch() {
        batchBlock = null;
        batch = null;
    }

    /**
     * Counts at most the last {@code maxEventCount} events of {@code stale}, which is the last stale segment of {@code count}.
     * Returns their number, or 0 if a later call must continue to build their block.
     */
    int countSuffix(UnreadCount count, ReadAccess access, Segment stale, int maxEventCount) {
        int endPosition = stale.endPosition();
        MessageBlock block = count.messages.findBlock(endPosition - 1, endPosition);
        if (block == null) {
            return 0;
        }
        int blockStart = (endPosition - 1) / MessageBlock.CAPACITY * MessageBlock.CAPACITY;
        int startPosition = Math.max(Math.max(blockStart, stale.startPosition()), endPosition - maxEventCount);
        BitSet unread = findUnreadOffsets(count, block, blockStart, startPosition, endPosition);
        Counts.Offsets offsets;
        if (count.rules.getMode() == RoomRules.Mode.CUSTOM && !unread.isEmpty()) {
            EventBatch events = getBatch(count.messages, block, blockStart);
            startPosition = Math.max(startPosition, blockStart + events.readEvents(unread, count.rules));
            unread.clear(0, startPosition - blockStart);
            offsets = applyCustomRules(count, block, events, unread);
        } else {
            offsets = block.applyPredefinedRules(count.userIndex, count.rules.getMode() == RoomRules.Mode.PREDEFINED)
                    .retainOffsets(unread);
        }
        if (!access.canSeeAllFrom(startPosition)) {
            offsets.retainOffsets(findVisibleOffsets(count, access, block, blockStart, offsets.computeUnion()));
        }
        ThreadCounts threads = block.countThreads(offsets);
        count.getSegments()
                .replaceSuffix(new Segment(
                        startPosition,
                        endPosition,
                        offsets.countOffsets().subtractCounts(threads.total()),
                        threads,
                        false));
        count.unsavedEventCount += endPosition - startPosition;
        return endPosition - startPosition;
    }

    /** Returns the offsets in the range that neither a receipt nor a message of the user marks as read. */
    private BitSet findUnreadOffsets(
            UnreadCount count, MessageBlock block, int blockStart, int startPosition, int endPosition) {
        int startOffset = startPosition - blockStart;
        int endOffset = endPosition - blockStart;
        BitSet unread = new BitSet(endOffset);
        unread.set(startOffset, endOffset);
        for (int position : count.answeredPositions) {
            if (position >= startPosition && position < endPosition) {
                unread.clear(position - blockStart);
            }
        }
        ReadRanges returnedRanges = count.messages
                .getReturnedMessages()
                .readRanges(count.userIndex, streamThreadRoots(block, startOffset, endOffset), startPosition);
        for (int offset = block.findPreviousSentOffset(count.userIndex, startOffset, endOffset);
                offset >= 0;
                offset = block.findPreviousSentOffset(count.userIndex, startOffset, offset)) {
            unread.clear(offset);
            int threadRoot = block.getThreadRoot(offset);
            if (block.isReadingMessage(offset, count.userIndex)
                    && blockStart + offset > count.ownPositionsByThreadRoot.get(threadRoot)
                    && !returnedRanges.isRead(blockStart + offset, threadRoot)) {
                count.addOwnMessage(threadRoot, blockStart + offset);
            }
        }
        List<ReadMarker> archivedMarkers = block.threadOffsets.isEmpty() || count.markers.isEmpty()
                ? List.of()
                : userData.getArchivedMarkers(
                        count.userId, count.getRoom(), streamThreadRoots(block, startOffset, endOffset));
        List<ReadMarker> markers = archivedMarkers.isEmpty()
                ? count.markers
                : Stream.concat(count.markers.stream(), archivedMarkers.stream())
                        .toList();
        new ReadRanges(count.messages.getView(), markers, startPosition, endPosition)
                .clearReadOffsets(block, blockStart, unread);
        returnedRanges.clearReadOffsets(block, blockStart, unread);
        clearAnsweredOffsets(count, block, blockStart, unread);
        return unread;
    }

    /** Clears the offsets that precede a message of the user in the same thread. */
    private static void clearAnsweredOffsets(UnreadCount count, MessageBlock block, int blockStart, BitSet unread) {
        int mainPosition = count.ownPositionsByThreadRoot.get(ReadMarker.MAIN_TIMELINE);
        if (mainPosition > blockStart) {
            BitSet read = new BitSet();
            read.set(0, Math.min(mainPosition - blockStart, MessageBlock.CAPACITY));
            block.clearMainOffsets(unread, read);
        }
        if (count.ownPositionsByThreadRoot.size() > (mainPosition < 0 ? 0 : 1)) {
            block.clearThreadOffsets(
                    unread,
                    offset -> blockStart + offset < count.ownPositionsByThreadRoot.get(block.getThreadRoot(offset)));
        }
    }

    private static IntStream streamThreadRoots(MessageBlock block, int startOffset, int endOffset) {
        return IntStream.iterate(
                        block.threadOffsets.nextSetBit(startOffset),
                        offset -> offset >= 0 && offset < endOffset,
                        offset -> block.threadOffsets.nextSetBit(offset + 1))
                .map(block::getThreadRoot);
    }

    private EventBatch getBatch(MessageIndex messages, MessageBlock block, int blockStart) {
        // An invalidation replaces the block, and so ends its batch.
        if (batch == null || batchBlock != block || batch.isFull()) {
            batchBlock = block;
            batch = messages.createEventBatch(blockStart);
        }
        return batch;
    }

    private static Counts.Offsets applyCustomRules(
            UnreadCount count, MessageBlock block, EventBatch events, BitSet unread) {
        EventBatch.Outcomes outcomes = events.evaluateRules(count.rules, count.userId, unread);
        BitSet notices = (BitSet) block.notices.clone();
        notices.and(unread);
        notices.andNot(outcomes.notifications());
        return new Counts.Offsets(outcomes.notifications(), outcomes.highlights(), notices);
    }

    /** Removes the events that the user may not read from {@code offsets}, and returns it. Most share their state's verdict. */
    private static BitSet findVisibleOffsets(
            UnreadCount count, ReadAccess access, MessageBlock block, int blockStart, BitSet offsets) {
        // Among the messages, only one that mentions the user can be an edit, whose visibility follows its original.
        BitSet originals = (BitSet) block.messages.clone();
        originals.andNot(block.findMentions(count.userIndex, 0));
        Map<Integer, Boolean> verdictsByFrontier = new HashMap<>(2);
        int firstPosition = blockStart + offsets.nextSetBit(0);
        int lastFrontier = 0;
        boolean isFrontierVisible = false;
        for (int offset = offsets.nextSetBit(0); offset >= 0; offset = offsets.nextSetBit(offset + 1)) {
            int frontier = block.getFrontier(count.getRoom(), blockStart, offset);
            if (frontier != lastFrontier || verdictsByFrontier.isEmpty()) {
                lastFrontier = frontier;
                isFrontierVisible = verdictsByFrontier.computeIfAbsent(
                        frontier, key -> access.canSeeAllOriginals(key, firstPosition));
            }
            if (!(isFrontierVisible && originals.get(offset)) && !access.canSee(blockStart + offset)) {
                offsets.clear(offset);
            }
        }
        return offsets;
    }
}
