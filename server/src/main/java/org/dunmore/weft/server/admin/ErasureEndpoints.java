package org.dunmore.weft.server.admin;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjIntConsumer;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.graph.ErasureCodes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.view.RedactionScan;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Request;
import org.dunmore.weft.server.http.Response;

/** The admin API behind {@code weft erase}. */
record ErasureEndpoints(AdminContext context, RoomEndpoints rooms, DiskPurger purger) {
    private static final int MAX_LISTED_EVENTS = 1000;

    /** Erases a redacted event on this server, without its origin's proof. */
    Response eraseEvent(Request request) {
        Room room = rooms.findRoom(request);
        EventId eventId = request.parsePathParameter("eventId", EventId::parse);
        int position = room.findPosition(eventId);
        if (position < 0) {
            throw MatrixException.createNotFoundError("room " + room.getId() + " has no event " + eventId);
        }
        if (room.getEvent(position).getErasure() == null) {
            if (!isRedactedWithContent(room, room.getEvent(position))) {
                throw MatrixException.createInvalidParameterError("event " + eventId
                        + " is not redacted, or is the create event; only a redacted event can be erased");
            }
            room.eraseContent(position, null);
        }
        StoredEvent erased = room.getEvent(position);
        return Response.fromJson(Json.MAPPER
                .createObjectNode()
                .put("code", erased.getErasureProof() == null ? ErasureCodes.createCode(erased) : null));
    }

    Response acceptCode(Request request) {
        String code = JsonFields.parseBody(request).getString("code");
        try {
            context.server().rooms().getErasureCodes().acceptCode(code);
            return Response.fromJson(Map.of());
        } catch (MalformedDataException e) {
            throw MatrixException.createInvalidParameterError("invalid code: " + e.getMessage());
        }
    }

    /** Purges the disk, and lists the redacted events whose content stays because no origin has confirmed them. */
    CompletableFuture<Response> purgeDisk() {
        RedactionScan scan =
                new RedactionScan(context.server().store(), context.server().rooms());
        Set<Map<String, String>> unconfirmed = new LinkedHashSet<>();
        ObjIntConsumer<Room> visitor = (room, position) -> {
            StoredEvent target =
                    context.clientApi().getView(room).getRedactions().findTarget(room.getEvent(position));
            if (target != null && unconfirmed.size() < MAX_LISTED_EVENTS && isRedactedWithContent(room, target)) {
                unconfirmed.add(Map.of(
                        "room_id",
                        room.getId().toString(),
                        "event_id",
                        target.getId().toString(),
                        "sender",
                        target.getSender()));
            }
        };
        return purger.purgeDisk()
                .exceptionally(failure -> {
                    throw new MatrixException(
                            500,
                            "M_UNKNOWN",
                            String.valueOf(requireNonNull(failure.getCause()).getMessage()));
                })
                .thenCompose(_ -> purger.repeatSlice(() -> scan.scanSlice(visitor), 1))
                .thenApply(_ -> Response.fromJson(Map.of("unconfirmed", unconfirmed)));
    }

    private boolean isRedactedWithContent(Room room, StoredEvent event) {
        RoomView view = context.clientApi().getView(room);
        return event.isErasable()
                && event.getErasure() == null
                && view.showContent(event.getPosition(), view.createDependencies())
                                .redaction()
                        != null;
    }
}
