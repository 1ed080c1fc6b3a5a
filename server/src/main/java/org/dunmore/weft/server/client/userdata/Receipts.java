package org.dunmore.weft.server.client.userdata;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.TimeSource;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.account.Session;
import org.dunmore.weft.server.client.account.SessionRouter;
import org.dunmore.weft.server.client.common.Counter;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.JsonTable;
import org.dunmore.weft.server.client.common.LruMap;
import org.dunmore.weft.server.client.room.RoomAccess;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Request;
import org.dunmore.weft.server.http.Response;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * Read receipts and the fully-read marker. Receipts stay on this server. For each receipt type, a user has one for the
 * room's main timeline and one for the thread read last.
 */
public final class Receipts {
    private static final String PUBLIC_TYPE = "m.read";
    private static final String PRIVATE_TYPE = "m.read.private";
    private static final List<String> MARKER_TYPES = List.of(AccountData.FULLY_READ_TYPE, PUBLIC_TYPE, PRIVATE_TYPE);
    private static final int MAX_CACHED_ROOMS = 4096;

    private final TimeSource time;
    private final RoomAccess rooms;
    private final AccountData accountData;
    private final Counter stream;
    private final Consumer<Room> changeListener;
    private final JsonTable storedReceipts;
    /** Each room's receipts, in ascending order of their stream positions. */
    private final Map<RoomId, SequencedMap<Slot, Receipt>> receiptsByRoom = new LruMap<>(MAX_CACHED_ROOMS);

    public Receipts(
            ServerContext context,
            RoomAccess rooms,
            AccountData accountData,
            Counter stream,
            Consumer<Room> changeListener) {
        time = context.time();
        this.rooms = rooms;
        this.accountData = accountData;
        this.stream = stream;
        this.changeListener = changeListener;
        storedReceipts = new JsonTable(context.store(), Table.RECEIPTS);
    }

    public void addRoutes(SessionRouter routes) {
        routes.addWriteRoute("POST", "/rooms/{roomId}/receipt/{receiptType}/{eventId}", this::postReceipt);
        routes.addWriteRoute("POST", "/rooms/{roomId}/read_markers", this::postReadMarkers);
    }

    /** Returns an {@code m.receipt} event of what {@code userId} may see after {@code sincePosition}, if anything. */
    public byte @Nullable [] renderEvent(String userId, Room room, long sincePosition) {
        ObjectNode content = JsonFields.createObject();
        for (Receipt receipt : getReceipts(room).reversed().values()) {
            if (receipt.streamPosition() <= sincePosition) {
                break;
            }
            if (receipt.type().equals(PUBLIC_TYPE) || receipt.userId().equals(userId)) {
                content.withObjectProperty(receipt.eventId().toString())
                        .withObjectProperty(receipt.type())
                        .putObject(receipt.userId())
                        .put("ts", receipt.timestamp())
                        .put("thread_id", receipt.threadId())
                        .removeNulls();
            }
        }
        return content.isEmpty()
                ? null
                : JsonFields.serializeValue(
                        JsonFields.createObject().put("type", "m.receipt").set("content", content));
    }

    /** Returns the log position up to which the user has read the room's main timeline, or -1. */
    public int getReadPosition(String userId, Room room) {
        Map<Slot, Receipt> receipts = getReceipts(room);
        return Math.max(
                getLogPosition(receipts.get(new Slot(userId, PUBLIC_TYPE, false))),
                getLogPosition(receipts.get(new Slot(userId, PRIVATE_TYPE, false))));
    }

    private Response postReceipt(Request request, Session session) {
        Room room = rooms.getJoinedRoom(RoomAccess.parseRoomId(request), session.userId());
        String type = request.getPathParameter("receiptType");
        if (!MARKER_TYPES.contains(type)) {
            throw MatrixException.createInvalidParameterError("receiptType must be one of " + MARKER_TYPES);
        }
        String threadId = JsonFields.parseOptionalBody(request).findString("thread_id", Identifiers.MAX_BYTES);
        if (threadId != null && (threadId.isEmpty() || type.equals(AccountData.FULLY_READ_TYPE))) {
            throw MatrixException.createInvalidParameterError(
                    "thread_id must not be empty, and must be absent for m.fully_read");
        }
        moveMarker(
                room, session.userId(), type, RoomAccess.getEvent(room, request.getPathParameter("eventId")), threadId);
        return Response.EMPTY_OBJECT;
    }

