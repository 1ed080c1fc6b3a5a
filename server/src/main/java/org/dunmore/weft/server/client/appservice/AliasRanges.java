package org.dunmore.weft.server.client.appservice;

import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.graph.Branch;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.ReplicatedTable;
import org.dunmore.weft.server.config.ApplicationService;
import tools.jackson.databind.node.ObjectNode;

/**
 * The periods in which each room had an alias in one service's namespace. A row names the room's tips at the start or end of a
 * period, so it returns from the server log with the alias, and is valid in any copy of the room.
 */
final class AliasRanges {
    /** The oldest change beyond these is dropped, and the events before the first remaining one are in no period. */
    private static final int MAX_CHANGE_COUNT = 128;

    private static final int MAX_TIP_COUNT = 64;
    private static final String INDEX = "index";
    private static final String FOLLOWED = "followed";
    private static final String TIP_IDS = "tip_ids";
    private static final String TIP_COUNT = "tip_count";
    private static final String ROOM_LENGTH = "room_length";

    private final ReplicatedTable changes;
    private final ApplicationService service;

    AliasRanges(ServerContext context, ApplicationService service) {
        changes = new ReplicatedTable(context, Table.SERVICE_ALIAS_CHANGES);
        this.service = service;
    }

    boolean matchesAny(List<String> aliases) {
        return aliases.stream().anyMatch(service.aliases()::containsId);
    }

    boolean hasChanges(Room room) {
        return !listChanges(room).isEmpty();
    }

    /** Returns whether the last change of {@code room} has started a period. */
    boolean isOpen(Room room) {
        List<ObjectNode> rows = listChanges(room);
        return !rows.isEmpty() && rows.getLast().path(FOLLOWED).asBoolean();
    }

    /** An alias without a change covers the whole room: that of a new room, of a replacement, or of an earlier release. */
    void adoptAlias(Room room) {
        if (!hasChanges(room)) {
            addChange(room, JsonFields.createObject().put(FOLLOWED, true));
        }
    }

    /** Starts or ends a period after the events that {@code room} has now. */
    void setFollowed(Room room, boolean isFollowed) {
        if (isFollowed == isOpen(room)) {
            return;
        }
        ObjectNode row = JsonFields.createObject()
                .put(FOLLOWED, isFollowed)
                .put(TIP_COUNT, room.getChains().getTips().size())
                .put(ROOM_LENGTH, room.getLength());
        room.getChains().getTips().stream()
                .map(Branch::getHeadPosition)
                .sorted(Comparator.reverseOrder())
                .limit(MAX_TIP_COUNT)
                .map(position -> room.getEvent(position).getId().toString())
                .forEach(row.putArray(TIP_IDS)::add);
        addChange(room, row);
    }

    /** Returns the test for the events in a period, which is valid until the next append. */
    Predicate<StoredEvent> createTest(RoomView view) {
        List<Change> newestFirst = listChanges(view.getRoom()).reversed().stream()
                .map(row -> Change.fromJson(view.getRoom(), row))
                .toList();
        return event -> newestFirst.stream()
                .filter(change -> !change.followsEvent(view, event))
                .findFirst()
                .map(Change::isFollowed)
                .orElse(false);
    }

    /** @param minPosition for a start with a tip that is lost or not named, the former length of the log; otherwise 0 */
    private record Change(boolean isFollowed, List<Integer> tipPositions, int minPosition) {
        static Change fromJson(Room room, ObjectNode row) {
            boolean isFollowed = row.path(FOLLOWED).asBoolean();
            List<Integer> tipPositions = row.path(TIP_IDS)
                    .valueStream()
                    .map(id -> room.findPosition(EventId.parse(id.stringValue())))
                    .filter(position -> position >= 0)
                    .toList();
            boolean lacksTip = tipPositions.size() < row.path(TIP_COUNT).asInt(0);
            return new Change(
                    isFollowed,
                    tipPositions,
                    isFollowed && lacksTip ? row.path(ROOM_LENGTH).asInt() : 0);
        }

        boolean followsEvent(RoomView view, StoredEvent event) {
            return event.getPosition() < minPosition
                    || tipPositions.stream().anyMatch(position -> view.isInPast(event, position));
        }
    }

    private void addChange(Room room, ObjectNode row) {
        List<ObjectNode> rows = listChanges(room);
        int index = rows.isEmpty() ? 0 : getIndex(rows.getLast()) + 1;
        changes.put(row.put(INDEX, index), createKey(room, index));
        if (rows.size() >= MAX_CHANGE_COUNT) {
            changes.delete(createKey(room, getIndex(rows.getFirst())));
        }
    }

    private List<ObjectNode> listChanges(Room room) {
        return changes.listLocal(service.id(), room.getId().toString()).stream()
                .sorted(Comparator.comparingInt(AliasRanges::getIndex))
                .toList();
    }

    private static int getIndex(ObjectNode row) {
        return row.path(INDEX).asInt();
    }

    private String[] createKey(Room room, int index) {
        return new String[] {service.id(), room.getId().toString(), Integer.toString(index)};
    }
}
