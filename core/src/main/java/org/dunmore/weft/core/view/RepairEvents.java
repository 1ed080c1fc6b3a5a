package org.dunmore.weft.core.view;

import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateEvent;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The content property that marks the events of the {@link RepairPolicy}. */
final class RepairEvents {
    private static final String MARKER = "org.dunmore.weft.repair";
    private static final String REVOCATION = "revocation";

    /** Clients copy unknown properties when they edit the power levels. A copied marker names the wrong event here. */
    private static final String REPLACES = "replaces";

    private RepairEvents() {}

    /** Returns an event with {@code content} and the sender and key of {@code revocation}, which replaces {@code current}. */
    static EventBody createBody(StateEvent revocation, @Nullable StateEvent current, ObjectNode content) {
        content.putObject(MARKER).put(REVOCATION, formatId(revocation)).put(REPLACES, formatId(current));
        return new EventBody(
                revocation.getSender(),
                revocation.getType(),
                revocation.getStateKey(),
                Json.MAPPER.writeValueAsBytes(content));
    }

    /** Returns null unless {@code event} is a repair. */
    static @Nullable String findRevocationId(Room room, StateEvent event) {
        JsonNode marker = Contents.parseContent(
                        room.getEvent(event.getPosition()).getBody())
                .path(MARKER);
        return formatId(event.getReplacedEvent()).equals(marker.path(REPLACES).stringValue(null))
                ? marker.path(REVOCATION).stringValue(null)
                : null;
    }

    /** Returns the revocation that {@code event} repairs, if that is in the lineage of {@code newest}, or null. */
    static @Nullable StateEvent findRevocationInLineage(Room room, StateEvent event, @Nullable StateEvent newest) {
        String revocationId = findRevocationId(room, event);
        if (newest == null || revocationId == null) {
            return null;
        }
        try {
            int position = room.findPosition(EventId.parse(revocationId));
            StateEvent revocation = newest.skipInLineage(other -> other.getPosition() > position);
            return revocation != null
                            && revocation.getPosition() == position
                            && revocation.getSender().equals(event.getSender())
                    ? revocation
                    : null;
        } catch (MalformedDataException e) {
            return null;
        }
    }

    private static String formatId(@Nullable StateEvent event) {
        return event == null ? "" : event.getId().toString();
    }
}
