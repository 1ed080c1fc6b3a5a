package org.dunmore.weft.server.client.appservice;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.EventId;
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
 * The periods in which one service followed each room for one reason: an alias in its namespace, or a joined user. A row
 * names the heads of the room's chains at the start or end of a period, so it returns from the server log, and is valid in
 * any copy of the room.
 */
final class FollowedPeriods {
    /** The oldest change beyond these is dropped, and the events before the first remaining one are in no period. */
    private static final int MAX_CHANGE_COUNT = 128;

    private static final int MAX_HEAD_COUNT = 64;

    /** Bounds the search for the heads at an earlier position. It exceeds the length of a pack. */
    private static final int MAX_SCANNED_EVENT_COUNT = 16_384;

    private static final String INDEX = "index";
    private static final String FOLLOWED = "followed";
    private static final String HEADS = "heads";

    private final ReplicatedTable changes;
    private final ApplicationService service;

    private FollowedPeriods(ReplicatedTable changes, ApplicationService service) {
        this.changes = changes;
        this.service = service;
    }

    static FollowedPeriods forAliases(ServerContext context, ApplicationService service) {
        return new FollowedPeriods(new ReplicatedTable(context, Table.SERVICE_ALIAS_CHANGES), service);
    }

    static FollowedPeriods forUsers(ServerContext context, ApplicationService service) {
        return new FollowedPeriods(new ReplicatedTable(context, Table.SERVICE_MEMBER_CHANGES), service);
    }

    boolean hasChanges(Room room) {
        return !listChanges(room).isEmpty();
    }

    /** Returns whether the last change of {@code room} has started a period. */
    boolean isOpen(Room room) {
        List<ObjectNode> rows = listChanges(room);
        return !rows.isEmpty() && rows.getLast().path(FOLLOWED).asBoolean();
    }

    /** Returns whether each event of {@code room} from {@code position} on is in its open period. */
    boolean isOpenFrom(Room room, int position) {
        return isOpen(room)
                && Change.fromJson(room, listChanges(room).getLast()).headPositions.stream()
                        .allMatch(head -> head <= position);
    }

    /** Starts a period that has the whole room, unless {@code room} has a change. */
    void followFromStart(Room room) {
        if (!hasChanges(room)) {
            addChange(room, JsonFields.createObject().put(FOLLOWED, true));
        }
    }

    /** Starts or ends a period after the events that {@code room} has now. */
    void setFollowed(Room room, boolean isFollowed) {
        setFollowed(room, isFollowed, room.getLength() - 1);
    }

    /** Starts or ends a period after the events of the log up to {@code lastPosition}. */
    void setFollowed(Room room, boolean isFollowed, int lastPosition) {
        if (isFollowed != isOpen(room)) {
            addChange(room, isFollowed, streamHeads(room, lastPosition));
        }
    }

    /** Starts or ends a period after {@code event} and its ancestors. */
    void setFollowedAfter(Room room, boolean isFollowed, StoredEvent event) {
        if (isFollowed != isOpen(room)) {
            addChange(room, isFollowed, Stream.of(event));
        }
    }

    private void addChange(Room room, boolean isFollowed, Stream<StoredEvent> headEvents) {
        ObjectNode row = JsonFields.createObject().put(FOLLOWED, isFollowed);
        ArrayNode heads = row.putArray(HEADS);
        headEvents.forEach(head -> heads.addObject()
                .put("event_id", head.getId().toString())
                .put("origin", getOriginName(room, head))
                .put("timestamp", head.getTimestamp()));
        addChange(room, row);
    }

    /** Returns the test for the events in a period, which is valid until the next append. */
    Predicate<StoredEvent> createTest(RoomView view) {
        List<Change> newestFirst = parseChanges(view.getRoom()).reversed();
        return event -> newestFirst.stream()
                .filter(change -> !change.followsEvent(view, event))
                .findFirst()
                .map(Change::isFollowed)
                .orElse(false);
    }

    /** Returns whether {@code event} had arrived when any change was recorded. */
    boolean precedesChange(RoomView view, StoredEvent event) {
        return parseChanges(view.getRoom()).reversed().stream().anyMatch(change -> change.followsEvent(view, event));
    }

    /** Returns the last event of each branch up to {@code lastPosition}. Beyond the limit, it prefers tips and later events. */
    private static Stream<StoredEvent> streamHeads(Room room, int lastPosition) {
        Chains chains = room.getChains();
        IntStream citedPositions = IntStream.range(lastPosition + 1, room.getLength())
                .limit(MAX_SCANNED_EVENT_COUNT)
                .flatMap(later -> IntStream.of(room.getEvent(later).getParentPositions()));
        IntStream headPositions = IntStream.range(0, chains.getBranchCount())
                .map(index -> chains.getBranch(index).getHeadPosition());
        Map<Integer, Integer> positionsByBranch = Stream.of(IntStream.of(lastPosition), citedPositions, headPositions)
                .flatMap(IntStream::boxed)
                .filter(position -> position <= lastPosition)
                .collect(Collectors.toMap(
                        position -> room.getEvent(position).getBranchIndex(), position -> position, Math::max));
        return positionsByBranch.entrySet().stream()
                .sorted(Comparator.comparing((Map.Entry<Integer, Integer> entry) ->
                                chains.getBranch(entry.getKey()).isTip())
                        .thenComparingInt(Map.Entry::getValue)
                        .reversed())
                .limit(MAX_HEAD_COUNT)
                .map(entry -> room.getEvent(entry.getValue()));
    }

    private List<Change> parseChanges(Room room) {
        return listChanges(room).stream().map(row -> Change.fromJson(room, row)).toList();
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
                .sorted(Comparator.comparingInt(FollowedPeriods::getIndex))
                .toList();
    }

    private static int getIndex(ObjectNode row) {
        return row.path(INDEX).asInt();
    }

    private String[] createKey(Room room, int index) {
        return new String[] {service.id(), room.getId().toString(), Integer.toString(index)};
    }
}
