package org.dunmore.weft.server.client.userdata;

import java.util.Comparator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dunmore.weft.core.graph.Branch;
import org.dunmore.weft.core.graph.EventSet;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.federation.wire.ReadReceipt.ReadRange;

/**
 * The messages of this server's log up to {@code position}, which {@code readerCount} users have read. Each server has
 * its own log order, so between servers a prefix is named by its heads.
 */
record ReadPrefix(int readerCount, boolean coversThreads, int position) {
    /** A head that only a later event cites is missed, so the range is then smaller than the prefix. */
    private static final int MAX_SCANNED_EVENTS = 2048;

    boolean coversEvent(int eventPosition, boolean isInThread) {
        return eventPosition <= position && (coversThreads || !isInThread);
    }

    /** Returns a range that has no event outside this prefix. */
    ReadRange toRange(RoomView view) {
        Room room = view.getRoom();
        IntStream citedPositions = IntStream.range(position + 1, room.getLength())
                .limit(MAX_SCANNED_EVENTS)
                .flatMap(later -> IntStream.of(room.getEvent(later).getParentPositions()));
        Stream<StoredEvent> otherHeads = IntStream.concat(
                        citedPositions, room.getChains().getTips().stream().mapToInt(Branch::getHeadPosition))
                .filter(candidate -> candidate < position)
                .distinct()
                .boxed()
                .sorted(Comparator.reverseOrder())
                .map(room::getEvent)
                .filter(event -> !view.isInPast(event, position));
        return new ReadRange(
                readerCount,
                coversThreads,
                Stream.concat(Stream.of(room.getEvent(position)), otherHeads)
                        .limit(ReadRange.MAX_HEADS)
                        .map(StoredEvent::getId)
                        .toList());
    }

    /** Returns the longest prefix that has no message outside {@code range}. The room must hold the range's heads. */
    static ReadPrefix fromRange(Room room, ReadRange range) {
        int[] headPositions =
                range.heads().stream().mapToInt(room::findPosition).toArray();
        EventSet past = EventSet.computeCausalPast(room, headPositions);
        int lastHeadPosition = IntStream.of(headPositions).max().orElse(0);
        int endPosition = Math.min(past.findFirstGapBound(), lastHeadPosition);
        while (endPosition <= lastHeadPosition && !isUnreadMessage(room.getEvent(endPosition), past)) {
            endPosition++;
        }
        int position = endPosition - 1;
        while (position > 0 && !(hasSender(room.getEvent(position)) && past.contains(room.getEvent(position)))) {
            position--;
        }
        return new ReadPrefix(range.readerCount(), range.coversThreads(), position);
    }

    private static boolean isUnreadMessage(StoredEvent event, EventSet past) {
        return !past.contains(event) && hasSender(event) && !event.isState();
    }

    private static boolean hasSender(StoredEvent event) {
        return event.isAccepted() && !event.isMerge();
    }
}
