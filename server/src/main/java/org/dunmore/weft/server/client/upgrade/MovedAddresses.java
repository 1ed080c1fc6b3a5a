package org.dunmore.weft.server.client.upgrade;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.ReplicatedTable;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** Moves this server's aliases and directory entry to a room's replacement, and back if resolution cancels the upgrade. */
final class MovedAddresses {
    private static final String ALIASES = "aliases";
    private static final String PUBLISHED = "published";

    /** Without this property the move is repeated. With it, an alias that a user adds to the old room stays there. */
    private static final String FINISHED = "finished";

    private final UpgradeServices services;
    private final UpgradeLinks links;
    private final SpaceLinks spaceLinks;

    /** What was moved, by the IDs of the room and of its replacement. */
    private final ReplicatedTable moves;

    MovedAddresses(UpgradeServices services, UpgradeLinks links) {
        this.services = services;
        this.links = links;
        spaceLinks = new SpaceLinks(services, links);
        moves = new ReplicatedTable(services.context(), Table.MOVED_ADDRESSES);
    }

    void moveAddresses(RoomId roomId, UpgradeLinks.Tombstone tombstone) {
        RoomId successorId = tombstone.successorId();
        ObjectNode move = Objects.requireNonNullElseGet(
                moves.findLocal(roomId.toString(), successorId.toString()), JsonFields::createObject);
        if (move.has(FINISHED)) {
            return;
        }
        move.put(FINISHED, true)
                .put(UpgradeLinks.REPLACEMENT_ROOM, successorId.toString())
                .put("tombstone", tombstone.event().getId().toString());
        applyMove(roomId, move, _ -> true, true, new HashSet<>());
    }

    /** What arrives in a room whose own move is finished follows that move too, so the order of the moves in a chain is irrelevant. */
    private void applyMove(
            RoomId roomId, ObjectNode move, Predicate<String> aliasFilter, boolean movesEntry, Set<RoomId> visitedIds) {
        RoomId successorId = getSuccessorId(move);
        List<String> aliases = services.aliases().moveAliases(roomId, successorId, aliasFilter);
        aliases.forEach(alias -> move.withObjectProperty(ALIASES).put(alias, true));
        boolean isEntryMoved = movesEntry && services.directory().moveEntry(roomId, successorId);
        if (isEntryMoved) {
            move.put(PUBLISHED, true);
        }
        spaceLinks.addLinks(roomId, successorId);
        storeMove(roomId, move);
        if (visitedIds.add(successorId)) {
            moves.listLocal(successorId.toString()).stream()
                    .filter(nextMove -> nextMove.has(FINISHED))
                    .forEach(nextMove -> applyMove(successorId, nextMove, aliases::contains, isEntryMoved, visitedIds));
        }
    }

    boolean hasMoves(Room room) {
        return !moves.listLocal(room.getId().toString()).isEmpty();
    }

    /**
     * Returns the addresses that have followed a tombstone of {@code room} which has lost its effect, or which a data loss has removed.
     *
     * @return false if that is undecided for a tombstone that may still return
     */
    boolean returnAddresses(Room room) {
        if (new RedirectionRepair(services, links, room).needsRepair()) {
            // The repair causes another call.
            return true;
        }
        List<ObjectNode> ownMoves = moves.listLocal(room.getId().toString());
        if (ownMoves.stream().allMatch(move -> getSuccessorId(move).equals(links.findSuccessorId(room)))) {
            return true;
        }
        boolean isDecided = true;
        Set<RoomId> validIds = new HashSet<>(listReachableIds(links.findSuccessorId(room)));
        links.listTombstones(room).forEach(tombstone -> validIds.addAll(listReachableIds(tombstone.successorId())));
        for (ObjectNode move : ownMoves) {
            RoomId successorId = getSuccessorId(move);
            if (validIds.contains(successorId)
                    || WithdrawalRights.hasUnauthorizedEnd(
                            links, room, ended -> ended.successorId().equals(successorId))) {
                continue;
            }
            if (room.findPosition(EventId.parse(move.get("tombstone").stringValue())) < 0
                    && services.context().gateway().getRecovery().mayLackEvents(room.getId())) {
                isDecided = false;
                continue;
            }
            for (RoomId holderId : listHolderIds(successorId)) {
                if (!validIds.contains(holderId)) {
                    var _ = services.aliases().moveAliases(holderId, room.getId(), move.path(ALIASES)::has);
                    if (move.has(PUBLISHED)) {
                        var _ = services.directory().moveEntry(holderId, room.getId());
                    }
                    spaceLinks.removeLinks(holderId);
                    reopenMoves(holderId);
                }
            }
            moves.delete(room.getId().toString(), successorId.toString());
            reopenMoves(room.getId());
        }
        return isDecided;
    }

    /** Returns the rooms to which an address can have moved on from {@code roomId}, also by a tombstone that is withdrawn. */
    private List<RoomId> listHolderIds(RoomId roomId) {
        List<RoomId> holderIds = new ArrayList<>(listReachableIds(roomId));
        for (int index = 0; index < holderIds.size(); index++) {
            moves.listLocal(holderIds.get(index).toString()).stream()
                    .map(MovedAddresses::getSuccessorId)
                    .filter(successorId -> !holderIds.contains(successorId))
                    .forEach(holderIds::add);
        }
        return holderIds;
    }

    private static RoomId getSuccessorId(ObjectNode move) {
        return RoomId.parse(move.get(UpgradeLinks.REPLACEMENT_ROOM).stringValue());
    }

    private List<RoomId> listReachableIds(@Nullable RoomId roomId) {
        Room room = roomId == null ? null : services.context().rooms().findRoom(roomId);
        return room == null
                ? Stream.ofNullable(roomId).toList()
                : links.listReachableRooms(room).stream().map(Room::getId).toList();
    }

    private void reopenMoves(RoomId roomId) {
        moves.listLocal(roomId.toString()).forEach(move -> storeMove(roomId, move.without(FINISHED)));
    }

    private void storeMove(RoomId roomId, ObjectNode move) {
        moves.put(
                move, roomId.toString(), move.get(UpgradeLinks.REPLACEMENT_ROOM).stringValue());
    }
}
