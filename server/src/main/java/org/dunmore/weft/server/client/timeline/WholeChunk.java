package org.dunmore.weft.server.client.timeline;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Set;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.view.ViewDependencies;

/**
 * A rendered chunk of the log, which a page takes and a response sends without a step for each event.
 *
 * @param json the shown events in log order, joined by commas
 * @param messageCount the number of events that count as unread
 * @param statePositions the positions of the accepted state events, shown or not
 */
record WholeChunk(
        int startPosition,
        DeflatedPart json,
        Set<String> senders,
        int messageCount,
        IntList statePositions,
        IntList shownStatePositions,
        ViewDependencies dependencies) {
    /** A sender's string, and its entries in {@code senders} and {@code dependencies}. */
    private static final int SENDER_BYTES = 112;

    private static final int OVERHEAD_BYTES = 512;

    /** Returns the positions of the accepted state events in a range of the log. */
    static IntList findStatePositions(Room room, int startPosition, int endPosition) {
        IntList positions = new IntArrayList();
        for (int position = startPosition; position < endPosition; position++) {
            if (isAcceptedState(room.getEvent(position))) {
                positions.add(position);
            }
        }
        return positions;
    }

    static boolean isAcceptedState(StoredEvent event) {
        return event.isState() && event.isAccepted();
    }

    int estimateRetainedBytes() {
        return OVERHEAD_BYTES
                + json.bytes().length
                + SENDER_BYTES * senders.size()
                + 2 * Integer.BYTES * statePositions.size();
    }
}
