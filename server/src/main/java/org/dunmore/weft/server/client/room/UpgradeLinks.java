package org.dunmore.weft.server.client.room;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.RoomRegistry;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.view.Contents;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.core.view.ShownEvent;
import org.dunmore.weft.server.http.MatrixException;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** The links between a room and its replacements: tombstones in one direction, and predecessors in the other. */
final class UpgradeLinks {
    static final String TOMBSTONE_TYPE = "m.room.tombstone";

    /** Takes the place of the tombstone in a room where no member has the level for one. */
    static final String SUBSTITUTE_TYPE = "org.dunmore.weft.tombstone";

    static final List<String> TOMBSTONE_TYPES = List.of(TOMBSTONE_TYPE, SUBSTITUTE_TYPE);
    static final String REPLACEMENT_ROOM = "replacement_room";

    /** The most rooms that are followed in a chain of upgrades, and the most tombstones that are read in one room. */
    static final int MAX_LINK_COUNT = 32;

    private final RoomRegistry rooms;
    private final Function<Room, RoomView> views;

    record Tombstone(StateEvent event, RoomId successorId) {}

    UpgradeLinks(RoomRegistry rooms, Function<Room, RoomView> views) {
        this.rooms = rooms;
        this.views = views;
    }

    /** Returns the content of {@code event} as clients see it. */
    ObjectNode readContent(Room room, StateEvent event) {
        RoomView view = views.apply(room);
        ShownEvent shown = view.showContent(event.getPosition(), view.createDependencies());
        return shown.redaction() == null ? Contents.parseContent(shown.body()) : Contents.redactContent(shown.body());
    }

    @Nullable
    StoredEvent findRedaction(Room room, int position) {
        RoomView view = views.apply(room);
        return view.showContent(position, view.createDependencies()).redaction();
    }

    /** Returns the room that the tombstone of the current state names. */
    @Nullable
    RoomId findSuccessorId(Room room) {
        Tombstone tombstone = findTombstone(room, room.getCurrentFrontier());
        return tombstone == null ? null : tombstone.successorId;
    }

    private @Nullable Tombstone findTombstone(Room room, int frontier) {
        StateEvent event = room.getStateGraph().getStateEvent(frontier, TOMBSTONE_TYPE, "");
        return parseTombstone(
                room, event != null ? event : room.getStateGraph().getStateEvent(frontier, SUBSTITUTE_TYPE, ""));
    }

    private @Nullable Tombstone parseTombstone(Room room, @Nullable StateEvent event) {
        if (event == null || (event.getType().equals(SUBSTITUTE_TYPE) && !isValidSubstitute(room, event))) {
            return null;
        }
        RoomId successorId =
                parseRoomId(readContent(room, event).path(REPLACEMENT_ROOM).stringValue(""));
        return successorId == null ? null : new Tombstone(event, successorId);
    }

    /** A fork can claim a time at which the creators were absent, so each one who is joined must have returned after {@code event}. */
    private static boolean isValidSubstitute(Room room, StateEvent event) {
        return mayUpgrade(room.getState(event.getFrontierBefore()), event.getSender())
                && streamEntitledJoins(room.getCurrentState())
                        .allMatch(join -> room.getStateGraph()
                                .includesEvent(
                                        org.dunmore.weft.core.view.Memberships.findFirstJoin(join)
                                                .getFrontierBefore(),
                                        event));
    }

    /** Returns whether a merge has ended the effect of {@code tombstone}, as opposed to a user who replaced or redacted it. */
    static boolean isCanceledTombstone(Room room, StateEvent tombstone) {
        StateEvent current = room.getCurrentState().get(tombstone.getType(), "");
        return mayUpgrade(room.getState(tombstone.getFrontierBefore()), tombstone.getSender())
                && (current == null
                        || !current.hasInLineage(tombstone)
                        || (tombstone.getType().equals(SUBSTITUTE_TYPE) && !isValidSubstitute(room, tombstone)));
    }

