package org.dunmore.weft.core.view;

import java.util.List;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.store.KeyValueStore;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** Event content as clients see it. */
public final class Contents {
    /** The properties of remnants that a redaction in room versions 11 and 12 removes, or that only servers need. */
    private static final List<String> SERVER_ONLY_PROPERTIES =
            List.of("notifications", "third_party_invite", "automatic", "ignored_event");

    private Contents() {}

    /** Returns the content of {@code body}, or an empty object if it is not valid. */
    public static ObjectNode parseContent(EventBody body) {
        ObjectNode content = Json.parseObject(body.content());
        return content == null ? Json.MAPPER.createObjectNode() : content;
    }

    /** Returns what a redaction leaves of the content of {@code body}. */
    public static ObjectNode redactContent(EventBody body) {
        return body.type().equals(EventTypes.CREATE) && body.isState()
                ? parseContent(body)
                : parseContent(body.eraseContent(null)).remove(SERVER_ONLY_PROPERTIES);
    }

    /** For callers without a {@link RoomView}. Returns the body, redacted if a valid redaction names it, also a suppressed one. */
    public static EventBody redactIfTargeted(KeyValueStore store, Room room, int position) {
        StoredEvent event = room.getEvent(position);
        return Redactions.hasValidRedaction(store, room, event)
                        || room.getRestrictions().hidesEvent(event)
                ? redactBody(event.getBody())
                : event.getBody();
    }

    public static EventBody redactBody(EventBody body) {
        return new EventBody(
                body.sender(), body.type(), body.stateKey(), Json.MAPPER.writeValueAsBytes(redactContent(body)));
    }

    /** Returns the event that {@code body} redacts, or null if it is not a well-formed redaction. */
    public static @Nullable EventId findRedactedId(EventBody body) {
        if (body.isState() || !body.type().equals(EventTypes.REDACTION)) {
            return null;
        }
        return findEventId(body, "redacts");
    }

    /** Returns the event ID that is the value of {@code property} in the content, or null. */
    public static @Nullable EventId findEventId(EventBody body, String property) {
        try {
            return EventId.parse(parseContent(body).path(property).stringValue(""));
        } catch (MalformedDataException e) {
            return null;
        }
    }
}
