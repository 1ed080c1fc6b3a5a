package org.dunmore.weft.server.client.timeline;

import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.view.ShownEvent;
import org.dunmore.weft.core.view.ViewDependencies;

/** The number of other users' messages that a client received after the user's receipt and own last message. */
record UnreadCount(int readPosition, int count) {
    static final UnreadCount UNKNOWN = new UnreadCount(-2, 0);

    /** A count from the log stops after this many events. From then on each sync adds its own page. */
    private static final int MAX_SCANNED_EVENTS = 256;

    /** Counts the unread messages below {@code endPosition}. */
    static UnreadCount countFromLog(RoomReader reader, int readPosition, int endPosition) {
        StateEvent join = reader.access().findLatestJoin();
        int lastReadPosition = Math.max(readPosition, join == null ? -1 : join.getPosition());
        ViewDependencies dependencies = reader.view().createDependencies();
        UnreadCount unread = new UnreadCount(readPosition, 0);
        for (int position = Math.max(lastReadPosition + 1, endPosition - MAX_SCANNED_EVENTS);
                position < endPosition;
                position++) {
            ShownEvent shown =
                    reader.access().canSee(position) ? reader.view().showEvent(position, dependencies) : null;
            if (shown != null) {
                unread = unread.addEvent(
                        position, shown.body().sender(), shown.body().type(), reader.viewer());
            }
        }
        return unread;
    }

    static boolean isCounted(String type) {
        return type.equals(EventTypes.MESSAGE) || type.equals("m.room.encrypted");
    }

    UnreadCount addEvent(int position, String sender, String type, Viewer viewer) {
        if (position <= readPosition || !isCounted(type)) {
            return this;
        }
        return new UnreadCount(readPosition, sender.equals(viewer.userId()) ? 0 : count + 1);
    }
}
