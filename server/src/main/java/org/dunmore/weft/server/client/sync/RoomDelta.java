package org.dunmore.weft.server.client.sync;

import java.util.List;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.server.client.history.HistoryToken;
import org.dunmore.weft.server.client.render.JsonOutput;
import org.dunmore.weft.server.client.render.RenderedEvent;
import org.dunmore.weft.server.client.render.RoomReader;
import org.dunmore.weft.server.client.unread.UnreadSnapshot;
import org.jspecify.annotations.Nullable;

/**
 * What a client lacks of one room. Either sync API encodes it.
 *
 * @param chunks the rest of the timeline, in log order
 * @param trailingEvents the events that follow the timeline's range of the log
 * @param isWindow whether the timeline is the end of the history order, and not a page of the log
 * @param needsReload whether the client must discard its timeline, because it may hold an event whose redaction was canceled
 * @param endPosition the client has the log below this position afterwards
 */
record RoomDelta(
        RoomReader reader,
        List<RenderedEvent> state,
        List<RenderedEvent> timeline,
        List<WholeChunk> chunks,
        List<RenderedEvent> trailingEvents,
        boolean isWindow,
        boolean isLimited,
        boolean needsReload,
        HistoryToken previousBatch,
        int endPosition,
        List<byte[]> accountData,
        List<byte[]> receiptEvents,
        List<byte[]> typingEvents,
        @Nullable UnreadSnapshot unread,
        RoomSummaries.@Nullable Summary summary) {
    RoomId getRoomId() {
        return reader.getRoom().getId();
    }

    List<byte[]> listEphemeralEvents() {
        return typingEvents.isEmpty()
                ? receiptEvents
                : Stream.concat(receiptEvents.stream(), typingEvents.stream()).toList();
    }

    void writeState(String name, JsonOutput output) {
        output.beginArray(name);
        state.forEach(event -> reader.writeSyncEvent(event, output));
        output.endArray();
    }

    /** Writes {@code limited}, {@code prev_batch} and the array {@code name}. */
    void writeTimeline(String name, SyncOutput syncOutput) {
        JsonOutput output = syncOutput.getJson();
        if (needsReload && !isLimited) {
            output.writeBoolean("org.dunmore.weft.contiguous", true);
        }
        output.writeBoolean("limited", isLimited || needsReload)
                .writeString("prev_batch", previousBatch.formatToken(reader))
                .beginArray(name);
        int index = 0;
        for (WholeChunk chunk : chunks) {
            while (index < timeline.size() && timeline.get(index).position() < chunk.startPosition()) {
                reader.writeSyncEvent(timeline.get(index++), output);
            }
            syncOutput.writeValues(chunk.json());
        }
        timeline.subList(index, timeline.size()).forEach(event -> reader.writeSyncEvent(event, output));
        trailingEvents.forEach(event -> reader.writeSyncEvent(event, output));
        output.endArray();
    }
}
