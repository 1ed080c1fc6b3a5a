package org.dunmore.weft.server.client.timeline;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;

/** The position and the key of an accepted state event, shown or not. */
record StateRow(int position, String type, String stateKey) {
    /** Appends the rows of the accepted state events in a range of the log to {@code rows}. */
    static void collectRows(Room room, int startPosition, int endPosition, List<StateRow> rows) {
        for (int position = startPosition; position < endPosition; position++) {
            StoredEvent event = room.getEvent(position);
            if (event.isState() && event.isAccepted()) {
                EventBody body = event.getBody();
                rows.add(new StateRow(position, body.type(), requireNonNull(body.stateKey())));
            }
        }
    }
}