    /** Returns whether the room was replaced in the state before {@code event}. */
    boolean followsUpgrade(Room room, StateEvent event) {
        return findTombstone(room, event.getFrontierBefore()) != null;
    }

    /**
     * Returns the current tombstone, and the others whose senders have the right to upgrade, without those of a room that was already
     * replaced. It is empty if the room is not replaced.
     */
    List<Tombstone> listTombstones(Room room) {
        Tombstone current = findTombstone(room, room.getCurrentFrontier());
        if (current == null) {
            return List.of();
        }
        List<StateEvent> events = room.getStateGraph().listEventsOfKey(current.event.getType(), "");
        return events.subList(Math.max(0, events.size() - MAX_LINK_COUNT), events.size()).stream()
                .filter(event -> !followsUpgrade(room, event)
                        && (event.equals(current.event) || mayUpgrade(room, event.getSender())))
                .map(event -> parseTombstone(room, event))
                .filter(Objects::nonNull)
                .toList();
    }

    static boolean mayUpgrade(Room room, String userId) {
        return mayUpgrade(room.getCurrentState(), userId);
    }

    /** If no member has the level for a tombstone, the administrators inherit the right. */
    private static boolean mayUpgrade(RoomState state, String userId) {
        PowerLevels levels = state.getPowerLevels();
        return state.getMembership(userId) != Membership.BAN
                && (hasTombstoneLevel(state, userId)
                        || (levels.getUserLevel(userId)
                                        >= Math.max(
                                                RoomPlan.ADMINISTRATOR_LEVEL,
                                                levels.getRequiredLevel(SUBSTITUTE_TYPE, true))
                                && streamEntitledJoins(state).findAny().isEmpty()));
    }

    static boolean hasTombstoneLevel(RoomState state, String userId) {
        return state.getPowerLevels().getUserLevel(userId)
                >= state.getPowerLevels().getRequiredLevel(TOMBSTONE_TYPE, true);
    }

    private static Stream<StateEvent> streamEntitledJoins(RoomState state) {
        PowerLevels levels = state.getPowerLevels();
        return levels.listUsersAbove(levels.getRequiredLevel(TOMBSTONE_TYPE, true) - 1).stream()
                .map(userId -> state.get(EventTypes.MEMBER, userId))
                .filter(Objects::nonNull)
                .filter(member -> member.getMembership() == Membership.JOIN);
    }

    /** Returns the frontier of {@code room} from which the upgrade created {@code successor}. */
    int getSnapshotFrontier(Room room, Room successor) {
        return listTombstones(room).stream()
                .filter(tombstone -> tombstone.successorId.equals(successor.getId()))
                .map(Tombstone::event)
                .min(Comparator.comparing(StateEvent::getId))
                .orElseThrow(() -> createMissingTombstoneError(successor))
                .getFrontierBefore();
    }

    /** The room of a concurrent upgrade can name {@code successor} before the tombstone of their predecessor has arrived. */
    private static MatrixException createMissingTombstoneError(Room successor) {
        return MatrixException.createNotFoundError(
                "the predecessor of " + successor.getId() + " has no tombstone for it");
    }

    /** Returns the predecessor of {@code target}, then the rooms of concurrent upgrades that it replaces, in the same order on each server. */
    List<Room> listSources(Room target) {
        List<Room> chain = listConfirmedChain(target);
        if (chain.size() < 2) {
            throw createMissingTombstoneError(target);
        }
        return listReachableRooms(chain.get(1)).stream()
                .filter(room -> listSuccessors(room).contains(target))
                .flatMap(room -> listReplacedRooms(room, target).stream())
                .filter(room -> !room.equals(target))
                .distinct()
                .sorted(Comparator.comparingInt(
                                (Room room) -> listReplacedRooms(room, target).size())
                        .thenComparing(room -> room.getId().createEventId()))
                .toList();
    }

