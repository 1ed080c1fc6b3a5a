package org.dunmore.weft.server.client.upgrade;

import java.util.List;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.server.client.common.JsonFields;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** Repeats the state of other rooms that names an upgraded room as a child or a parent, for its replacement. */
record SpaceLinks(UpgradeServices services, UpgradeLinks links) {
    private static final List<String> LINK_TYPES = List.of("m.space.child", "m.space.parent");

    /** The property of a link that this class has written. It names the old room. */
    private static final String REPLACES = "org.dunmore.weft.replaces";

    /** The old link stays, so that a space still leads to the history. */
    void addLinks(RoomId roomId, RoomId successorId) {
        for (Room room : services.context().rooms().getRooms()) {
            for (String type : LINK_TYPES) {
                StateEvent link = findLink(room, type, roomId);
                if (link != null && findLink(room, type, successorId) == null) {
                    ObjectNode content = links.readContent(room, link).retain("via", "order", "suggested", "canonical");
                    if (!content.path("via").isEmpty()) {
                        content.putArray("via").add(services.context().serverName());
                        authorLink(room, type, successorId, content.put(REPLACES, roomId.toString()));
                    }
                }
            }
        }
    }

    /** Removes the links that {@link #addLinks} has written for the room of a canceled upgrade. */
    void removeLinks(RoomId successorId) {
        for (Room room : services.context().rooms().getRooms()) {
            for (String type : LINK_TYPES) {
                StateEvent link = findLink(room, type, successorId);
                if (link != null && links.readContent(room, link).has(REPLACES)) {
                    authorLink(room, type, successorId, JsonFields.createObject());
                }
            }
        }
    }

    private static @Nullable StateEvent findLink(Room room, String type, RoomId linkedId) {
        return room.getStateGraph().getStateEvent(room.getCurrentFrontier(), type, linkedId.toString());
    }

    /** Writes the link in the name of the highest local member, if that member may. */
    private void authorLink(Room linking, String type, RoomId linkedId, ObjectNode content) {
        var _ = services.rooms()
                .prepareRoom(linking.getId())
                .thenAccept(room -> services.findLocalAuthor(room, type)
                        .ifPresent(userId ->
                                services.authorIfPermitted(room, userId, type, linkedId.toString(), content)));
    }
}
