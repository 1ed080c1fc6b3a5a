package org.dunmore.weft.server.client.room;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.RoomRegistry;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.view.Contents;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.core.view.ShownEvent;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The links between a room and its replacements: tombstones in one direction, and predecessors in the other. */
final class UpgradeLinks {
    static final String TOMBSTONE_TYPE = "m.room.tombstone";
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

    /** Returns the room that the tombstone of the current state names. */
    @Nullable
    RoomId findSuccessorId(Room room) {
        StateEvent event = room.getCurrentState().get(TOMBSTONE_TYPE, "");
        return event == null ? null : parseRoomId(readContent(room, event).path(REPLACEMENT_ROOM));
    }

    /** Omits a tombstone of a room that was already replaced. Returns the current tombstone, and the others whose senders have the right to upgrade. It is empty if the room is not replaced. */
    List<Tombstone> listTombstones(Room room) {
        if (findSuccessorId(room) == null) {
            return List.of();
        }
        StateEvent current = room.getCurrentState().get(TOMBSTONE_TYPE, "");
        List<StateEvent> events = room.getStateGraph().listEventsOfKey(TOMBSTONE_TYPE, "");
        List<Tombstone> tombstones = new ArrayList<>();
        for (StateEvent event : events.subList(Math.max(0, events.size() - MAX_LINK_COUNT), events.size())) {
            RoomId successorId = parseRoomId(readContent(room, event).path(REPLACEMENT_ROOM));
            StateEvent replaced = event.getReplacedEvent();
            boolean followsUpgrade =
                    replaced != null && parseRoomId(readContent(room, replaced).path(REPLACEMENT_ROOM)) != null;
            if (successorId != null
                    && !followsUpgrade
                    && (event.equals(current) || mayUpgrade(room, event.getSender()))) {
                tombstones.add(new Tombstone(event, successorId));
            }
        }
        return tombstones;
    }

    static boolean mayUpgrade(Room room, String userId) {
        PowerLevels levels = room.getCurrentState().getPowerLevels();
        return room.getCurrentState().getMembership(userId) != Membership.BAN
                && levels.getUserLevel(userId) >= levels.getRequiredLevel(TOMBSTONE_TYPE, true);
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
    List<Room> listReplacedRooms(Room room, Room successor) {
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
                .path("room_id"));
    }

    private static @Nullable RoomId parseRoomId(JsonNode value) {
        try {
            return value.isString() ? RoomId.parse(value.stringValue()) : null;
        } catch (MalformedDataException e) {
            return null;
        }
    }
}
