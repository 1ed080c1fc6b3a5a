package org.dunmore.weft.server.client.timeline;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.dunmore.weft.core.state.StateEvent;
import org.jspecify.annotations.Nullable;

/** One device's view of one room, for endpoints outside this package. It is valid within one task of the event loop. */
public final class TimelineAccess {
    private final RoomReader reader;

    TimelineAccess(RoomReader reader) {
        this.reader = reader;
    }

    /** Returns the JSON of the event at {@code position}, or null if the device's timelines do not show it. */
    public @Nullable String renderEvent(int position) {
        RenderedEvent event = reader.readEvent(position);
        if (event == null) {
            return null;
        }
        JsonOutput output = new JsonOutput(512);
        reader.writeSyncEvent(event, output);
        return new String(output.getBytes().toByteArray(), UTF_8);
    }

    /** Returns the token from which /messages reads forward the events that arrived after the user's receipt and join. */
    public String createUnreadToken() {
        int readPosition =
                reader.services().userData().getReadMarkers(reader.viewer().userId(), reader.getRoom(), 0).stream()
                        .filter(marker -> marker.threadRoot() < 0)
                        .mapToInt(ReadMarker::position)
                        .max()
                        .orElse(-1);
        StateEvent join = reader.access().findLatestJoin();
        return HistoryToken.fromLogPosition(Math.max(readPosition, join == null ? -1 : join.getPosition()) + 1)
                .toString();
    }
}
