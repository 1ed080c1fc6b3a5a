package org.dunmore.weft.server.admin;

import java.util.List;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.event.Event;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.SalvagedEvent;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.view.Contents;
import org.dunmore.weft.federation.salvage.SalvagedEvents;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Request;
import org.dunmore.weft.server.http.Response;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** Renders the {@link SalvagedEvents} that a room has not imported as JSON Lines, one stored chunk at a time. */
final class SalvageExport implements Response.ChunkSource {
    private final KeyValueStore store;
    private final RoomId roomId;
    private byte @Nullable [] previousKey;

    private SalvageExport(KeyValueStore store, RoomId roomId) {
        this.store = store;
        this.roomId = roomId;
    }

    static Response exportEvents(KeyValueStore store, Request request) {
        RoomId roomId = request.parsePathParameter("roomId", RoomId::parse);
        if (SalvagedEvents.findNextKey(store, roomId, null) == null) {
            throw MatrixException.createNotFoundError("no salvaged event of room " + roomId + " awaits its import");
        }
        return Response.fromChunks("application/jsonl", new SalvageExport(store, roomId));
    }

    @Override
    public byte @Nullable [] readChunk() {
        byte[] key = SalvagedEvents.findNextKey(store, roomId, previousKey);
        if (key == null) {
            return null;
        }
        previousKey = key;
        ByteWriter lines = new ByteWriter();
        List<SalvagedEvent> events = SalvagedEvents.readChunk(store, key);
        events.forEach(salvaged -> lines.writeBytes(renderEvent(salvaged)).writeByte('\n'));
        return lines.toByteArray();
    }

    private static byte[] renderEvent(SalvagedEvent salvaged) {
        Event event = salvaged.event();
        EventBody body = event.body();
        ObjectNode line = Json.MAPPER
                .createObjectNode()
                .put("event_id", event.id().toString())
                .put("origin_server_ts", event.timestamp())
                .put("sender", body.sender())
                .put("type", body.type())
                .put("state_key", body.stateKey())
                .put("erased", body.erasure() != null)
                .put("verdict", salvaged.isAccepted() ? "accepted" : "rejected");
        if (salvaged.stub() != null) {
            line.put("evicted", true);
        }
        return Json.MAPPER.writeValueAsBytes(line.set("content", Contents.parseContent(body)));
    }
}
