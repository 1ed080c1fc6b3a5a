package org.dunmore.weft.federation.reconcile;

import java.util.BitSet;
import org.dunmore.weft.core.graph.LogRange;

/** The events of one room that one server was the first to deliver, on a connection. It takes one bit for each later event. */
public final class DeliveredEvents {
    private final int startPosition;
    private final BitSet offsets = new BitSet();

    DeliveredEvents(int startPosition) {
        this.startPosition = startPosition;
    }

    public boolean containsPosition(int position) {
        return position >= startPosition && offsets.get(position - startPosition);
    }

    void addRange(LogRange range) {
        offsets.set(range.getStartPosition() - startPosition, range.getEndPosition() - startPosition);
    }
}
