package org.dunmore.weft.server.client.sync;

import static java.util.Objects.requireNonNull;

import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.state.StateGraph;
import org.dunmore.weft.core.view.Memberships;
import org.dunmore.weft.server.feed.ChangeLog;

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
        // The client stopped at whichever removal of that join won at the time, so at the first one or later.
        int joinPosition = departure == null
                ? -1
                : Memberships.findFirstJoin(requireNonNull(departure.getReplacedEvent()))
                        .getPosition();
        int resumePosition = 0;
        for (int index = graph.getCommittedEventCount() - 1;
                version.length() > 0 && index >= 0 && graph.getEvent(index).getPosition() > joinPosition;
                index--) {
            StateEvent event = graph.getEvent(index);
            boolean isCandidate = departure == null ? isJoinOf(event, userId) : isRemovalOf(event, userId);
            if (isCandidate && event.getPosition() < version.length()) {
                resumePosition = event.getPosition() + 1;
            }
        }
        return resumePosition;
    }

    /** Returns the last position in the range at which an event ends a join of {@code userId}, or -1. */
    static int findLastDeparture(Room room, String userId, int startPosition, int endPosition) {
        StateGraph graph = room.getStateGraph();
        for (int index = graph.getCommittedEventCount() - 1;
                startPosition < endPosition
                        && index >= 0
                        && graph.getEvent(index).getPosition() >= startPosition;
                index--) {
            StateEvent event = graph.getEvent(index);
            StateEvent replaced = event.getReplacedEvent();
            if (event.getPosition() < endPosition
                    && isRemovalOf(event, userId)
                    && replaced != null
                    && isJoinOf(replaced, userId)) {
                return event.getPosition();
            }
        }
        return -1;
    }

    /** Returns whether {@code userId} is joined, and was removed at {@code position} or later. */
    static boolean hasRejoinedSince(Room room, String userId, int position) {
        StateGraph graph = room.getStateGraph();
        for (int index = graph.getCommittedEventCount() - 1;
                index >= 0 && graph.getEvent(index).getPosition() >= position;
                index--) {
            if (isRemovalOf(graph.getEvent(index), userId)) {
                return room.getCurrentState().getMembership(userId) == Membership.JOIN;
            }
        }
        return false;
    }

    private static boolean isRemovalOf(StateEvent event, String userId) {
        return event.getType().equals(EventTypes.MEMBER)
                && event.getStateKey().equals(userId)
                && !isJoinOf(event, userId);
    }

    private static boolean isJoinOf(StateEvent event, String userId) {
        return event.getMembership() == Membership.JOIN && event.getStateKey().equals(userId);
    }
}
