package org.dunmore.weft.server.client.status;

import java.util.Set;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.render.ReadMarker;
import org.dunmore.weft.server.client.sync.TimelineApi;
import org.dunmore.weft.server.client.unread.UnreadScanner;
import org.dunmore.weft.server.client.userdata.Receipts;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Request;
import org.dunmore.weft.server.http.Response;
import tools.jackson.databind.node.ObjectNode;

/** Tells a room list which of its rooms are split, or have late messages that the user has not read. */
final class RoomBadges {
    private static final int MAX_ROOM_COUNT = 50;
    private static final int MAX_LATE_COUNT = 100;
    private static final Set<String> MESSAGE_TYPES = Set.of("m.room.message", "m.room.encrypted");

    private final ServerContext context;
    private final LateArrivals lateArrivals;
    private final TimelineApi timeline;
    private final Receipts receipts;

    RoomBadges(ServerContext context, LateArrivals lateArrivals, TimelineApi timeline, Receipts receipts) {
        this.context = context;
        this.lateArrivals = lateArrivals;
        this.timeline = timeline;
        this.receipts = receipts;
    }

    /** Omits the rooms that have neither, and those that the user is not joined to. */
    Response listBadges(Request request, String userId) {
        String[] roomIds = request.getQueryParameter("rooms").split(",", -1);
        if (roomIds.length > MAX_ROOM_COUNT) {
            throw MatrixException.createInvalidParameterError(
                    "rooms must have at most " + MAX_ROOM_COUNT + " room IDs");
        }
        ObjectNode response = JsonFields.createObject();
        ObjectNode badges = response.putObject("rooms");
        for (String roomId : roomIds) {
            Room room = context.rooms().findRoom(parseRoomId(roomId));
            if (room == null || room.getCurrentState().getMembership(userId) != Membership.JOIN) {
                continue;
            }
            int unreachableCount = Reachability.listOutages(
                            context, context.gateway().getRoomStatus(room.getId()))
                    .size();
            long lateCount = countLateMessages(room, userId);
            if (unreachableCount > 0 || lateCount > 0) {
                badges.putObject(roomId)
                        .put(
                                "server_count",
                                room.getServers().getJoinedServers().size())
                        .put("unreachable_count", unreachableCount)
                        .put("late_count", lateCount);
            }
        }
        return Response.fromJson(response);
    }

    private long countLateMessages(Room room, String userId) {
        UnreadScanner scanner = receipts.createUnreadScanner(userId, room);
        int readPosition = Math.max(
                scanner.findMarkerPosition(ReadMarker.UNTHREADED), StatusEndpoints.findJoinPosition(room, userId));
        int mainPosition = scanner.findMarkerPosition(ReadMarker.MAIN_TIMELINE);
        // Reactions and redactions are among the listed events, so more are listed than counted.
        return lateArrivals
                .listMessages(room, readPosition + 1, room.getLength(), 2 * MAX_LATE_COUNT)
                .messages()
                .stream()
                .map(LateArrivals.LateMessage::event)
                .filter(event -> MESSAGE_TYPES.contains(event.getType())
                        && !event.getSender().equals(userId)
                        && (event.getPosition() > mainPosition || scanner.isUnreadReply(event.getPosition()))
                        && timeline.getView(room).getAccess(userId).canSee(event.getPosition()))
                .limit(MAX_LATE_COUNT)
                .count();
    }

    private static RoomId parseRoomId(String text) {
        try {
            return RoomId.parse(text);
        } catch (MalformedDataException e) {
            throw MatrixException.createInvalidParameterError("rooms: " + e.getMessage());
        }
    }
}
