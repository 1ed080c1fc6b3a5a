package org.dunmore.weft.server.client.sync;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.server.client.render.JsonOutput;
import org.dunmore.weft.server.client.render.RenderedEvent;
import org.dunmore.weft.server.http.Response;

/** The sections of a sync response, which a {@link SyncBatch} fills. */
final class SyncResponse {
    /** The usual size of the JSON around the events of a room, and around the rooms. */
    private static final int ENVELOPE_BYTES = 256;

    /** Most bytes of a backlog are in chunks, which do not pass through the buffer. */
    private static final int MAX_BACKLOG_BUFFER_BYTES = 16 << 10;

    final List<RoomUpdate> joinedRooms = new ArrayList<>();
    final List<RoomUpdate> leftRooms = new ArrayList<>();

    /** The rooms that end with the user's member event alone, because the user may read nothing else. */
    final Map<RoomId, RenderedEvent> closedRooms = new LinkedHashMap<>();

    final InviteUpdates invites;
    List<byte[]> accountData = List.of();

    /** See {@link SyncExtension.Update#properties}. */
    byte[] extensionProperties = {};

    /** Whether the client may hold events and rooms that the server has lost. */
    boolean isRolledBack;

    /** The size of the events of the joined and left rooms. */
    int byteCount;

    SyncResponse(InviteUpdates invites) {
        this.invites = invites;
    }

    boolean isEmpty() {
        return joinedRooms.isEmpty()
                && leftRooms.isEmpty()
                && closedRooms.isEmpty()
                && invites.isEmpty()
                && accountData.isEmpty();
    }

    Response toResponse(SyncOptions options, String tokenText, boolean hasBacklog) {
        SyncOutput syncOutput = new SyncOutput(
                options.coding(),
                tokenText.length()
                        + ENVELOPE_BYTES * (1 + joinedRooms.size())
                        + Math.min(
                                byteCount + byteCount / 64, hasBacklog ? MAX_BACKLOG_BUFFER_BYTES : Integer.MAX_VALUE));
        JsonOutput output = syncOutput.getJson().beginObject();
        output.writeString("next_batch", tokenText).writeEvents("account_data", accountData);
        if (isRolledBack) {
            output.writeBoolean("org.dunmore.weft.rolled_back", true);
        }
        if (extensionProperties.length > 0) {
            output.beginValue().writeBytes(extensionProperties);
        }
        output.beginObject("rooms").beginObject("join");
        joinedRooms.forEach(update -> writeRoom(update.toDelta(), options, syncOutput));
        output.endObject().beginObject("leave");
        leftRooms.forEach(update -> writeRoom(update.toDelta(), options, syncOutput));
        // The state has the event too, because matrix-js-sdk does not apply a timeline event that it holds.
        closedRooms.forEach((roomId, event) -> {
            boolean isInTimeline = options.showsInTimeline(roomId, event);
            output.beginObject(roomId.toString())
                    .writeEvents("timeline", isInTimeline ? List.of(event.json()) : List.of())
                    .writeEvents(options.useStateAfter() ? "state_after" : "state", List.of(event.json()))
                    .endObject();
        });
        invites.write(output.endObject());
        output.endObject().endObject();
        return syncOutput.toResponse();
    }

    private static void writeRoom(RoomDelta delta, SyncOptions options, SyncOutput syncOutput) {
        JsonOutput output = syncOutput.getJson().beginObject(delta.getRoomId().toString());
        delta.writeState("events", output.beginObject(options.useStateAfter() ? "state_after" : "state"));
        output.endObject().beginObject("timeline");
        delta.writeTimeline("events", syncOutput);
        if (delta.isWindow()) {
            output.writeNumber("org.dunmore.weft.end_position", delta.endPosition());
        }
        output.endObject()
                .writeEvents("account_data", delta.accountData())
                .writeEvents("ephemeral", delta.listEphemeralEvents());
        if (delta.unread() != null) {
            delta.unread().write(delta.reader().getRoom(), options.listsThreadCounts(), output);
        }
        if (delta.summary() != null) {
            delta.summary().write(delta.reader().viewer(), output);
        }
        output.endObject();
    }
}
