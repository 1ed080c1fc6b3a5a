package org.dunmore.weft.server.client.sync;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.view.RoomView;

/** The position and the key of an accepted state event or a decline, shown or not. */
record StateRow(int position, String type, String stateKey) {
    /** Appends the rows of the accepted state events in a range of the log to {@code rows}. */
    static void collectRows(RoomView view, int startPosition, int endPosition, List<StateRow> rows) {
        for (int position = startPosition; position < endPosition; position++) {
            StoredEvent event = view.getRoom().getEvent(position);
            EventBody body = event.isState() && event.isAccepted() ? event.getBody() : view.findDecline(event);
            if (body != null) {
                rows.add(new StateRow(position, body.type(), requireNonNull(body.stateKey())));
            }
        }
    }
}
