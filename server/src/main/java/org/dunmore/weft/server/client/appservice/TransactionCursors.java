package org.dunmore.weft.server.client.appservice;

import java.util.function.IntConsumer;
import java.util.function.ToIntFunction;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.feed.FeedCursors;

/**
 * A service's position in one list of each room, and the end of its open transaction. That end is on disk before the
 * request leaves, so a retry has the same entries and the same ID, also after a crash.
 */
final class TransactionCursors {
    /** Bounds a transaction in which few entries concern the service. */
    private static final int MAX_ENTRY_COUNT = 1024;

    private final FeedCursors acknowledgedPositions;
    private final FeedCursors sentPositions;

    TransactionCursors(
            ServerContext context,
            String name,
            ToIntFunction<Room> initialPositions,
            ToIntFunction<Room> endPositions) {
        acknowledgedPositions = new FeedCursors(
                context.store(), context.rooms(), "acknowledged " + name, initialPositions, endPositions);
        sentPositions = new FeedCursors(context.store(), context.rooms(), "sent " + name, _ -> 0, endPositions);
    }

    int getPosition(Room room) {
        return acknowledgedPositions.getPosition(room);
    }

    void setPosition(Room room, int position) {
        acknowledgedPositions.setPosition(room, position);
    }

    boolean hasOpenTransaction(Room room) {
        return sentPositions.getPosition(room) > getPosition(room);
    }

    /** Passes each position of the next transaction, which ends at {@code listLength} at the latest, to {@code reader}. Returns its end. */
    int readEntries(Room room, int listLength, Transaction transaction, IntConsumer reader) {
        boolean isOpen = hasOpenTransaction(room);
        int position = getPosition(room);
        int endPosition = isOpen ? sentPositions.getPosition(room) : Math.min(listLength, position + MAX_ENTRY_COUNT);
        while (position < endPosition && (isOpen || !transaction.isFull())) {
            reader.accept(position++);
        }
        if (!transaction.isEmpty()) {
            sentPositions.setPosition(room, position);
        }
        return position;
    }
}
