package org.dunmore.weft.server.admin;

import java.util.HexFormat;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.RoomRegistry;
import org.dunmore.weft.server.http.EvictedReads;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Request;
import org.dunmore.weft.server.http.Response;
import tools.jackson.databind.node.ObjectNode;

/** The admin API's views of one room. */
record RoomEndpoints(RoomRegistry rooms, byte[] rootCertificate) {
    Response getSummary(Request request) {
        Room room = findRoom(request);
        ObjectNode summary = Json.MAPPER.createObjectNode().put("event_count", room.getLength());
        room.getTipIds().stream().map(EventId::toString).forEach(summary.putArray("tips")::add);
        return Response.fromJson(summary.put("events_digest", HexFormat.of().formatHex(room.computeEventsDigest()))
                .put(
                        "state_digest",
                        HexFormat.of().formatHex(room.getCurrentState().computeDigest())));
    }

    Response exportRoom(Request request) {
        return Response.fromChunks(
                "application/jsonl", EvictedReads.retryChunks(new RoomExport(findRoom(request), rootCertificate)));
    }

    Room findRoom(Request request) {
        RoomId roomId = request.parsePathParameter("roomId", RoomId::parse);
        Room room = rooms.findRoom(roomId);
        if (room == null) {
            throw MatrixException.createNotFoundError("this server holds no event of room " + roomId);
        }
        return room;
    }
}
