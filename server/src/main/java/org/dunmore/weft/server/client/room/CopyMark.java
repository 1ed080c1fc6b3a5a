package org.dunmore.weft.server.client.room;

import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.RoomRegistry;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.view.Contents;
import org.dunmore.weft.server.client.common.JsonFields;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The property by which an event of a replacement room declares itself a copy (docs/reference/upgrades.md). Any sender can forge it.
 *
 * @param json has {@code event_id}, the copied event; {@code origin_id}, the first event in a chain of copies; {@code basis}, the newest
 *     events that the author held, by room; {@code untouched}, true if no user had set the entry; {@code replaces}, the
 *     previous event of the key; and {@code redacted}
 */
record CopyMark(JsonNode json) {
    static final String PROPERTY = "org.dunmore.weft.copy_of";

    static @Nullable CopyMark findMark(Room room, StateEvent event) {
        if (StateWrite.isOwnMembership(event)) {
            return null;
        }
        JsonNode json = Contents.parseContent(room.getEvent(event.getPosition()).getBody())
                .path(PROPERTY);
        // On the previous release, a client that edits the content of a copy stores its mark again.
        return json.isObject() && json.path("replaces").stringValue("").equals(formatId(event.getReplacedEvent()))
                ? new CopyMark(json)
                : null;
    }

    static CopyMark createMark(
            StateWrite original,
            @Nullable StateEvent replaced,
            ObjectNode basis,
            boolean isUntouched,
            @Nullable EventId redactionId) {
        ObjectNode json = JsonFields.createObject()
                .put("event_id", original.event().getId().toString());
        if (original.findMark() != null) {
            json.put("origin_id", original.getOriginId().toString());
        }
        if (isUntouched) {
            json.put("untouched", true);
        }
        if (redactionId != null) {
            json.put("redacted", true);
            basis.withArrayProperty(original.room().getId().toString()).add(redactionId.toString());
        }
        return new CopyMark(json.put("replaces", formatId(replaced)).set("basis", basis));
    }

    private static String formatId(@Nullable StateEvent event) {
        return event == null ? "" : event.getId().toString();
    }

    @Nullable
    EventId findEventId() {
        return parseEventId(json.path("event_id"));
    }

    @Nullable
    EventId findOriginId() {
        return json.has("origin_id") ? parseEventId(json.path("origin_id")) : findEventId();
    }

    boolean namesEvent(StateEvent event) {
        return event.getId().equals(findEventId());
    }

    boolean isUntouched() {
        return json.has("untouched");
    }

    boolean isRedacted() {
        return json.has("redacted");
    }

    /** Returns whether this server holds all that the author held. If it revised other copies, two servers would alternate. */
    boolean isRevisable(RoomRegistry rooms) {
        return json.path("basis").propertyStream().allMatch(entry -> {
            RoomId roomId = UpgradeLinks.parseRoomId(entry.getKey());
            Room room = roomId == null ? null : rooms.findRoom(roomId);
            return room != null && entry.getValue().valueStream().allMatch(id -> holdsEvent(room, parseEventId(id)));
        });
    }

    boolean hasOriginalIn(Room room) {
        return holdsEvent(room, findEventId()) || holdsEvent(room, findOriginId());
    }

    private static boolean holdsEvent(Room room, @Nullable EventId eventId) {
        return eventId != null && room.findPosition(eventId) >= 0;
    }

    private static @Nullable EventId parseEventId(JsonNode value) {
        try {
            return EventId.parse(value.stringValue(""));
        } catch (MalformedDataException e) {
            return null;
        }
    }
}
