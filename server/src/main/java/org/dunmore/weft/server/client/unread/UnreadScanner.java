package org.dunmore.weft.server.client.unread;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.server.client.render.ReadMarker;

/** Finds the messages that one user's receipts omit, whatever the push rules. It is valid within one task of the event loop. */
public final class UnreadScanner {
    /** Each search examines at most this many events, from the end of its range backward. */
    private static final int MAX_SCANNED_EVENTS = 2048;

    private final RoomView view;
    private final Room room;
    private final MessageIndex messages;
    private final String userId;
    private final List<ReadMarker> markers;

    public UnreadScanner(RoomView view, MessageIndex messages, String userId, List<ReadMarker> markers) {
        this.view = view;
        room = view.getRoom();
        this.messages = messages;
        this.userId = userId;
        this.markers = markers;
    }

    /** Returns the last position that the user's receipts for {@code threadRoot} cover in the log, or -1. */
    public int findMarkerPosition(int threadRoot) {
        return markers.stream()
                .filter(marker -> marker.threadRoot() == threadRoot)
                .mapToInt(ReadMarker::position)
                .max()
                .orElse(-1);
    }

    /** Returns the position up to which the user's last message of the main timeline marks the log as read, and at least {@code readPosition}. */
    public int findLastOwnMessage(int readPosition) {
        return scanBackward(readPosition, room.getLength() - 1, this::isOwnMainMessage)
                .map(position -> Math.max(readPosition, messages.findReadPosition(room.getEvent(position))))
                .findFirst()
                .orElse(readPosition);
    }

    /** Returns the position of another user's last message after {@code afterPosition} and up to {@code lastPosition}, or -1. */
    public int findLastReceivedMessage(int afterPosition, int lastPosition) {
        return scanBackward(afterPosition, lastPosition, this::isReceivedMessage)
                .findFirst()
                .orElse(-1);
    }

    /** Returns, in descending order, the positions after {@code afterPosition} and up to {@code lastPosition} that pass {@link #isUnreadReply}. */
    public IntStream streamUnreadReplies(int afterPosition, int lastPosition) {
        return scanBackward(afterPosition, lastPosition, this::isUnreadReply);
    }

    /** Returns whether {@code position} has another user's reply in a thread, which no receipt for that thread covers. */
    public boolean isUnreadReply(int position) {
        if (!isReceivedMessage(position)) {
            return false;
        }
        StoredEvent event = room.getEvent(position);
        int threadRoot = messages.findThreadRoot(event, event.getLocalBody());
        return threadRoot >= 0
                && position > findMarkerPosition(threadRoot)
                && view.isShownInFull(position)
                && view.getAccess(userId).canSee(position);
    }

    private boolean isReceivedMessage(int position) {
        StoredEvent event = room.getEvent(position);
        return event.isAccepted()
                && !event.isMerge()
                && !event.getSender().equals(userId)
                && MessageIndex.MESSAGE_TYPES.contains(event.getType());
    }

    private boolean isOwnMainMessage(int position) {
        StoredEvent event = room.getEvent(position);
        return !event.isMerge()
                && event.getSender().equals(userId)
                && event.getType().equals(EventTypes.MESSAGE)
                && !messages.keepsUnread(event)
                && messages.findThreadRoot(event, event.getLocalBody()) == ReadMarker.MAIN_TIMELINE;
    }

    private IntStream scanBackward(int afterPosition, int lastPosition, IntPredicate filter) {
        return IntStream.iterate(
                        Math.min(lastPosition, room.getLength() - 1),
                        position -> position > afterPosition,
                        position -> position - 1)
                .limit(MAX_SCANNED_EVENTS)
                .filter(filter);
    }
}
