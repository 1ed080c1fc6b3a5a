package org.dunmore.weft.server.client.room;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.ReplicatedTable;
import org.dunmore.weft.server.client.upgrade.UpgradeLinks;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Server notices that list state changes which lack their effect. */
public final class ChangeNotices {
    private static final int MAX_LISTED_CHANGES = 20;
    private static final int MAX_NAME_LENGTH = 100;

    private final ServerContext context;
    private final ServerNotices notices;
    private final UpgradeLinks links;

    /** Whether this run has followed a data loss. Otherwise an absent notice was deleted with its room. */
    private boolean mayLackNotices;

    /** {@code description} is a sentence. */
    public record Item(StateEvent event, String description) {}

    public ChangeNotices(ServerContext context, ServerNotices notices, UpgradeLinks links) {
        this.context = context;
        this.notices = notices;
        this.links = links;
        mayLackNotices = context.gateway().getServerLog().mayLackRows();
    }

    /** Registers a table for the records that {@link #sendNotice} completes with. */
    public void watchRecords(ReplicatedTable records) {
        records.addReturnListener(_ -> mayLackNotices = true);
    }

    /** A row reaches the replicas before the chunk with its notice, so it can survive a data loss that the notice does not. */
    public boolean isValidRecord(@Nullable ObjectNode row) {
        if (row == null || !mayLackNotices || !row.has("event_id")) {
            return row != null;
        }
        Room room = context.rooms().findRoom(RoomId.parse(row.get("room_id").stringValue()));
        return room != null
                && room.findPosition(EventId.parse(row.get("event_id").stringValue())) >= 0;
    }

    /**
     * Sends {@code userId} one notice for {@code items} of {@code room}. Its type is not {@code m.notice}, for which clients give no alert.
     *
     * @param headingFormatter returns the first sentence for the room's name
     * @return a record of the notice, which is empty if {@code userId} can get none
     */
    public CompletableFuture<ObjectNode> sendNotice(
            String userId, Room room, UnaryOperator<String> headingFormatter, List<Item> items) {
        StringBuilder text =
                new StringBuilder(headingFormatter.apply(findRoomName(room, items.getFirst().event, userId)));
        ObjectNode content = JsonFields.createObject().put("msgtype", "m.text");
        ArrayNode eventIds = content.putObject("org.dunmore.weft.canceled_changes")
                .put("room_id", room.getId().toString())
                .putArray("event_ids");
        items.stream().limit(MAX_LISTED_CHANGES).forEach(item -> {
            text.append('\n').append(item.description);
            eventIds.add(item.event.getId().toString());
        });
        if (items.size() > MAX_LISTED_CHANGES) {
            text.append("\nFurther such changes: ")
                    .append(items.size() - MAX_LISTED_CHANGES)
                    .append('.');
        }
        ObjectNode row = JsonFields.createObject();
        return notices.sendNotice(
                        userId,
                        content.put("body", text.toString()),
                        (roomId, eventId) ->
                                row.put("room_id", roomId.toString()).put("event_id", eventId.toString()))
                .thenApply(_ -> row);
    }

    /** Reads the state before {@code event}, because {@code userId} may have no right to the current one. */
    private String findRoomName(Room room, StateEvent event, String userId) {
        RoomState state = room.getState(event.getFrontierBefore());
        StateEvent nameEvent = state.get("m.room.name", "");
        String name = nameEvent == null
                        || !(event.getSender().equals(userId) || state.getMembership(userId) == Membership.JOIN)
                ? ""
                : links.readContent(room, nameEvent).path("name").stringValue("");
        return name.isBlank() || name.length() > MAX_NAME_LENGTH
                ? room.getId().toString()
                : '"' + name.replaceAll("\\s", " ") + '"';
    }
}
