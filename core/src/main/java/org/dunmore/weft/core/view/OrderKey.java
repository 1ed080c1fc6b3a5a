package org.dunmore.weft.core.view;

import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;

/**
 * The sort key of an event in the history order: its timestamp, then its ID.
 *
 * @param idPrefix the first four bytes of the ID, which spare most comparisons a read of the log
 */
record OrderKey(long timestamp, int idPrefix, int position) {
    static OrderKey fromEvent(StoredEvent event) {
        return new OrderKey(event.getTimestamp(), (int) (event.getId().getLeadingWord() >>> 32), event.getPosition());
    }

    boolean isLessThan(OrderKey other, Room room) {
        if (timestamp != other.timestamp) {
            return timestamp < other.timestamp;
        }
        if (idPrefix != other.idPrefix) {
            return Integer.compareUnsigned(idPrefix, other.idPrefix) < 0;
        }
        return room.getEvent(position)
                        .getId()
                        .compareTo(room.getEvent(other.position).getId())
                < 0;
    }
}
