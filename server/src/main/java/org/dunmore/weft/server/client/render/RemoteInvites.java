package org.dunmore.weft.server.client.render;

import java.util.List;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.federation.RoomGateway;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Renders an invite to a room whose log this server does not follow. */
public final class RemoteInvites {
    private RemoteInvites() {}

    /** Returns the event without its {@code room_id}. The invite's own timestamp is unknown here, so it gets {@code timestamp}. */
    public static ObjectNode renderEvent(RoomGateway.RemoteInvite invite, long timestamp) {
        List<JsonNode> strippedState = invite.strippedState().stream()
                .map(body -> Json.MAPPER.readTree(EventRenderer.renderStripped(body, /* redacted= */ false)))
                .toList();
        ObjectNode event = ((ObjectNode) strippedState.getLast())
                .deepCopy()
                .put("event_id", invite.eventId().toString())
                .put("origin_server_ts", timestamp);
        event.putObject("unsigned").putArray("invite_room_state").addAll(strippedState);
        return event;
    }
}
