package org.dunmore.weft.core.view;

import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateEvent;
import org.jspecify.annotations.Nullable;

/** The joins with which servers move their users to the replacement of an upgraded room (docs/reference/upgrades.md). */
public final class RoomMoves {
    /** The property of such a join's content. It names the old room. */
    public static final String PROPERTY = "org.dunmore.weft.moved_from";

    private RoomMoves() {}

    /** Returns the room that the create event of {@code room} claims to replace, or null. */
    public static @Nullable RoomId findPredecessorId(Room room) {
        String text = Contents.parseContent(room.getEvent(0).getBody())
                .path("predecessor")
                .path("room_id")
                .stringValue("");
        try {
            return text.isEmpty() ? null : RoomId.parse(text);
        } catch (MalformedDataException e) {
            return null;
        }
    }

    public static boolean isMove(Room room, StateEvent join) {
        return Contents.parseContent(room.getEvent(join.getPosition()).getBody())
                .has(PROPERTY);
    }
}
