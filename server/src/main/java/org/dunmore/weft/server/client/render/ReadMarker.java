package org.dunmore.weft.server.client.render;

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
 */
public record ReadMarker(int threadRoot, int position, int anchorPosition, int orderLength) {
    public static final int MAIN_TIMELINE = -1;

    /** Covers the main timeline and all threads. */
    public static final int UNTHREADED = -2;

    public static ReadMarker createEmpty(int threadRoot) {
        return new ReadMarker(threadRoot, -1, -1, 0);
    }

    /** Returns the marker after a receipt that covers only the log up to {@code eventPosition}. */
    public ReadMarker advanceInLog(int eventPosition) {
        return new ReadMarker(threadRoot, Math.max(position, eventPosition), anchorPosition, orderLength);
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
                        threadRoot, newPosition, eventPosition, indexedLength > newPosition + 1 ? indexedLength : 0)
                : new ReadMarker(threadRoot, newPosition, anchorPosition, orderLength);
    }
}
