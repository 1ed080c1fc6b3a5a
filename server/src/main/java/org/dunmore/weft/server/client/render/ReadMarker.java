package org.dunmore.weft.server.client.render;

import java.util.List;
import java.util.stream.Stream;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.view.HistoryOrder;
import org.dunmore.weft.core.view.RoomView;

/**
 * The events that a user's receipts of one kind cover. Clients show pages in log order and windows in history order, so
 * a receipt covers the events before its own in both.
 *
 * @param threadRoot the position of a thread's root, {@link #MAIN_TIMELINE} or {@link #UNTHREADED}
 * @param position the events up to this log position are read
 * @param anchorPosition the events below {@code orderLength} that precede this one in the history order are read too
 * @param orderLength no client had received an event from this position on in history order at the time of the receipt
 * @param headPositions these events and their ancestors are read too. They were within {@code position} in a replaced log
 */
public record ReadMarker(
        int threadRoot, int position, int anchorPosition, int orderLength, List<Integer> headPositions) {
    public static final int MAIN_TIMELINE = -1;

    /** Covers the main timeline and all threads. */
    public static final int UNTHREADED = -2;

    public ReadMarker {
        headPositions = headPositions.stream()
                .filter(head -> head > position)
                .distinct()
                .sorted()
                .toList();
    }

    public static ReadMarker createEmpty(int threadRoot) {
        return new ReadMarker(threadRoot, -1, -1, 0, List.of());
    }

    /** Returns a position from which on no event is read. */
    public int getEndPosition() {
        return Math.max(headPositions.isEmpty() ? position + 1 : headPositions.getLast() + 1, orderLength);
    }

    public ReadMarker addHeads(List<Integer> positions) {
        return new ReadMarker(
                threadRoot,
                position,
                anchorPosition,
                orderLength,
                Stream.concat(headPositions.stream(), positions.stream()).toList());
    }

    /** Returns the marker after a receipt that covers only the log up to {@code eventPosition}. */
    public ReadMarker advanceInLog(int eventPosition) {
        return new ReadMarker(
                threadRoot, Math.max(position, eventPosition), anchorPosition, orderLength, headPositions);
    }

    /** Returns the marker after a receipt for the event at {@code eventPosition}; an equal one if that covers no more. */
    public ReadMarker advanceTo(RoomView view, int eventPosition) {
        Room room = view.getRoom();
        HistoryOrder order = view.getOrder();
        int indexedLength = room.getLength() - order.getBacklog();
        boolean movesAnchor = (anchorPosition >= 0 && Math.max(eventPosition, anchorPosition) < indexedLength)
                ? order.comparePositions(eventPosition, anchorPosition) >= 0
                : eventPosition > position;
        int newPosition = Math.max(position, eventPosition);
        return movesAnchor
                ? new ReadMarker(
                        threadRoot,
                        newPosition,
                        eventPosition,
                        indexedLength > newPosition + 1 ? indexedLength : 0,
                        headPositions)
                : new ReadMarker(threadRoot, newPosition, anchorPosition, orderLength, headPositions);
    }
}