    private Response postReadMarkers(Request request, Session session) {
        Room room = rooms.getJoinedRoom(RoomAccess.parseRoomId(request), session.userId());
        JsonFields body = JsonFields.parseBody(request);
        Map<String, StoredEvent> eventsByType = new LinkedHashMap<>();
        for (String type : MARKER_TYPES) {
            String eventId = body.findString(type);
            if (eventId != null) {
                eventsByType.put(type, RoomAccess.getEvent(room, eventId));
            }
        }
        eventsByType.forEach((type, event) -> moveMarker(room, session.userId(), type, event, null));
        return Response.EMPTY_OBJECT;
    }

    private void moveMarker(Room room, String userId, String type, StoredEvent event, @Nullable String threadId) {
        String roomId = room.getId().toString();
        if (type.equals(AccountData.FULLY_READ_TYPE)) {
            accountData.storeEntry(
                    userId,
                    roomId,
                    type,
                    JsonFields.createObject().put("event_id", event.getId().toString()));
            return;
        }
        Slot slot = Slot.of(userId, type, threadId);
        SequencedMap<Slot, Receipt> receipts = getReceipts(room);
        if (slot.isThread() || event.getPosition() > getLogPosition(receipts.get(slot))) {
            Receipt receipt = new Receipt(
                    userId,
                    type,
                    threadId,
                    event.getId(),
                    event.getPosition(),
                    time.getWallMillis(),
                    stream.incrementAndGet());
            receipts.putLast(slot, receipt);
            storedReceipts.put(receipt.toJson(), roomId, userId, type, slot.isThread() ? "thread" : "");
            changeListener.accept(room);
        }
    }

    private SequencedMap<Slot, Receipt> getReceipts(Room room) {
        return receiptsByRoom.computeIfAbsent(room.getId(), roomId -> {
            SequencedMap<Slot, Receipt> receipts = new LinkedHashMap<>();
            storedReceipts.list(roomId.toString()).stream()
                    .map(Receipt::fromJson)
                    .sorted(Comparator.comparingLong(Receipt::streamPosition))
                    .forEach(receipt ->
                            receipts.put(Slot.of(receipt.userId(), receipt.type(), receipt.threadId()), receipt));
            return receipts;
        });
    }

    private static int getLogPosition(@Nullable Receipt receipt) {
        return receipt == null ? -1 : receipt.logPosition();
    }

    /** The identity of a receipt within a room. A new receipt replaces the one with the same slot. */
    private record Slot(String userId, String type, boolean isThread) {
        static Slot of(String userId, String type, @Nullable String threadId) {
            return new Slot(userId, type, threadId != null && !threadId.equals("main"));
        }
    }

    private record Receipt(
            String userId,
            String type,
            @Nullable String threadId,
            EventId eventId,
            int logPosition,
            long timestamp,
            long streamPosition) {
        static Receipt fromJson(ObjectNode json) {
            return new Receipt(
                    json.get("user_id").stringValue(),
                    json.get("type").stringValue(),
                    json.get("thread_id").stringValue(null),
                    EventId.parse(json.get("event_id").stringValue()),
                    json.get("log_position").intValue(),
                    json.get("ts").longValue(),
                    json.get("position").longValue());
        }

        ObjectNode toJson() {
            return JsonFields.createObject()
                    .put("user_id", userId)
                    .put("type", type)
                    .put("thread_id", threadId)
                    .put("event_id", eventId.toString())
                    .put("log_position", logPosition)
                    .put("ts", timestamp)
                    .put("position", streamPosition);
        }
    }
}
