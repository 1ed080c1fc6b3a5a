package org.dunmore.weft.server.client.appservice;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.graph.Branch;
import org.dunmore.weft.core.graph.Chains;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.ReplicatedTable;
import org.dunmore.weft.server.config.ApplicationService;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The periods in which each room had an alias in one service's namespace. A row names the heads of the room's chains at the start or end of a
 * period, so it returns from the server log with the alias, and is valid in any copy of the room.
 */
final class AliasRanges {
    /** The oldest change beyond these is dropped, and the events before the first remaining one are in no period. */
    private static final int MAX_CHANGE_COUNT = 128;

    private static final int MAX_HEAD_COUNT = 64;
    private static final String INDEX = "index";
    private static final String FOLLOWED = "followed";
    private static final String HEADS = "heads";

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
        ObjectNode row = JsonFields.createObject().put(FOLLOWED, isFollowed);
        ArrayNode heads = row.putArray(HEADS);
        Chains chains = room.getChains();
        IntStream.range(0, chains.getBranchCount())
                .mapToObj(chains::getBranch)
                .sorted(Comparator.comparing(Branch::isTip)
                        .thenComparingInt(Branch::getHeadPosition)
                        .reversed())
                .limit(MAX_HEAD_COUNT)
                .map(branch -> room.getEvent(branch.getHeadPosition()))
                .forEach(head -> heads.addObject()
                        .put("event_id", head.getId().toString())
                        .put("origin", getOriginName(room, head))
                        .put("timestamp", head.getTimestamp()));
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

    /** @param lostTimestampsByOrigin the timestamp of each head that the room lacks, which its origin's earlier events do not exceed */
    private record Change(boolean isFollowed, List<Integer> headPositions, Map<String, Long> lostTimestampsByOrigin) {
        static Change fromJson(Room room, ObjectNode row) {
            Change change = new Change(row.path(FOLLOWED).asBoolean(), new ArrayList<>(), new HashMap<>());
            for (JsonNode head : row.path(HEADS)) {
                int position =
                        room.findPosition(EventId.parse(head.path("event_id").stringValue()));
                if (position >= 0) {
                    change.headPositions.add(position);
                } else {
                    change.lostTimestampsByOrigin.merge(
                            head.path("origin").stringValue(),
                            head.path("timestamp").asLong(),
                            Math::max);
                }
            }
            return change;
        }

        boolean followsEvent(RoomView view, StoredEvent event) {
            Long lostTimestamp = lostTimestampsByOrigin.get(getOriginName(view.getRoom(), event));
            return (lostTimestamp != null && event.getTimestamp() <= lostTimestamp)
                    || headPositions.stream().anyMatch(position -> view.isInPast(event, position));
        }
    }

    private static String getOriginName(Room room, StoredEvent event) {
        return room.getOrigin(event).getCertificate().name();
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
