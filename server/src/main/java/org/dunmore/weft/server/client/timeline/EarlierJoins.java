package org.dunmore.weft.server.client.timeline;

import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.state.StateGraph;
import org.dunmore.weft.core.view.Memberships;
import org.jspecify.annotations.Nullable;

/** Finds what a client may hold of a room for which its token has no cursor. A join counts even if resolution dropped it. */
final class EarlierJoins {
    private EarlierJoins() {}

    /**
     * Returns whether a join of {@code userId} that the client may have been told of reached this disk after {@code version}.
     * The server had lost that join then, so the client may still list the room as joined, and may hold any of its events.
     */
    static boolean hasReturnedJoin(Room room, String userId, ChangeLog.RoomVersion version, SyncToken token) {
        StateGraph graph = room.getStateGraph();
        for (int index = graph.getCommittedEventCount() - 1;
                token.replayTimestamp() > 0
                        && index >= 0
                        && graph.getEvent(index).getPosition() >= version.length();
                index--) {
            StateEvent event = graph.getEvent(index);
            if (isJoinOf(event, userId) && event.getTimestamp() <= token.replayTimestamp()) {
                return true;
            }
        }
        return false;
    }

    /**
     * Returns the position from which on the client may lack events since an earlier join ended, or 0 if {@code version} has no
     * join of {@code userId}.
     */
    static int findResumePosition(Room room, String userId, ChangeLog.RoomVersion version) {
        StateGraph graph = room.getStateGraph();
        StateEvent departure = version.length() == 0
                ? null
                : Memberships.findDeparture(graph.getStateEvent(version.frontier(), EventTypes.MEMBER, userId));
        StateEvent last = departure != null ? departure : findLastJoin(graph, userId, version.length());
        return last == null ? 0 : last.getPosition() + 1;
    }

    private static @Nullable StateEvent findLastJoin(StateGraph graph, String userId, int endPosition) {
        for (int index = graph.getCommittedEventCount() - 1; endPosition > 0 && index >= 0; index--) {
            StateEvent event = graph.getEvent(index);
            if (event.getPosition() < endPosition && isJoinOf(event, userId)) {
                return event;
            }
        }
        return null;
    }

    private static boolean isJoinOf(StateEvent event, String userId) {
        return event.getMembership() == Membership.JOIN && event.getStateKey().equals(userId);
    }
}
