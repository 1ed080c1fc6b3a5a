package org.dunmore.weft.federation.recovery;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Origin;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.RoomRegistry;
import org.dunmore.weft.federation.peer.Peer;

/** Which rooms have not been compared with a member since the start, and which provably lack events. */
final class RoomCompleteness {
    /** An event that a room lacked at {@code checkedLength}. */
    private static final class MissingEvent {
        final EventId id;
        int checkedLength;

        MissingEvent(EventId id) {
            this.id = id;
        }
    }

    /** The chain of this server's current key, and the position of the last event of its other keys. */
    private record OwnChain(int headPosition, int branchCount, int otherKeyPosition) {
        static final OwnChain EMPTY = new OwnChain(-1, 1, -1);
    }

    private final RoomRegistry rooms;
    private final Map<RoomId, OwnChain> chainsAtStart = new HashMap<>();
    private final Set<RoomId> uncomparedRoomIds = new LinkedHashSet<>();
    private final Set<RoomId> everIncompleteRoomIds = new HashSet<>();
    private final Map<RoomId, MissingEvent> missingEvents = new LinkedHashMap<>();

    RoomCompleteness(RoomRegistry rooms) {
        this.rooms = rooms;
        rooms.getRooms().forEach(room -> chainsAtStart.put(room.getId(), getOwnChain(room)));
        rooms.getRooms().stream().filter(this::isShared).forEach(room -> uncomparedRoomIds.add(room.getId()));
    }

    /** Stops waiting for a comparison of a deleted room. */
    void removeRoom(RoomId roomId) {
        uncomparedRoomIds.remove(roomId);
    }

    boolean isUncompared(RoomId roomId) {
        return uncomparedRoomIds.contains(roomId);
    }

    boolean isIncomplete(RoomId roomId) {
        return missingEvents.containsKey(roomId);
    }

    boolean wasIncomplete(RoomId roomId) {
        return everIncompleteRoomIds.contains(roomId);
    }

    int getUncomparedCount() {
        return uncomparedRoomIds.size();
    }

    int getIncompleteCount() {
        return missingEvents.size();
    }

    /** Returns the joined servers of each uncompared room. */
    Stream<Set<String>> streamUncomparedMembers() {
        return uncomparedRoomIds.stream()
                .flatMap(roomId -> Stream.ofNullable(rooms.findRoom(roomId)))
                .map(room -> room.getServers().getJoinedServers());
    }

    boolean holdsEvent(RoomId roomId, EventId eventId) {
        Room room = rooms.findRoom(roomId);
        return room != null && room.findPosition(eventId, rooms.findOwnOrigin(room)) >= 0;
    }

    /** Records that this server holds all that {@code peer} listed. Only a member's list confirms a shared room. */
    void recordCompared(RoomId roomId, Peer peer) {
        Room room = rooms.findRoom(roomId);
        if (room != null && (room.getServers().isJoined(peer.getName()) || !isShared(room))) {
            uncomparedRoomIds.remove(roomId);
        }
    }

    /** Returns true, once, if ordinary replication has already returned events that this server wrote before its start. */
    boolean detectReturnedEvents(Room room) {
        OwnChain atStart = chainsAtStart.getOrDefault(room.getId(), OwnChain.EMPTY);
        OwnChain current = getOwnChain(room);
        boolean returned = rooms.hasAuthoredSinceStart(room)
                ? current.branchCount > atStart.branchCount || current.otherKeyPosition != atStart.otherKeyPosition
                : !current.equals(atStart);
        return returned && !room.replacesDeletedCopy() && everIncompleteRoomIds.add(room.getId());
    }

    void recordMissingEvent(RoomId roomId, EventId eventId) {
        uncomparedRoomIds.add(roomId);
        everIncompleteRoomIds.add(roomId);
        missingEvents.put(roomId, new MissingEvent(eventId));
    }

    /** Stops waiting for a comparison of the rooms that this server or all others have left. */
    void removeUnsharedRooms() {
        uncomparedRoomIds.removeIf(roomId -> {
            Room room = rooms.findRoom(roomId);
            return room != null && !isShared(room) && !isIncomplete(roomId);
        });
    }

    /** Forgets the missing events that have arrived, and returns their number. */
    int removeArrivedEvents() {
        int previousCount = missingEvents.size();
        missingEvents.entrySet().removeIf(entry -> {
            Room room = rooms.findRoom(entry.getKey());
            MissingEvent missing = entry.getValue();
            if (room == null || room.getLength() == missing.checkedLength) {
                return false;
            }
            missing.checkedLength = room.getLength();
            return holdsEvent(room.getId(), missing.id);
        });
        return previousCount - missingEvents.size();
    }

    private OwnChain getOwnChain(Room room) {
        Origin origin = rooms.findOwnOrigin(room);
        int otherKeyPosition = room.getChains().getOrigins().stream()
                .filter(other ->
                        !other.equals(origin) && other.getCertificate().name().equals(rooms.getServerName()))
                .mapToInt(other -> other.getLatestBranch().getHeadPosition())
                .max()
                .orElse(-1);
        return origin == null
                ? new OwnChain(OwnChain.EMPTY.headPosition, OwnChain.EMPTY.branchCount, otherKeyPosition)
                : new OwnChain(
                        origin.getLatestBranch().getHeadPosition(),
                        origin.getBranches().size(),
                        otherKeyPosition);
    }

    /** Returns whether the stored state has joined users of this server and of another. */
    boolean isShared(RoomId roomId) {
        Room room = rooms.findRoom(roomId);
        return room != null && isShared(room);
    }

    private boolean isShared(Room room) {
        Set<String> members = room.getServers().getJoinedServers();
        return members.size() > 1 && members.contains(rooms.getServerName());
    }
}
