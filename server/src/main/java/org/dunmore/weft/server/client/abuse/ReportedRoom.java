package org.dunmore.weft.server.client.abuse;

import java.util.stream.Stream;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.StateCategory;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.room.RoomAccess;
import org.jspecify.annotations.Nullable;

/** A report of a message or a room, as this server's copy of that room judges it. */
record ReportedRoom(Room room, AbuseReport report) {
    static @Nullable ReportedRoom findRoom(ServerContext context, AbuseReport report) {
        Room room = report.roomId() == null ? null : context.rooms().findRoom(RoomId.parse(report.roomId()));
        return room == null ? null : new ReportedRoom(room, report);
    }

    /** Returns whether the reporter has been a member, and the reported event exists and has the claimed sender. */
    boolean isVerified() {
        if (!room.getStateGraph().namesUser(report.reporterId())) {
            return false;
        }
        if (report.eventId() == null) {
            return true;
        }
        int position = room.findPosition(EventId.parse(report.eventId()));
        StoredEvent event = position < 0 ? null : room.getEvent(position);
        return event != null && event.isAccepted() && event.getSender().equals(report.targetId());
    }

    /** Returns whether this reports a whole room with at most one other member, who could infer the reporter. */
    boolean revealsReporter() {
        return report.eventId() == null
                && room.getCurrentState().selectEvents(StateCategory.JOIN).size() <= 2;
    }

    /** Returns the members who may redact, the highest first, without the sender of the reported message. */
    Stream<String> streamModerators() {
        return RoomAccess.streamMembers(
                        room, room.getCurrentState().getPowerLevels().getRedactLevel())
                .filter(userId -> !userId.equals(report.targetId()));
    }
}
