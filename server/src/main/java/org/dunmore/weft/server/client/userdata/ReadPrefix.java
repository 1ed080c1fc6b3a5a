package org.dunmore.weft.server.client.userdata;

import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.EventId;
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
        return new ReadRange(readerCount, coversThreads, listHeadIds(view, ReadRange.MAX_HEADS));
    }

    /**
     * Returns the end of a gap that has every event of this prefix. If a range cannot name all heads, it has only the last
     * event and does not cover threads, which marks an {@linkplain ReadGaps.Gap#isOpen open} gap.
     */
    ReadRange toGapEnd(RoomView view) {
        List<EventId> headIds = listHeadIds(view, ReadRange.MAX_HEADS + 1);
        boolean hasAllHeads = headIds.size() <= ReadRange.MAX_HEADS
                && view.getRoom().getLength() - position - 1 <= MAX_SCANNED_EVENTS;
        return new ReadRange(0, hasAllHeads, hasAllHeads ? headIds : List.of(headIds.getFirst()));
    }

    private List<EventId> listHeadIds(RoomView view, int maxCount) {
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
        return Stream.concat(Stream.of(room.getEvent(position)), otherHeads)
                .limit(maxCount)
                .map(StoredEvent::getId)
                .toList();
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
