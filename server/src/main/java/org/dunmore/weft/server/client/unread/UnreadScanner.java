package org.dunmore.weft.server.client.unread;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.view.Memberships;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.server.client.push.PushEvent;
import org.dunmore.weft.server.client.push.PushRules;
import org.dunmore.weft.server.client.push.RoomRules;
import org.dunmore.weft.server.client.render.ReadMarker;

/** Finds the messages that one user's receipts omit. It is valid within one task of the event loop. */
public final class UnreadScanner {
    /** Each search examines at most this many events, from the end of its range backward. */
    private static final int MAX_SCANNED_EVENTS = 2048;

    /** Custom push rules can be slow, and a scan has no slices. Further replies count as unread. */
    private static final int MAX_CUSTOM_EVALUATIONS = 256;

    private final RoomView view;
    private final Room room;
    private final MessageIndex messages;
    private final String userId;
    private final List<ReadMarker> markers;
    private final Function<IntStream, List<ReadMarker>> archivedMarkers;
    private final RoomRules rules;
    private final Map<Integer, List<ReadMarker>> markersByThreadRoot = new HashMap<>();

    /** Holds the user's messages from {@link #ownScanPosition} on. */
    private final Map<Integer, Integer> lastOwnPositionsByThreadRoot = new HashMap<>();

    private int ownScanPosition;
    private int customEvaluationCount;

    /** {@code archivedMarkers} maps thread roots to the user's markers that {@code markers} no longer lists. */
    public UnreadScanner(
            RoomView view,
            MessageIndex messages,
            String userId,
            List<ReadMarker> markers,
            Function<IntStream, List<ReadMarker>> archivedMarkers,
            PushRules rules) {
        this.view = view;
        room = view.getRoom();
        this.messages = messages;
        this.userId = userId;
        this.markers = markers;
        this.archivedMarkers = archivedMarkers;
        this.rules = rules.selectForRoom(room.getId());
        ownScanPosition = room.getLength();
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

    /** Returns the position up to which the user's join leaves nothing unread, or -1. */
    public int findJoinPosition() {
        StateEvent join = view.getAccess(userId).findLatestJoin();
        return join == null ? -1 : Memberships.findUnreadStartPosition(view, join);
    }

    /** Returns the first position after {@code afterPosition} and up to {@code lastPosition} that passes {@link #isUnreadReply}, or {@code lastPosition + 1}. */
    public int findFirstUnreadReply(int afterPosition, int lastPosition) {
        return IntStream.rangeClosed(
                        Math.max(afterPosition, lastPosition - MAX_SCANNED_EVENTS) + 1,
                        Math.min(lastPosition, room.getLength() - 1))
                .filter(this::isUnreadReply)
                .findFirst()
                .orElse(lastPosition + 1);
    }

    /** Returns the positions after {@code afterPosition} and up to {@code lastPosition} of other users' replies that no receipt for their thread covers. */
    public IntStream streamUncoveredReplies(int afterPosition, int lastPosition) {
        return scanBackward(afterPosition, lastPosition, this::isUncoveredReply);
    }

    /** Returns whether {@code position} has a reply in a thread that {@link UnreadCount} includes unless an unthreaded receipt covers it. */
    public boolean isUnreadReply(int position) {
        return isUncoveredReply(position) && !precedesOwnReply(position) && isCountedByRules(position);
    }

    private boolean isUncoveredReply(int position) {
        int threadRoot = isReceivedMessage(position) ? findThreadRoot(position) : ReadMarker.MAIN_TIMELINE;
        return threadRoot >= 0
                && !new ReadRanges(view, listThreadMarkers(threadRoot), position, position + 1)
                        .isRead(position, threadRoot)
                && view.isShownInFull(position)
                && view.getAccess(userId).canSee(position);
    }

    private List<ReadMarker> listThreadMarkers(int threadRoot) {
        return markersByThreadRoot.computeIfAbsent(
                threadRoot,
                _ -> Stream.concat(
                                markers.stream().filter(marker -> marker.threadRoot() == threadRoot),
                                archivedMarkers.apply(IntStream.of(threadRoot)).stream())
                        .toList());
    }

    private boolean precedesOwnReply(int position) {
        // The search reaches the earliest scanned reply while at most MAX_SCANNED_EVENTS follow the range of that scan.
        int startPosition = Math.max(position + 1, room.getLength() - 2 * MAX_SCANNED_EVENTS);
        while (ownScanPosition > startPosition) {
            if (isOwnMessage(--ownScanPosition)) {
                lastOwnPositionsByThreadRoot.putIfAbsent(findThreadRoot(ownScanPosition), ownScanPosition);
            }
        }
        int threadRoot = findThreadRoot(position);
        int ownPosition = lastOwnPositionsByThreadRoot.getOrDefault(threadRoot, -1);
        if (ownPosition < position) {
            return false;
        }
        // A message that has returned after a data loss covers only its ancestors.
        int userIndex = requireNonNull(room.getStateGraph().findUser(userId)).index();
        ReadRanges returnedRanges =
                messages.getReturnedMessages().readRanges(userIndex, IntStream.of(threadRoot), position);
        return !returnedRanges.isRead(ownPosition, threadRoot) || returnedRanges.isRead(position, threadRoot);
    }

    /** Returns whether the message at {@code position} notifies the user, or counts as a notice. */
    private boolean isCountedByRules(int position) {
        if (rules.getMode() == RoomRules.Mode.MUTED) {
            return false;
        }
        if (rules.getMode() == RoomRules.Mode.CUSTOM && ++customEvaluationCount > MAX_CUSTOM_EVALUATIONS) {
            return true;
        }
        StoredEvent stored = room.getEvent(position);
        PushEvent event = PushEvent.fromEvent(view, stored, stored.getLocalBody());
        return rules.evaluateRules(event, userId).outcome() != PushRules.Outcome.NONE
                || PushRules.PREDEFINED.evaluateRules(event, null).outcome() == PushRules.Outcome.NONE;
    }

    private int findThreadRoot(int position) {
        StoredEvent event = room.getEvent(position);
        return messages.findThreadRoot(event, event.getLocalBody());
    }

    private boolean isReceivedMessage(int position) {
        StoredEvent event = room.getEvent(position);
        return event.isAccepted()
                && !event.isMerge()
                && !event.getSender().equals(userId)
                && MessageIndex.MESSAGE_TYPES.contains(event.getType());
    }

    private boolean isOwnMainMessage(int position) {
        return isOwnMessage(position)
                && room.getEvent(position).getType().equals(EventTypes.MESSAGE)
                && findThreadRoot(position) == ReadMarker.MAIN_TIMELINE;
    }

    /** Returns whether {@code position} has a message of the user that marks earlier ones as read. */
    private boolean isOwnMessage(int position) {
        StoredEvent event = room.getEvent(position);
        return event.isAccepted()
                && !event.isMerge()
                && event.getSender().equals(userId)
                && MessageIndex.MESSAGE_TYPES.contains(event.getType())
                && !messages.keepsUnread(event);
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
