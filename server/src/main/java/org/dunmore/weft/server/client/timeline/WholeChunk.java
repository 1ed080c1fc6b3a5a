package org.dunmore.weft.server.client.timeline;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.jspecify.annotations.Nullable;

/** A fully rendered chunk of the log, which a page takes and a response sends without a step for each event. */
final class WholeChunk {
    /** The shown events, in log order. There is at least one. */
    final List<RenderedEvent> events;

    /** The events, joined by commas. */
    final byte[] json;

    final Set<String> senders = new HashSet<>();

    /** The number of events that count as unread. */
    final int messageCount;

    /** The positions of the accepted state events, shown or not. */
    final IntList statePositions;

    private byte @Nullable [] deflated;

    WholeChunk(List<RenderedEvent> events, IntList statePositions) {
        this.events = events;
        this.statePositions = statePositions;
        JsonOutput output = new JsonOutput(RenderedEvent.countBytes(events) + events.size());
        for (RenderedEvent event : events) {
            output.writeRaw(event.json());
            senders.add(event.sender());
        }
        json = output.getBytes().toByteArray();
        messageCount = (int) events.stream()
                .filter(event -> UnreadCount.isCounted(event.type()))
                .count();
    }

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

    byte[] getDeflated() {
        if (deflated == null) {
            deflated = GzipWriter.deflatePart(json, json.length);
        }
        return deflated;
    }
}