    /** Returns {@code room} and the held rooms to which tombstones lead from it. */
    List<Room> listReachableRooms(Room room) {
        List<Room> reached = new ArrayList<>(List.of(room));
        for (int index = 0; index < Math.min(reached.size(), MAX_LINK_COUNT); index++) {
            listSuccessors(reached.get(index)).stream()
                    .filter(successor -> !reached.contains(successor))
                    .forEach(reached::add);
        }
        return reached;
    }

    /** Returns the predecessors that the create events claim, nearest first, as far as this server holds them. */
    List<RoomId> listPredecessorIds(Room room) {
        List<RoomId> roomIds = new ArrayList<>();
        RoomId roomId = findPredecessorId(room);
        while (roomId != null && roomIds.size() < MAX_LINK_COUNT) {
            roomIds.add(roomId);
            Room predecessor = rooms.findRoom(roomId);
            roomId = predecessor == null ? null : findPredecessorId(predecessor);
        }
        return roomIds;
    }

    /** Returns whether {@code successor} was created to replace {@code room} or, by a concurrent upgrade, one of its predecessors. */
    boolean isReplacement(Room room, Room successor) {
        return isPredecessor(room, successor)
                || (!room.getId().equals(successor.getId())
                        && listPredecessorIds(room).contains(findPredecessorId(successor)));
    }

    /**
     * Returns the rooms from the predecessor of {@code successor} to {@code room}, oldest first. It is empty unless a tombstone confirms
     * each predecessor on the way, which any room can claim.
     */
    private List<Room> listReplacedRooms(Room room, Room successor) {
        return listConfirmedChain(room).reversed().stream()
                .dropWhile(listed -> !isPredecessor(listed, successor))
                .toList();
    }

    /** Returns the room from which confirmed upgrades have led to {@code room}. */
    Room findFirstRoom(Room room) {
        return listConfirmedChain(room).getLast();
    }

    private List<Room> listConfirmedChain(Room room) {
        List<Room> chain = new ArrayList<>(List.of(room));
        for (RoomId predecessorId : listPredecessorIds(room)) {
            Room predecessor = rooms.findRoom(predecessorId);
            if (predecessor == null || !listSuccessors(predecessor).contains(chain.getLast())) {
                break;
            }
            chain.add(predecessor);
        }
        return chain;
    }

    /**
     * Returns the replacements of {@code room} that this server holds. The first is the one that remains after concurrent upgrades.
     * The order depends on no event but their roots, so that servers with different knowledge write no cycle of tombstones.
     */
    List<Room> listSuccessors(Room room) {
        return listTombstones(room).stream()
                .map(tombstone -> rooms.findRoom(tombstone.successorId()))
                .filter(Objects::nonNull)
                .filter(successor -> isReplacement(room, successor))
                .distinct()
                .sorted(Comparator.comparing((Room successor) -> isPredecessor(room, successor))
                        .thenComparing(successor -> successor.getId().createEventId()))
                .toList();
    }

    /** Returns {@code room}, or the last room that its own upgrades have created. */
    Room findLastUpgrade(Room room) {
        Room current = room;
        for (int count = 0; count < MAX_LINK_COUNT; count++) {
            List<Room> successors = listSuccessors(current);
            if (successors.isEmpty() || !isPredecessor(current, successors.getFirst())) {
                break;
            }
            current = successors.getFirst();
        }
        return current;
    }

    List<Room> listHeldPredecessors(Room room) {
        return listPredecessorIds(room).stream()
                .map(rooms::findRoom)
                .filter(Objects::nonNull)
                .toList();
    }

    static boolean isPredecessor(Room room, Room successor) {
        return room.getId().equals(findPredecessorId(successor));
    }

    private static @Nullable RoomId findPredecessorId(Room room) {
        return parseRoomId(Contents.parseContent(room.getEvent(0).getBody())
                .path("predecessor")
                .path("room_id")
                .stringValue(""));
    }

    static @Nullable RoomId parseRoomId(String text) {
        try {
            return text.isEmpty() ? null : RoomId.parse(text);
        } catch (MalformedDataException e) {
            return null;
        }
    }
}
