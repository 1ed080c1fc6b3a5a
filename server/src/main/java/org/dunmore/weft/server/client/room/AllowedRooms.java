package org.dunmore.weft.server.client.room;

import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.server.ServerContext;
import org.jspecify.annotations.Nullable;

/** The rooms, usually spaces, whose members a restricted join rule admits. */
final class AllowedRooms {
    static final int MAX_COUNT = 32;

    private AllowedRooms() {}

    /** Returns an empty list unless the join rule of {@code room} is {@code restricted} or {@code knock_restricted}. */
    static List<RoomId> listRoomIds(Room room) {
        return room.getCurrentState().getJoinRule().endsWith("restricted")
                ? RoomAccess.getStateContent(room, EventTypes.JOIN_RULES, "")
                        .path("allow")
                        .valueStream()
                        .filter(entry -> entry.path("type").stringValue("").equals("m.room_membership"))
                        .map(entry -> findRoomId(entry.path("room_id").stringValue("")))
                        .filter(Objects::nonNull)
                        .limit(MAX_COUNT)
                        .toList()
                : List.of();
    }

    /** Returns one of {@code roomIds} that this server follows and that satisfies {@code condition}, or null. */
    static @Nullable Room findRoom(ServerContext context, List<RoomId> roomIds, Predicate<Room> condition) {
        return roomIds.stream()
                .map(roomId -> findFollowedRoom(context, roomId))
                .filter(Objects::nonNull)
                .filter(condition)
                .findFirst()
                .orElse(null);
    }

    /** Returns the room if this server has a joined member, and so its current state. */
    static @Nullable Room findFollowedRoom(ServerContext context, RoomId roomId) {
        Room room = context.rooms().findRoom(roomId);
        return room != null && room.getServers().isJoined(context.serverName()) ? room : null;
    }

    static @Nullable RoomId findRoomId(String text) {
        try {
            RoomId roomId = RoomId.parse(text);
            return roomId.toString().equals(text) ? roomId : null;
        } catch (MalformedDataException _) {
            return null;
        }
    }
}
