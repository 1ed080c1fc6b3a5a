package org.dunmore.weft.server.client.sync;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.view.Memberships;
import org.dunmore.weft.server.client.history.HistoryToken;
import org.dunmore.weft.server.client.render.Aggregations;
import org.dunmore.weft.server.client.render.JsonOutput;
import org.dunmore.weft.server.client.render.ReadMarker;
import org.dunmore.weft.server.client.render.RenderedEvent;
import org.dunmore.weft.server.client.render.RoomReader;
import org.dunmore.weft.server.client.unread.MessageIndex;
import org.jspecify.annotations.Nullable;

/** One device's view of one room, for endpoints outside this package. It is valid within one task of the event loop. */
public final class TimelineAccess {
    /** Beyond this many events, the user's last message is not found, and the unread range starts earlier. */
    private static final int MAX_SCANNED_EVENTS = 2048;

    private final SyncRegistry registry;
    private final RoomReader reader;

    TimelineAccess(SyncRegistry registry, RoomReader reader) {
        this.registry = registry;
        this.reader = reader;
    }

    /** Returns the JSON of the event at {@code position}, or null if the device's timelines do not show it. */
    public @Nullable String renderEvent(int position) {
        RenderedEvent event = reader.readEvent(position);
        if (event == null) {
            return null;
        }
        JsonOutput output = new JsonOutput(512);
        reader.writeSyncEvent(Aggregations.bundleAggregations(reader, event), output);
        return new String(output.getBytes().toByteArray(), UTF_8);
    }

    /** Returns the token from which /messages reads forward what arrived after the user's receipt, join and message. */
    public String createUnreadToken() {
        int readPosition =
                reader.services().userData().getReadMarkers(reader.viewer().userId(), reader.getRoom(), 0).stream()
                        .filter(marker -> marker.threadRoot() < 0)
                        .mapToInt(ReadMarker::position)
                        .max()
                        .orElse(-1);
        StateEvent join = reader.access().findLatestJoin();
        readPosition =
                Math.max(readPosition, join == null ? -1 : Memberships.findUnreadStartPosition(reader.view(), join));
        return HistoryToken.fromLogPosition(findLastOwnMessage(readPosition) + 1)
                .formatToken(reader);
    }

    /** Returns the position up to which the user's last message of the main timeline marks the log as read, and at least {@code readPosition}. */
    private int findLastOwnMessage(int readPosition) {
        Room room = reader.getRoom();
        MessageIndex messages = registry.getRoom(room.getNumber()).messages();
        int minPosition = Math.max(readPosition + 1, room.getLength() - MAX_SCANNED_EVENTS);
        for (int position = room.getLength() - 1; position >= minPosition; position--) {
            StoredEvent event = room.getEvent(position);
            if (!event.isMerge()
                    && event.getSender().equals(reader.viewer().userId())
                    && event.getType().equals(EventTypes.MESSAGE)
                    && !messages.keepsUnread(event)
                    && messages.findThreadRoot(event, event.getLocalBody()) == ReadMarker.MAIN_TIMELINE) {
                return Math.max(readPosition, messages.findReadPosition(event));
            }
        }
        return readPosition;
    }
}
