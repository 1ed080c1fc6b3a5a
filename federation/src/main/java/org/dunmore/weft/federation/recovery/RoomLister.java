package org.dunmore.weft.federation.recovery;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.dunmore.weft.core.event.Event;
import org.dunmore.weft.core.event.EventCodec;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Branch;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.federation.admission.TokenBucket;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.wire.Message.ListedRoom;
import org.dunmore.weft.federation.wire.Message.RoomList;
import org.dunmore.weft.federation.wire.Message.RoomListRequest;
import org.dunmore.weft.federation.wire.Message.RoomProof;

/** Answers a peer that has just started: lists the rooms in which it wrote, and proves each on request. */
final class RoomLister {
    private static final int PROOF_COST = 100;
    private static final int ENTRY_COST = 10;
    private static final int REMOVAL_SEARCH_COST = 200;
    private static final double ALLOWANCES_PER_SECOND = 1.0 / 120;
    private static final int ALLOWANCE_BURST = 5;

    /** A peer's progress through the list. Only {@code budget} passes raise its overhead allowance. */
    private static final class Listing {
        final TokenBucket budget = new TokenBucket(ALLOWANCES_PER_SECOND, ALLOWANCE_BURST);
        int nextGrantedRoomNumber = Integer.MAX_VALUE;
    }

    private final NodeContext context;
    private final Map<Peer, Listing> listings = new HashMap<>();

    RoomLister(NodeContext context) {
        this.context = context;
    }

    /** Sends one page, and returns the cost. */
    long sendRoomList(Connection connection, RoomListRequest request, long knownForMillis) {
        String peerName = connection.getPeer().getName();
        List<ListedRoom> entries = new ArrayList<>();
        List<Integer> departedIndexes = new ArrayList<>();
        List<Room> rooms = context.rooms().getRooms();
        long cost = rooms.size() / 20;
        int nextRoomNumber = 0;
        for (Room room : rooms) {
            if (room.getNumber() < request.cursor()) {
                continue;
            }
            if (entries.size() == RoomList.MAX_ROOMS) {
                nextRoomNumber = room.getNumber();
                break;
            }
            cost += 1 + room.getChains().getOrigins().size() / 50;
            Branch branch = room.getServers().findLatestBranch(peerName);
            // A peer that has returned to a release without the room's version would await that room forever.
            if (branch == null || connection.getPeer().lacksRoomVersion(room)) {
                continue;
            }
            if (room.getServers().isJoined(peerName)) {
                if (!room.getServers().isJoined(context.getServerName())) {
                    departedIndexes.add(entries.size());
                }
                entries.add(new ListedRoom(room.getId(), branch.getHeadId(), getNewestTips(room, branch)));
            } else {
                cost += REMOVAL_SEARCH_COST;
                int droppedPosition = room.getServers().findLastPositionOfDroppedServer(peerName);
                int position = Math.max(droppedPosition, room.getServers().findRemovalPosition(peerName));
                if (droppedPosition == branch.getHeadPosition()) {
                    // Once the peer holds its own events, its announcement shows what has dropped its join.
                    entries.add(new ListedRoom(room.getId(), branch.getHeadId(), List.of()));
                } else if (position >= 0) {
                    entries.add(new ListedRoom(
                            room.getId(), null, List.of(room.getEvent(position).getId())));
                }
            }
        }
        grantAllowance(connection, request.cursor(), nextRoomNumber, entries.size());
        connection.sendMessage(new RoomList(entries, nextRoomNumber, knownForMillis, departedIndexes));
        return cost + (long) entries.size() * ENTRY_COST;
    }

    /** Sends the peer its own latest event in the room, and returns the cost. */
    long sendRoomProof(Connection connection, RoomId roomId) {
        Room room = context.rooms().findRoom(roomId);
        Branch branch = room == null
                ? null
                : room.getServers().findLatestBranch(connection.getPeer().getName());
        if (room == null || branch == null) {
            return ENTRY_COST;
        }
        StoredEvent head = room.getEvent(branch.getHeadPosition());
        Event event = room.rebuildEvent(head);
        byte[] certificate = branch.getOrigin().getCertificate().encoded();
        byte[] encodedEvent = new EventCodec().encode(event);
        connection.sendMessage(new RoomProof(roomId, certificate, encodedEvent, requireNonNull(head.getSignature())));
        return PROOF_COST;
    }

    private void grantAllowance(Connection connection, int cursor, int nextCursor, int roomCount) {
        Listing listing = listings.computeIfAbsent(connection.getPeer(), _ -> new Listing());
        if (cursor == 0
                ? listing.budget.tryAcquire(context.scheduler().getNow())
                : cursor >= listing.nextGrantedRoomNumber) {
            listing.nextGrantedRoomNumber = nextCursor == 0 ? Integer.MAX_VALUE : nextCursor;
            connection.grantRoomAllowance(roomCount);
        }
    }

    private static List<EventId> getNewestTips(Room room, Branch excludedBranch) {
        return room.getChains().getTips().stream()
                .filter(tip -> !tip.equals(excludedBranch))
                .sorted(Comparator.comparingInt(Branch::getHeadPosition).reversed())
                .limit(ListedRoom.MAX_TIPS)
                .map(Branch::getHeadId)
                .toList();
    }
}
