package org.dunmore.weft.server.client.unread;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.server.client.render.ReadMarker;
import org.dunmore.weft.server.client.render.UserDataSource;

/** Decides in slices whether a receipt or a later message of a member marks one event as read, as for {@link UnreadCount}. */
public final class ReadCheck {
    private final UserDataSource userData;
    private final RoomView view;
    private final MessageIndex messages;
    private final String userId;
    private final int eventPosition;
    private final int endPosition;
    private int nextPosition;
    private int threadRoot;
    private boolean isRead;

    public ReadCheck(UserDataSource userData, RoomView view, MessageIndex messages, String userId, int eventPosition) {
        this.userData = userData;
        this.view = view;
        this.messages = messages;
        this.userId = userId;
        this.eventPosition = eventPosition;
        endPosition = view.getRoom().getLength();
        nextPosition = eventPosition;
    }

    /** Works until {@code deadlineNanos} of {@link System#nanoTime}, and returns whether {@link #isRead} is final. */
    public boolean checkSlice(long deadlineNanos) {
        while (!isComplete()) {
            MessageBlock block = messages.findBlock(nextPosition, endPosition);
            if (block != null) {
                checkBlock(block);
            }
            if (System.nanoTime() - deadlineNanos > 0) {
                break;
            }
        }
        return isComplete();
    }

    public boolean isRead() {
        return isRead;
    }

    private boolean isComplete() {
        return isRead || nextPosition >= endPosition || view.getRoom().isDeleted();
    }

    private void checkBlock(MessageBlock block) {
        int startOffset = nextPosition % MessageBlock.CAPACITY;
        if (nextPosition == eventPosition) {
            threadRoot = block.getThreadRoot(startOffset);
            isRead = hasReceipt();
        }
        int userIndex =
                requireNonNull(view.getRoom().getStateGraph().findUser(userId)).index();
        ReadRanges returnedRanges =
                messages.getReturnedMessages().readRanges(userIndex, IntStream.of(threadRoot), eventPosition);
        int blockStart = nextPosition - startOffset;
        isRead |= returnedRanges.isRead(eventPosition, threadRoot);
        isRead |= IntStream.range(startOffset, MessageBlock.CAPACITY)
                .anyMatch(offset -> block.isReadingMessage(offset, userIndex)
                        && block.getThreadRoot(offset) == threadRoot
                        && !returnedRanges.isRead(blockStart + offset, threadRoot));
        nextPosition += MessageBlock.CAPACITY - startOffset;
    }

    private boolean hasReceipt() {
        List<ReadMarker> markers = new ArrayList<>(userData.getReadMarkers(userId, view.getRoom(), 0));
        markers.addAll(userData.getArchivedMarkers(
                userId, view.getRoom(), IntStream.of(threadRoot).filter(root -> root != ReadMarker.MAIN_TIMELINE)));
        return new ReadRanges(view, markers, eventPosition, eventPosition + 1).isRead(eventPosition, threadRoot);
    }
}
