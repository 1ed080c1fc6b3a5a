package org.dunmore.weft.server.client.appservice;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.serverlog.Conflict;
import org.dunmore.weft.core.serverlog.ReplicatedStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.JsonTable;
import org.dunmore.weft.server.client.common.ReplicatedTable;
import org.dunmore.weft.server.config.ApplicationService;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The latest events of each room that a service has acknowledged. A cursor names a position on one disk, whereas these IDs
 * return from the server log. So after a data loss their ancestors are not sent again.
 */
final class AcknowledgedTips {
    private static final String TYPE = "org.dunmore.weft.acknowledged_events";
    private static final String OWNER_PREFIX = "appservice ";
    private static final String TIP_IDS = "tip_ids";

    /** The last event of another server, which outlasts a loss even if the tips do not. */
    private static final String REMOTE_ID = "remote_id";

    private static final int MAX_TIP_COUNT = 8;

    private final ReplicatedStore store;
    private final ReplicatedTable rows;
    private final String serverName;

    /** The rows are room account data of this owner, which is no user ID, so no client can read them. */
    private final String ownerId;

    AcknowledgedTips(ServerContext context, ApplicationService service) {
        store = context.gateway().getReplicatedStore();
        rows = new ReplicatedTable(context, Table.ACCOUNT_DATA);
        serverName = context.serverName();
        ownerId = OWNER_PREFIX + service.id();
        store.addResolver(
                Table.ACCOUNT_DATA,
                key -> JsonTable.decodeKey(key)[0].startsWith(OWNER_PREFIX),
                AcknowledgedTips::resolveConflict);
        context.rooms().addDeletionListener(room -> {
            if (!listEventIds(room).isEmpty()) {
                rows.delete(ownerId, room.getId().toString(), TYPE);
            }
        });
    }

    List<EventId> listEventIds(Room room) {
        return streamEventIds(readContent(room)).distinct().map(EventId::parse).toList();
    }

    private static Stream<String> streamEventIds(JsonFields content) {
        return Stream.concat(content.getStrings(TIP_IDS).stream(), Stream.ofNullable(content.findString(REMOTE_ID)));
    }

    /** After a restore in a split, the service has the events of both versions. */
    private static byte @Nullable [] resolveConflict(Conflict conflict) {
        byte[] preferred = conflict.preferred();
        byte[] other = conflict.other();
        if (preferred == null || other == null) {
            return preferred;
        }
        ObjectNode row = JsonTable.decodeValue(preferred);
        JsonFields content = getContent(row);
        List<String> tipIds = Stream.concat(
                        content.getStrings(TIP_IDS).stream(), streamEventIds(getContent(JsonTable.decodeValue(other))))
                .distinct()
                .toList();
        tipIds.forEach(content.object().putArray(TIP_IDS)::add);
        return JsonFields.serializeValue(row);
    }

    private static JsonFields getContent(ObjectNode row) {
        return new JsonFields(row.withObjectProperty("content"));
    }

    void addEvents(Room room, int startPosition, int endPosition) {
        JsonFields content = readContent(room);
        SequencedSet<EventId> tipIds = content.getStrings(TIP_IDS).stream()
                .map(EventId::parse)
                .collect(Collectors.toCollection(LinkedHashSet::new));
        StoredEvent remoteEvent = null;
        for (int position = startPosition; position < endPosition; position++) {
            StoredEvent event = room.getEvent(position);
            for (int parentPosition : event.getParentPositions()) {
                tipIds.remove(room.getEvent(parentPosition).getId());
            }
            tipIds.addLast(event.getId());
            if (!event.isMerge() && !Identifiers.isUserOfServer(event.getSender(), serverName)) {
                remoteEvent = event;
            }
        }
        ArrayNode tipArray = content.object().putArray(TIP_IDS);
        tipIds.stream()
                .skip(Math.max(0, tipIds.size() - MAX_TIP_COUNT))
                .map(EventId::toString)
                .forEach(tipArray::add);
        if (remoteEvent != null) {
            content.object().put(REMOTE_ID, remoteEvent.getId().toString());
        }
        ObjectNode row = JsonFields.createObject().put("type", TYPE).set("content", content.object());
        store.runDeferrableWrites(() -> rows.put(row, ownerId, room.getId().toString(), TYPE));
    }

    private JsonFields readContent(Room room) {
        ObjectNode row = rows.findLocal(ownerId, room.getId().toString(), TYPE);
        return getContent(row == null ? JsonFields.createObject() : row);
    }
}
