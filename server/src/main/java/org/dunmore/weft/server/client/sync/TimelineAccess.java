package org.dunmore.weft.server.client.sync;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.dunmore.weft.server.client.history.HistoryToken;
import org.dunmore.weft.server.client.render.Aggregations;
import org.dunmore.weft.server.client.render.JsonOutput;
import org.dunmore.weft.server.client.render.ReadMarker;
import org.dunmore.weft.server.client.render.RenderedEvent;
import org.dunmore.weft.server.client.render.RoomReader;
import org.dunmore.weft.server.client.render.UserDataSource;
import org.dunmore.weft.server.client.unread.UnreadScanner;
import org.jspecify.annotations.Nullable;

/** One device's view of one room, for endpoints outside this package. It is valid within one task of the event loop. */
public final class TimelineAccess {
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

    /**
     * Returns the token from which /messages reads forward what arrived after the user's receipt, join and message. It starts
     * earlier at an unread reply in a thread, which neither a receipt for the main timeline nor a message there covers.
     */
    public String createUnreadToken() {
        UserDataSource userData = reader.services().userData();
        String userId = reader.viewer().userId();
        UnreadScanner scanner = new UnreadScanner(
                reader.view(),
                registry.getRoom(reader.getRoom().getNumber()).messages(),
                userId,
                userData.getReadMarkers(userId, reader.getRoom(), 0),
                threadRoots -> userData.getArchivedMarkers(userId, reader.getRoom(), threadRoots),
                userData.getPushRules(userId));
        int unthreadedPosition =
                Math.max(scanner.findMarkerPosition(ReadMarker.UNTHREADED), scanner.findJoinPosition());
        int mainPosition = scanner.findLastOwnMessage(
                Math.max(unthreadedPosition, scanner.findMarkerPosition(ReadMarker.MAIN_TIMELINE)));
        return HistoryToken.fromLogPosition(scanner.findFirstUnreadReply(unthreadedPosition, mainPosition))
                .formatToken(reader);
    }
}
