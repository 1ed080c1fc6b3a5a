package org.dunmore.weft.server.client.userdata;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.federation.wire.ReadReceipt;
import org.dunmore.weft.federation.wire.ReadReceipt.ReadRange;

/**
 * Messages that a user has seen: the events at {@code firstPosition} and {@code lastPosition}, and each descendant of the
 * first that is an ancestor of the last. That set is the same in every server's order of the log.
 */
record SeenRun(int firstPosition, int lastPosition) {
    /** A signed record has two event IDs for each run. */
    static final int MAX_COUNT = ReadReceipt.MAX_RANGES * ReadRange.MAX_HEADS / 2;

    /** Bounds the events that one request reads. */
    private static final int MAX_LENGTH = 256;

    /** Returns the runs of {@code record} whose events {@code room} holds. */
    static List<SeenRun> decodeRuns(Room room, ReadReceipt record) {
        return record.ranges().stream()
                .flatMap(range -> range.heads().stream())
                .map(room::findPosition)
                .gather(Gatherers.windowFixed(2))
                .map(positions -> new SeenRun(positions.getFirst(), positions.getLast()))
                .filter(run -> run.firstPosition >= 0 && run.firstPosition <= run.lastPosition)
                .toList();
    }

    static List<ReadRange> encodeRuns(Room room, List<SeenRun> runs) {
        return runs.stream()
                .flatMapToInt(run -> IntStream.of(run.firstPosition, run.lastPosition))
                .mapToObj(position -> room.getEvent(position).getId())
                .gather(Gatherers.windowFixed(ReadRange.MAX_HEADS))
                .map(eventIds -> new ReadRange(0, true, eventIds))
                .toList();
    }

    /** Returns runs in log order that have the events at {@code positions}, and no other message for {@code userId}. */
    static List<SeenRun> groupPositions(RoomView view, String userId, NavigableSet<Integer> positions) {
        List<SeenRun> runs = new ArrayList<>();
        for (int position : positions) {
            boolean extendsRun = !runs.isEmpty() && runs.getLast().canExtend(view, userId, position);
            runs.add(new SeenRun(extendsRun ? runs.removeLast().firstPosition : position, position));
        }
        return runs;
    }

    boolean containsEvent(RoomView view, StoredEvent event) {
        int position = event.getPosition();
        return position >= firstPosition
                && position <= lastPosition
                && view.isInPast(event, lastPosition)
                && view.isInPast(view.getRoom().getEvent(firstPosition), position);
    }

    /** After a data loss, the log can have a run in another order, and the stream then omits some of its messages. */
    IntStream streamMessagePositions(RoomView view, String userId) {
        return IntStream.rangeClosed(firstPosition, lastPosition)
                .limit(MAX_LENGTH)
                .mapToObj(view.getRoom()::getEvent)
                .filter(event -> isMessageFor(userId, event) && containsEvent(view, event))
                .mapToInt(StoredEvent::getPosition);
    }

    /** Returns whether {@code event} has a row that {@code userId} must see to be its reader. */
    static boolean isMessageFor(String userId, StoredEvent event) {
        return event.isAccepted()
                && !event.isMerge()
                && !event.isState()
                && !event.getSender().equals(userId)
                && !event.getType().equals("m.reaction")
                && !event.getType().equals(EventTypes.REDACTION);
    }

    private boolean canExtend(RoomView view, String userId, int position) {
        Room room = view.getRoom();
        return position - firstPosition < MAX_LENGTH
                && IntStream.range(lastPosition + 1, position)
                        .noneMatch(between -> isMessageFor(userId, room.getEvent(between)))
                && view.isInPast(room.getEvent(lastPosition), position);
    }
}
