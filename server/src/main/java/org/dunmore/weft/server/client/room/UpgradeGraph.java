package org.dunmore.weft.server.client.room;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.state.StateGraph;
import org.jspecify.annotations.Nullable;

/** The rooms whose writes reach one replacement, the <em>target</em>, each with its {@link WriteIndex}. */
final class UpgradeGraph {
    /** A room follows those whose writes reach it, so the target is the last. */
    final List<Node> nodes;

    final CheckBudget budget = new CheckBudget();

    private final Map<RoomId, Node> nodesByRoomId = new HashMap<>();
    private final Map<RoomId, WriteIndex> indexes = new LinkedHashMap<>();
    private final Map<Room, Set<Room>> precedingRoomsByRoom = new HashMap<>();
    private @Nullable EntryMerger merger;
    private long mergerVersion;

    /**
     * One room of the graph.
     *
     * @param predecessor the room from which it was created, if that is in the graph
     * @param predecessorFrontier the snapshot of {@code predecessor} from which it was created
     * @param successor the room that replaces it; null for the target
     * @param snapshotFrontiers that of {@code successor}, which is empty if a concurrent upgrade created it, and then those of other rooms
     * @param tombstones determine which of its events follow an upgrade
     */
    record Node(
            Room room,
            @Nullable Room predecessor,
            int predecessorFrontier,
            @Nullable Room successor,
            List<Integer> snapshotFrontiers,
            List<UpgradeLinks.Tombstone> tombstones) {
        int getSnapshotFrontier() {
            return snapshotFrontiers.getFirst();
        }
    }

    UpgradeGraph(UpgradeLinks links, List<Node> nodes) {
        this.nodes = nodes;
        for (Node node : nodes) {
            nodesByRoomId.put(node.room.getId(), node);
            indexes.put(node.room.getId(), new WriteIndex(links, node, this::findRoom));
        }
    }

    /** Fails if no tombstone of its predecessor names {@code target}. */
    static List<Node> listNodes(UpgradeLinks links, Room target) {
        return links.readWithCache(() -> computeNodes(links, target));
    }

    private static List<Node> computeNodes(UpgradeLinks links, Room target) {
        Map<Room, @Nullable Room> successors = new HashMap<>();
        successors.put(target, null);
        List<Room> rooms = new ArrayList<>();
        addRooms(links, target, successors, rooms);
        if (rooms.size() < 2) {
            throw UpgradeLinks.createMissingTombstoneError(target);
        }
        return rooms.stream()
                .map(room -> createNode(links, room, successors.get(room), rooms))
                .toList();
    }

    private static void addRooms(
            UpgradeLinks links, Room room, Map<Room, @Nullable Room> successors, List<Room> rooms) {
        List<Room> sources = links.listSources(room).stream()
                .filter(source -> !successors.containsKey(source))
                .toList();
        sources.forEach(source -> successors.put(source, room));
        sources.forEach(source -> addRooms(links, source, successors, rooms));
        rooms.add(room);
    }

    private static Node createNode(UpgradeLinks links, Room room, @Nullable Room successor, List<Room> rooms) {
        Room predecessor = links.findPredecessor(room);
        List<Room> replacements = successor == null
                ? List.of()
                : links.listSuccessors(room).stream()
                        .filter(other -> rooms.contains(other) && links.isPredecessor(room, other))
                        .toList();
        int snapshotFrontier = successor != null && replacements.contains(successor)
                ? findSnapshotFrontier(links, room, successor)
                : StateGraph.EMPTY_FRONTIER;
        return new Node(
                room,
                predecessor,
                predecessor == null ? StateGraph.EMPTY_FRONTIER : findSnapshotFrontier(links, predecessor, room),
                successor,
                Stream.concat(
                                Stream.of(snapshotFrontier),
                                replacements.stream().map(other -> findSnapshotFrontier(links, room, other)))
                        .toList(),
                successor == null ? List.of() : links.listTombstones(room));
    }

