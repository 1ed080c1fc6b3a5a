package org.dunmore.weft.core.view;

import java.util.List;
import java.util.Map;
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
    /** The properties that survive a redaction in room versions 11 and 12, and a seal's own. */
    private static final Map<String, List<String>> KEPT_PROPERTIES = Map.of(
            EventTypes.MEMBER, List.of("membership", "join_authorised_via_users_server"),
            EventTypes.JOIN_RULES, List.of("join_rule", "allow"),
            EventTypes.POWER_LEVELS,
                    List.of(
                            "ban",
                            "events",
                            "events_default",
                            "invite",
                            "kick",
                            "redact",
                            "state_default",
                            "users",
                            "users_default"),
            EventTypes.HISTORY_VISIBILITY, List.of("history_visibility"),
            EventTypes.REDACTION, List.of("redacts"),
            EventTypes.SEAL, List.of(Seals.SEALED));

    private Contents() {}

    /** Returns the content of {@code body}, or an empty object if it is not valid. */
    public static ObjectNode parseContent(EventBody body) {
        ObjectNode content = Json.parseObject(body.content());
        return content == null ? Json.MAPPER.createObjectNode() : content;
    }

    /** Returns what a redaction leaves of the content of {@code body}. */
    public static ObjectNode redactContent(EventBody body) {
        ObjectNode content = parseContent(body);
        return body.type().equals(EventTypes.CREATE) && body.isState()
                ? content
                : content.retain(KEPT_PROPERTIES.getOrDefault(body.type(), List.of()));
    }

    /** For callers without a {@link RoomView}. Returns the body, redacted if any redaction names it, in effect or not. */
    public static EventBody redactIfTargeted(KeyValueStore store, Room room, int position) {
        StoredEvent event = room.getEvent(position);
        EventBody body = event.getBody();
        return Redactions.isTargeted(store, room, event)
                ? new EventBody(
                        body.sender(), body.type(), body.stateKey(), Json.MAPPER.writeValueAsBytes(redactContent(body)))
                : body;
    }

    /** Returns the event that {@code body} redacts, or null if it is not a well-formed redaction. */
    public static @Nullable EventId findRedactedId(EventBody body) {
        if (body.isState() || !body.type().equals(EventTypes.REDACTION)) {
            return null;
        }
        return findEventId(body, "redacts");
    }

    /** Returns the event ID that is the value of {@code property} in the content, or null. */
    static @Nullable EventId findEventId(EventBody body, String property) {
        try {
            return EventId.parse(parseContent(body).path(property).stringValue(""));
        } catch (MalformedDataException e) {
            return null;
        }
    }
}