    /** A tombstone that is sent again after a withdrawal does not move the snapshot, from which the first one created {@code successor}. */
    private static int findSnapshotFrontier(UpgradeLinks links, Room room, Room successor) {
        int frontier = links.getSnapshotFrontier(room, successor);
        List<StateEvent> earlierEvents = links.streamTombstoneEvents(room, successor.getId())
                .filter(event -> room.getStateGraph().includesEvent(frontier, event))
                .toList();
        return earlierEvents.stream()
                .filter(event -> earlierEvents.stream()
                        .noneMatch(other -> room.getStateGraph().includesEvent(event.getFrontierBefore(), other)))
                .min(Comparator.comparing(StateEvent::getId))
                .map(StateEvent::getFrontierBefore)
                .orElse(frontier);
    }

    @Nullable
    Room findRoom(RoomId roomId) {
        Node node = nodesByRoomId.get(roomId);
        return node == null ? null : node.room;
    }

    Node getNode(Room room) {
        return Objects.requireNonNull(nodesByRoomId.get(room.getId()));
    }

    WriteIndex getIndex(Room room) {
        return Objects.requireNonNull(indexes.get(room.getId()));
    }

    /** Returns the indexes in the order of {@link #nodes}. */
    List<WriteIndex> listIndexes() {
        return List.copyOf(indexes.values());
    }

    /** Returns a number that grows with each event of the rooms, and when an index reads one. */
    long getVersion() {
        return indexes.values().stream()
                .mapToLong(index -> (long) index.room.getLength() + index.getEventCount())
                .sum();
    }

    /** Returns a merger that shares its verdicts among all keys, until the {@linkplain #getVersion version} changes. It charges {@link #budget}. */
    EntryMerger getMerger() {
        long version = getVersion();
        if (merger == null || version != mergerVersion) {
            merger = new EntryMerger(this);
            mergerVersion = version;
        }
        return merger;
    }

    /** An erasure can change a verdict without changing the version, so no merger outlasts a run. */
    void releaseMerger() {
        merger = null;
    }

    /** Returns a number that grows whenever the rights of the target's users can have changed. */
    int getChangeCount() {
        return indexes.values().stream().mapToInt(WriteIndex::getChangeCount).sum();
    }

    Node getTarget() {
        return nodes.getLast();
    }

    /** Returns whether the writes of {@code earlier} reach {@code later}, by a snapshot or by copies. */
    boolean precedesRoom(Room earlier, Room later) {
        return precedingRoomsByRoom
                .computeIfAbsent(
                        later,
                        _ -> nodes.stream()
                                .map(Node::room)
                                .filter(room -> reachesRoom(room, later))
                                .collect(Collectors.toSet()))
                .contains(earlier);
    }

    private boolean reachesRoom(Room earlier, Room later) {
        return listLaterRooms(earlier).contains(later)
                || Stream.iterate(getNode(later).predecessor, Objects::nonNull, room -> getNode(room).predecessor)
                        .anyMatch(earlier::equals);
    }

    /** Returns the rooms that replace {@code room} in turn, up to the target. */
    List<Room> listLaterRooms(Room room) {
        return Stream.iterate(getNode(room).successor, Objects::nonNull, later -> getNode(later).successor)
                .toList();
    }

    /** Returns the accepted state event {@code eventId} of any room, or null. */
    @Nullable
    StateWrite findWrite(@Nullable EventId eventId) {
        for (Node node : nodes) {
            int position = eventId == null ? -1 : node.room.findPosition(eventId);
            StoredEvent event = position < 0 ? null : node.room.getEvent(position);
            if (event != null && event.isAccepted() && event.isState()) {
                return new StateWrite(
                        node.room, node.room.getStateGraph().getEventOfFrontier(event.getFrontierAfter()));
            }
        }
        return null;
    }
}
